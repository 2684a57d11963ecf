package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.runtime.StatefulOperator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The layout of a task's state file, which is one section per stage.
 *
 * <pre>
 * section: | version: varint | entry count: varint | entries |
 * entry:   | node ID: string | 1 for a snapshot, 0 for a delta: byte | length: int32 | state |
 * </pre>
 */
final class StateFiles {
    static final int VERSION = 1;
    private static final int DELTA = 0;
    private static final int SNAPSHOT = 1;
    private static final int MIN_PIECE_BYTES = 1 << 20;

    private StateFiles() {}

    /** Returns a section in pieces, so that no array holds all of it. {@code section} is the buffer for each piece. */
    static List<ByteSlice> writeSection(ByteWriter section, List<StatefulNode> nodes, int chainLength) {
        List<ByteSlice> pieces = new ArrayList<>();
        section.writeVarint(VERSION);
        section.writeVarint(nodes.size());
        // A node's phase is its rank by size, which keeps the largest snapshots apart. Only its first snapshot uses it.
        List<StatefulNode> ranked = nodes.stream().allMatch(StatefulNode::hasSnapshot) ? nodes : sortBySize(nodes);
        for (int rank = 0; rank < ranked.size(); rank++) {
            if (section.getLength() >= MIN_PIECE_BYTES) {
                pieces.add(takePiece(section));
            }
            StatefulNode node = ranked.get(rank);
            StatefulOperator operator = node.getOperator();
            boolean snapshot = node.advanceSchedule(chainLength, rank);
            section.writeString(node.getId());
            section.writeByte(snapshot ? SNAPSHOT : DELTA);
            SizedBlocks.writeBlock(section, snapshot ? operator::writeSnapshot : operator::writeDelta);
        }
        pieces.add(takePiece(section));
        return pieces;
    }

    private static ByteSlice takePiece(ByteWriter buffer) {
        ByteSlice piece = ByteSlice.of(buffer.toSlice().copyBytes());
        buffer.setLength(0);
        return piece;
    }

    /** Returns the latest snapshot and the later deltas of each node in the last of {@code files}, by node ID. */
    static Map<String, List<ByteSlice>> readChains(List<ByteSlice> files) {
        Map<String, List<ByteSlice>> chains = Map.of();
        for (ByteSlice file : files) {
            chains = extendChains(chains, new ByteReader(file));
        }
        chains.forEach((nodeId, chain) -> {
            if (chain.isEmpty()) {
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "node %s has no snapshot in its %d state files".formatted(nodeId, files.size()));
            }
        });
        return chains;
    }

    /** A chain stays empty until its first snapshot, and ends at a file that does not mention its node. */
    private static Map<String, List<ByteSlice>> extendChains(Map<String, List<ByteSlice>> chains, ByteReader file) {
        Map<String, List<ByteSlice>> extended = new LinkedHashMap<>();
        while (file.getRemaining() > 0) {
            checkVersion(file.readVarint());
            for (int remainingCount = file.readVarintAsInt(); remainingCount > 0; remainingCount--) {
                String nodeId = file.readString();
                boolean snapshot = file.readByte() == SNAPSHOT;
                ByteSlice state = SizedBlocks.readBlock(file);
                List<ByteSlice> chain = new ArrayList<>(snapshot ? List.of() : chains.getOrDefault(nodeId, List.of()));
                if (snapshot || !chain.isEmpty()) {
                    chain.add(state);
                }
                extended.put(nodeId, chain);
            }
        }
        return extended;
    }

    static void checkVersion(long version) {
        if (version != VERSION) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "state file has version %d, but this release reads version %d; run the release that wrote it"
                            .formatted(version, VERSION));
        }
    }

    /** Returns the largest node first. Measuring a node visits all its panes, so each is measured once. */
    private static List<StatefulNode> sortBySize(List<StatefulNode> nodes) {
        return nodes.stream()
                .map(node -> Map.entry(node, node.getRetainedBytes()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
