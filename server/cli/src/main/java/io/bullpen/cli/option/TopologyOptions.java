package io.bullpen.cli.option;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.local.ClusterAccess;
import io.bullpen.cli.local.ClusterTopology;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a local cluster. Each one that is absent keeps its earlier value. */
public final class TopologyOptions {
    @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Default: 2, or 1 below 4 cores.")
    private @Nullable Integer workerCount;

    @Option(names = "--coordinators", paramLabel = "N", description = "Coordinator processes. Default: 1.")
    private @Nullable Integer coordinatorCount;

    @Option(names = "--brokers", paramLabel = "N", description = "Bundled Kafka brokers. Default: 1.")
    private @Nullable Integer brokerCount;

    @Option(names = "--kafka", paramLabel = "HOSTS", description = "Use this Kafka cluster instead of bundled brokers.")
    private @Nullable String externalKafka;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of 30 ports, plus one per worker. Default: 7400.")
    private @Nullable Integer basePort;

    @Option(names = "--threads", paramLabel = "N", description = "Task threads per worker. Default: cores / workers.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--worker-heap",
            paramLabel = "SIZE",
            description =
                    "Memory per worker for its heap and its state together, such as 4g. Default: all workers share half of the machine.")
    private @Nullable String workerHeap;

    @Option(
            names = "--sync",
            negatable = true,
            description =
                    "Make the bundled brokers sync each write to disk. Default: on, except in a temporary cluster.")
    private @Nullable Boolean sync;

    @Option(
            names = "--pin-workers",
            negatable = true,
            description = "Confine each worker to one core per thread, with taskset. Default: off.")
    private @Nullable Boolean pinWorkers;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = "A file of client properties for --kafka.")
    private @Nullable Path kafkaConfig;

    @Option(names = "--prefix", paramLabel = "NAME", description = "The prefix of the topics. Default: bullpen.")
    private @Nullable String prefix;

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "Require TLS and passwords. See 'bullpen credentials'.")
    private @Nullable Path credentialsDirectory;

    @Option(names = "--no-credentials", description = "Remove the --credentials of an earlier start.")
    private boolean removesCredentials;

    @Option(
            names = "--table-access",
            paramLabel = "LIST",
            description = "With --credentials, the addresses, files and variables that table options may name.")
    private @Nullable String tableAccess;

    @Option(
            names = "--state-url",
            paramLabel = "URL",
            description = "Store checkpoints in file:///DIRECTORY or s3://BUCKET/PREFIX. Default: Kafka.")
    private @Nullable String stateUrl;

    public Optional<Integer> findBasePort() {
        return Optional.ofNullable(basePort);
    }

    public ClusterTopology applyTo(ClusterTopology base) {
        if (brokerCount != null && externalKafka != null) {
            throw new CommandException("--brokers and --kafka exclude each other; pass one of them");
        }
        if (removesCredentials && credentialsDirectory != null) {
            throw new CommandException("--credentials and --no-credentials exclude each other; pass one of them");
        }
        ClusterAccess access = new ClusterAccess(
                base.access().prefix(),
                base.access().kafkaConfig(),
                removesCredentials ? null : base.access().credentialsDirectory(),
                tableAccess != null ? tableAccess : base.access().tableAccess(),
                stateUrl != null ? stateUrl : base.access().stateUrl());
        return new ClusterTopology(
                Objects.requireNonNullElse(workerCount, base.workerCount()),
                Objects.requireNonNullElse(coordinatorCount, base.coordinatorCount()),
                externalKafka != null ? 0 : Objects.requireNonNullElse(brokerCount, base.brokerCount()),
                externalKafka != null || brokerCount != null ? externalKafka : base.externalKafka(),
                Objects.requireNonNullElse(basePort, base.basePort()),
                threadCount != null ? threadCount : base.threadCount(),
                workerHeap != null ? workerHeap : base.workerHeap(),
                sync != null ? sync : base.sync(),
                pinWorkers != null ? pinWorkers : base.pinWorkers(),
                access.withOverrides(prefix, kafkaConfig, credentialsDirectory));
    }
}
