package io.bullpen.cli.bench;

import io.bullpen.benchmark.BenchmarkSettings;
import io.bullpen.benchmark.Workload;
import io.bullpen.cli.common.Installation;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.option.TopologyOptions;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the standard workload on a temporary cluster, with JSON results that any Kafka consumer can show. */
@Command(
        name = "demo",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Run 300 queries on synthetic trades, and compare their output with the reference.")
public final class DemoCommand implements Callable<Integer> {
    /** Keeps the comparison of every row with the reference short. */
    private static final long DEFAULT_RATE_PER_CORE = 1_000;

    /** Bounds the disk use at the default rate. Nothing can be deleted before it is verified. */
    private static final long MAX_DEFAULT_EVENT_COUNT = 1_000_000;

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "How long trades are sent.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Trades per second. Default: 1,000 per core, up to 1 million trades in all.")
    private @Nullable Long rate;

    @Mixin
    private TopologyOptions topology = new TopologyOptions();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        PrintWriter output = command.commandLine().getOut();
        BenchmarkSettings settings = readSettings();
        try (TemporaryCluster cluster = new TemporaryCluster()) {
            output.println("Starting Kafka, a coordinator and workers. Ctrl-C stops them and deletes their data.");
            LocalStatus status = cluster.startNodes(topology);
            output.printf("%n  SQL:    psql '%s' -c 'SHOW QUERIES'%n", status.sql());
            output.printf(
                    "  Kafka:  %s, topics bullpen.results.<query> (isolation.level=read_committed)%n%n",
                    status.kafka());
            return cluster.runWorkload(settings, output::println).isVerified() ? 0 : 1;
        }
    }

    private BenchmarkSettings readSettings() throws IOException {
        Path directory = Installation.getWorkloadDirectory();
        long defaultRate = Math.clamp(
                MAX_DEFAULT_EVENT_COUNT / Math.max(1, duration.toSeconds()),
                1,
                DEFAULT_RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
        FeedOptions feed = new FeedOptions(
                /* seed= */ 1,
                Schedule.ofPaced(Objects.requireNonNullElse(rate, defaultRate), duration),
                SymbolMix.of(SymbolMix.readNames(directory.resolve("symbols.csv"))),
                TradeModel.DEFAULT,
                Disorder.DEFAULT,
                Destination.DEFAULT,
                Sharding.ofThreads(1));
        Workload workload =
                Workload.readDirectory(directory, Path.of("standard.sql"), _ -> Map.of(), Map.of("format", "json"));
        return new BenchmarkSettings(
                workload,
                List.of(feed),
                Duration.ZERO,
                List.of(),
                null,
                1.0,
                null,
                null,
                List.of(),
                Map.of(),
                false,
                null,
                null);
    }
}
