package io.bullpen.environment.log;

import org.jspecify.annotations.Nullable;

/**
 * A request for the records from {@code offset}.
 *
 * @param topicId the expected {@link TopicDescription#id}, or null to accept any
 * @param maxBytes a limit on stored bytes, which a single larger record batch exceeds
 * @param lastLeaderEpoch the expected {@link ReadPosition#leaderEpoch} at {@code offset}
 */
public record PartitionFetch(
        LogPartition partition, @Nullable String topicId, long offset, int maxBytes, int lastLeaderEpoch) {
    /** Creates a request that does not depend on the records below {@code offset}. */
    public PartitionFetch(LogPartition partition, @Nullable String topicId, long offset, int maxBytes) {
        this(partition, topicId, offset, maxBytes, ReadPosition.UNKNOWN_EPOCH);
    }
}
