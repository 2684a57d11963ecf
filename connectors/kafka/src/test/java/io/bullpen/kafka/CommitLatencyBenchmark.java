package io.bullpen.kafka;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.batch.OutgoingBatch;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.producer.BatchSender;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Prints the time from the end of a step until a {@code read_committed} consumer has its rows, for each way to write them.
 * The arguments are an empty directory, the delay of one of the three brokers, and the least interval between commits, both in ms.
 */
final class CommitLatencyBenchmark {
    private static final int WRITER_COUNT = 6;
    private static final int PARTITIONS_PER_WRITER = 30;

    /** These partitions of a writer have rows in every step, and each other one in a tenth of the steps. */
    private static final int DENSE_PARTITION_COUNT = 15;

    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int STEP_COUNT = 60;
    private static final int ROUND_COUNT = 3;

    private final BrokerCluster cluster;
    private final List<LogPartition> partitions;
    private final AtomicInteger writtenCount = new AtomicInteger();

    private enum Mode {
        TRANSACTION(1),
        /** Adds the partitions of the pending rows and of the last commit at once, and selects the rows afterwards. */
        BEGIN_AHEAD(1),
        /** Appends the rows of each step as they arrive. */
        APPEND_AHEAD(1),
        ALTERNATING(2),
        ALTERNATING_AND_BEGIN_AHEAD(2),
        IDEMPOTENT(1);

        final int producerCount;

        Mode(int producerCount) {
            this.producerCount = producerCount;
        }
    }

    private CommitLatencyBenchmark(BrokerCluster cluster) {
        this.cluster = cluster;
        partitions = cluster.createPartitions("results", WRITER_COUNT * PARTITIONS_PER_WRITER);
    }

