package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One group per key ID, for an operator that needs single groups at any time. A record holds the partial aggregates of a group, and
 * an {@link AggregateTable} is the write-back cache of the records.
 */
public final class StoredGroups {
    private static final String TABLE_NAME = "groups";
    private static final int BATCH_SIZE = 1024;

    private final OperatorState state;
    private final RecordTable records;
    private final AggregateTable aggregates;
    private final RowFormat format;
    private final BitSet changedKeys = new BitSet();
    private final IntArrayList missingKeys = new IntArrayList();
    private int[] groupsByKey = {};

    /** No lower key ID has a changed group. */
    private int flushedKeyLimit;

    public StoredGroups(OperatorState state, AggregateTable aggregates) {
        this.state = state;
        this.aggregates = aggregates;
        records = state.openTable(TABLE_NAME);
        format = aggregates.createPartialFormat();
    }

    /** Makes {@link #getGroup} valid for {@code keyIds}, and marks their groups as changed. That of a new key is empty. */
    public void loadGroups(int[] keyIds, int keyCount) {
        groupsByKey = IntArrays.grow(groupsByKey, state.getKeys().size());
        missingKeys.clear();
        for (int i = 0; i < keyCount; i++) {
            if (groupsByKey[keyIds[i]] == AggregateTable.EMPTY_GROUP) {
                groupsByKey[keyIds[i]] = aggregates.allocateGroup();
                if (records.getRecordBytes(keyIds[i]) > 0) {
                    missingKeys.add(keyIds[i]);
                }
            }
            changedKeys.set(keyIds[i]);
            flushedKeyLimit = 0;
        }
        if (!missingKeys.isEmpty()) {
            addRecords(records, format, missingKeys.toIntArray(), missingKeys.toIntArray());
        }
    }

    public int getGroup(int keyId) {
        return groupsByKey[keyId];
    }

    /** Removes the loaded group of a key, and returns it. The caller releases it. */
    public int takeGroup(int keyId) {
        int group = groupsByKey[keyId];
        groupsByKey[keyId] = AggregateTable.EMPTY_GROUP;
        changedKeys.clear(keyId);
        if (records.getRecordBytes(keyId) > 0) {
            records.removeRecord(keyId);
        }
        return group;
    }

    /** Discards the group of a key, whether or not it is loaded. */
    public void removeGroup(int keyId) {
        if (keyId < groupsByKey.length && groupsByKey[keyId] != AggregateTable.EMPTY_GROUP) {
            aggregates.releaseGroups(new int[] {takeGroup(keyId)}, 1);
        } else {
            records.removeRecord(keyId);
        }
    }

    /** Is {@link #takeGroup}, but leaves the key an empty group. */
    public int replaceGroup(int keyId) {
        int group = groupsByKey[keyId];
        groupsByKey[keyId] = aggregates.allocateGroup();
        return group;
    }

    /** Writes up to a batch of the changed groups to their records, and returns true if none remains. */
    public boolean tryFlushGroups() {
        int[] keyIds = IntStream.iterate(
                        changedKeys.nextSetBit(flushedKeyLimit),
                        keyId -> keyId >= 0,
                        keyId -> changedKeys.nextSetBit(keyId + 1))
                .limit(BATCH_SIZE)
                .toArray();
        if (keyIds.length == 0) {
            return true;
        }
        Vector[] partials = aggregates.computePartialColumns(listGroups(keyIds), keyIds.length);
        var row = new ByteWriter();
        for (int i = 0; i < keyIds.length; i++) {
            row.setLength(0);
            format.writeRow(partials, i, row);
            // A group without calls has no bytes, and needs no record.
            if (row.getLength() > 0) {
                RecordBytes.replaceRecord(records, keyIds[i], row);
            }
        }
        flushedKeyLimit = keyIds[keyIds.length - 1] + 1;
        changedKeys.clear(keyIds[0], flushedKeyLimit);
        state.releaseAddresses();
        return changedKeys.isEmpty();
    }

    public void flushGroups() {
        while (!tryFlushGroups()) {
            // Each batch lets its pages be evicted.
        }
    }

    /** Flushes and frees the cache. The groups that the caller took become invalid. */
    public void clearCache() {
        flushGroups();
        groupsByKey = IntArrays.EMPTY_ARRAY;
        aggregates.releaseMemory();
    }

    /** Loads the groups of {@code sourceIds} in {@code source}, which have {@code sourceFormat}, as those of the new keys {@code targetIds}. */
    public void copyGroups(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        loadGroups(targetIds, targetIds.length);
        addRecords(source.openTable(TABLE_NAME), sourceFormat, sourceIds, targetIds);
    }

    public long getRetainedBytes() {
        return aggregates.getRetainedBytes()
                + (long) groupsByKey.length * Integer.BYTES
                + changedKeys.size() / Byte.SIZE;
    }

    private void addRecords(RecordTable table, RowFormat tableFormat, int[] recordIds, int[] keyIds) {
        long[] addresses = new long[recordIds.length];
        table.readRecords(recordIds, recordIds.length, addresses);
        var bytes = new ByteWriter();
        int[] starts = new int[recordIds.length];
        for (int i = 0; i < starts.length; i++) {
            starts[i] = RecordBytes.appendBytes(addresses[i], table.getRecordBytes(recordIds[i]), bytes);
        }
        aggregates.addPartialColumns(
                partials -> tableFormat.readRows(bytes.getArray(), starts, starts.length, format, partials),
                GroupedRows.ofAllRows(listGroups(keyIds), keyIds.length));
    }

    private int[] listGroups(int[] keyIds) {
        return Arrays.stream(keyIds).map(this::getGroup).toArray();
    }
}
