package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import java.util.Arrays;
import java.util.function.Supplier;

/** Up to 64 predicates that one lookup decides. A row's <em>signature</em> has a bit for each predicate that is TRUE. */
abstract sealed class PredicateGroup permits MembershipPredicates, StringPredicates, ThresholdPredicates {
    
    private final SignatureMasks masks;
private final Supplier<Boolean> hasSignatures;
private int predicateCount;

    PredicateGroup(ExpressionScope scope) {
        masks = new SignatureMasks(scope, this::computeSignatures);
hasSignatures = scope.cachePerBatch(this::tryBeginBatch);
    }

    /** Adds the predicate of the next bit. */
    abstract void addPredicate(Expression predicate, long bit);

    /** Returns false if the current batch needs each predicate's own filter, for example to report an error. */
    abstract boolean tryBeginBatch();

    /** Is {@link SignatureMasks.Source#computeSignatures}. */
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
        RowFilter filter = masks.bindBit(index);
return mask -> (hasSignatures.get() ? filter : fallback).filterRows(mask);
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

}
