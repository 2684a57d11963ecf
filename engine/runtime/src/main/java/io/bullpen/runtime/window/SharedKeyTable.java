package io.bullpen.runtime.window;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The key table of all pane aggregates of a stage that have the same key columns. One table stays in the cache, and
 * holds each string once.
 *
 * <p>No key is ever removed, because most return in the next pane. Once the keys far outnumber the groups, or many are long, a new table
 * replaces the old one. Each operator notices that by itself, and copies the keys that it still uses.
 */
public final class SharedKeyTable {
    private static final int MIN_REPLACED_KEY_COUNT = 1 << 16;
    private static final long MAX_KEYS_PER_LIVE_KEY = 4;
    private static final long SHORT_KEY_BYTES = 256;
    private static final long MAX_LONG_KEY_BYTES = 1 << 19;

    private final List<SqlType> types;
    private KeyTable table;
    private int largestGroupCount;
    private int copiedKeyCount;

    public SharedKeyTable(List<NamedExpression> keys) {
        types = keys.stream().map(key -> key.expression().type()).toList();
        table = KeyTable.createShared(types);
    }

    public long getRetainedBytes() {
        return table.getRetainedBytes();
    }

    /** Returns the table for an operator that has had up to {@code peakGroupCount} groups at a time. */
    KeyTable getCurrentTable(int peakGroupCount) {
        largestGroupCount = Math.max(largestGroupCount, peakGroupCount);
        long maxKeyCount = MIN_REPLACED_KEY_COUNT + MAX_KEYS_PER_LIVE_KEY * Math.max(largestGroupCount, copiedKeyCount);
        if (table.size() >= maxKeyCount || (table.size() >= MAX_KEYS_PER_LIVE_KEY * copiedKeyCount && hasLongKeys())) {
            table = KeyTable.createShared(types);
            copiedKeyCount = 0;
        }
        return table;
    }

    private boolean hasLongKeys() {
        return IntStream.range(0, types.size())
                .anyMatch(index -> types.get(index).kind() == TypeKind.VARCHAR
                        && table.getColumn(index).getDictionary().getBytes().length
                                > MAX_LONG_KEY_BYTES + table.size() * SHORT_KEY_BYTES);
    }

    /** Replaces the key IDs of {@code batch}, which refer to {@code previous}, by those of the current table. */
    void copyKeys(KeyTable previous, GroupBatch batch) {
        int sizeBefore = table.size();
        table.internKeys(previous.gatherKeys(batch.getKeyIds(), batch.size()), batch.size(), batch.getKeyIds());
        copiedKeyCount += table.size() - sizeBefore;
    }
}
