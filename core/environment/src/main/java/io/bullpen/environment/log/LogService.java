package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * A partitioned, transactional log with the semantics of Kafka. Any thread may call it, and no call blocks. Futures
 * complete on threads of the implementation, and fail with {@link LogException} after a bounded time of retrying.
 */
public interface LogService extends AutoCloseable {
    int THROTTLED_POLL_DELAY_MILLIS = 30_000;

    /** Creates the topic unless it exists. {@code configuration} holds Kafka topic settings. */
    CompletableFuture<Void> createTopic(String topic, int partitionCount, Map<String, String> configuration);

    /** Deletes the topic if it exists. */
    CompletableFuture<Void> deleteTopic(String topic);

    CompletableFuture<Optional<TopicDescription>> describeTopic(String topic);

    /** Like {@link #describeTopic}, but waits a few seconds for a missing topic, which may have just been created. */
    CompletableFuture<Optional<TopicDescription>> awaitTopic(String topic);

    /** Returns those {@code topics} that are known not to exist, with one request. */
    CompletableFuture<List<String>> selectMissingTopics(List<String> topics);

    /** Returns those {@code topics} that have a partition with fewer running replicas than a write needs. */
    CompletableFuture<List<String>> selectUnwritableTopics(List<String> topics);

    /** Returns the topics whose names start with {@code prefix}, sorted. One that has just been created may be missing. */
    CompletableFuture<List<String>> listTopics(String prefix);

    /** Returns the offsets of each partition of {@code topic}, by partition index. */
    CompletableFuture<List<OffsetRange>> listOffsets(String topic);

    /**
     * Returns the first offset of each partition whose timestamp is at least the partition's entry of {@code
     * timestampsMillis}, or {@code Long.MAX_VALUE} if it has none. Timestamps need not increase with the offset.
     */
    CompletableFuture<List<Long>> findOffsets(String topic, List<Long> timestampsMillis);

    /** Is {@link #listOffsets}, but omits the partitions without a leader instead of waiting for them. */
    CompletableFuture<Map<Integer, OffsetRange>> listAvailableOffsets(String topic);

    /** Is {@link #findOffsets} for one timestamp, and omits partitions as {@link #listAvailableOffsets} does. */
    CompletableFuture<Map<Integer, Long>> findAvailableOffsets(String topic, long timestampMillis);

    /** Deletes the records below {@code offset}. */
    CompletableFuture<Void> deleteRecords(LogPartition partition, long offset);

    /**
     * Ends the open transactions of {@code transactionalIds}, and makes their existing writers fail. Afterwards each
     * transaction is committed in all or none of {@code atomicTopics}, even if a crash of the log had split it. That requires
     * a transaction with several topics to write to the first of them. Canceling the future stops the fencing, as a crash would.
     *
     * @param parser applies to the records of the first topic
     */
    CompletableFuture<FencingResult> fenceWriters(
            List<String> transactionalIds, List<String> atomicTopics, WriterIdParser parser);

    /** Fences writers whose records name no writer, and returns the {@link FencingResult#unavailableTopics}. */
    default CompletableFuture<Set<String>> fenceWriters(List<String> transactionalIds, List<String> atomicTopics) {
        return fenceWriters(transactionalIds, atomicTopics, WriterIdParser.NONE)
                .thenApply(FencingResult::unavailableTopics);
    }

    /**
     * Completes when {@link #fenceWriters} no longer needs any record that {@code transactionalIds} wrote before this
     * call. Fails if one of those writers has failed and is not fenced yet.
     */
    CompletableFuture<Void> awaitCommits(List<String> transactionalIds);

    default LogReader openReader() {
        return openReader(Long.MAX_VALUE);
    }

    /** Returns a reader whose fetches fail once quotas have delayed them by more than {@code maxThrottleMillis} in all. */
    LogReader openReader(long maxThrottleMillis);

    /**
     * Calls {@code visitor} for each committed record in {@code range}, which has about {@code expectedBytes}. It is the one call
     * that blocks, for a thread that cannot continue without the records. No transaction below the range's end may be open.
     */
    default void scanBlocking(
            LogPartition partition, OffsetRange range, long expectedBytes, Consumer<RecordCursor> visitor) {
        try (LogReader reader = openReader()) {
            PartitionScanner.scanRange(reader, Runnable::run, partition, range, expectedBytes, visitor)
                    .join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** Returns a reader for records that are about to expire. Under a quota, it backs off less than other readers. */
    default LogReader openPriorityReader() {
        return openReader();
    }

    /** Returns the records of {@code bytes}, which come from {@link RecordCursor#findOversizedBatch} in any process. */
    default RecordCursor openEncodedBatch(ByteSlice bytes) {
        throw new UnsupportedOperationException("this log has no compressed batches");
    }

    default LogLoopback createLoopback() {
        throw new UnsupportedOperationException("this log has no compressed batches");
    }

    /** Returns true if a byte quota has recently delayed a fetch of any reader of this service. */
    boolean isFetchQuotaExceeded();

    /** Returns true if a quota on requests has recently delayed this process. While it is exceeded, the log refuses every fetch. */
    boolean isRequestQuotaExceeded();

    /** Returns the broker that has delayed this process most in the last seconds. */
    default Optional<BrokerDelay> findSlowestBroker() {
        return Optional.empty();
    }

    /** Returns true if a quota limits reading, so that another reader would slow the others. */
    default boolean isQuotaExceeded() {
        return isFetchQuotaExceeded() || isRequestQuotaExceeded();
    }

    /** Returns the delay before a periodic lookup, which must leave an exceeded request quota to fetches and commits. */
    default long getPollDelayMillis(long normalDelayMillis) {
        return isRequestQuotaExceeded() ? Math.max(normalDelayMillis, THROTTLED_POLL_DELAY_MILLIS) : normalDelayMillis;
    }

    /** Returns the access to the schema registries of the topics. */
    RegistryTransport getRegistryTransport();

    /** Throws a {@link LogException} if the options of a table may not name the local file {@code path}. */
    default void checkFileAccess(String path) {}

    /** Fences earlier writers of {@code transactionalId} and returns the new one. */
    CompletableFuture<LogWriter> openWriter(String transactionalId);

    @Override
    void close();
}
