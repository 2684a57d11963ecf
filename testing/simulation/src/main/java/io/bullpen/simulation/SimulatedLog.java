package io.bullpen.simulation;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The broker side of the log. Like Kafka, it decides a transaction first and writes the markers later, one partition
 * at a time, and it aborts a transaction that stays open too long.
 */
public final class SimulatedLog {
    private static final int TRANSACTION_TIMEOUT_MILLIS = 15_000;
    private static final int RETENTION_CHECK_MILLIS = 1000;

    private final Simulator simulator;
    private final Map<String, Topic> topics = new HashMap<>();
    private final Map<String, Producer> producers = new HashMap<>();
    private final Map<String, Long> retentionMillisByTopic = new HashMap<>();
    private final Map<String, Long> retentionBytesByTopic = new HashMap<>();
    private final Set<String> createTimeTopics = new HashSet<>();
    private final Set<String> readOnlyTopics = new HashSet<>();
    private final Set<String> unavailableTopics = new HashSet<>();
    private final Set<String> unverifiedTopics = new HashSet<>();
    private final Map<String, SplitTransaction> splitsById = new HashMap<>();
    private final Map<String, String> blockingTopicsById = new HashMap<>();
    private boolean splitsNextTransaction;
    private int splitCount;
    private List<String> missingSafeguards = List.of();
    private int maxMarkerDelayMillis = 20;
    private double failureProbability;
    private int maxThrottleMillis;
    private long quotaEndMillis;
    private boolean authenticationAvailable = true;
    private long nextId;
    private long suspendedUntilMillis;
    private long brokerDelayMillis;
    private long brokerSlowUntilMillis;
    private long outOfSyncUntilMillis;
    private int leaderId;
    private final Map<String, Long> lookupsSuspendedUntilMillis = new HashMap<>();

    private record Topic(String id, List<SimulatedPartition> partitions, boolean compacted) {}

    private final SimulatedRegistry registry = new SimulatedRegistry();

    public SimulatedLog(Simulator simulator) {
        this.simulator = simulator;
    }

    public SimulatedRegistry getRegistry() {
        return registry;
    }

    /** Returns a client whose requests and callbacks stop when {@code process} does. */
    public LogService connect(SimulatedProcess process) {
        return new SimulatedLogClient(simulator, this, process);
    }

    public void setMaxMarkerDelayMillis(int maxMarkerDelayMillis) {
        this.maxMarkerDelayMillis = maxMarkerDelayMillis;
    }

    /** Sets the probability that a request takes effect but reports a failure. */
    public void setFailureProbability(double failureProbability) {
        this.failureProbability = failureProbability;
    }

