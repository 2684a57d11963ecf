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

/** A column of a scope's batch, and the forms of it that vector loops read. Each is computed once per batch for all consumers. */
public final class TileColumn {
    private final BatchScope scope;
    private final ColumnReader column;
    private final Supplier<RowMask> presentRows;
    private final Supplier<long[]> orderedWords;
    private final Supplier<Limbs> limbs;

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
}
