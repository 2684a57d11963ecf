package io.bullpen.runtime.over.block;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.RowMask;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A subset of each {@link Tile}, such as the rows that pass the filters of one operator. Its mask is valid until the tile ends. Its
 * selection and values are computed when they are first read, and are valid until its borrower returns its buffers.
 */
public final class FrameRows {
    private final Source source;
    private final BufferPool.Borrower borrower;
    private final Supplier<long[]> mask;
    private final Supplier<RowSelection> selectionBuffer;
    private final Map<Expression, Supplier<ValueArray>> valuesByExpression = new HashMap<>();
    /** Lists the rows for other readers too. If it is null, the selection lists them itself. */
    private @Nullable Origin origin;

    private long selectedTileNumber;

    /** What all subsets of one group share. */
    public record Source(Tile tile, Map<Expression, TileValues> values, Supplier<ValueEncoder> encoder) {}

    private FrameRows(Source source, BufferPool.Borrower borrower, Supplier<long[]> mask) {
        this.source = source;
        this.borrower = borrower;
        this.mask = mask;
        selectionBuffer = borrower.bindBuffer(RowSelection.class, RowSelection::new);
    }

    /** Returns rows that {@code origin} lists. Their selection may be read only while they are the current batch of an operator. */
    public static FrameRows ofOrigin(
            Source source, BufferPool.Borrower borrower, Supplier<long[]> mask, Origin origin) {
        FrameRows rows = new FrameRows(source, borrower, mask);
        rows.origin = origin;
        return rows;
    }

    /** Returns the rows that are in any of {@code parts}, with buffers from {@code borrower}. */
    public static FrameRows uniteRows(List<FrameRows> parts, BufferPool.Borrower borrower) {
        FrameRows first = parts.getFirst();
        List<FrameRows> others = parts.stream().distinct().skip(1).toList();
        if (others.isEmpty()) {
            return borrower.equals(first.borrower) ? first : new FrameRows(first.source, borrower, first.mask);
        }
        return first.deriveRows(borrower, united -> {
            long[] words = united.getWords();
            for (FrameRows part : others) {
                long[] partWords = part.readMask();
                for (int word = 0; word < united.getWordCount(); word++) {
                    words[word] |= partWords[word];
                }
            }
        });
    }

    /** Returns the rows that remain when {@code filter} has changed a copy of the mask of these rows. */
    public FrameRows filterRows(Consumer<RowMask> filter) {
        return deriveRows(borrower, filter);
    }

    public Tile getTile() {
        return source.tile();
    }

    public ValueEncoder getEncoder() {
        return source.encoder().get();
    }

    public BufferPool.Borrower getBorrower() {
        return borrower;
    }

    /** Returns a borrower for buffers that one method call uses, so that all calls use the same memory. */
    public BufferPool.Borrower createScratchBorrower() {
        return getTile().getScope().getPool().createBorrower();
    }

    /** Returns the rows in the layout of a {@link RowMask}. */
    public long[] readMask() {
        return mask.get();
    }

    public RowSelection readSelection() {
        RowSelection selection = selectionBuffer.get();
        if (selectedTileNumber != getTile().getNumber()) {
            selection.selectRows(getTile(), readMask(), origin);
            selectedTileNumber = getTile().getNumber();
        }
        return selection;
    }

    /** Returns a supplier of the read-only values of the selection, which must not be empty. */
    public Supplier<ValueArray> bindValues(Expression expression) {
        return valuesByExpression.computeIfAbsent(expression, _ -> {
            TileValues values = Objects.requireNonNull(source.values().get(expression));
            Supplier<ValueArray> buffer = borrower.bindBuffer(ValueArray.class, ValueArray::new);
            return getTile().getScope().cachePerBatch(() -> values.readValues(readSelection(), getEncoder(), buffer));
        });
    }

    /** Returns a supplier of the read-only values of all rows of the tile. It supplies null if the selection is too small for that. */
    public Supplier<@Nullable ValueArray> bindTileValues(Expression expression) {
        TileValues values = Objects.requireNonNull(source.values().get(expression));
        return () -> values.findTileValues(readSelection().getRowCount(), getEncoder());
    }

    /**
     * Returns a function that extends given bounds to the values of the selection. The other rows of the tile do not extend them, but
     * all subsets share the test whether they would.
     */
    public UnaryOperator<ValueBounds> bindBounds(Expression expression) {
        TileValues tileValues = Objects.requireNonNull(source.values().get(expression));
        Supplier<ValueArray> values = bindValues(expression);
        return known -> {
            RowSelection selection = readSelection();
            ValueBounds tileBounds = tileValues.findTileBounds(selection.getRowCount(), getEncoder());
            return known.uniteWith(
                    tileBounds != null
                                    && (selection.isComplete()
                                            || known.uniteWith(tileBounds).equals(known))
                            ? tileBounds
                            : ValueBounds.measureValues(values.get(), selection.getRowCount(), expression.type()));
        };
    }

    /** Is {@link #bindValues} for each of {@code expressions}. */
    public Supplier<ValueArray[]> bindAllValues(List<Expression> expressions) {
        List<Supplier<ValueArray>> suppliers =
                expressions.stream().map(this::bindValues).toList();
        ValueArray[] values = new ValueArray[suppliers.size()];
        return () -> {
            Arrays.setAll(values, index -> suppliers.get(index).get());
            return values;
        };
    }

    private FrameRows deriveRows(BufferPool.Borrower derivedBorrower, Consumer<RowMask> change) {
        Supplier<RowMask> buffer = getTile().getScope().getBorrower().bindBuffer(RowMask.class, RowMask::new);
        return new FrameRows(source, derivedBorrower, getTile().getScope().cachePerBatch(() -> {
            buffer.get().copyFrom(readMask(), getTile().getRowCount());
            change.accept(buffer.get());
            return buffer.get().getWords();
        }));
    }
}
