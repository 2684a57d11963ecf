package io.bullpen.session.fanout;

import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Tracks the latest time at which a reader had every visible record of a topic. An open transaction keeps a reader below the high
 * watermark, and a busy partition is never read to its end, so each partition has two further criteria. One thread uses it.
 */
final class FeedDelay {
    private final PartitionDelay[] partitions;

    FeedDelay(int partitionCount) {
        partitions = Stream.generate(PartitionDelay::new).limit(partitionCount).toArray(PartitionDelay[]::new);
    }

    /** Records a fetch that began at {@code fetchNanos} and was read up to {@code offsets}, and returns the time of all partitions. */
    long recordFetch(long fetchNanos, long[] offsets, IntToLongFunction highWatermarks) {
        long completeNanos = fetchNanos;
        for (int index = 0; index < partitions.length; index++) {
            completeNanos = Math.min(
                    completeNanos,
                    partitions[index].recordFetch(fetchNanos, offsets[index], highWatermarks.applyAsLong(index)));
        }
        return completeNanos;
    }

    private static final class PartitionDelay {
        private long completeNanos = FeedCursor.NEVER;
        private long targetOffset = -1;
        private long targetNanos = FeedCursor.NEVER;
        private long lastOffset = -1;

        /** The start of the previous fetch, if that did not advance. */
        private long stalledNanos = FeedCursor.NEVER;

        long recordFetch(long fetchNanos, long offset, long highWatermark) {
            if (offset >= targetOffset) {
                completeNanos = Math.max(completeNanos, targetNanos);
                targetOffset = highWatermark;
                targetNanos = fetchNanos;
            }
            if (offset >= highWatermark) {
                completeNanos = fetchNanos;
            } else if (offset == lastOffset) {
                // A broker may omit a partition's records from one response, which puts that partition first in the
                // next.
                completeNanos = Math.max(completeNanos, stalledNanos);
            }
            stalledNanos = offset == lastOffset ? fetchNanos : FeedCursor.NEVER;
            lastOffset = offset;
            return completeNanos;
        }
    }
}