    /** For {@code durationMillis}, a quota delays each fetch, and each commit's successor, by up to {@code maxDelayMillis}. */
    public void throttleClients(int maxDelayMillis, long durationMillis) {
        maxThrottleMillis = maxDelayMillis;
        quotaEndMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** While {@code available} is false, the log refuses every request. */
    public void setAuthenticationAvailable(boolean available) {
        authenticationAvailable = available;
    }

    /** Creates a topic, or adds partitions to it. */
    public void ensureTopic(String name, int partitionCount) {
        Topic topic = topics.computeIfAbsent(
                name, _ -> new Topic("topic-" + nextId++, new ArrayList<>(), /* compacted= */ false));
        while (topic.partitions().size() < partitionCount) {
            topic.partitions().add(new SimulatedPartition());
        }
    }

    /** Changes only the description of the topic: no record is removed. */
    public void markCompacted(String name) {
        topics.computeIfPresent(name, (_, topic) -> new Topic(topic.id(), topic.partitions(), /* compacted= */ true));
    }

    /** Sets the {@link TopicDescription#missingSafeguards} of every topic. */
    public void setMissingSafeguards(List<String> missingSafeguards) {
        this.missingSafeguards = missingSafeguards;
    }

    /** Grants or revokes the permission of transactional writers for topic {@code name}. */
    public void setWritable(String name, boolean writable) {
        if (writable) {
            readOnlyTopics.remove(name);
        } else {
            readOnlyTopics.add(name);
        }
    }

    /** While {@code available} is false, a transaction with records for topic {@code name} waits, as for a lack of replicas. */
    public void setAvailable(String name, boolean available) {
        if (available) {
            unavailableTopics.remove(name);
        } else {
            unavailableTopics.add(name);
        }
    }

    /** Commits the next transaction with several partitions in only some of them, as a crash of all brokers can. */
    public void splitNextTransaction() {
        splitsNextTransaction = true;
    }

    public int getSplitCount() {
        return splitCount;
    }

    /** Creates a topic of an earlier simulation, with {@code offsets} by partition and as yet no records. */
    public void restoreTopic(String name, String id, List<OffsetRange> offsets) {
        List<SimulatedPartition> partitions = new ArrayList<>();
        offsets.forEach(range -> partitions.add(SimulatedPartition.withOffsets(range)));
        topics.put(name, new Topic(id, partitions, /* compacted= */ false));
    }

    /** Sets the committed record at {@code offset} of a restored topic. */
    public void restoreRecord(
            LogPartition partition,
            long offset,
            long timestampMillis,
            @Nullable ByteSlice key,
            @Nullable ByteSlice value) {
        getPartition(partition)
                .setEntry(
                        offset,
                        new SimulatedPartition.Entry(timestampMillis, /* logAppendTime= */ true, key, value, Map.of()));
    }

    /** Makes a topic keep the timestamps of its producers, as {@code message.timestamp.type=CreateTime} does. */
    public void useCreateTime(String name) {
        createTimeTopics.add(name);
    }

    /** Delays all requests of clients for a time, as their retries do while a broker restarts. */
    public void suspendRequests(long durationMillis) {
        suspendedUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Delays the descriptions and offsets of one topic for a time, as if it were on another cluster that is down. */
    public void suspendLookups(String topic, long durationMillis) {
        lookupsSuspendedUntilMillis.put(topic, simulator.getElapsedMillis() + durationMillis);
    }

    long getLookupDelayMillis(String topic) {
        return lookupsSuspendedUntilMillis.getOrDefault(topic, 0L) - simulator.getElapsedMillis();
    }

    /** Describes all partitions as led by another broker, with the former leader out of sync. Requests still succeed. */
    public void moveLeaders() {
        leaderId++;
    }

    /** Describes all topics as lacking in-sync replicas for a time. Requests still succeed. */
    public void markOutOfSync(long durationMillis) {
        outOfSyncUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Runs {@code request} now, or when requests are no longer suspended. */
    void serveRequest(Runnable request) {
        if (simulator.getElapsedMillis() < suspendedUntilMillis) {
            simulator.schedule(suspendedUntilMillis - simulator.getElapsedMillis(), request);
        } else {
            request.run();
        }
    }

    /** Slows one of three brokers. It leads a third of the partitions, and every write waits for it as a replica. */
    public void delayBroker(long delayMillis, long durationMillis) {
        brokerDelayMillis = delayMillis;
        brokerSlowUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    long drawBrokerDelayMillis(boolean replicated) {
        return simulator.getElapsedMillis() < brokerSlowUntilMillis
                        && (replicated || simulator.getRandom().nextInt(3) == 0)
                ? brokerDelayMillis
                : 0;
    }

    public void deleteTopic(String name) {
        topics.remove(name);
    }

    /** Makes the next fencing report that retention has hidden the outcome of a transaction in {@code topic}. */
    public void markUnverified(String topic) {
        unverifiedTopics.add(topic);
    }

    Set<String> pollUnverifiedTopics() {
        Set<String> marked = Set.copyOf(unverifiedTopics);
        unverifiedTopics.clear();
        return marked;
    }

    /** Removes the records from {@code offset} and starts a new leader epoch, as an unclean leader election does. */
    public void truncateRecords(LogPartition partition, long offset) {
        restoreBackup(partition, offset);
        getPartition(partition).startEpoch();
    }

    /** Removes the records from {@code endOffset} and keeps the leader epoch, as a broker that returns with an old disk does. */
    public void restoreBackup(LogPartition partition, long endOffset) {
        getPartition(partition).truncateRecords(endOffset);
    }

    /** While {@code online} is false, {@code partition} has no leader, and every listing or fetch that includes it fails. */
    public void setOnline(LogPartition partition, boolean online) {
        getPartition(partition).setOnline(online);
    }

    /** Starts a new leader epoch in each partition of {@code topic}, and loses no record. */
    public void electLeaders(String topic) {
        getPartitions(topic).forEach(SimulatedPartition::startEpoch);
    }

    /** Sets the retention that clients see for {@code topic}, and removes no record. */
    public void declareRetention(String topic, long retentionMillis) {
        retentionMillisByTopic.put(topic, retentionMillis);
    }

    /** From now on, removes the records of {@code topic} once they have been readable for {@code retentionMillis}. */
    public void setRetention(String topic, long retentionMillis) {
        declareRetention(topic, retentionMillis);
        for (SimulatedPartition partition : getPartitions(topic)) {
            int offset = partition.getLastStableOffset();
            simulator.schedule(retentionMillis, () -> partition.deleteRecords(offset));
        }
        simulator.schedule(RETENTION_CHECK_MILLIS, () -> setRetention(topic, retentionMillis));
    }

    /**
     * From now on, applies {@code retention.ms} to the timestamps of {@code topic}, and {@code retention.bytes} unless it is
     * -1. As in Kafka, an open transaction protects no record.
     */
    public void enforceRetention(String topic, long retentionMillis, long retentionBytes) {
        declareRetention(topic, retentionMillis);
        retentionBytesByTopic.put(topic, retentionBytes);
        for (SimulatedPartition partition : getPartitions(topic)) {
            partition.deleteRecords(partition.findOffset(simulator.getEpochMillis() - retentionMillis));
            if (retentionBytes >= 0) {
                partition.limitSize(retentionBytes);
            }
        }
        simulator.schedule(RETENTION_CHECK_MILLIS, () -> enforceRetention(topic, retentionMillis, retentionBytes));
    }

    /** Removes the record at {@code offset} as compaction does, and leaves the description of the topic unchanged. */
    public void compactRecord(LogPartition partition, int offset) {
        getPartition(partition).compactRecord(offset);
    }

    /** Removes all records of {@code topic} that precede its open transactions, as retention eventually does. */
    public void expireRecords(String topic) {
        getPartitions(topic).forEach(partition -> partition.deleteRecords(partition.getLastStableOffset()));
    }

    /** Appends a record outside a transaction, with the current time as its timestamp. */
    public void appendRecord(
            LogPartition partition,
            @Nullable ByteSlice key,
            @Nullable ByteSlice value,
            Map<String, ByteSlice> headers) {
        appendRecord(partition, simulator.getEpochMillis(), key, value, headers);
    }

    /** Appends a record of a producer whose clock shows {@code createTimeMillis}. */
    public void appendRecord(
            LogPartition partition,
            long createTimeMillis,
            @Nullable ByteSlice key,
            @Nullable ByteSlice value,
            Map<String, ByteSlice> headers) {
        boolean logAppendTime = !createTimeTopics.contains(partition.topic());
        long timestampMillis = logAppendTime ? simulator.getEpochMillis() : createTimeMillis;
        getPartition(partition)
                .appendEntry(new SimulatedPartition.Entry(timestampMillis, logAppendTime, key, value, headers));
    }

    /** Appends a value in a transaction of its own, which commits or aborts after {@code durationMillis}. */
    public void appendTransaction(LogPartition partition, ByteSlice value, long durationMillis, boolean committed) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, value);
        SimulatedPartition target = getPartition(partition);
        long transactionId = nextId++;
        target.appendRecords(transactionId, simulator.getEpochMillis(), records.toSlice());
        simulator.schedule(durationMillis, () -> target.appendMarker(transactionId, committed));
    }

    /** Leaves a transaction of {@code transactionalId} open in {@code partition}, as a writer that dies in it does. */
    public void openTransaction(String transactionalId, LogPartition partition) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, ByteSlice.EMPTY);
        replaceProducer(transactionalId).appendChunk(new RecordChunk(partition, records.toSlice()));
    }