    public static void main(String[] arguments) throws Exception {
        AtomicInteger delayMillis = new AtomicInteger();
        List<BrokerSettings> settings = new ArrayList<>();
        for (BrokerSettings broker : BrokerSettings.forLoopback(Path.of(arguments[0]), 3)) {
            var proxy = new DelayingProxy(broker.id(), broker.port(), /* slowBrokerId= */ 2, delayMillis::get);
            Map<String, String> properties = new HashMap<>(broker.properties());
            properties.put("advertised.listeners", "PLAINTEXT://" + broker.host() + ":" + proxy.getPort());
            settings.add(broker.withProperties(properties));
        }
        try (BrokerCluster cluster = new BrokerCluster(settings)) {
            CommitLatencyBenchmark benchmark = new CommitLatencyBenchmark(cluster);
            for (Mode mode : List.of(Mode.TRANSACTION, Mode.ALTERNATING, Mode.IDEMPOTENT)) {
                var _ = benchmark.measureMode(mode, 0);
            }
            delayMillis.set(Integer.parseInt(arguments[1]));
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (Mode mode : Mode.values()) {
                    System.out.printf(
                            "%-28s %s%n",
                            mode,
                            benchmark.measureMode(mode, TimeUnit.MILLISECONDS.toNanos(Long.parseLong(arguments[2]))));
                }
            }
        }
    }

    private String measureMode(Mode mode, long intervalNanos) {
        writtenCount.set(0);
        List<Long> latenciesMillis = new ArrayList<>();
        var properties = cluster.addAddresses(Map.of(
                "isolation.level", "read_committed", "fetch.max.wait.ms", 20, "max.poll.records", Integer.MAX_VALUE));
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            consumer.assign(partitions.stream()
                    .map(partition -> new TopicPartition(partition.topic(), partition.index()))
                    .toList());
            List<Writer> writers = IntStream.range(0, WRITER_COUNT)
                    .mapToObj(index -> CompletableFuture.supplyAsync(() -> new Writer(mode, index), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
            consumer.assignment().forEach(consumer::position);
            var done = CompletableFuture.allOf(writers.stream()
                    .map(writer -> CompletableFuture.runAsync(() -> writer.writeSteps(intervalNanos), threads))
                    .toArray(CompletableFuture[]::new));
            while (!done.isCompletedExceptionally()
                    && (!done.isDone() || latenciesMillis.size() < writtenCount.get())) {
                consumer.poll(Duration.ofMillis(20))
                        .forEach(record -> latenciesMillis.add(
                                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - Long.parseLong(record.value()))));
            }
            done.join();
            if (latenciesMillis.size() != writtenCount.get()) {
                throw new AssertionError("read %d of %s rows".formatted(latenciesMillis.size(), writtenCount));
            }
            latenciesMillis.sort(null);
            return "p50 %4d ms, p99 %4d ms, %3d commits"
                    .formatted(
                            latenciesMillis.get(latenciesMillis.size() / 2),
                            latenciesMillis.get(latenciesMillis.size() * 99 / 100),
                            writers.stream()
                                    .mapToInt(writer -> writer.commitCount)
                                    .sum());
        }
    }

    private static final class Producer {
        final Set<LogPartition> openPartitions = new HashSet<>();
        private final BrokerSession session;
        private final TransactionCoordinatorClient coordinator;
        private ProducerIdentity identity;
        private BatchSender sender;

        Producer(BrokerSession session, String transactionalId) {
            this.session = session;
            coordinator = new TransactionCoordinatorClient(session, transactionalId);
            identity = coordinator.initializeProducer();
            sender = new BatchSender(session, identity);
        }

        void addPartitions(Set<LogPartition> added) {
            if (identity.transactionalId() != null && openPartitions.addAll(added)) {
                coordinator.addPartitions(identity, added);
            }
        }

        void appendRows(Map<LogPartition, List<String>> rows) {
            addPartitions(rows.keySet());
            Map<LogPartition, Deque<OutgoingBatch>> batches = new HashMap<>();
            rows.forEach((partition, values) ->
                    batches.put(partition, new ArrayDeque<>(List.of(TestRecord.encodeBatch(values)))));
            sender.sendBatches(batches);
        }

        void commitTransaction() {
            if (identity.transactionalId() != null) {
                identity = coordinator.prepareNextTransaction(coordinator.commitTransaction(identity));
                sender = new BatchSender(session, identity);
                openPartitions.clear();
            }
        }
    }

    private final class Writer {
        int commitCount;
        private final Mode mode;
        private final BrokerSession session = cluster.openSession();
        private final List<Producer> producers;
        private final List<LogPartition> ownPartitions;
        private final Random random;
        private final Map<LogPartition, List<String>> pendingRows = new HashMap<>();
        private long nextStepNanos;
        private int stepCount;

        Writer(Mode mode, int index) {
            this.mode = mode;
            random = new Random(index);
            ownPartitions = partitions.subList(index * PARTITIONS_PER_WRITER, (index + 1) * PARTITIONS_PER_WRITER);
            // Consecutive numbers spread the IDs evenly over the transaction coordinators.
            producers = IntStream.range(0, mode.producerCount)
                    .mapToObj(turn ->
                            new Producer(session, mode == Mode.IDEMPOTENT ? null : "writer-" + turn + "-" + index))
                    .toList();
            session.runWithRetries(() -> session.getMetadata().loadLeaders(ownPartitions));
        }

        void writeSteps(long intervalNanos) {
            nextStepNanos = System.nanoTime() + random.nextLong(STEP_NANOS);
            long dueNanos = nextStepNanos;
            Set<LogPartition> lastPartitions = Set.of();
            while (stepCount < STEP_COUNT || !pendingRows.isEmpty()) {
                Producer producer = producers.get(commitCount++ % producers.size());
                collectSteps(pendingRows.isEmpty() ? nextStepNanos : System.nanoTime());
                if (mode == Mode.BEGIN_AHEAD || mode == Mode.ALTERNATING_AND_BEGIN_AHEAD) {
                    Set<LogPartition> expected = new HashSet<>(lastPartitions);
                    expected.addAll(pendingRows.keySet());
                    producer.addPartitions(expected);
                }
                while (mode == Mode.APPEND_AHEAD && System.nanoTime() < dueNanos) {
                    appendPending(producer);
                    collectSteps(Math.min(nextStepNanos, dueNanos));
                }
                collectSteps(dueNanos);
                dueNanos = System.nanoTime() + intervalNanos;
                lastPartitions = Set.copyOf(pendingRows.keySet());
                // Stands for the position record, which every commit writes last.
                pendingRows.computeIfAbsent(
                        ownPartitions.getFirst(), _ -> addRow(new ArrayList<>(), System.nanoTime()));
                appendPending(producer);
                producer.commitTransaction();
            }
            session.close();
        }

        private void appendPending(Producer producer) {
            producer.appendRows(pendingRows);
            pendingRows.clear();
        }

        /** Waits until {@code timeNanos}, and adds the rows of all steps that have ended. */
        private void collectSteps(long timeNanos) {
            try {
                Thread.sleep(Duration.ofNanos(timeNanos - System.nanoTime()));
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            for (; nextStepNanos <= System.nanoTime() && stepCount < STEP_COUNT; nextStepNanos += STEP_NANOS) {
                stepCount++;
                for (int index = 0; index < ownPartitions.size(); index++) {
                    if (index < DENSE_PARTITION_COUNT || random.nextInt(10) == 0) {
                        addRow(
                                pendingRows.computeIfAbsent(ownPartitions.get(index), _ -> new ArrayList<>()),
                                nextStepNanos);
                    }
                }
            }
        }

        private List<String> addRow(List<String> rows, long timeNanos) {
            rows.add(Long.toString(timeNanos));
            writtenCount.incrementAndGet();
            return rows;
        }
    }
}
