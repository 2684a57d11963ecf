package io.bullpen.environment.log;

import org.jspecify.annotations.Nullable;

/**
 * A request for the records from {@code offset}.
 *
 * @param topicId the expected {@link TopicDescription#id}, or null to accept any
 * @param maxBytes a limit on stored bytes, which a single larger record batch exceeds
 * @param lastLeaderEpoch the expected {@link ReadPosition#leaderEpoch} at {@code offset}
 * @param requiresAllRecords true to fail with {@code DATA_MISSING} if compaction is removing the requested records
 */
public record PartitionFetch(
        LogPartition partition,
        @Nullable String topicId,
        long offset,
        int maxBytes,
        int lastLeaderEpoch,
        boolean requiresAllRecords) {
    /** Creates a request whose records a replay must find again. */
    public PartitionFetch(
            LogPartition partition, @Nullable String topicId, long offset, int maxBytes, int lastLeaderEpoch) {
        this(partition, topicId, offset, maxBytes, lastLeaderEpoch, /* requiresAllRecords= */ true);
    }

    /** Creates a request that does not depend on the records below {@code offset}. */
    public PartitionFetch(LogPartition partition, @Nullable String topicId, long offset, int maxBytes) {
        this(partition, topicId, offset, maxBytes, ReadPosition.UNKNOWN_EPOCH, /* requiresAllRecords= */ false);
    }

    public String describeOffset() {
        return "offset %d in partition %d of topic \"%s\"".formatted(offset, partition.index(), partition.topic());
    }
}