    /** Returns the offsets of each partition, or none if the topic does not exist. It takes no simulated time. */
    public List<OffsetRange> listOffsets(String topic) {
        return topics.containsKey(topic)
                ? getPartitions(topic).stream()
                        .map(SimulatedPartition::getOffsets)
                        .toList()
                : List.of();
    }

    /** Returns all committed records from {@code offset}. It takes no simulated time. */
    public FetchedRecords readCommitted(LogPartition partition, long offset) {
        return getPartition(partition).readRecords(offset, Integer.MAX_VALUE, /* includesUncommitted= */ false);
    }

    boolean isAvailable(String topic) {
        return !unavailableTopics.contains(topic);
    }

    boolean hasQuota() {
        return simulator.getElapsedMillis() < quotaEndMillis;
    }

    int drawThrottleMillis() {
        return hasQuota() ? simulator.getRandom().nextInt(maxThrottleMillis) : 0;
    }

    /** Only describes the retention in {@code configuration}; see {@link #setRetention}. */
    void createTopic(String name, int partitionCount, Map<String, String> configuration) {
        if (!topics.containsKey(name)) {
            ensureTopic(name, partitionCount);
            retentionMillisByTopic.put(name, Long.parseLong(configuration.getOrDefault("retention.ms", "-1")));
        }
    }

