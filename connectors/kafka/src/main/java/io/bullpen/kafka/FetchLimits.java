package io.bullpen.kafka;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionFetch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders and sizes the partitions of a reader's fetches so that each makes progress. A broker returns a batch above the
 * limit, or records from tiered storage, only for the first partition that has any, and does not say why it omits others.
 */
final class FetchLimits {
    /** A larger batch is returned when its partition comes first. */
    private static final int MAX_RAISED_BYTES = 4 << 20;

    private static final int MAX_RAISED_RESPONSE_BYTES = 16 << 20;

    private final Map<LogPartition, Integer> raisedLimits = new HashMap<>();
    private final Map<LogPartition, Integer> omissionCounts = new HashMap<>();

    /** Puts the partitions first whose records have been omitted for longest. */
    List<PartitionFetch> sortFetches(List<PartitionFetch> fetches) {
        return fetches.stream()
                .sorted(Comparator.comparingInt(fetch -> -omissionCounts.getOrDefault(fetch.partition(), 0)))
                .toList();
    }

    int getPartitionBytes(PartitionFetch fetch) {
        return Math.max(fetch.maxBytes(), raisedLimits.getOrDefault(fetch.partition(), 0));
    }

    /** Returns the limit of one response, which bounds the memory that raised limits add. */
    static int computeResponseBytes(List<PartitionFetch> fetches) {
        return Math.clamp(
                fetches.stream().mapToLong(PartitionFetch::maxBytes).sum(),
                MAX_RAISED_RESPONSE_BYTES,
                Integer.MAX_VALUE);
    }

    void onOmission(PartitionFetch fetch) {
        omissionCounts.merge(fetch.partition(), 1, Integer::sum);
        raisedLimits.put(fetch.partition(), Math.clamp(2L * getPartitionBytes(fetch), 1, MAX_RAISED_BYTES));
    }

    void onRecords(PartitionFetch fetch, int batchCount) {
        omissionCounts.remove(fetch.partition());
        if (batchCount > 2) {
            raisedLimits.remove(fetch.partition());
        }
    }
}
