package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Writes and restores the panes of a {@link WindowMergeOperator}. A delta has the layout of a snapshot and lists every
 * pane, but holds only the groups that changed. So the newest part says which panes exist, and the newest version of
 * a group replaces the older ones.
 *
 * <pre>
 * part:  | version: byte | emitted index: varint | GroupCodec header | pane count: varint | panes |
 * pane:  | index minus the previous pane's: varint | blocks | 0: varint |
 * block: | group count: varint | keys, as by KeyTable | groups, as by GroupCodec |
 * </pre>
 */
final class WindowSnapshots {
    private static final int VERSION = 1;

    private final PaneTable table;
    private final GroupCodec codec;
    private boolean[] changedGroups = {};

    WindowSnapshots(PaneTable table) {
        this.table = table;
        codec = table.getAggregates().createCodec();
    }

    void markChanged(int[] groups, int groupCount) {
        changedGroups = BooleanArrays.grow(changedGroups, table.getAggregates().getPeakGroupCount());
        for (int i = 0; i < groupCount; i++) {
            changedGroups[groups[i]] = true;
        }
    }

    void writeSnapshot(ByteWriter target, long emittedIndex) {
        Arrays.fill(changedGroups, true);
        table.getPanes().forEach(Pane::markChanged);
        writeDelta(target, emittedIndex);
    }

    void writeDelta(ByteWriter target, long emittedIndex) {
        writeHeader(target, emittedIndex, table.getPanes().size());
        long previousIndex = 0;
        for (Pane pane : table.getPanes()) {
            target.writeVarint(pane.getIndex() - previousIndex);
            previousIndex = pane.getIndex();
            if (pane.takeChanged()) {
                pane.listBatches().forEach(batch -> writeChangedGroups(target, batch));
            }
            target.writeVarint(0);
        }
        Arrays.fill(changedGroups, false);
    }

    /** Writes a snapshot of the given groups, by pane index, which need not be at a cut. */
    void writeGroups(ByteWriter target, long emittedIndex, long[] paneIndexes, List<GroupBatch> groupsByPane) {
        writeHeader(target, emittedIndex, paneIndexes.length);
        for (int i = 0; i < paneIndexes.length; i++) {
            target.writeVarint(paneIndexes[i] - (i == 0 ? 0 : paneIndexes[i - 1]));
            GroupBatch batch = groupsByPane.get(i);
            writeBlock(target, batch.getKeyIds(), batch.getGroups(), batch.size(), /* atCut= */ false);
            target.writeVarint(0);
        }
    }

    /** Adds the selected keys to the table, and returns the emitted index of the newest part. */
    long restoreParts(List<ByteSlice> snapshotAndDeltas, StatefulOperator.KeyFilter filter) {
        Set<Long> livePanes = new HashSet<>();
        long emittedIndex = restorePart(snapshotAndDeltas.getLast(), filter, paneIndex -> livePanes.add(paneIndex));
        for (ByteSlice part :
                snapshotAndDeltas.subList(0, snapshotAndDeltas.size() - 1).reversed()) {
            restorePart(part, filter, livePanes::contains);
        }
        return emittedIndex;
    }

    private void writeChangedGroups(ByteWriter target, GroupBatch batch) {
        int[] keyIds = new int[batch.size()];
        int[] groups = new int[batch.size()];
        int changedCount = 0;
        for (int i = 0; i < batch.size(); i++) {
            keyIds[changedCount] = batch.getKeyIds()[i];
            groups[changedCount] = batch.getGroups()[i];
            changedCount += changedGroups[batch.getGroups()[i]] ? 1 : 0;
        }
        if (changedCount > 0) {
            writeBlock(target, keyIds, groups, changedCount, /* atCut= */ true);
        }
    }

    private void writeHeader(ByteWriter target, long emittedIndex, int paneCount) {
        target.writeByte(VERSION);
        target.writeVarint(emittedIndex);
        codec.writeHeader(target);
        target.writeVarint(paneCount);
    }

    private void writeBlock(ByteWriter target, int[] keyIds, int[] groups, int groupCount, boolean atCut) {
        target.writeVarint(groupCount);
        table.getKeys().writeKeys(target, keyIds, groupCount);
        codec.writeGroups(target, groups, groupCount, atCut);
    }

    private long restorePart(ByteSlice part, StatefulOperator.KeyFilter keyFilter, LongPredicate paneFilter) {
        ByteReader source = new ByteReader(part);
        int version = source.readByte();
        if (version != VERSION) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "Window state has format version %d, but this release reads version %d; run the release that wrote it"
                            .formatted(version, VERSION));
        }
        long emittedIndex = source.readVarint();
        GroupCodec.Decoder decoder = codec.readHeader(source);
        long paneIndex = 0;
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            paneIndex += source.readVarint();
            restorePane(source, decoder, paneIndex, paneFilter.test(paneIndex) ? keyFilter : (_, _) -> new int[0]);
        }
        return emittedIndex;
    }

    private void restorePane(
            ByteReader source, GroupCodec.Decoder decoder, long paneIndex, StatefulOperator.KeyFilter filter) {
        TimeGrid grid = table.getGrid();
        // Long.MIN_VALUE is the time of a group that has no value.
        Position paneStart =
                Position.atTime(grid.isStartInRange(paneIndex) ? grid.getStartNanos(paneIndex) : Long.MIN_VALUE + 1);
        for (int count = source.readVarintAsInt(); count > 0; count = source.readVarintAsInt()) {
            Vector[] keys = table.getKeys().readKeys(source, count);
            int[] rows = filter.selectKeys(keys, count);
            int[] keyIds = new int[rows.length];
            table.getKeys().internKeys(table.getKeys().gatherRows(keys, rows, rows.length), rows.length, keyIds);
            var newRows = new IntArrayList(rows.length);
            int[] groups = new int[rows.length];
            for (int i = 0; i < rows.length; i++) {
                Pane pane = table.getOrCreatePane(paneIndex);
                pane.reserveKeys(table.getKeys().size(), rows.length - i);
                if (!pane.containsKey(keyIds[i])) {
                    groups[newRows.size()] = pane.getOrCreateGroup(keyIds[i]);
                    newRows.add(rows[i]);
                }
            }
            decoder.readGroups(count, newRows.toIntArray(), groups, paneStart);
            markChanged(groups, newRows.size());
        }
    }
}
