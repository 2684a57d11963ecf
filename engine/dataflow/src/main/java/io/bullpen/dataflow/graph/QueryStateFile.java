package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The layout of one task's state of a suspended query. The query resumes under other node IDs, so the snapshots are
 * identified by their order, which is that of its operators from the scan.
 *
 * <pre>
 * | version: varint | for each operator: length: int32 | snapshot |
 * </pre>
 */
final class QueryStateFile {
    private QueryStateFile() {}

    static List<ByteSlice> writeFile(List<StatefulNode> nodes) {
        ByteWriter file = new ByteWriter();
        file.writeVarint(StateFiles.VERSION);
        nodes.forEach(node -> SizedBlocks.writeBlock(file, node::writeUnscheduledSnapshot));
        return List.of(file.toSlice());
    }

    static List<ByteSlice> readSnapshots(ByteSlice file) {
        ByteReader source = new ByteReader(file);
        StateFiles.checkVersion(source.readVarint());
        List<ByteSlice> snapshots = new ArrayList<>();
        while (source.getRemaining() > 0) {
            snapshots.add(SizedBlocks.readBlock(source));
        }
        return snapshots;
    }
}
