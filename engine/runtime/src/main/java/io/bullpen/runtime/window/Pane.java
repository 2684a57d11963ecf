package io.bullpen.runtime.window;

import static io.bullpen.runtime.window.aggregate.AggregateTable.EMPTY_GROUP;

import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The groups of one pane. They are allocated and listed in the order of their keys' first rows. So a new group, which is
 * most of the work for a rare key, causes no cache miss, frequent keys are adjacent, and a pass over all groups is sequential.
 */
final class Pane {
    private static final long OVERHEAD_BYTES = 320;
    private static final int MAX_MISSING_COUNT = 256;

    private final long index;
    private final AggregateTable aggregates;
    private final GroupIndex groups;
    private final LongConsumer sizeListener;
    private long reportedBytes;

    /** Creates a pane with the empty {@code groups}, which passes each change of its memory to {@code sizeListener}. */
    Pane(long index, AggregateTable aggregates, GroupIndex groups, LongConsumer sizeListener) {
        this.index = index;
        this.aggregates = aggregates;
        this.groups = groups;
        this.sizeListener = sizeListener;
    }

    AggregateTable getAggregates() {
        return aggregates;
    }

    long getIndex() {
        return index;
    }

    List<GroupBatch> listBatches() {
        return groups.listBatches();
    }

    int size() {
        return groups.size();
    }

    /** Returns all groups, in the order of their key IDs. */
    GroupBatch listSortedGroups() {
        return groups.listSortedGroups();
    }

    void markKeys(BitSet keyIds) {
        listBatches().forEach(batch -> Arrays.stream(batch.getKeyIds()).forEach(keyIds::set));
    }

    /** Returns the group of each of {@code keyIds}, which are below {@code keyCount}, and creates those that are missing. */
    int[] getOrCreateGroups(int[] keyIds, int keyCount) {
        int[] keyGroups = new int[keyIds.length];
        reserveKeys(keyCount, keyIds.length);
        assignGroups(keyIds, GroupedRows.ofAllRows(keyGroups, keyIds.length));
        return keyGroups;
    }

    /** Releases the groups of the keys that fail {@code keyFilter}. */
    void retainKeys(IntPredicate keyFilter) {
        GroupBatch all = groups.listSortedGroups();
        var released = new IntArrayList();
        groups.clear();
        for (int i = 0; i < all.size(); i++) {
            if (keyFilter.test(all.getKeyIds()[i])) {
                groups.addGroup(all.getKeyIds()[i], all.getGroups()[i]);
            } else {
                released.add(all.getGroups()[i]);
            }
        }
        aggregates.releaseGroups(released.elements(), released.size());
    }

    /** Returns the group of the key, or {@link AggregateTable#EMPTY_GROUP}. */
    int findGroup(int keyId) {
        return groups.findGroup(keyId);
    }

    boolean containsKey(int keyId) {
        return findGroup(keyId) != EMPTY_GROUP;
    }

    /** Prepares for {@code rowCount} rows whose key IDs are below {@code keyCount}. */
    void reserveKeys(int keyCount, int rowCount) {
        groups.reserveKeys(keyCount, rowCount);
        reportSize(OVERHEAD_BYTES + groups.getRetainedBytes());
    }

    int getOrCreateGroup(int keyId) {
        int group = groups.findGroup(keyId);
        if (group == EMPTY_GROUP) {
            group = aggregates.allocateGroup();
            groups.addGroup(keyId, group);
        }
        return group;
    }

    /** Looks up all rows before it creates any group, so that mispredicted branches do not serialize cache misses. */
    void assignGroups(int[] keyIds, GroupedRows batch) {
        int[] rows = batch.rows();
        int[] rowGroups = batch.groups();
        int signBits = 0;
        for (int i = 0; i < batch.size(); i++) {
            rowGroups[i] = groups.findDenseGroup(keyIds[rows[i]]);
            signBits |= rowGroups[i] - 1;
        }
        if (signBits < 0) {
            createMissingGroups(keyIds, batch);
        }
    }

    private void createMissingGroups(int[] keyIds, GroupedRows batch) {
        int[] rows = batch.rows();
        int[] rowGroups = batch.groups();
        int[] missing = new int[Math.min(batch.size(), MAX_MISSING_COUNT) + 1];
        for (int start = 0; start < batch.size(); start += MAX_MISSING_COUNT) {
            int missingCount = 0;
            for (int i = start, end = Math.min(start + MAX_MISSING_COUNT, batch.size()); i < end; i++) {
                missing[missingCount] = i;
                missingCount += (rowGroups[i] - 1) >>> 31;
            }
            for (int next = 0; next < missingCount; ) {
                int firstGroup = aggregates.findFreeGroup();
                int end = next + Math.min(missingCount - next, aggregates.countFreeGroups());
                int previousSize = groups.size();
                next = groups.addDenseGroups(keyIds, batch, missing, next, end, firstGroup);
                aggregates.allocateGroups(groups.size() - previousSize);
                if (next < end) {
                    rowGroups[missing[next]] = getOrCreateGroup(keyIds[rows[missing[next]]]);
                    next++;
                }
            }
        }
    }

    /** Lets {@code keyRewriter} replace the key IDs of each batch. */
    void renumberKeys(Consumer<GroupBatch> keyRewriter) {
        List<GroupBatch> batches = listBatches();
        groups.clear();
        for (GroupBatch batch : batches) {
            keyRewriter.accept(batch);
            for (int i = 0; i < batch.size(); i++) {
                groups.addGroup(batch.getKeyIds()[i], batch.getGroups()[i]);
            }
        }
    }

    /** Releases all groups, and returns the emptied index for another pane. */
    GroupIndex releaseGroups() {
        if (groups.size() > 0) {
            aggregates.releaseGroups(groups.getGroups(), groups.size());
            groups.clear();
        }
        reportSize(0);
        return groups;
    }

    private void reportSize(long byteCount) {
        sizeListener.accept(byteCount - reportedBytes);
        reportedBytes = byteCount;
    }
}
