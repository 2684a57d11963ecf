package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads each {@link RemoteTopic} from its own cluster. Everything else, and every write, goes to the home cluster. */
public final class RoutingLogService implements LogService {
    private final LogService home;
    private final Function<RemoteTopic, CompletableFuture<LogService>> connector;
    private final Map<String, CompletableFuture<LogService>> remotesByAddress = new ConcurrentHashMap<>();

    /** Takes ownership of {@code home} and of the services that {@code connector} returns. */
    public RoutingLogService(LogService home, Function<RemoteTopic, CompletableFuture<LogService>> connector) {
        this.home = home;
        this.connector = connector;
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> describeTopic(String topic) {
        return routeCall(topic, LogService::describeTopic);
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> awaitTopic(String topic) {
        return routeCall(topic, LogService::awaitTopic);
    }

    @Override
    public CompletableFuture<List<String>> listTopics(String prefix) {
        return home.listTopics(prefix);
    }

    @Override
    public CompletableFuture<List<String>> selectMissingTopics(List<String> topics) {
        return home.selectMissingTopics(topics);
    }

    @Override
    public CompletableFuture<List<String>> selectUnwritableTopics(List<String> topics) {
        return home.selectUnwritableTopics(topics);
    }

    @Override
    public CompletableFuture<List<OffsetRange>> listOffsets(String topic) {
        return routeCall(topic, LogService::listOffsets);
    }

    @Override
    public CompletableFuture<Map<Integer, OffsetRange>> listAvailableOffsets(String topic) {
        return routeCall(topic, LogService::listAvailableOffsets);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> findAvailableOffsets(String topic, long timestampMillis) {
        return routeCall(topic, (log, name) -> log.findAvailableOffsets(name, timestampMillis));
    }

    @Override
    public CompletableFuture<List<Long>> findOffsets(String topic, List<Long> timestampsMillis) {
        return routeCall(topic, (log, name) -> log.findOffsets(name, timestampsMillis));
    }

    @Override
    public RecordCursor openEncodedBatch(ByteSlice bytes) {
        return home.openEncodedBatch(bytes);
    }

    @Override
    public LogLoopback createLoopback() {
        return home.createLoopback();
    }

    @Override
    public boolean isRequestQuotaExceeded() {
        return home.isRequestQuotaExceeded();
    }

    @Override
    public Optional<BrokerDelay> findSlowestBroker() {
        return home.findSlowestBroker();
    }

    @Override
    public boolean isFetchQuotaExceeded() {
        return home.isFetchQuotaExceeded()
                || remotesByAddress.values().stream()
                        .anyMatch(remote -> remote.state() == Future.State.SUCCESS
                                && remote.resultNow().isFetchQuotaExceeded());
    }

    @Override
    public void checkFileAccess(String path) {
        home.checkFileAccess(path);
    }

    @Override
    public RegistryTransport getRegistryTransport() {
        return home.getRegistryTransport();
    }

    /** Returns a reader. A fetch that reads a remote topic must read no other topic. */
    @Override
    public LogReader openReader(long maxThrottleMillis) {
        return new RoutingReader(log -> log.openReader(maxThrottleMillis));
    }

    @Override
    public void scanBlocking(
            LogPartition partition, OffsetRange range, long expectedBytes, Consumer<RecordCursor> visitor) {
        home.scanBlocking(partition, range, expectedBytes, visitor);
    }

    @Override
    public LogReader openPriorityReader() {
        return new RoutingReader(LogService::openPriorityReader);
    }

    @Override
    public CompletableFuture<Void> createTopic(String topic, int partitionCount, Map<String, String> configuration) {
        return home.createTopic(topic, partitionCount, configuration);
    }

    @Override
    public CompletableFuture<Void> deleteTopic(String topic) {
        return home.deleteTopic(topic);
    }

    @Override
    public CompletableFuture<Void> deleteRecords(LogPartition partition, long offset) {
        return home.deleteRecords(partition, offset);
    }

    @Override
    public CompletableFuture<FencingResult> fenceWriters(
            List<String> transactionalIds, List<String> atomicTopics, WriterIdParser parser) {
        return home.fenceWriters(transactionalIds, atomicTopics, parser);
    }

    @Override
    public CompletableFuture<Void> awaitCommits(List<String> transactionalIds) {
        return home.awaitCommits(transactionalIds);
    }

    @Override
    public CompletableFuture<LogWriter> openWriter(String transactionalId) {
        return home.openWriter(transactionalId);
    }

    @Override
    public void close() {
        remotesByAddress.forEach(this::closeRemote);
        home.close();
    }

    private <T> CompletableFuture<T> routeCall(
            String topic, BiFunction<LogService, String, CompletableFuture<T>> call) {
        if (!RemoteTopic.isAddress(topic)) {
            return call.apply(home, topic);
        }
        CompletableFuture<LogService> remote =
                remotesByAddress.computeIfAbsent(topic, address -> connector.apply(RemoteTopic.parseAddress(address)));
        return remote.thenCompose(log -> call.apply(log, RemoteTopic.extractName(topic)))
                .whenComplete((_, failure) -> {
                    // The next call connects again, and so reads a corrected or rotated secret.
                    if (failure != null && (remote.isCompletedExceptionally() || LogException.isRefusal(failure))) {
                        closeRemote(topic, remote);
                    }
                });
    }

    private void closeRemote(String address, CompletableFuture<LogService> remote) {
        if (remotesByAddress.remove(address, remote)) {
            var _ = remote.thenAccept(LogService::close);
        }
    }

    private final class RoutingReader implements LogReader {
        private final Map<LogService, LogReader> readers = new LinkedHashMap<>();
        private final Function<LogService, LogReader> readerFactory;
        private boolean closed;

        RoutingReader(Function<LogService, LogReader> readerFactory) {
            this.readerFactory = readerFactory;
        }

        @Override
        public CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis) {
            String topic =
                    requests.isEmpty() ? "" : requests.getFirst().partition().topic();
            return RemoteTopic.isAddress(topic)
                    ? routeCall(
                            topic, (log, name) -> fetchFrom(log, replaceTopic(requests, topic, name), maxWaitMillis))
                    : fetchFrom(home, requests, maxWaitMillis);
        }

        @Override
        public CompletableFuture<Integer> countPartitions(String topic) {
            return routeCall(topic, (log, name) -> callReader(log, reader -> reader.countPartitions(name)));
        }

        @Override
        public synchronized boolean isThrottled() {
            return readers.values().stream().anyMatch(LogReader::isThrottled);
        }

        @Override
        public synchronized void close() {
            closed = true;
            readers.values().forEach(LogReader::close);
        }

        private CompletableFuture<List<FetchedRecords>> fetchFrom(
                LogService log, List<PartitionFetch> requests, int maxWaitMillis) {
            return callReader(log, reader -> reader.fetch(requests, maxWaitMillis));
        }

        private synchronized <T> CompletableFuture<T> callReader(
                LogService log, Function<LogReader, CompletableFuture<T>> call) {
            return closed
                    ? CompletableFuture.failedFuture(
                            new LogException(LogException.Reason.UNAVAILABLE, "the reader is closed", null))
                    : call.apply(readers.computeIfAbsent(log, readerFactory));
        }

        private static List<PartitionFetch> replaceTopic(List<PartitionFetch> requests, String address, String name) {
            if (!requests.stream()
                    .allMatch(request -> request.partition().topic().equals(address))) {
                throw new IllegalArgumentException(
                        "a fetch of remote topic \"%s\" includes other topics".formatted(name));
            }
            return requests.stream()
                    .map(request -> new PartitionFetch(
                            new LogPartition(name, request.partition().index()),
                            request.topicId(),
                            request.offset(),
                            request.maxBytes(),
                            request.lastLeaderEpoch(),
                            request.requiresAllRecords(),
                            request.includesUncommitted(),
                            request.lastFingerprint()))
                    .toList();
        }
    }
}
