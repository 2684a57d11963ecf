package io.bullpen.dataflow.archive;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What an archive holds. It is committed with the blocks that it describes, as varints.
 *
 * <pre>
 * | byte count | (source partition, end offset)* |
 * </pre>
 *
 * @param endOffsets by source partition, the offset that follows its last block
 */
record ArchiveSummary(long byteCount, SortedMap<Integer, Long> endOffsets) {
    static final ArchiveSummary EMPTY = new ArchiveSummary(0, Collections.emptySortedMap());

    static ArchiveSummary decodeSummary(ByteSlice bytes) {
        ByteReader source = new ByteReader(bytes);
        ArchiveSummary summary = new ArchiveSummary(source.readVarint(), new TreeMap<>());
        while (source.getRemaining() > 0) {
            summary.endOffsets.put(source.readVarintAsInt(), source.readVarint());
        }
        return summary;
    }

    ByteSlice encodeSummary() {
        ByteWriter target = new ByteWriter();
        target.writeVarint(byteCount);
        endOffsets.forEach((partition, offset) -> {
            target.writeVarint(partition);
            target.writeVarint(offset);
        });
        return target.toSlice();
    }

    /** Returns true if a replay from {@code checkpoint} needs none of the blocks. */
    boolean isBelow(ReplayMark checkpoint) {
        return endOffsets.entrySet().stream().allMatch(end -> end.getValue() <= checkpoint.getOffset(end.getKey()));
    }
}
