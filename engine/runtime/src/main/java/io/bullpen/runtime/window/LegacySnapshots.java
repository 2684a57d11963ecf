package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.Vector;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import io.bullpen.runtime.window.aggregate.GroupLayout;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Reads the state of a window merge in the formats 1 to 3. A delta has the layout of a snapshot and lists every pane, but holds only
 * the groups that changed. So the newest part says which panes exist, and the newest version of a group replaces the older ones.
 *
 * <pre>
 * part:  | version: byte | emitted index: varint | GroupLayout | pane count: varint | panes |
 * pane:  | index minus the previous pane's: varint | blocks | 0: varint |
 * block: | group count: varint | keys, as by KeyTable | groups, as by GroupCodec |
 * </pre>
 */
final class LegacySnapshots {
    private static final int VERSION = 1;

    private final PaneTable table;

    LegacySnapshots(PaneTable table) {
        this.table = table;
    }

    /** Adds the selected keys to the table, and returns the emitted index of the newest part. */
    long importParts(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        Set<Long> livePanes = new HashSet<>();
        long emittedIndex = importPart(snapshotAndDeltas.getLast(), filter, paneIndex -> livePanes.add(paneIndex));
        for (ByteSlice part :
                snapshotAndDeltas.subList(0, snapshotAndDeltas.size() - 1).reversed()) {
            importPart(part, filter, livePanes::contains);
        }
        return emittedIndex;
    }

    private long importPart(ByteSlice part, KeyFilter keyFilter, LongPredicate paneFilter) {
        ByteReader source = new ByteReader(part);
        int version = source.readByte();
        if (version != VERSION) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "Window state has format version %d, but this release reads version %d; run the release that wrote it"
                            .formatted(version, VERSION));
        }
        long emittedIndex = source.readVarint();
        GroupCodec.Decoder decoder = table.getAggregates()
                .getCodec(AggregateTable.Scope.ALL)
                .createLegacyDecoder(GroupLayout.readFrom(source));
        long paneIndex = 0;
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            paneIndex += source.readVarint();
            importPane(source, decoder, paneIndex, paneFilter.test(paneIndex) ? keyFilter : (_, _) -> new int[0]);
        }
        return emittedIndex;
    }

    private void importPane(ByteReader source, GroupCodec.Decoder decoder, long paneIndex, KeyFilter filter) {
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
            decoder.readGroups(
                    source,
                    count,
                    new GroupedRows(newRows.elements(), groups, newRows.size()),
                    table.getPaneStart(paneIndex));
        }
    }
}
