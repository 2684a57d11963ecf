package io.bullpen.catalog;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Consecutive arrival bounds of one partition, delta-encoded.
 *
 * @param endOffset the highest end offset of the bounds
 * @param deltas Base64 of three varints per bound: its start minus the previous end, its length, and its time minus the previous time
 */
public record ArrivalBoundBlock(
        @Stored("endOffset") long endOffset,
        @Stored("boundCount") int boundCount,
        @Stored("deltas") String deltas) {
    private static final int MAX_BOUND_COUNT = 128;

    /** Encodes {@code bounds}, which are in offset order. */
    static List<ArrivalBoundBlock> encodeBlocks(Collection<ArrivalBound> bounds) {
        return bounds.stream()
                .gather(Gatherers.windowFixed(MAX_BOUND_COUNT))
                .map(ArrivalBoundBlock::encodeBlock)
                .toList();
    }

    List<ArrivalBound> decodeBounds(int partition) {
        ByteReader source = new ByteReader(ByteSlice.of(Base64.getDecoder().decode(deltas)));
        List<ArrivalBound> bounds = new ArrayList<>(boundCount);
        long offset = 0;
        long timeNanos = 0;
        while (bounds.size() < boundCount) {
            long startOffset = offset + source.readVarint();
            offset = startOffset + source.readVarint();
            timeNanos += source.readVarint();
            bounds.add(new ArrivalBound(partition, new OffsetRange(startOffset, offset), timeNanos));
        }
        return bounds;
    }

    private static ArrivalBoundBlock encodeBlock(List<ArrivalBound> bounds) {
        ByteWriter target = new ByteWriter();
        long offset = 0;
        long maxOffset = 0;
        long timeNanos = 0;
        for (ArrivalBound bound : bounds) {
            target.writeVarint(bound.offsets().start() - offset);
            target.writeVarint(bound.offsets().end() - bound.offsets().start());
            target.writeVarint(bound.timeNanos() - timeNanos);
            offset = bound.offsets().end();
            maxOffset = Math.max(maxOffset, offset);
            timeNanos = bound.timeNanos();
        }
        return new ArrivalBoundBlock(
                maxOffset,
                bounds.size(),
                Base64.getEncoder().encodeToString(target.toSlice().copyBytes()));
    }
}
