package io.bullpen.runtime.window;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;

/**
 * The key table of all pane aggregates of a stage that have the same key columns. One table stays in the cache, and
 * holds each string once.
 *
 * <p>No key is ever removed, because most return in the next pane. Once the keys far outnumber the groups, a new table
 * replaces the old one. Each operator notices that by itself, and copies the keys that it still uses.
 */
public final class SharedKeyTable {
    private static final int MIN_REPLACED_KEY_COUNT = 1 << 16;
    private static final long MAX_KEYS_PER_LIVE_KEY = 4;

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
        if (table.size()
                >= MIN_REPLACED_KEY_COUNT + MAX_KEYS_PER_LIVE_KEY * Math.max(largestGroupCount, copiedKeyCount)) {
            table = KeyTable.createShared(types);
            copiedKeyCount = 0;
        }
        return table;
    }

    /** Replaces the key IDs of {@code batch}, which refer to {@code previous}, by those of the current table. */
    void copyKeys(KeyTable previous, GroupBatch batch) {
        int sizeBefore = table.size();
        table.internKeys(previous.gatherKeys(batch.getKeyIds(), batch.size()), batch.size(), batch.getKeyIds());
        copiedKeyCount += table.size() - sizeBefore;
    }
}