    void authenticateClient() {
        if (!authenticationAvailable) {
            throw new LogException(LogException.Reason.REFUSED, "authentication failed", null);
        }
    }

    boolean drawFailure() {
        return simulator.getRandom().nextDouble() < failureProbability;
    }

    public Optional<TopicDescription> describeTopic(String name) {
        return Optional.ofNullable(topics.get(name))
                .map(topic -> new TopicDescription(
                        topic.id(),
                        topic.partitions().size(),
                        !createTimeTopics.contains(name),
                        topic.compacted(),
                        retentionMillisByTopic.getOrDefault(name, -1L),
                        retentionBytesByTopic.getOrDefault(name, -1L),
                        missingSafeguards,
                        simulator.getElapsedMillis() >= outOfSyncUntilMillis && !unavailableTopics.contains(name),
                        /* underReplicated= */ leaderId > 0,
                        Collections.nCopies(topic.partitions().size(), leaderId)));
    }

    List<String> listTopics(String prefix) {
        return topics.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .sorted()
                .toList();
    }

    List<SimulatedPartition> getPartitions(String name) {
        Topic topic = topics.get(name);
        if (topic == null) {
            throw new LogException(LogException.Reason.DATA_MISSING, name, "topic " + name + " does not exist", null);
        }
        return topic.partitions();
    }

    SimulatedPartition getPartition(LogPartition partition) {
        return getPartitions(partition.topic()).get(partition.index());
    }

    /** Implements {@link LogService#fenceWriters} for one ID. */
    List<String> fenceWriter(String transactionalId, List<String> atomicTopics) {
        SplitTransaction split = splitsById.get(transactionalId);
        if (split != null) {
            split.repairTopics(atomicTopics, nextId++, simulator.getEpochMillis());
        }
        var _ = replaceProducer(transactionalId);
        return Stream.ofNullable(blockingTopicsById.get(transactionalId))
                .filter(unavailableTopics::contains)
                .toList();
    }

    List<CompletableFuture<Void>> listTransactionEnds(List<String> transactionalIds) {
        return transactionalIds.stream()
                .flatMap(id -> Stream.ofNullable(producers.get(id)))
                .filter(producer -> !producer.openPartitions.isEmpty())
                .map(producer -> producer.transactionEnd)
                .toList();
    }

