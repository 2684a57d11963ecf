package io.bullpen.environment.log;

import org.jspecify.annotations.Nullable;

/**
 * A request for the records from {@code offset}.
 *
 * @param topicId the expected {@link TopicDescription#id}, or null to accept any
 * @param maxBytes a limit on stored bytes, which a single larger record batch exceeds
 * @param lastLeaderEpoch the expected {@link ReadPosition#leaderEpoch} at {@code offset}
 * @param requiresAllRecords true to fail with {@code DATA_MISSING} if compaction has removed one of the requested records
 * @param includesUncommitted true to read up to the high watermark, with the records of open and aborted transactions
 * @param lastFingerprint the expected {@link ReadPosition#fingerprint} at {@code offset}
 */
public record PartitionFetch(
        LogPartition partition,
        @Nullable String topicId,
        long offset,
        int maxBytes,
        int lastLeaderEpoch,
        boolean requiresAllRecords,
        boolean includesUncommitted,
        long lastFingerprint) {
    private static final String COMPACTION_MESSAGE = "compaction has removed records at or after ";

    /** Creates a request whose records a replay must find again. */
    public PartitionFetch(
            LogPartition partition, @Nullable String topicId, long offset, int maxBytes, int lastLeaderEpoch) {
        this(
                partition,
                topicId,
                offset,
                maxBytes,
                lastLeaderEpoch,
                /* requiresAllRecords= */ true,
                /* includesUncommitted= */ false,
                ReadPosition.UNKNOWN_FINGERPRINT);
    }

    /** Creates a request that does not depend on the records below {@code offset}. */
    public PartitionFetch(LogPartition partition, @Nullable String topicId, long offset, int maxBytes) {
        this(
                partition,
                topicId,
                offset,
                maxBytes,
                ReadPosition.UNKNOWN_EPOCH,
                /* requiresAllRecords= */ false,
                /* includesUncommitted= */ false,
                ReadPosition.UNKNOWN_FINGERPRINT);
    }

    /** Returns a request that fails only if {@code position} is outside the partition or follows truncated records. */
    public static PartitionFetch createProbe(LogPartition partition, @Nullable String topicId, ReadPosition position) {
        return new PartitionFetch(
                partition,
                topicId,
                position.offset(),
                1,
                position.leaderEpoch(),
                /* requiresAllRecords= */ false,
                /* includesUncommitted= */ false,
                position.fingerprint());
    }

    /** Returns true if {@code error} includes the failure of {@link #checkComplete} for {@code topic}. */
    public static boolean reportsCompaction(String error, String topic) {

        return error.contains(COMPACTION_MESSAGE)
                && error.contains("topic \"%s\"".formatted(RemoteTopic.extractName(topic)));
    }

    public PartitionFetch withUncommitted() {
        return new PartitionFetch(
                partition,
                topicId,
                offset,
                maxBytes,
                lastLeaderEpoch,
                requiresAllRecords,
                /* includesUncommitted= */ true,
                lastFingerprint);
    }

    public PartitionFetch withLastFingerprint(long fingerprint) {
        return new PartitionFetch(
                partition,
                topicId,
                offset,
                maxBytes,
                lastLeaderEpoch,
                requiresAllRecords,
                includesUncommitted,
                fingerprint);
    }

    /** Returns the request for the batch of {@code lastFingerprint}, which must be known. */
    public PartitionFetch createLastBatchFetch() {
        return new PartitionFetch(partition, topicId, offset - 1, StoredBatch.extractByteCount(lastFingerprint))
                .withUncommitted();
    }

    /** Throws if {@code lastBatch}, which answers {@link #createLastBatchFetch}, differs from the batch that was read. */
    public void checkLastBatch(FetchedRecords lastBatch) {
        long actual = lastBatch.findFingerprint(offset);
        if (actual != ReadPosition.UNKNOWN_FINGERPRINT && actual != lastFingerprint) {
            throw new LogException(
                    LogException.Reason.DATA_MISSING,
                    partition.topic(),
                    "truncation has replaced records below " + describeOffset(),
                    null);
        }
    }

    /** Throws if {@code fetched} lacks a required record. The topic's current settings say nothing about its past. */
    public void checkComplete(FetchedRecords fetched) {
        if (requiresAllRecords && fetched.findGapEnd(offset).isPresent()) {
            throw new LogException(
                    LogException.Reason.DATA_MISSING,
                    partition.topic(),
                    COMPACTION_MESSAGE + describeOffset() + "; the topic must keep cleanup.policy=delete",
                    null);
        }
    }

    public String describeOffset() {
        return "offset %d in partition %d of topic \"%s\"".formatted(offset, partition.index(), partition.topic());
    }
}
