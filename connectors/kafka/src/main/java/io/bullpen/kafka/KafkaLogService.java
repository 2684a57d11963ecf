package io.bullpen.kafka;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.BrokerDelay;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogLoopback;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.environment.log.RoutingLogService;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.kafka.batch.BatchCursor;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.BatchLoopback;
import io.bullpen.kafka.batch.PagePool;
import io.bullpen.kafka.client.BrokerHealth;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.ClientDefaults;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.ReceiveArena;
import io.bullpen.kafka.client.RetryPolicy;
import io.bullpen.kafka.producer.CommitWaiter;
import io.bullpen.kafka.producer.WriterFencer;
import io.bullpen.kafka.topic.OffsetLister;
import io.bullpen.kafka.topic.TopicClient;
import io.bullpen.kafka.topic.TopicCorrector;
import io.bullpen.kafka.topic.TopicCreator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.security.auth.login.LoginException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.provider.EnvVarConfigProvider;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** The {@link LogService} of a Kafka cluster. */
public final class KafkaLogService implements LogService {
    /** Writers use only topics that {@link #createTopic} has created. */
    private static final int WRITER_BATCH_BYTES = 4000 << 10;

    /** An appender's topic may have Kafka's default {@code max.message.bytes} of 1 MiB. */
    private static final int APPENDER_BATCH_BYTES = 1000 << 10;

    /**
     * {@link #createTopic} waits until every broker knows the topic, so a writer believes its deletion after about ten answers,
     * from each broker in turn. The other queries of its transaction wait meanwhile.
     */
    private static final Duration WRITER_PROPAGATION_TIMEOUT = Duration.ofMillis(100);

    private static final int MAX_IDLE_SESSION_COUNT = 8;

    private static final Map<String, String> SECRET_PROVIDERS = Map.of(
            "config.providers", "file,env",
            "config.providers.file.class", FileConfigProvider.class.getName(),
            "config.providers.env.class", EnvVarConfigProvider.class.getName());

    private static final List<AclOperation> TOPIC_OPERATIONS = List.of(
            AclOperation.CREATE,
            AclOperation.DELETE,
            AclOperation.DESCRIBE,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.READ,
            AclOperation.WRITE);

    private final String bootstrapServers;
    private final AdminClientConfig configuration;
    private final RetryPolicy retryPolicy;
    private final CompressionType compression;
    private final HttpRegistryTransport registryTransport;
    private final TableAccess tableAccess;
    private final PagePool pagePool = new PagePool();
    private final Set<BrokerSession> sessions = ConcurrentHashMap.newKeySet();
    private final Queue<BrokerSession> idleSessions = new ArrayBlockingQueue<>(MAX_IDLE_SESSION_COUNT);
    private final BrokerHealth health;
    private final Admin admin;
    private final TopicCreator topicCreator;

    /**
     * Connects on first use. {@code clientProperties} holds Kafka's standard security and connection settings, {@code client.rack}, and {@code
     * compression.type}: {@code lz4}, the default, or {@code none}.
     */
    public KafkaLogService(String bootstrapServers, Map<String, String> clientProperties) {
        this(bootstrapServers, clientProperties, TableAccess.UNRESTRICTED);
    }

    public KafkaLogService(String bootstrapServers, Map<String, String> clientProperties, TableAccess tableAccess) {
        this(bootstrapServers, clientProperties, tableAccess, /* retryPolicy= */ null);
    }

    KafkaLogService(String bootstrapServers, Map<String, String> clientProperties, RetryPolicy retryPolicy) {
        this(bootstrapServers, clientProperties, TableAccess.UNRESTRICTED, retryPolicy);
    }

