package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * The offsets of one stream that a dataflow or a side-output pass would read again after a restart.
 *
 * @param start has partitions, not their IDs
 */
record ReplayOffsets(DataflowEntry reader, String table, ReplayMark start) {
    /**
     * Returns the offsets of stream {@code table} for each reader of the archive of {@code ownerId}. An owner that has failed
     * reads nothing again, but can still release its side outputs to a pass.
     */
    static List<ReplayOffsets> listOffsets(Catalog catalog, int ownerId, String table, ReplayMark checkpoint) {
        List<ReplayOffsets> offsets = new ArrayList<>();
        for (DataflowEntry reader : catalog.listDataflows(table)) {
            if (reader.getArchiveId() != ownerId) {
                continue;
            }
            if (reader.error() != null) {
                new SideOutputOwnership(catalog, table)
                        .planPass(reader, List.of(), catalog.nextId())
                        .ifPresent(pass -> offsets.add(ofPass(pass)));
            } else if (reader.isSideOutputPass()) {
                offsets.add(ofPass(reader));
            } else {
                offsets.add(
                        new ReplayOffsets(reader, table, reader.getInput(table).selectMark(checkpoint)));
            }
        }
        return offsets;
    }

    private static ReplayOffsets ofPass(DataflowEntry pass) {
        return new ReplayOffsets(pass, pass.table(), new ReplayMark(pass.id(), pass.startNanos(), pass.startPoints()));
    }

    /** Has a leader epoch if reading stopped at the start, in which case no copy would show a truncation below it. */
    ReadPosition findStart(int partition) {
        long offset = start.getOffset(partition);
        ReadPosition read = reader.proposeGeneration()
                .recovery()
                .readPositions()
                .get(reader.getInput(table).toPartitionId(partition));
        return read != null && read.offset() == offset ? read : new ReadPosition(offset, ReadPosition.UNKNOWN_EPOCH);
    }
}
