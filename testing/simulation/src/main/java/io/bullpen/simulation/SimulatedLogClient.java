package io.bullpen.simulation;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.lz4.RecordsCompressor;
import io.bullpen.environment.Futures;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.environment.log.WriterIdParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One process's connection to a {@link SimulatedLog}. Each request and each response takes a random time. */
final class SimulatedLogClient implements LogService {
    private static final int MAX_DELAY_MILLIS = 40;
    private static final int TOPIC_PROPAGATION_MILLIS = 1000;
    private static final int RETRY_MILLIS = 200;

    private final Simulator simulator;
    private final SimulatedLog log;
    private final SimulatedProcess process;

    SimulatedLogClient(Simulator simulator, SimulatedLog log, SimulatedProcess process) {
        this.simulator = simulator;
        this.log = log;
        this.process = process;
    }

    @Override
    public CompletableFuture<Void> createTopic(String topic, int partitionCount, Map<String, String> configuration) {
        return sendCommand(() -> log.createTopic(topic, partitionCount, configuration));
    }

    @Override
    public CompletableFuture<Void> deleteTopic(String topic) {
        return sendCommand(() -> log.deleteTopic(topic));
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> describeTopic(String topic) {
        return sendLookup(topic, () -> log.describeTopic(topic));
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> awaitTopic(String topic) {
        return describeTopic(topic)
                .thenCompose(description -> description.isPresent()
                        ? CompletableFuture.completedFuture(description)
                        : process.awaitDelay(TOPIC_PROPAGATION_MILLIS).thenCompose(_ -> describeTopic(topic)));
    }

    @Override
    public CompletableFuture<List<String>> listTopics(String prefix) {
        return sendRequest(() -> log.listTopics(prefix));
    }

    @Override
    public CompletableFuture<List<String>> selectMissingTopics(List<String> topics) {
        return sendRequest(() -> topics.stream()
                .filter(topic -> log.describeTopic(topic).isEmpty())
                .toList());
    }

    @Override
    public CompletableFuture<List<String>> selectUnwritableTopics(List<String> topics) {
        return sendRequest(
                () -> topics.stream().filter(topic -> !log.isAvailable(topic)).toList());
    }

    @Override
    public CompletableFuture<List<OffsetRange>> listOffsets(String topic) {
        return sendLookup(
                topic,
                () -> log.getPartitions(topic).stream()
                        .map(partition -> partition.requireOnline().getOffsets())
                        .toList());
    }

    @Override
    public CompletableFuture<Map<Integer, OffsetRange>> listAvailableOffsets(String topic) {
        return mapOnlinePartitions(topic, SimulatedPartition::getOffsets);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> findAvailableOffsets(String topic, long timestampMillis) {
        return mapOnlinePartitions(topic, partition -> partition.findOffset(timestampMillis));
    }

    @Override
    public CompletableFuture<List<Long>> findOffsets(String topic, List<Long> timestampsMillis) {
        return sendRequest(() -> IntStream.range(0, timestampsMillis.size())
                .mapToObj(index ->
                        log.getPartitions(topic).get(index).requireOnline().findOffset(timestampsMillis.get(index)))
                .toList());
    }

    @Override
    public CompletableFuture<Void> deleteRecords(LogPartition partition, long offset) {
        return sendCommand(() -> log.getPartition(partition).deleteRecords(offset));
    }

    @Override
    public CompletableFuture<FencingResult> fenceWriters(
            List<String> transactionalIds, List<String> atomicTopics, WriterIdParser parser) {
        CompletableFuture<FencingResult> fencing = Futures.collectAll(transactionalIds.stream()
                        .map(id -> process.awaitFencingDelay(id)
                                .thenCompose(_ -> sendRequest(() -> log.fenceWriter(id, atomicTopics))))
                        .toList())
                .thenApply(topics -> new FencingResult(
                        topics.stream().flatMap(List::stream).collect(Collectors.toSet()), log.pollUnverifiedTopics()));
        process.addFencing(fencing);
        return fencing;
    }

    @Override
    public CompletableFuture<Void> awaitCommits(List<String> transactionalIds) {
        return sendRequest(() -> log.listTransactionEnds(transactionalIds))
                .thenCompose(Futures::collectAll)
                .thenCompose(_ -> sendCommand(() -> {
                    if (transactionalIds.stream().anyMatch(log::hasSplitTransaction)) {
                        throw new LogException(LogException.Reason.UNAVAILABLE, "a writer is not fenced yet", null);
                    }
                }));
    }

    @Override
    public RegistryTransport getRegistryTransport() {
        return log.getRegistry();
    }

    @Override
    public boolean isRequestQuotaExceeded() {
        return process.isRequestQuotaExceeded();
    }

    @Override
    public boolean isFetchQuotaExceeded() {
        return log.hasQuota();
    }

    @Override
    public LogReader openReader(long maxThrottleMillis) {
        return new Reader(maxThrottleMillis);
    }

    /** It takes no simulated time. */
    @Override
    public void scanBlocking(
            LogPartition partition, OffsetRange range, long expectedBytes, Consumer<RecordCursor> visitor) {
        log.authenticateClient();
        if (!log.getPartition(partition).isOnline() || log.drawFailure()) {
            throw new LogException(LogException.Reason.UNAVAILABLE, "cannot read " + partition, null);
        }
        RecordCursor records = log.readCommitted(partition, range.start()).records();
        while (records.advance() && records.getOffset() < range.end()) {
            visitor.accept(records);
        }
    }

    @Override
    public CompletableFuture<LogWriter> openWriter(String transactionalId) {
        return process.awaitRequestDelay(transactionalId)
                .thenCompose(_ -> sendRequest(() -> new Writer(transactionalId)));
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<Map<Integer, T>> mapOnlinePartitions(
            String topic, Function<SimulatedPartition, T> request) {
        return sendRequest(() -> {
            List<SimulatedPartition> partitions = log.getPartitions(topic);
            return partitions.stream()
                    .filter(SimulatedPartition::isOnline)
                    .collect(Collectors.toMap(partitions::indexOf, request));
        });
    }

    private CompletableFuture<Void> awaitThrottle(long delayMillis) {
        return delayMillis > 0 ? process.awaitDelay(delayMillis) : CompletableFuture.allOf();
    }

    private <T> CompletableFuture<T> sendLookup(String topic, Supplier<T> request) {
        long delayMillis = Math.max(log.getLookupDelayMillis(topic), process.getLookupDelayMillis(topic));
        return delayMillis > 0
                ? process.awaitDelay(delayMillis).thenCompose(_ -> sendRequest(request))
                : sendRequest(request);
    }

    private <T> CompletableFuture<T> sendWrite(Supplier<T> request) {
        return sendRequest(request)
                .thenCompose(result -> awaitThrottle(log.drawBrokerDelayMillis(/* replicated= */ true))
                        .thenApply(_ -> result));
    }

    private CompletableFuture<Void> sendCommand(Runnable command) {
        return CompletableFuture.allOf(sendRequest(() -> {
            command.run();
            return command;
        }));
    }

    /** The request leaves when the process runs, and then takes effect even if the process no longer does. */
    private <T> CompletableFuture<T> sendRequest(Supplier<T> request) {
        CompletableFuture<T> response = new CompletableFuture<>();
        process.scheduleAt(
                simulator.drawTimeMicros(1),
                () -> simulator.scheduleAt(
                        simulator.drawTimeMicros(MAX_DELAY_MILLIS),
                        () -> log.serveRequest(() -> {
                            long responseMicros = simulator.drawTimeMicros(MAX_DELAY_MILLIS);
                            try {
                                T result = executeRequest(request);
                                process.scheduleAt(responseMicros, () -> response.complete(result));
                            } catch (LogException failure) {
                                process.scheduleAt(responseMicros, () -> response.completeExceptionally(failure));
                            }
                        })));
        return response;
    }

    private <T> T executeRequest(Supplier<T> request) {
        if (!process.reachesLog()) {
            throw new LogException(LogException.Reason.UNAVAILABLE, "the log is unreachable", null);
        }
        log.authenticateClient();
        T result = request.get();
        if (log.drawFailure()) {
            throw new LogException(LogException.Reason.UNAVAILABLE, "the response was lost", null);
        }
        return result;
    }

    private final class Reader implements LogReader {
        private long throttleEndMillis = Long.MIN_VALUE;
        private long remainingThrottleMillis;

        Reader(long maxThrottleMillis) {
            remainingThrottleMillis = maxThrottleMillis;
        }

        @Override
        public CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis) {
            CompletableFuture<Void> available = new CompletableFuture<>();
            pollUntilAvailable(requests, simulator.getElapsedMillis() + maxWaitMillis, available);
            return available
                    .thenCompose(_ -> awaitQuota())
                    .thenCompose(_ -> process.awaitRequestDelay(
                            requests.getFirst().partition().topic()))
                    .thenCompose(_ -> awaitThrottle(log.drawBrokerDelayMillis(/* replicated= */ false)))
                    .thenCompose(_ -> sendRequest(
                            () -> requests.stream().map(this::readRecords).toList()));
        }

        @Override
        public CompletableFuture<Integer> countPartitions(String topic) {
            return sendRequest(() -> log.describeTopic(topic)
                    .map(TopicDescription::partitionCount)
                    .orElse(0));
        }

        @Override
        public void close() {}

        @Override
        public boolean isThrottled() {
            return process.reachesLog() && simulator.getElapsedMillis() - 3 * MAX_DELAY_MILLIS < throttleEndMillis;
        }

        private CompletableFuture<Void> awaitQuota() {
            long delayMillis = log.drawThrottleMillis();
            remainingThrottleMillis -= delayMillis;
            if (remainingThrottleMillis < 0) {
                return sendCommand(() -> {
                    throw new LogException(LogException.Reason.UNAVAILABLE, "a quota delays reading", null);
                });
            }
            if (delayMillis > 0) {
                throttleEndMillis = simulator.getElapsedMillis() + delayMillis;
            }
            return awaitThrottle(delayMillis);
        }

        private void pollUntilAvailable(
                List<PartitionFetch> requests, long deadlineMillis, CompletableFuture<Void> available) {
            if (simulator.getElapsedMillis() >= deadlineMillis
                    || requests.stream().anyMatch(this::canAnswer)) {
                available.complete(null);
            } else {
                simulator.schedule(
                        simulator.getRandom().nextInt(1, 80),
                        () -> pollUntilAvailable(requests, deadlineMillis, available));
            }
        }

        private boolean canAnswer(PartitionFetch request) {
            return !exists(request)
                    || request.offset()
                            < log.getPartition(request.partition()).getReadableEnd(request.includesUncommitted());
        }

        private boolean exists(PartitionFetch request) {
            return log.describeTopic(request.partition().topic())
                    .filter(topic -> request.topicId() == null || topic.id().equals(request.topicId()))
                    .map(_ -> log.getPartition(request.partition()))
                    .filter(partition -> request.lastLeaderEpoch() == ReadPosition.UNKNOWN_EPOCH
                            || request.lastLeaderEpoch() == partition.findLastLeaderEpoch(request.offset()))
                    .map(partition -> partition.getOffsets())
                    .filter(offsets -> offsets.start() <= request.offset() && request.offset() <= offsets.end())
                    .isPresent();
        }

        private FetchedRecords readRecords(PartitionFetch request) {
            if (!exists(request)) {
                throw new LogException(
                        LogException.Reason.DATA_MISSING,
                        "offset %d of %s does not exist".formatted(request.offset(), request.partition()),
                        null);
            }
            int maxRecords = Math.min(
                    1 + simulator.getRandom().nextInt(1 + request.maxBytes() / 64), process.getMaxFetchRecordCount());
            SimulatedPartition partition = log.getPartition(request.partition()).requireOnline();
            if (request.lastFingerprint() != ReadPosition.UNKNOWN_FINGERPRINT
                    && request.offset() > partition.getOffsets().start()) {
                request.checkLastBatch(partition.readRecords(request.offset() - 1, 1, /* includesUncommitted= */ true));
            }
            FetchedRecords fetched = partition.readRecords(
                    request.offset(),
                    Math.min(maxRecords, partition.countEpochOffsets(request.offset())),
                    request.includesUncommitted());
            request.checkComplete(fetched);
            return fetched;
        }
    }

    private final class Writer implements LogWriter {
        private final String transactionalId;
        private final SimulatedLog.Producer producer;
        private long throttleEndMillis;
        private boolean committing;
        private boolean abandoned;

        Writer(String transactionalId) {
            this.transactionalId = transactionalId;
            producer = log.replaceProducer(transactionalId);
        }

        @Override
        public CompletableFuture<?> append(List<RecordChunk> chunks) {
            List<RecordChunk> copies = copyChunks(chunks);
            return sendChunks(copies);
        }

        @Override
        public CompletableFuture<Map<LogPartition, OffsetRange>> commit(List<RecordChunk> chunks) {
            List<RecordChunk> copies = copyChunks(chunks);
            return awaitThrottle(getThrottleMillis())
                    .thenCompose(_ -> writeTransaction(copies))
                    .whenComplete(
                            (_, _) -> throttleEndMillis = simulator.getElapsedMillis() + log.drawThrottleMillis());
        }

        @Override
        public Write startWrite(List<RecordChunk> chunks, boolean commits, WorkQueue queue) {
            committing = false;
            CompletableFuture<List<RecordChunk>> copies = queue.submitItem(0, () -> copyChunks(chunks));
            return new Write(
                    CompletableFuture.allOf(copies),
                    commits ? copies.thenCompose(this::commit) : copies.thenCompose(this::append));
        }

        @Override
        public CompletableFuture<Void> commitMarker(LogPartition partition) {
            return CompletableFuture.allOf(writeTransaction(List.of(new RecordChunk(partition, ByteSlice.EMPTY))));
        }

        @Override
        public long getThrottleMillis() {
            return Math.max(0, throttleEndMillis - simulator.getElapsedMillis());
        }

        private CompletableFuture<Map<LogPartition, OffsetRange>> writeTransaction(List<RecordChunk> chunks) {
            return process.awaitCommitDelay(transactionalId)
                    .thenCompose(_ -> sendChunks(chunks))
                    .thenCompose(offsets -> {
                        if (abandoned) {
                            throw new LogException(LogException.Reason.FENCED, "the transaction was abandoned", null);
                        }
                        committing = true;
                        return sendWrite(() -> {
                            producer.commitTransaction();
                            return offsets;
                        });
                    });
        }

        /** The chunks of a topic that lacks replicas are sent again, until the transaction times out. */
        private CompletableFuture<Map<LogPartition, OffsetRange>> sendChunks(List<RecordChunk> chunks) {
            List<RecordChunk> remaining = new ArrayList<>();
            return sendWrite(() -> {
                        Map<Boolean, List<RecordChunk>> chunksByAvailability = chunks.stream()
                                .collect(Collectors.partitioningBy(chunk ->
                                        producer.tryReachTopic(chunk.partition().topic())));
                        remaining.addAll(chunksByAvailability.getOrDefault(false, List.of()));
                        return appendChunks(chunksByAvailability.getOrDefault(true, List.of()));
                    })
                    .thenCompose(offsets -> remaining.isEmpty() || abandoned
                            ? CompletableFuture.completedFuture(offsets)
                            : process.awaitDelay(RETRY_MILLIS)
                                    .thenCompose(_ -> sendChunks(remaining))
                                    .thenApply(later -> {
                                        offsets.putAll(later);
                                        return offsets;
                                    }));
        }

        @Override
        public boolean tryAbandon() {
            abandoned = !committing;
            return abandoned;
        }

        @Override
        public void close() {}

        private static List<RecordChunk> copyChunks(List<RecordChunk> chunks) {
            return chunks.stream()
                    .map(chunk -> new RecordChunk(
                            chunk.partition(),
                            ByteSlice.of(RecordsCompressor.decompressRecords(chunk.records(), new ByteWriter())
                                    .copyBytes())))
                    .toList();
        }

        private Map<LogPartition, OffsetRange> appendChunks(List<RecordChunk> chunks) {
            Map<LogPartition, OffsetRange> offsets = new HashMap<>();
            LogException.collectRefusals(
                    chunks,
                    chunk -> offsets.merge(
                            chunk.partition(),
                            producer.appendChunk(chunk),
                            (first, last) -> new OffsetRange(first.start(), last.end())));
            return offsets;
        }
    }
}
