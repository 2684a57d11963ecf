package io.bullpen.cli.bench;

import io.bullpen.benchmark.Benchmark;
import io.bullpen.benchmark.BenchmarkSettings;
import io.bullpen.benchmark.ClusterClient;
import io.bullpen.benchmark.ClusterProcesses;
import io.bullpen.benchmark.KafkaTarget;
import io.bullpen.benchmark.Report;
import io.bullpen.catalog.Namespace;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.cli.local.ClusterAccess;
import io.bullpen.cli.local.ClusterTopology;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.local.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs a benchmark on a cluster whose processes can be measured. */
final class LocalBenchmark {
    private LocalBenchmark() {}

    static Report runWorkload(LocalCluster cluster, BenchmarkSettings settings, Consumer<String> progress)
            throws IOException, SQLException, InterruptedException {
        LocalStatus status = cluster.readStatus();
        var processes = new ClusterProcesses(
                findProcesses(status, Role.WORKER),
                List.copyOf(findProcesses(status, Role.COORDINATOR).values()),
                List.copyOf(findProcesses(status, Role.BROKER).values()));
        try (var client = new ClusterClient(() -> connectToLeader(cluster))) {
            return new Benchmark(
                            readKafkaTarget(cluster.requireKafka(), cluster.readAccess()),
                            client,
                            processes,
                            describeTopology(cluster.readTopology()))
                    .runWorkload(settings, progress);
        }
    }

    static KafkaTarget readKafkaTarget(String addresses, ClusterAccess access) throws IOException {
        return new KafkaTarget(
                addresses, PropertiesFile.readProperties(access.kafkaConfig()), new Namespace(access.prefix()));
    }

    private static Connection connectToLeader(LocalCluster cluster) {
        try {
            return SqlConnections.openConnection(cluster.requireSqlUrl());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Map<String, ProcessHandle> findProcesses(LocalStatus status, Role role) {
        Map<String, ProcessHandle> processesById = new LinkedHashMap<>();
        for (LocalStatus.Node node : status.nodes()) {
            if (node.role() == role && node.pid() != null) {
                ProcessHandle.of(node.pid()).ifPresent(process -> processesById.put(node.id(), process));
            }
        }
        return processesById;
    }

    private static Map<String, Object> describeTopology(ClusterTopology topology) {
        Map<String, Object> conditions = new LinkedHashMap<>();
        conditions.put("machine_cores", Runtime.getRuntime().availableProcessors());
        conditions.put("workers", topology.workerCount());
        conditions.put("threads_per_worker", topology.resolveThreadCount());
        conditions.put("pinned_workers", topology.pinWorkers());
        if (topology.brokerCount() > 0) {
            conditions.put("brokers", topology.brokerCount());
            conditions.put("replicas", Math.min(topology.brokerCount(), 3));
            conditions.put("disk_sync", topology.sync());
        }
        return conditions;
    }
}
