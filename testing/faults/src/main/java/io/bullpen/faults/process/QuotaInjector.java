package io.bullpen.faults.process;

import io.bullpen.catalog.Namespace;
import io.bullpen.faults.history.KafkaClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.jspecify.annotations.Nullable;

/** Sets quotas on the nodes' client ID, which the test's own clients do not use. */
record QuotaInjector(TestCluster cluster, Consumer<String> log) {
    /** The byte quotas of all brokers together, as a share of the measured rate. */
    static final double QUOTA_SHARE = 0.8;

    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(5);

    /** Twice the interval over which a broker measures a rate. */
    private static final Duration MIN_QUOTA_DURATION = Duration.ofSeconds(22);

    private static final Predicate<String> IS_OWN_TOPIC = topic -> topic.startsWith(Namespace.DEFAULT.prefix() + ".");

    Repair limitFetches(double share) throws InterruptedException {
        return applyQuota(
                "consumer_byte_rate",
                measureByteRate(IS_OWN_TOPIC.or(Topic::isInternal).negate()) * share);
    }

    Repair limitWrites() throws InterruptedException {
        return applyQuota("producer_byte_rate", measureByteRate(IS_OWN_TOPIC) * QUOTA_SHARE);
    }

    Repair limitRequests() throws InterruptedException {
        return applyQuota("request_percentage", 1);
    }

    private Repair applyQuota(String name, double limit) throws InterruptedException {
        log.accept("  %s is %.0f per broker".formatted(name, Math.ceil(limit)));
        setQuota(name, Math.ceil(limit));
        Thread.sleep(MIN_QUOTA_DURATION);
        return () -> setQuota(name, null);
    }

    /** A null {@code limit} removes the quota. */
    private void setQuota(String name, @Nullable Double limit) {
        var change = new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "bullpen")),
                List.of(new ClientQuotaAlteration.Op(name, limit)));
        try (var admin = new KafkaClients(cluster.getBootstrapServers()).createAdmin()) {
            awaitResult(admin.alterClientQuotas(List.of(change)).all());
        }
    }

    /** Returns the bytes per second that the selected topics receive, divided by the number of brokers. */
    private double measureByteRate(Predicate<String> topicFilter) throws InterruptedException {
        try (var admin = new KafkaClients(cluster.getBootstrapServers()).createAdmin()) {
            Map<TopicPartition, Long> before = readPartitionBytes(admin);
            long startNanos = System.nanoTime();
            Thread.sleep(MEASUREMENT_DURATION);
            long byteCount = readPartitionBytes(admin).entrySet().stream()
                    .filter(entry -> topicFilter.test(entry.getKey().topic()))
                    .mapToLong(entry -> Math.max(0, entry.getValue() - before.getOrDefault(entry.getKey(), 0L)))
                    .sum();
            return byteCount
                    * 1e9
                    / (System.nanoTime() - startNanos)
                    / cluster.listBrokers().size();
        }
    }

    /** Asks the first broker, which has a replica of every partition. */
    private static Map<TopicPartition, Long> readPartitionBytes(Admin admin) {
        return awaitResult(admin.describeLogDirs(List.of(1)).allDescriptions()).values().stream()
                .flatMap(directories -> directories.values().stream())
                .flatMap(directory -> directory.replicaInfos().entrySet().stream())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().size()));
    }

    private static <T> T awaitResult(KafkaFuture<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }
}
