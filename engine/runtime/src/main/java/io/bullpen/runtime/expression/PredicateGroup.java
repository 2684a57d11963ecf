package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Up to 64 predicates that one lookup decides. A row's <em>signature</em> has a bit for each predicate that is TRUE, and
 * transposing the signatures of 64 rows gives one word of every predicate's mask.
 */
abstract sealed class PredicateGroup permits MembershipPredicates, StringPredicates, ThresholdPredicates {
    final ExpressionScope scope;
    private final Supplier<Masks> maskBuffer;
    private final Supplier<Boolean> hasMasks;
    private int predicateCount;

    private static final class Masks {
        final long[] signatures = new long[Long.SIZE];
        final long[][] wordsByPredicate = new long[Long.SIZE][RowMask.countWords(Vector.BATCH_CAPACITY)];
    }

    PredicateGroup(ExpressionScope scope) {
        this.scope = scope;
        maskBuffer = scope.getBorrower().bindBuffer(Masks.class, Masks::new);
        hasMasks = scope.cachePerBatch(this::tryComputeMasks);
    }

    /** Adds the predicate of the next bit. */
    abstract void addPredicate(Expression predicate, long bit);

    /** Returns false if the current batch needs each predicate's own filter, for example to report an error. */
    abstract boolean tryBeginBatch();

    /** Writes the signatures of {@code count} rows from {@code firstRow} to the start of {@code signatures}. */
    abstract void computeSignatures(int firstRow, int count, long[] signatures);

    final boolean isFull() {
        return predicateCount == Long.SIZE;
    }

    final int getPredicateCount() {
        return predicateCount;
    }

    final RowFilter bindPredicate(Expression predicate, RowFilter fallback) {
        int index = predicateCount++;
        addPredicate(predicate, 1L << index);
        return mask -> {
            if (hasMasks.get()) {
                mask.intersectWith(maskBuffer.get().wordsByPredicate[index]);
            } else {
                fallback.filterRows(mask);
            }
        };
    }

    /** Completes {@link #computeSignatures} for predicates that are never TRUE where {@code operand} is NULL. */
    static void clearMarkedRows(Vector operand, int firstRow, int count, long[] signatures) {
        if (operand.hasMarks()) {
            byte[] marks = operand.useMarks();
            for (int i = 0; i < count; i++) {
                signatures[i] &= (marks[firstRow + i] - 1) >> 31;
            }
        }
    }

    private boolean tryComputeMasks() {
        if (!tryBeginBatch()) {
            return false;
        }
        Masks masks = maskBuffer.get();
        for (int firstRow = 0; firstRow < scope.getRowCount(); firstRow += Long.SIZE) {
            int count = Math.min(Long.SIZE, scope.getRowCount() - firstRow);
            computeSignatures(firstRow, count, masks.signatures);
            Arrays.fill(masks.signatures, count, Long.SIZE, 0);
            transposeBits(masks.signatures, predicateCount);
            for (int index = 0; index < predicateCount; index++) {
                masks.wordsByPredicate[index][firstRow / Long.SIZE] = masks.signatures[index];
            }
        }
        return true;
    }

    /**
     * Transposes a 64 by 64 matrix by swapping ever smaller blocks across its diagonal. The words have no bit at or
     * above {@code bitCount}, so only that many of them are results.
     */
    private static void transposeBits(long[] words, int bitCount) {
        if (Runs.findRunEnd(words, 0, Long.SIZE) == Long.SIZE) {
            long signature = words[0];
            for (int index = 0; index < bitCount; index++) {
                words[index] = -((signature >>> index) & 1);
            }
            return;
        }
        swapBlocks(words, bitCount, 32, 0x0000_0000_FFFF_FFFFL);
        swapBlocks(words, bitCount, 16, 0x0000_FFFF_0000_FFFFL);
        swapBlocks(words, bitCount, 8, 0x00FF_00FF_00FF_00FFL);
        swapBlocks(words, bitCount, 4, 0x0F0F_0F0F_0F0F_0F0FL);
        swapBlocks(words, bitCount, 2, 0x3333_3333_3333_3333L);
        swapBlocks(words, bitCount, 1, 0x5555_5555_5555_5555L);
    }

    private static void swapBlocks(long[] words, int bitCount, int width, long lowBits) {
        for (int start = 0; start < bitCount; start += 2 * width) {
            for (int offset = 0; offset < width; offset++) {
                int index = start + offset;
                long difference = ((words[index] >>> width) ^ words[index + width]) & lowBits;
                words[index] ^= difference << width;
                words[index + width] ^= difference;
            }
        }
    }
}