    private KafkaLogService(
            String bootstrapServers,
            Map<String, String> clientProperties,
            TableAccess tableAccess,
            @Nullable RetryPolicy retryPolicy) {
        this.tableAccess = tableAccess;
        registryTransport = new HttpRegistryTransport(SECRET_PROVIDERS, tableAccess);
        this.bootstrapServers = bootstrapServers;
        compression = parseCompression(clientProperties.getOrDefault(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4"));
        Map<String, Object> properties = ClientDefaults.addDefaults(bootstrapServers, clientProperties);
        properties.remove(ProducerConfig.COMPRESSION_TYPE_CONFIG);
        try {
            configuration = new AdminClientConfig(properties);
            admin = Admin.create(properties);
        } catch (KafkaException e) {
            Throwable cause = findLoginError(e).orElse(e);
            throw new LogException(
                    Reason.REFUSED,
                    "invalid Kafka client settings: "
                            + Objects.requireNonNullElse(cause.getCause(), cause)
                                    .getMessage(),
                    cause);
        }
        this.retryPolicy = Objects.requireNonNullElse(retryPolicy, RetryPolicy.forConfiguration(configuration));
        health = new BrokerHealth(configuration);
        topicCreator = new TopicCreator(openSession(MemoryPool.NONE));
    }

    /** Makes {@link #createTopic} fail if Kafka permits only settings that can lose acknowledged records. */
    public void requireSafeTopics() {
        topicCreator.requireSafeguards();
    }

    /** Returns a service that also reads the topics of other clusters, and whose closing closes this one. */
    public LogService withRemoteTopics() {
        return new RoutingLogService(
                this, topic -> CompletableFuture.supplyAsync(() -> openRemote(topic), Thread::startVirtualThread));
    }

    private LogService openRemote(RemoteTopic topic) {
        tableAccess.checkProperties(topic.clientProperties());
        Map<String, String> properties = new HashMap<>(topic.clientProperties());
        properties.putAll(SECRET_PROVIDERS);
        try {
            return new KafkaLogService(
                    properties.getOrDefault(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, ""), properties);
        } catch (LogException e) {
            // Kafka's parser of login settings quotes them in its errors, so the cause is not passed on.
            boolean mayQuoteSecret = !(e.getCause() instanceof ConfigException);
            throw new LogException(
                    Reason.UNAVAILABLE,
                    "cannot create a client for topic \"%s\"; check its properties, and that every node has the files and variables they name%s"
                            .formatted(topic.formatAddress(), mayQuoteSecret ? "" : " (" + e.getMessage() + ")"),
                    null);
        }
    }

    /** Fails with the names of the operations that Bullpen needs on its own topics and is denied on {@code topic}. */
    public CompletableFuture<Void> checkPermissions(String topic) {
        var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
        return adaptFuture(
                        "describe topic \"%s\"".formatted(topic),
                        admin.describeTopics(List.of(topic), options).allTopicNames())
                .thenAccept(descriptions -> {
                    List<AclOperation> denied = new ArrayList<>(TOPIC_OPERATIONS);
                    denied.removeAll(Objects.requireNonNullElse(
                            Objects.requireNonNull(descriptions.get(topic)).authorizedOperations(), TOPIC_OPERATIONS));
                    if (!denied.isEmpty()) {
                        throw new LogException(
                                Reason.REFUSED, "Kafka denies %s on topic \"%s\"".formatted(denied, topic), null);
                    }
                });
    }

    /**
     * Gives the topics whose names start with {@code prefix} enough replicas, the settings that keep acknowledged records,
     * and their {@code requiredSettings}. Completes when the new replicas are in sync, which can take long.
     */
    public CompletableFuture<TopicCorrector.Basis> correctTopics(
            String prefix, Function<String, Map<String, String>> requiredSettings) {
        return CompletableFuture.supplyAsync(
                () -> new TopicCorrector(admin, topic -> topic.startsWith(prefix)).correctTopics(requiredSettings),
                Thread::startVirtualThread);
    }

    /** Repeats a correction that had {@code basis} whenever a broker joins or a topic settles, until its basis is final. */
    public CompletableFuture<Void> completeCorrection(
            TopicCorrector.Basis basis, String prefix, Function<String, Map<String, String>> requiredSettings) {
        return basis.isFinal()
                ? CompletableFuture.allOf()
                : CompletableFuture.runAsync(
                                () -> new TopicCorrector(admin, topic -> topic.startsWith(prefix)).awaitProgress(basis),
                                Thread::startVirtualThread)
                        .thenCompose(_ -> correctTopics(prefix, requiredSettings))
                        .thenCompose(next -> completeCorrection(next, prefix, requiredSettings));
    }

    /** Completes when each topic that {@code topicFilter} accepts has {@code settings}. */
    public CompletableFuture<Void> configureTopics(Predicate<String> topicFilter, Map<String, String> settings) {
        return CompletableFuture.runAsync(
                () -> new TopicCorrector(admin, topicFilter).applySettings(settings), Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<Void> createTopic(
            String topic, int partitionCount, Map<String, String> topicConfiguration) {
        return topicCreator.createTopic(topic, partitionCount, topicConfiguration);
    }

    @Override
    public CompletableFuture<Void> deleteTopic(String topic) {
        return CompletableFuture.allOf(callOnIdleSession(
                "delete topic \"%s\"".formatted(topic), session -> new TopicClient(session, topic).deleteTopic()));
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> describeTopic(String topic) {
        return callOnIdleSession(
                "describe topic \"%s\"".formatted(topic), session -> new TopicClient(session, topic).describeTopic());
    }

    @Override
    public CompletableFuture<Optional<TopicDescription>> awaitTopic(String topic) {
        return callOnIdleSession(
                "describe topic \"%s\"".formatted(topic), session -> new TopicClient(session, topic).awaitTopic());
    }

    @Override
    public CompletableFuture<List<String>> listTopics(String prefix) {
        return callOnIdleSession(
                "list the topics",
                session -> session.callWithRetries(() -> session.getMetadata().listTopics(prefix)));
    }

    @Override
    public CompletableFuture<List<String>> selectMissingTopics(List<String> topics) {
        return callOnIdleSession(
                "describe %d topics".formatted(topics.size()),
                session -> session.callWithRetries(() -> session.getMetadata().selectMissingTopics(topics)));
    }

    @Override
    public CompletableFuture<List<String>> selectUnwritableTopics(List<String> topics) {
        return callOnIdleSession(
                "describe %d topics".formatted(topics.size()),
                session -> session.callWithRetries(() -> TopicClient.selectTopicsWithoutReplicas(session, topics)));
    }

    @Override
    public CompletableFuture<List<OffsetRange>> listOffsets(String topic) {
        return callOnIdleSession(
                "list the offsets of topic \"%s\"".formatted(topic),
                session -> new OffsetLister(session, topic).listRanges());
    }

    @Override
    public CompletableFuture<Map<Integer, OffsetRange>> listAvailableOffsets(String topic) {
        return callOnIdleSession(
                "list the offsets of topic \"%s\"".formatted(topic),
                session -> new OffsetLister(session, topic).listAvailableRanges());
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> findAvailableOffsets(String topic, long timestampMillis) {
        return callOnIdleSession(
                "search the timestamps of topic \"%s\"".formatted(topic),
                session -> new OffsetLister(session, topic).findAvailableOffsets(timestampMillis));
    }

    @Override
    public CompletableFuture<List<Long>> findOffsets(String topic, List<Long> timestampsMillis) {
        return callOnIdleSession(
                "search the timestamps of topic \"%s\"".formatted(topic),
                session -> new OffsetLister(session, topic).findOffsets(timestampsMillis));
    }

    @Override
    public CompletableFuture<Void> deleteRecords(LogPartition partition, long offset) {
        var request =
                Map.of(new TopicPartition(partition.topic(), partition.index()), RecordsToDelete.beforeOffset(offset));
        return adaptFuture(
                "delete the records of %s below offset %d".formatted(partition, offset),
                admin.deleteRecords(request).all());
    }

    @Override
    public CompletableFuture<FencingResult> fenceWriters(
            List<String> transactionalIds, List<String> atomicTopics, WriterIdParser parser) {
        // A broker handles the requests of one connection one at a time, and each is a replicated write.
        int groupSize = transactionalIds.size() / MAX_IDLE_SESSION_COUNT + 1;
        CompletableFuture<Void> ended = new CompletableFuture<>();
        CompletableFuture<FencingResult> result = Futures.collectAll(transactionalIds.stream()
                        .gather(Gatherers.windowFixed(groupSize))
                        .map(ids -> callOnIdleSession(
                                "fence the writers " + ids,
                                session -> new WriterFencer(session, atomicTopics, parser).fenceWriters(ids),
                                /* cancellation= */ ended))
                        .toList())
                .thenApply(FencingResult::mergeResults);
        var _ = result.whenComplete((_, _) -> ended.complete(null));
        return result;
    }

    @Override
    public CompletableFuture<Void> awaitCommits(List<String> transactionalIds) {
        return CompletableFuture.allOf(callOnIdleSession("wait for open transactions", session -> {
            new CommitWaiter(session).awaitCommits(transactionalIds);
            return transactionalIds;
        }));
    }

    @Override
    public RecordCursor openEncodedBatch(ByteSlice bytes) {
        return BatchCursor.openEncodedBatch(bytes);
    }

    @Override
    public LogLoopback createLoopback() {
        return new BatchLoopback(pagePool, compression);
    }

    @Override
    public boolean isRequestQuotaExceeded() {
        return health.isRequestQuotaExceeded();
    }

    @Override
    public Optional<BrokerDelay> findSlowestBroker() {
        return health.getDelays().findSlowest();
    }

    @Override
    public boolean isFetchQuotaExceeded() {
        return health.isFetchQuotaExceeded();
    }

    @Override
    public void checkFileAccess(String path) {
        tableAccess.checkFile(path);
    }

    @Override
    public RegistryTransport getRegistryTransport() {
        return registryTransport;
    }

    @Override
    public LogReader openReader(long maxThrottleMillis) {
        return createReader(maxThrottleMillis);
    }

    private KafkaLogReader createReader(long maxThrottleMillis) {
        ReceiveArena arena = new ReceiveArena();
        return new KafkaLogReader(
                openSession(arena), arena, new ReadReplicas(configuration.originals()), maxThrottleMillis);
    }

    @Override
    public LogReader openPriorityReader() {
        KafkaLogReader reader = createReader(Long.MAX_VALUE);
        reader.prioritizeFetches();
        return reader;
    }

    @Override
    public CompletableFuture<LogWriter> openWriter(String transactionalId) {
        return openProducer(
                "open the writer \"%s\"".formatted(transactionalId),
                new BatchEncoder(pagePool, compression, WRITER_BATCH_BYTES, CompressionPolicy::new),
                retryPolicy.withPropagationTimeout(WRITER_PROPAGATION_TIMEOUT),
                (session, encoder) -> new KafkaLogWriter(session, encoder, transactionalId));
    }

    public CompletableFuture<LogAppender> openAppender() {
        return openProducer(
                "open an appender",
                new BatchEncoder(pagePool, compression, APPENDER_BATCH_BYTES),
                retryPolicy,
                KafkaLogAppender::new);
    }

    /** Also closes every reader, writer and appender. */
    @Override
    public void close() {
        sessions.forEach(BrokerSession::close);
        admin.close(Duration.ZERO);
    }

    /** A login error names a missing plug-in. Other nested causes can quote a secret. */
    private static Optional<Throwable> findLoginError(KafkaException failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(LoginException.class::isInstance)
                .findFirst();
    }

    private static CompressionType parseCompression(String name) {
        return switch (name) {
            case "none", "lz4" -> CompressionType.forName(name);
            default ->
                throw new LogException(
                        Reason.REFUSED,
                        "compression.type \"%s\" is not supported for writing; use none or lz4".formatted(name),
                        null);
        };
    }

    private <P> CompletableFuture<P> openProducer(
            String action,
            BatchEncoder encoder,
            RetryPolicy policy,
            BiFunction<BrokerSession, BatchEncoder, P> constructor) {
        BrokerSession session = openSession(MemoryPool.NONE, policy);
        return session.submitOperation(action, () -> constructor.apply(session, encoder))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        session.close();
                    }
                });
    }

    private BrokerSession openSession(MemoryPool responseMemory) {
        return openSession(responseMemory, retryPolicy);
    }

    private BrokerSession openSession(MemoryPool responseMemory, RetryPolicy policy) {
        BrokerSession session = new BrokerSession(configuration, policy, health, responseMemory, sessions::remove);
        sessions.add(session);
        return session;
    }

    private <T> CompletableFuture<T> callOnIdleSession(String action, Function<BrokerSession, T> operation) {
        return callOnIdleSession(action, operation, /* cancellation= */ new CompletableFuture<>());
    }

    /** Closes the session if {@code cancellation} completes before {@code operation} does. */
    private <T> CompletableFuture<T> callOnIdleSession(
            String action, Function<BrokerSession, T> operation, CompletableFuture<Void> cancellation) {
        BrokerSession session = Objects.requireNonNullElseGet(idleSessions.poll(), () -> openSession(MemoryPool.NONE));
        CompletableFuture<T> submitted =
                session.submitOperation(action + " on Kafka at " + bootstrapServers, () -> operation.apply(session));
        var _ = cancellation.thenRun(() -> submitted.cancel(false));
        return submitted.whenComplete((_, _) -> {
            if (submitted.isCancelled() || !idleSessions.offer(session)) {
                session.close();
            }
        });
    }

    private <T> CompletableFuture<T> adaptFuture(String action, KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().exceptionally(failure -> {
            throw LogErrors.translateFailure(action + " on Kafka at " + bootstrapServers, failure);
        });
    }
}
