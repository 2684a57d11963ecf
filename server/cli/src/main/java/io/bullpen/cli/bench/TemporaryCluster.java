package io.bullpen.cli.bench;

import io.bullpen.benchmark.BenchmarkSettings;
import io.bullpen.benchmark.Report;
import io.bullpen.broker.LoopbackPorts;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.local.ClusterTopology;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.option.TopologyOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A local cluster whose processes and data are removed when it is closed, or when this process is interrupted. */
final class TemporaryCluster implements AutoCloseable {
    private static final long MIN_FREE_BYTES = 1L << 30;
    private static final int FIRST_BASE_PORT = 7500;
    private static final int PORT_COUNT = 100;

    private final Path directory = Files.createTempDirectory("bullpen-");
    private final LocalCluster cluster = new LocalCluster(directory);

    TemporaryCluster() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::removeCluster));
    }

    LocalStatus startNodes(TopologyOptions options) throws IOException, InterruptedException {
        int basePort = options.findBasePort().orElseGet(() -> LoopbackPorts.findFreeRange(FIRST_BASE_PORT, PORT_COUNT));
        ClusterTopology topology = options.applyTo(ClusterTopology.createTemporary(basePort));
        if (topology.externalKafka() != null) {
            LocalBenchmark.readKafkaTarget(topology.externalKafka(), topology.access())
                    .checkPrefixUnused();
        }
        return cluster.startNodes(topology, LocalCluster.Lifetime.THIS_PROCESS);
    }

    /** Stops before the disk is full, and keeps the logs of the nodes if the run fails. */
    Report runWorkload(BenchmarkSettings settings, Consumer<String> progress)
            throws IOException, SQLException, InterruptedException {
        boolean verified = false;
        try {
            Report report = LocalBenchmark.runWorkload(cluster, settings, progress.andThen(_ -> checkFreeSpace()));
            verified = report.isVerified();
            return report;
        } finally {
            if (!verified) {
                saveLogs(progress);
            }
        }
    }

    private synchronized void saveLogs(Consumer<String> progress) throws IOException {
        if (Files.exists(directory)) {
            Path target = Files.createTempDirectory("bullpen-logs-");
            for (LocalStatus.Node node : cluster.readStatus().nodes()) {
                Files.copy(directory.resolve(node.id(), "node.log"), target.resolve(node.id() + ".log"));
            }
            progress.accept("The logs of the nodes are in " + target);
        }
    }

    private void checkFreeSpace() {
        if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
            throw new CommandException(
                    "less than 1 GiB is free in %s; use a lower --rate or a shorter --duration".formatted(directory));
        }
    }

    @Override
    public void close() {
        removeCluster();
    }

    private synchronized void removeCluster() {
        try {
            cluster.killNodes();
            deleteDirectory();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot remove the temporary cluster in " + directory, e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void deleteDirectory() throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.toList().reversed()) {
                    Files.delete(path);
                }
            }
        }
    }
}
