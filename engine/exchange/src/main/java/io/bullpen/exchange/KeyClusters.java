package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Orders the keys of an exchange by columns that they determine, such as symbols by their sector. The rows then have long runs of
 * those columns too, without a second sort. The columns are evaluated once per key.
 */
public final class KeyClusters {
    /** Values beyond this many bits share their digits, which only shortens their runs. */
    private static final int DIGIT_BITS = 12;

    private static final int MAX_COLUMN_COUNT = Long.SIZE / DIGIT_BITS;
    private static final int BATCH_KEYS = 1024;

    private final ExpressionScope scope;
    private final BoundColumns columns;
    private final List<KeyTable> valueTables;
    private final WordSorter sorter = new WordSorter();
    private Vector[] batchKeys = {};

    /** By key ID, a digit for the value of each column. */
    private long[] words = {};

    private int knownKeyCount;

    /** Creates the clusters of {@code plan} for the columns {@code keys}. {@code joinBinder} adds the columns of a join to a scope. */
    public KeyClusters(
            List<Expression> keys,
            PhysicalOperator.SortColumns plan,
            BiConsumer<PhysicalOperator.LookupJoin, ExpressionScope> joinBinder) {
        scope = new ExpressionScope(key -> {
            int index = keys.indexOf(key);
            return () -> batchKeys[index];
        });
        plan.joins().forEach(join -> joinBinder.accept(join, scope));
        List<Expression> used = plan.columns().stream().limit(MAX_COLUMN_COUNT).toList();
        columns = new BoundColumns(used, scope);
        valueTables = used.stream()
                .map(column -> new KeyTable(List.of(column.type())))
                .toList();
        scope.addConsumer(this::computeWords);
    }

    /** Stably sorts the first {@code keyCount} of {@code keyIds}, which are IDs of {@code table}. */
    void sortKeys(KeyTable table, int[] keyIds, int keyCount) {
        words = LongArrays.grow(words, table.size());
        while (knownKeyCount < table.size()) {
            int[] newIds = IntStream.range(knownKeyCount, Math.min(knownKeyCount + BATCH_KEYS, table.size()))
                    .toArray();
            batchKeys = table.gatherKeys(newIds, newIds.length);
            scope.acceptBatch(newIds.length);
            knownKeyCount += newIds.length;
        }
        sorter.sortRows(words, keyIds, 0, keyCount);
    }

    long getRetainedBytes() {
        return (long) words.length * Long.BYTES
                + sorter.getRetainedBytes()
                + valueTables.stream().mapToLong(KeyTable::getRetainedBytes).sum();
    }

    /** Follows the clearing of the key table. */
    void clearKeys() {
        words = LongArrays.EMPTY_ARRAY;
        knownKeyCount = 0;
        batchKeys = new Vector[0];
        valueTables.forEach(KeyTable::clear);
    }

    private void computeWords(int keyCount) {
        Vector[] values = columns.readVectors();
        int[] valueIds = new int[keyCount];
        for (int column = 0; column < values.length; column++) {
            valueTables.get(column).internKeys(new Vector[] {values[column]}, keyCount, valueIds);
            for (int i = 0; i < keyCount; i++) {
                words[knownKeyCount + i] = (words[knownKeyCount + i] << DIGIT_BITS) + valueIds[i] % (1 << DIGIT_BITS);
            }
        }
    }
}
