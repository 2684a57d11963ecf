package io.bullpen.runtime.tile;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column of a scope's batch, and the forms of it that vector loops read. Each is computed once per batch for all consumers. */
public final class TileColumn {
    private static final int[] NOT_NARROW = {};

    private final BatchScope scope;
    private final ColumnReader column;
    private final Supplier<RowMask> presentRows;
    private final Supplier<long[]> orderedWords;
    private final Supplier<Integer> magnitudeBits;
    private final Supplier<Limbs> limbs;
    private final Supplier<ValueNumbers> numberedRows;
    private final Supplier<int[]> narrowWords;

    private @Nullable ValueNumbers valueNumbers;

    private TileColumn(BatchScope scope, Expression expression) {
        this.scope = scope;
        column = scope.bind(expression);
        BufferPool.Borrower borrower = scope.getBorrower();
        Supplier<RowMask> maskBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        presentRows = scope.cachePerBatch(() -> {
            maskBuffer.get().selectPresent(read(), scope.getRowCount());
            return maskBuffer.get();
        });
        Supplier<Vector> wordBuffer = borrower.bindVector(SqlType.BIGINT);
        orderedWords = scope.cachePerBatch(() -> computeOrderedWords(wordBuffer));
        magnitudeBits = scope.cachePerBatch(() -> countMagnitudeBits(readOrderedWords(), scope.getRowCount()));
        Supplier<int[]> intBuffer = borrower.bindIndexArray();
        narrowWords = scope.cachePerBatch(() -> narrowWords(intBuffer));
        Supplier<int[]> numberBuffer = borrower.bindIndexArray();
        numberedRows = scope.cachePerBatch(() -> numberRows(numberBuffer.get()));
        Limbs buffer = new Limbs(borrower);
        limbs = scope.cachePerBatch(() -> {
            buffer.splitColumn(this, scope.getRowCount());
            return buffer;
        });
    }

    public static TileColumn shareIn(BatchScope scope, Expression expression) {
        return scope.share(List.of(TileColumn.class, expression), () -> new TileColumn(scope, expression));
    }

    public Vector read() {
        return column.read();
    }

    /** Returns the rows that are neither NULL nor an error. */
    public RowMask readPresentRows() {
        return presentRows.get();
    }

    /** Returns padded words that have the order of the numbers. A decimal beyond 64 bits becomes the lowest or highest word. */
    public long[] readOrderedWords() {
        return orderedWords.get();
    }

    /** Returns {@link #readOrderedWords} as padded ints, which vector loops pass twice as fast, or null if one does not fit. */
    public int @Nullable [] readNarrowWords() {
        return narrowWords.get().length == 0 ? null : narrowWords.get();
    }

    /** Returns the lowest n for which all {@link #readOrderedWords} are in [-2^n, 2^n). */
    int readMagnitudeBits() {
        return magnitudeBits.get();
    }

    /** Requires that the column is not wide. */
    public ValueNumbers readValueNumbers() {
        return numberedRows.get();
    }

    public Limbs readLimbs() {
        return limbs.get();
    }

    private long[] computeOrderedWords(Supplier<Vector> buffer) {
        Vector values = read();
        int rowCount = scope.getRowCount();
        long[] words = values.getWords();
        if (!values.isWide() && values.getType().kind() != TypeKind.DOUBLE) {
            return MaskKernels.padWords(words, rowCount);
        }
        buffer.get().reset(RowMask.countWords(rowCount) * Long.SIZE);
        long[] ordered = buffer.get().getWords();
        if (values.isWide()) {
            long[] highBits = values.getHighBits();
            for (int row = 0; row < rowCount; row++) {
                long limit = ((words[row] ^ highBits[row]) >> 63) ^ Long.MAX_VALUE;
                ordered[row] = words[row] ^ ((words[row] ^ limit) & ((highBits[row] | -highBits[row]) >> 63));
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                ordered[row] = VectorRows.toOrderedWord(words[row]);
            }
        }
        return ordered;
    }

    private int[] narrowWords(Supplier<int[]> buffer) {
        int rowCount = scope.getRowCount();
        long[] words = readOrderedWords();
        if (readMagnitudeBits() >= Integer.SIZE) {
            return NOT_NARROW;
        }
        int[] ints = buffer.get();
        for (int row = 0; row < rowCount; row++) {
            ints[row] = (int) words[row];
        }
        return ints;
    }

    private static int countMagnitudeBits(long[] words, int rowCount) {
        long bits = 0;
        for (int row = 0; row < rowCount; row++) {
            bits |= words[row] ^ (words[row] >> 63);
        }
        return Long.SIZE - Long.numberOfLeadingZeros(bits);
    }

    private ValueNumbers numberRows(int[] target) {
        if (valueNumbers == null) {
            valueNumbers = new ValueNumbers();
        }
        valueNumbers.numberRows(
                read(), scope.getRowCount(), countMagnitudeBits(read().getWords(), scope.getRowCount()), target);
        return valueNumbers;
    }
}
