package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Predicates of one VARCHAR column, whose signature is computed once per distinct value. */
final class StringPredicates extends PredicateGroup {
    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final List<ColumnReader> predicates = new ArrayList<>();
    private long[] signaturesByValueId = {};
    private int[] valueIds = {};
    private boolean hasErrors;

    StringPredicates(ExpressionScope scope, DistinctStrings strings) {
        super(scope);
        this.strings = strings;
        cursor = strings.openCursor(this::addValues);
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        predicates.add(strings.bindOverNewValues(predicate));
    }

    @Override
    boolean tryBeginBatch() {
        valueIds = cursor.readValueIds();
        return !hasErrors;
    }

    @Override
    void computeSignatures(int firstRow, int count, long[] signatures) {
        for (int i = 0; i < count; i++) {
            signatures[i] = signaturesByValueId[valueIds[firstRow + i]];
        }
    }

    private void addValues(int firstValueId, int valueCount) {
        hasErrors &= firstValueId > 0;
        signaturesByValueId = LongArrays.grow(signaturesByValueId, firstValueId + valueCount);
        Arrays.fill(signaturesByValueId, firstValueId, firstValueId + valueCount, 0);
        for (int index = 0; index < predicates.size(); index++) {
            Vector conditions = predicates.get(index).read();
            for (int row = 0; row < valueCount; row++) {
                byte mark = conditions.getMark(row);
                hasErrors |= mark > Vector.NULL;
                signaturesByValueId[firstValueId + row] |=
                        mark == Vector.PRESENT ? conditions.getWords()[row] << index : 0;
            }
        }
    }
}
