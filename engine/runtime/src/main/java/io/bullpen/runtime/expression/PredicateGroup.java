package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import java.util.function.Supplier;

/**
 * Predicates of one column that one lookup decides. A row's <em>signature</em> has a bit for each predicate that is TRUE. In a tile,
 * most blocks of 64 rows have one value, and need one lookup. A predicate tests only the blocks whose rows differ in its bit.
 */
abstract sealed class PredicateGroup permits MembershipPredicates, StringMemberships, StringPredicates {
    /** The sign bit is left to the subclass. */
    private static final int MAX_PREDICATE_COUNT = Long.SIZE - 1;

    final ExpressionScope scope;
    final ScopeColumn operand;
    private final Supplier<Signatures> signatureBuffer;
    private final Supplier<Boolean> hasSignatures;
    private int predicateCount;
    private boolean used;

    private static final class Signatures {
        /** Is unspecified in a block whose union equals its intersection. */
        final long[] byRow = new long[Vector.BATCH_CAPACITY];

        final long[] blockUnions = new long[RowMask.countWords(Vector.BATCH_CAPACITY)];
        final long[] blockIntersections = new long[blockUnions.length];
    }

    PredicateGroup(ExpressionScope scope, Expression operand) {
        this.scope = scope;
        this.operand = scope.bindColumn(operand);
        signatureBuffer = scope.getBorrower().bindBuffer(Signatures.class, Signatures::new);
        hasSignatures = scope.cachePerBatch(this::tryComputeSignatures);
    }

    /** Adds the predicate of the next bit. */
    abstract void addPredicate(Expression predicate, long bit);

    /** Returns false if the current batch needs each predicate's own filter, for example to report an error. */
    abstract boolean tryComputeSignatures();

    /** Writes the signatures of the rows of {@code values} in [start, end) to the same elements of {@code signatures}. They are the first rows of a block. */
    abstract void lookUpSignatures(Vector values, int start, int end, long[] signatures);

    /** Returns true if the group takes no further predicate. The signatures that it has stored would lack its bit. */
    final boolean isClosed() {
        return predicateCount == MAX_PREDICATE_COUNT || used;
    }

    final int getPredicateCount() {
        return predicateCount;
    }

    final MaskPredicate bindPredicate(Expression predicate) {
        long bit = 1L << predicateCount++;
        addPredicate(predicate, bit);
        return mask -> {
            used = true;
            boolean decided = hasSignatures.get();
            if (decided) {
                keepRows(bit, mask);
            }
            return decided;
        };
    }

    /** Looks up the signatures of the current batch, and returns the bits that all of them have. */
    final long lookUpBatch() {
        Signatures signatures = signatureBuffer.get();
        Vector values = operand.read();
        int rowCount = scope.getRowCount();
        long[] words = MaskKernels.padWords(values.getWords(), rowCount);
        long commonBits = -1;
        for (int start = 0; start < rowCount; start += Long.SIZE) {
            int end = Math.min(start + Long.SIZE, rowCount);
            boolean constant = words[start] == words[end - 1]
                    && values.arePresent(start, end)
                    && MaskKernels.selectEqual(words, start, -1, words[start]) == -1;
            end = constant ? start + 1 : end;
            lookUpSignatures(values, start, end, signatures.byRow);
            long union = 0;
            long intersection = -1;
            for (int row = start; row < end; row++) {
                union |= signatures.byRow[row];
                intersection &= signatures.byRow[row];
            }
            signatures.blockUnions[start / Long.SIZE] = union;
            signatures.blockIntersections[start / Long.SIZE] = intersection;
            commonBits &= intersection;
        }
        return commonBits;
    }

    /** Keeps the rows whose signature has {@code bit}, after {@link #tryComputeSignatures}. */
    void keepRows(long bit, RowMask mask) {
        Signatures signatures = signatureBuffer.get();
        long[] words = mask.getWords();
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            if ((signatures.blockUnions[index] & bit) == 0) {
                words[index] = 0;
            } else if ((signatures.blockIntersections[index] & bit) == 0 && words[index] != 0) {
                words[index] &= MaskKernels.selectEqual(signatures.byRow, index * Long.SIZE, bit, bit);
            }
        }
    }
}