    boolean hasSplitTransaction(String transactionalId) {
        return splitsById.containsKey(transactionalId);
    }

    /** Fences the current producer of {@code transactionalId}, and returns its successor. */
    Producer replaceProducer(String transactionalId) {
        // As in Kafka, a new epoch erases the record of an abort.
        splitsById.remove(transactionalId);
        Producer producer = new Producer(transactionalId);
        Producer predecessor = producers.put(transactionalId, producer);
        if (predecessor != null) {
            predecessor.fence();
        }
        return producer;
    }

    /** One epoch of a transactional ID. */
    final class Producer {
        private final String transactionalId;
        private final Set<SimulatedPartition> openPartitions = new LinkedHashSet<>();
        private final List<SplitTransaction.Write> writes = new ArrayList<>();
        private long transactionId = nextId++;
        private CompletableFuture<Void> transactionEnd = new CompletableFuture<>();
        private boolean fenced;

        Producer(String transactionalId) {
            this.transactionalId = transactionalId;
        }

        /** Returns false if {@code topic} lacks replicas, which keeps the transaction from ending. */
        boolean tryReachTopic(String topic) {
            requireCurrentEpoch();
            if (!isAvailable(topic)) {
                blockingTopicsById.put(transactionalId, topic);
            }
            return isAvailable(topic);
        }

        OffsetRange appendChunk(RecordChunk chunk) {
            requireCurrentEpoch();
            String topic = chunk.partition().topic();
            if (readOnlyTopics.contains(topic)) {
                throw new LogException(LogException.Reason.REFUSED, topic, "topic " + topic + " denies writes", null);
            }
            if (openPartitions.isEmpty()) {
                long startedId = transactionId;
                simulator.schedule(TRANSACTION_TIMEOUT_MILLIS, () -> {
                    if (transactionId == startedId) {
                        fence();
                    }
                });
            }
            SimulatedPartition partition = getPartition(chunk.partition());
            openPartitions.add(partition);
            long firstOffset = partition.getOffsets().end();
            writes.add(new SplitTransaction.Write(partition, firstOffset, chunk));
            partition.appendRecords(transactionId, simulator.getEpochMillis(), chunk.records());
            return new OffsetRange(firstOffset, partition.getOffsets().end());
        }

        void commitTransaction() {
            requireCurrentEpoch();
            if (splitsNextTransaction && openPartitions.size() > 1) {
                splitTransaction();
                throw new LogException(LogException.Reason.UNAVAILABLE, "the brokers have crashed", null);
            }
            endTransaction(/* committed= */ true);
        }

        private void splitTransaction() {
            splitsNextTransaction = false;
            splitCount++;
            List<SimulatedPartition> shuffled = new ArrayList<>(openPartitions);
            Collections.shuffle(shuffled, simulator.getRandom());
            var committed = shuffled.subList(0, simulator.getRandom().nextInt(1, shuffled.size()));
            shuffled.forEach(partition -> partition.appendMarker(transactionId, committed.contains(partition)));
            splitsById.put(transactionalId, new SplitTransaction(List.copyOf(writes), committed));
            openPartitions.clear();
            fence();
        }

        private void fence() {
            fenced = true;
            endTransaction(/* committed= */ false);
        }

        private void endTransaction(boolean committed) {
            long endedId = transactionId;
            for (SimulatedPartition partition : openPartitions) {
                simulator.schedule(
                        simulator.getRandom().nextInt(maxMarkerDelayMillis),
                        () -> partition.appendMarker(endedId, committed));
            }
            writes.clear();
            openPartitions.clear();
            transactionId = nextId++;
            transactionEnd.complete(null);
            transactionEnd = new CompletableFuture<>();
        }

        private void requireCurrentEpoch() {
            if (fenced) {
                throw new LogException(LogException.Reason.FENCED, transactionalId + " has been fenced", null);
            }
        }
    }
}
