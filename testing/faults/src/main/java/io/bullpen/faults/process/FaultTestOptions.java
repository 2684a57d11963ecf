package io.bullpen.faults.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of one run. */
final class FaultTestOptions {
    @Option(names = "--duration", paramLabel = "DURATION", description = "Start no fault after this time.")
    Duration duration = Duration.ofSeconds(60);

    @Option(names = "--faults", paramLabel = "N", description = "Inject this many faults, however long that takes.")
    int faultCount;

    @Option(
            names = "--healthy-interval",
            paramLabel = "DURATION",
            description = "The time without a fault after each recovery, in which latency is checked.")
    Duration healthyInterval = Duration.ofSeconds(3);

    @Option(names = "--seed", paramLabel = "N", description = "Selects the trades, the faults and the statements.")
    long seed = 1;

    @Option(
            names = "--kinds",
            paramLabel = "KIND",
            split = ",",
            description = "Repeat these faults in order. Default: a shuffle of ${COMPLETION-CANDIDATES}.")
    List<FaultKind> kinds = new ArrayList<>();

    @Option(names = "--rate", paramLabel = "N", description = "Trades per second.")
    long rate = 2000;

    @Option(names = "--symbols", paramLabel = "N", description = "Distinct symbols in the feed.")
    int symbolCount = 200;

    @Option(names = "--partitions", paramLabel = "N", description = "Initial partitions of the source topic.")
    int partitionCount = 16;

    @Option(names = "--queries", paramLabel = "FILE", description = "A file of queries in workloads/.")
    Path queryFile = Path.of("standard.sql");

    @Option(names = "--workers", paramLabel = "N", description = "Workers, at least 3.")
    int workerCount = 3;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Copies of the dataflow, each on an equal share of the workers.")
    int replicaCount = 1;

    @Option(
            names = "--automatic",
            description =
                    "Use the default 'parallelism' and 'replicas'. --replicas is then the expected number of copies.")
    boolean automatic;

    @Option(names = "--interval-join", description = "Add an interval join with a view.")
    boolean intervalJoin;

    @Option(names = "--threads", paramLabel = "N", description = "Task threads per worker.")
    int threadCount = 1;

    @Option(names = "--worker-heap", paramLabel = "SIZE", description = "The heap of each worker.")
    String workerHeap = "1g";

    @Option(
            names = "--java-option",
            paramLabel = "OPTION",
            description = "A JVM option for every node. May be repeated.")
    List<String> javaOptions = new ArrayList<>();

    @Option(
            names = "--kafka-libraries",
            paramLabel = "DIRECTORY",
            description =
                    "Run unmodified brokers from the result of scripts/download-kafka, instead of the bundled ones.")
    @Nullable
    Path kafkaLibraries;

    @Option(names = "--base-port", paramLabel = "PORT", description = "Use free ports from this one upward.")
    int basePort = 20_000;

    @Option(names = "--directory", paramLabel = "DIRECTORY", description = "A new directory for logs and data.")
    Path directory = Path.of(".build", "fault-test-" + ProcessHandle.current().pid());

    @Option(
            names = "--ignore-latency",
            description = "For slow machines: do not check latency, or wait for it to recover between faults.")
    boolean ignoreLatency;

    /** Set by the script after it has entered new network and mount namespaces. */
    @Option(names = "--isolated", hidden = true)
    boolean isolated;
}
