package io.bullpen.runtime.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.state.StringInterner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Gives dense IDs to the values that a VARCHAR column has held, so that a function of the column is computed once per
 * value and stored in an array. NULL and each error count as values. The IDs start again at 0 when the column's
 * dictionary is replaced, which bounds those arrays.
 */
final class DistinctStrings {
    private static final int MARK_COUNT = Byte.MAX_VALUE + 1;

    private final ExpressionScope scope;
    private final ColumnReader column;
    private final Supplier<int[]> batchValueIds;
    private final Vector newValues = new Vector(SqlType.VARCHAR);
    private final ExpressionScope newValueScope;
    /** A key is a mark, or a dictionary code plus {@link #MARK_COUNT}. */
    private final IntArrayList keysByValueId = new IntArrayList();
    /** Holds the ID plus 1, or 0 for a key that has not occurred. */
    private int[] valueIdsByKey = {};

    private long restartCount;
    private boolean restartRequested;

    /** Computes and stores a function of the values that it has not seen. */
    @FunctionalInterface
    interface NewValueListener {
        /** Handles the new values, whose IDs start at {@code firstValueId}. At 0, all earlier IDs are void. */
        void onNewValues(int firstValueId, int valueCount);
    }

    DistinctStrings(ExpressionScope scope, ColumnReader column, Supplier<int[]> valueIdBuffer) {
        this.scope = scope;
        this.column = column;
        newValueScope = new ExpressionScope(
                _ -> () -> newValues, Set.of(), new BufferPool(scope.getPool().getStringResults()));
        batchValueIds = scope.cachePerBatch(() -> assignValueIds(valueIdBuffer.get()));
    }

    Cursor openCursor(NewValueListener listener) {
        return new Cursor(listener);
    }

    /** Binds an expression of the column to the values of the current call to a {@link NewValueListener}. */
    ColumnReader bindOverNewValues(Expression expression) {
        return newValueScope.bind(expression);
    }

    /** Returns a bound of {@link #toKey} for a column with {@code dictionary}. */
    static int countKeys(StringDictionary dictionary) {
        return MARK_COUNT + dictionary.size();
    }

    int getKey(int valueId) {
        return keysByValueId.getInt(valueId);
    }

    /** Makes the IDs start again with the next batch. */
    void requestRestart() {
        restartRequested = true;
    }

    private int[] assignValueIds(int[] valueIds) {
        Vector strings = column.read();
        StringDictionary dictionary = strings.getDictionary();
        if (restartRequested || !dictionary.equals(newValues.getDictionary())) {
            restart(dictionary);
        }
        int rowCount = scope.getRowCount();
        valueIdsByKey = IntArrays.grow(valueIdsByKey, countKeys(dictionary));
        long[] codes = strings.getWords();
        if (strings.hasMarks()
                ? tryTranslateMarked(codes, strings.useMarks(), rowCount, valueIds)
                : StringInterner.tryTranslateCodes(codes, rowCount, valueIdsByKey, MARK_COUNT, valueIds)) {
            return valueIds;
        }
        for (int row = 0; row < rowCount; row++) {
            int key = toKey(codes[row], strings.getMark(row));
            if (valueIdsByKey[key] == 0) {
                keysByValueId.add(key);
                valueIdsByKey[key] = keysByValueId.size();
            }
            valueIds[row] = valueIdsByKey[key] - 1;
        }
        return valueIds;
    }

    /** Returns false if a value has no ID yet. */
    private boolean tryTranslateMarked(long[] codes, byte[] marks, int rowCount, int[] valueIds) {
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            valueIds[row] = valueIdsByKey[toKey(codes[row], marks[row])] - 1;
            signBits |= valueIds[row];
        }
        return signBits >= 0;
    }

    static int toKey(long code, int mark) {
        return mark | ((MARK_COUNT + (int) code) & ((mark - 1) >> 31));
    }

    private void restart(StringDictionary dictionary) {
        for (int valueId = 0; valueId < keysByValueId.size(); valueId++) {
            valueIdsByKey[keysByValueId.getInt(valueId)] = 0;
        }
        keysByValueId.clear();
        newValues.setDictionary(dictionary);
        restartRequested = false;
        restartCount++;
    }

    private void loadNewValues(int firstValueId, int valueCount) {
        newValues.reset(valueCount);
        for (int row = 0; row < valueCount; row++) {
            int key = keysByValueId.getInt(firstValueId + row);
            if (key < MARK_COUNT) {
                newValues.setMark(row, (byte) key);
            } else {
                newValues.getWords()[row] = (long) key - MARK_COUNT;
            }
        }
        newValueScope.acceptBatch(valueCount);
    }

    /** Tracks which values one listener has seen. */
    final class Cursor {
        private final NewValueListener listener;
        private long seenRestartCount;
        private int seenValueCount;

        private Cursor(NewValueListener listener) {
            this.listener = listener;
        }

        /** Returns the value ID of each row of the current batch, after the listener has seen all of the values. */
        int[] readValueIds() {
            int[] result = batchValueIds.get();
            if (seenRestartCount != restartCount) {
                seenRestartCount = restartCount;
                seenValueCount = 0;
            }
            while (seenValueCount < keysByValueId.size()) {
                int valueCount = Math.min(keysByValueId.size() - seenValueCount, scope.getMaxRowCount());
                loadNewValues(seenValueCount, valueCount);
                listener.onNewValues(seenValueCount, valueCount);
                seenValueCount += valueCount;
            }
            return result;
        }
    }
}
