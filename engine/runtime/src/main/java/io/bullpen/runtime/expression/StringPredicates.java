package io.bullpen.runtime.expression;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Predicates of one VARCHAR column, whose signature is computed once per distinct value. */
final class StringPredicates extends PredicateGroup {
    /** Is in the signature of each value that has been evaluated. */
    private static final long KNOWN_BIT = Long.MIN_VALUE;

    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final List<ColumnReader> predicates = new ArrayList<>();

    /** Is indexed by {@link DistinctStrings#toKey}, so a batch without new values needs no value IDs. */
    private long[] signaturesByKey = {};

    private final IntArrayList knownKeys = new IntArrayList();
    private @Nullable StringDictionary dictionary;
    private boolean hasErrors;

    StringPredicates(ExpressionScope scope, ColumnReference column, DistinctStrings strings) {
        super(scope, column);
        this.strings = strings;
        cursor = strings.openCursor(this::addValues);
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        predicates.add(strings.bindOverNewValues(predicate));
    }

    @Override
    boolean tryComputeSignatures() {
        StringDictionary current = operand.read().getDictionary();
        signaturesByKey = LongArrays.grow(signaturesByKey, DistinctStrings.countKeys(current));
        if (!current.equals(dictionary) || (lookUpBatch() & KNOWN_BIT) == 0) {
            dictionary = current;
            cursor.readValueIds();
            lookUpBatch();
        }
        return !hasErrors;
    }

    @Override
    void lookUpSignatures(Vector values, int start, int end, long[] signatures) {
        long[] table = signaturesByKey;
        long[] codes = values.getWords();
        if (values.hasMarks()) {
            byte[] marks = values.useMarks();
            for (int row = start; row < end; row++) {
                signatures[row] = table[DistinctStrings.toKey(codes[row], marks[row])];
            }
        } else {
            for (int row = start; row < end; row++) {
                signatures[row] = table[DistinctStrings.toKey(codes[row], Vector.PRESENT)];
            }
        }
    }

    private void addValues(int firstValueId, int valueCount) {
        if (firstValueId == 0) {
            hasErrors = false;
            knownKeys.forEach((int key) -> signaturesByKey[key] = 0);
            knownKeys.clear();
        }
        for (int row = 0; row < valueCount; row++) {
            knownKeys.add(strings.getKey(firstValueId + row));
            signaturesByKey[knownKeys.getInt(firstValueId + row)] = KNOWN_BIT;
        }
        for (int index = 0; index < predicates.size(); index++) {
            Vector conditions = predicates.get(index).read();
            for (int row = 0; row < valueCount; row++) {
                byte mark = conditions.getMark(row);
                hasErrors |= mark > Vector.NULL;
                signaturesByKey[knownKeys.getInt(firstValueId + row)] |=
                        mark == Vector.PRESENT ? conditions.getWords()[row] << index : 0;
            }
        }
    }
}
