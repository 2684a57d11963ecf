package io.bullpen.runtime.window;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The groups of a {@link PaneTable}, sorted by key, so that a snapshot of some keys does not visit every pane. */
final class GroupsByKey implements StatefulOperator.KeyList {
    private final KeyTable keys;
    private final WindowSnapshots snapshots;
    private final long emittedIndex;
    private final List<Pane> panes;

    /** The keys that have a group. The key table also holds those of other operators. */
    private final int[] keyIds;

    /** By key ID, the index of the key's first element of {@code paneRanks}. */
    private final int[] starts;

    /** For each group, the index of its pane in {@code panes}. */
    private final int[] paneRanks;

    GroupsByKey(PaneTable table, WindowSnapshots snapshots, long emittedIndex) {
        this.snapshots = snapshots;
        this.emittedIndex = emittedIndex;
        keys = table.getKeys();
        panes = List.copyOf(table.getPanes());
        starts = new int[keys.size() + 1];
        panes.forEach(pane -> Arrays.stream(pane.listKeys()).forEach(keyId -> starts[keyId]++));
        keyIds = IntStream.range(0, keys.size())
                .filter(keyId -> starts[keyId] > 0)
                .toArray();
        for (int keyId = 1; keyId < starts.length; keyId++) {
            starts[keyId] += starts[keyId - 1];
        }
        paneRanks = new int[starts[keys.size()]];
        for (int rank = 0; rank < panes.size(); rank++) {
            for (int keyId : panes.get(rank).listKeys()) {
                paneRanks[--starts[keyId]] = rank;
            }
        }
    }

    @Override
    public int size() {
        return keyIds.length;
    }

    @Override
    public Vector[] gatherKeys(int[] indexes) {
        return keys.gatherKeys(
                Arrays.stream(indexes).map(index -> keyIds[index]).toArray(), indexes.length);
    }

    @Override
    public void writeSnapshot(ByteWriter target, int[] indexes) {
        Int2ObjectSortedMap<IntArrayList> keyIdsByRank = new Int2ObjectRBTreeMap<>();
        for (int index : indexes) {
            int keyId = keyIds[index];
            for (int i = starts[keyId]; i < starts[keyId + 1]; i++) {
                keyIdsByRank
                        .computeIfAbsent(paneRanks[i], _ -> new IntArrayList())
                        .add(keyId);
            }
        }
        LongArrayList paneIndexes = new LongArrayList();
        List<GroupBatch> batches = new ArrayList<>();
        keyIdsByRank.forEach((rank, paneKeyIds) -> {
            Pane pane = panes.get(rank);
            int[] batchKeyIds = paneKeyIds.toIntArray();
            paneIndexes.add(pane.getIndex());
            batches.add(new GroupBatch(
                    batchKeyIds, Arrays.stream(batchKeyIds).map(pane::findGroup).toArray()));
        });
        snapshots.writeGroups(target, emittedIndex, paneIndexes.toLongArray(), batches);
    }
}
