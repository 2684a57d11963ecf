package io.bullpen.peers.flink;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The command-line options. {@code scripts/compare-flink} supplies the required ones. */
final class Settings {
    @Option(names = "--queries", required = true)
    Path queryFile;

    @Option(names = "--workload", required = true)
    Path workloadDirectory;

    @Option(names = "--kafka", required = true)
    String kafkaAddresses;

    @Option(names = "--checkpoint-dir", required = true)
    Path checkpointDirectory;

    @Option(names = "--sink")
    Sink sink = Sink.KAFKA;

    @Option(names = "--parallelism")
    int parallelism = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    /** Zero chains each sink to its query. */
    @Option(names = "--sink-parallelism")
    int sinkParallelism;

    @Option(names = "--checkpoint-interval")
    Duration checkpointInterval = Duration.ofSeconds(10);

    @Option(names = "--timeout")
    Duration timeout = Duration.ofMinutes(2);

    @Option(names = "--set", paramLabel = "NAME=VALUE")
    Map<String, String> flinkOptions = new HashMap<>();

    enum Sink {
        KAFKA,
        DISCARD
    }
}
