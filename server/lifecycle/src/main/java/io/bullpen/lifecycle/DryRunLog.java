package io.bullpen.lifecycle;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.formats.confluent.RegistryClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reads a log and its schema registries, and changes neither. */
final class DryRunLog implements LogService {
    private final LogService log;
    private final Set<String> deletedTopics = ConcurrentHashMap.newKeySet();

    DryRunLog(LogService log) {
        this.log = log;
    }

    @Override
    public CompletableFuture<Void> createTopic(String topic, int partitionCount, Map<String, String> configuration) {
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> deleteTopic(String topic) {
        deletedTopics.add(topic);
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> describeTopic(String topic) {
        return deletedTopics.contains(topic)
                ? CompletableFuture.completedFuture(Optional.empty())
                : log.describeTopic(topic);
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> awaitTopic(String topic) {
        return log.awaitTopic(topic);
    }

    @Override
    public CompletableFuture<List<String>> listTopics(String prefix) {
        return log.listTopics(prefix);
    }

    @Override
    public CompletableFuture<List<String>> selectMissingTopics(List<String> topics) {
        return log.selectMissingTopics(topics);
    }

    @Override
    public CompletableFuture<List<String>> selectUnwritableTopics(List<String> topics) {
        return log.selectUnwritableTopics(topics);
    }

    @Override
    public CompletableFuture<List<OffsetRange>> listOffsets(String topic) {
        return log.listOffsets(topic);
    }

    @Override
    public CompletableFuture<Map<Integer, OffsetRange>> listAvailableOffsets(String topic) {
        return log.listAvailableOffsets(topic);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> findAvailableOffsets(String topic, long timestampMillis) {
        return log.findAvailableOffsets(topic, timestampMillis);
    }

    @Override
    public CompletableFuture<List<Long>> findOffsets(String topic, List<Long> timestampsMillis) {
        return log.findOffsets(topic, timestampsMillis);
    }

    @Override
    public CompletableFuture<Void> deleteRecords(LogPartition partition, long offset) {
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<FencingResult> fenceWriters(
            List<String> transactionalIds, List<String> atomicTopics, WriterIdParser parser) {
        throw new UnsupportedOperationException("a dry run has no writers");
    }

    @Override
    public CompletableFuture<Void> awaitCommits(List<String> transactionalIds) {
        throw new UnsupportedOperationException("a dry run has no writers");
    }

    @Override
    public CompletableFuture<LogWriter> openWriter(String transactionalId) {
        throw new UnsupportedOperationException("a dry run has no writers");
    }

    @Override
    public LogReader openReader(long maxThrottleMillis) {
        return log.openReader(maxThrottleMillis);
    }

    @Override
    public void checkFileAccess(String path) {
        log.checkFileAccess(path);
    }

    @Override
    public RegistryTransport getRegistryTransport() {
        return RegistryClient.withoutRegistration(log.getRegistryTransport());
    }

    @Override
    public RecordCursor openEncodedBatch(ByteSlice bytes) {
        return log.openEncodedBatch(bytes);
    }

    @Override
    public boolean isRequestQuotaExceeded() {
        return log.isRequestQuotaExceeded();
    }

    @Override
    public boolean isFetchQuotaExceeded() {
        return log.isFetchQuotaExceeded();
    }

    @Override
    public void close() {}
}
