package io.bullpen.faults.process;

import io.bullpen.benchmark.ClusterClient;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.local.Polling;
import io.bullpen.data.ByteReader;
import io.bullpen.faults.audit.ResultTimeline;
import io.bullpen.faults.audit.RunHistory;
import io.bullpen.faults.history.KafkaClients;
import io.bullpen.faults.history.LogHistory;
import io.bullpen.faults.history.RecordingConsumer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;

/** Follows the sources and all outputs, and waits for states of the cluster. A wait fails only if progress has ended. */
final class ClusterObserver implements AutoCloseable {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(150);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);
    private static final String OUTPUT_TOPICS = "bullpen\\.(errors|(results|late|rejected)\\..*)";

    private final TestCluster cluster;
    private final FaultTestOptions options;
    private final Set<String> sourceTopics;
    private final LogHistory history;
    private final Admin admin;
    private final RecordingConsumer sourceConsumer;
    private final RecordingConsumer outputConsumer;

    /** The lowest ID so far. While the main dataflow restarts, only one that catches up may report tasks. */
    private int mainDataflowId = Integer.MAX_VALUE;

    /** The latest generation of the main dataflow, the workers that run it, and those that run its standbys. */
    record Assignment(int generation, Set<String> workerIds, Set<String> standbyIds) {}

    @FunctionalInterface
    private interface Attempt<T> {
        Optional<T> run() throws SQLException, ExecutionException, InterruptedException;
    }

    ClusterObserver(TestCluster cluster, FaultTestOptions options, Set<String> sourceTopics, LogHistory history) {
        this.cluster = cluster;
        this.options = options;
        this.sourceTopics = sourceTopics;
        this.history = history;
        KafkaClients clients = new KafkaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        sourceConsumer = new RecordingConsumer(clients, history);
        outputConsumer = new RecordingConsumer(clients, history);
    }

    /** Waits until all replicas are in sync, follows new partitions, and returns leadership to restarted brokers. */
    void awaitHealthyBrokers() throws IOException, InterruptedException {
        Collection<TopicDescription> topics = awaitValue("all replicas to be in sync", () -> {
            Set<String> names = admin.listTopics(new ListTopicsOptions().listInternal(true))
                    .names()
                    .get();
            return Optional.of(admin.describeTopics(names).allTopicNames().get().values())
                    .filter(ClusterObserver::isInSync);
        });
        for (TopicDescription topic : topics) {
            if (sourceTopics.contains(topic.name())) {
                sourceConsumer.followTopic(topic.name(), topic.partitions().size());
            } else if (topic.name().matches(OUTPUT_TOPICS) && !topic.name().contains(QueryFaults.NAME_PREFIX)) {
                outputConsumer.followTopic(topic.name(), topic.partitions().size());
            }
        }
        awaitValue(
                "a leader election",
                () -> Optional.of(admin.electLeaders(ElectionType.PREFERRED, null)
                        .partitions()
                        .get()));
    }

    /** Waits until every writer has committed a trade whose event time is after this call. */
    void awaitOutput() throws IOException, InterruptedException {
        long nowMillis = System.currentTimeMillis();
        awaitCondition("output", () -> findCommittedMillis() > nowMillis);
    }

    /** Waits until the output is current, unless the machine is too slow for that. */
    void awaitCatchUp() throws IOException, InterruptedException {
        Polling.waitUntil(
                CATCH_UP_TIMEOUT,
                () -> findCommittedMillis() > System.currentTimeMillis() - ResultTimeline.LATENCY_LIMIT_MILLIS / 2);
    }

    /** Waits until the consumers have received everything that has been written. */
    void awaitConsumers() throws IOException, InterruptedException {
        for (RecordingConsumer consumer : List.of(sourceConsumer, outputConsumer)) {
            Map<TopicPartition, OffsetSpec> request = consumer.copyPositions().keySet().stream()
                    .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
            var ends = awaitValue(
                    "end offsets",
                    () -> Optional.of(admin.listOffsets(request).all().get()));
            awaitCondition("the consumers", () -> {
                Map<TopicPartition, Long> positions = consumer.copyPositions();
                return ends.entrySet().stream()
                        .allMatch(end -> positions.getOrDefault(end.getKey(), 0L)
                                >= end.getValue().offset());
            });
        }
    }

    /** Waits until every query has committed its results below {@code time}. */
    void awaitCommittedTime(Instant time) throws IOException, InterruptedException {
        awaitValue("every query to commit " + time, () -> {
            List<Boolean> reached = new ArrayList<>();
            visitRows("SHOW QUERIES", row -> {
                LocalDateTime committed = row.getObject("committed_time", LocalDateTime.class);
                reached.add(committed != null
                        && !committed.toInstant(ZoneOffset.UTC).isBefore(time));
            });
            return Optional.of(reached).filter(_ -> !reached.contains(false));
        });
    }

    /** Waits until all workers have joined, and the main dataflow has its standbys or else runs on all that are not excluded. */
    Assignment awaitAssignment() throws IOException, InterruptedException {
        return awaitValue("the workers to run their tasks", () -> {
            Map<String, String> states = new HashMap<>();
            Set<String> standbyIds = new HashSet<>();
            visitRows("SHOW WORKERS", row -> {
                states.put(row.getString("worker"), row.getString("state"));
                if (row.getInt("standby_tasks") > 0) {
                    standbyIds.add(row.getString("worker"));
                }
            });
            Map<Integer, Integer> copyCounts = new HashMap<>();
            visitRows("SHOW QUERIES", row -> copyCounts.put(row.getInt("dataflow"), row.getInt("copies")));
            Map<Integer, Map<String, Integer>> generationsByDataflow = new TreeMap<>();
            visitRows(
                    "SHOW TASKS",
                    row -> generationsByDataflow
                            .computeIfAbsent(row.getInt("dataflow"), _ -> new HashMap<>())
                            .put(row.getString("worker"), row.getInt("generation")));
            mainDataflowId = generationsByDataflow.keySet().stream().reduce(mainDataflowId, Math::min);
            return Optional.ofNullable(generationsByDataflow.get(mainDataflowId))
                    // A promoted task has the number of its replica. A second copy counts only while all tasks run.
                    .filter(generations -> options.replicaCount > 1
                            || Set.copyOf(generations.values()).size() == 1)
                    .filter(_ -> copyCounts.getOrDefault(mainDataflowId, 0) >= options.replicaCount)
                    .filter(generations -> cluster.listWorkers().stream()
                            .map(TestNode::getId)
                            .allMatch(
                                    id -> (options.automatic || options.replicaCount > 1 || generations.containsKey(id)
                                                    ? "active"
                                                    : "excluded")
                                            .equals(states.get(id))))
                    .map(generations ->
                            new Assignment(Collections.max(generations.values()), generations.keySet(), standbyIds));
        });
    }

    void awaitCondition(String description, BooleanSupplier condition) throws IOException, InterruptedException {
        awaitValue(description, () -> Optional.of(condition.getAsBoolean()).filter(met -> met));
    }

    @Override
    public void close() {
        try (sourceConsumer;
                outputConsumer) {
            admin.close(Duration.ZERO);
        }
    }

    private <T> T awaitValue(String description, Attempt<T> attempt) throws IOException, InterruptedException {
        List<T> values = new ArrayList<>();
        AtomicReference<Exception> lastFailure = new AtomicReference<>();
        Polling.waitUntil(PROGRESS_TIMEOUT, () -> {
            cluster.listNodes().forEach(TestNode::checkAlive);
            try {
                attempt.run().ifPresent(values::add);
            } catch (SQLException | ExecutionException | CommandException failure) {
                lastFailure.set(failure);
            }
            Thread.sleep(values.isEmpty() ? RETRY_DELAY : Duration.ZERO);
            return !values.isEmpty();
        });
        if (values.isEmpty()) {
            throw new AssertionError(
                    "timed out after %s waiting for %s".formatted(PROGRESS_TIMEOUT, description), lastFailure.get());
        }
        return values.getFirst();
    }

    private void visitRows(String query, ClusterClient.RowVisitor visitor) throws SQLException {
        try (Connection connection =
                SqlConnections.openConnection(cluster.listSqlUrls().getFirst() + "&socketTimeout=20")) {
            new ClusterClient(() -> connection).visitRows(query, visitor);
        }
    }

    /** The counting query's rows begin with their event time in microseconds. */
    private long findCommittedMillis() {
        return IntStream.range(
                        0, history.listPartitions(RunHistory.COUNTING_TOPIC).size())
                .mapToLong(partition -> outputConsumer
                        .findLastValue(RunHistory.COUNTING_TOPIC, partition)
                        .map(value -> new ByteReader(value).readVarint() / 1000)
                        .orElse(0L))
                .min()
                .orElse(0);
    }

    private static boolean isInSync(Collection<TopicDescription> topics) {
        return topics.stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition ->
                        partition.isr().size() == partition.replicas().size());
    }
}
