package io.bullpen.cli.bench;

import io.bullpen.benchmark.Benchmark;
import io.bullpen.benchmark.BenchmarkSettings;
import io.bullpen.benchmark.ClusterClient;
import io.bullpen.benchmark.ClusterProcesses;
import io.bullpen.benchmark.Report;
import io.bullpen.benchmark.Workload;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.generate.FeedArguments;
import io.bullpen.cli.generate.InstanceOptions;
import io.bullpen.cli.local.ClusterTopology;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.option.TopologyOptions;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints progress to standard error, and the report to standard output. */
@Command(
        name = "bench",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Measure and verify a workload, by default on a temporary cluster.")
public final class BenchCommand implements Callable<Integer> {
    private static final Duration MAX_DEFAULT_WARM_UP = Duration.ofSeconds(30);

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Option(names = "--queries", paramLabel = "FILE", description = "The query file, relative to --workload.")
    private Path queryFile = Path.of("standard.sql");

    @Option(
            names = "--query-start",
            paramLabel = "START",
            description = "The 'start' of every query. Default: its own, or earliest.")
    private @Nullable String queryStart;

    @Option(names = "--partitioning", paramLabel = "STRATEGY", description = "The 'partitioning' of every query.")
    private @Nullable String partitioning;

    @Option(
            names = "--compare-strategies",
            description = "Time each query alone, with auto and with every applicable strategy.")
    private boolean comparesStrategies;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            description = "The unmeasured start of a paced feed. Default: a third, up to 30s.")
    private @Nullable Duration warmUp;

    @Option(names = "--verify-query", paramLabel = "NAME", description = "Verify only this query. Repeatable.")
    private List<String> verifiedQueryNames = new ArrayList<>();

    @Option(
            names = "--sample-queries",
            paramLabel = "N",
            description = "Verify this many random queries. Default: all, or fewer in a long run.")
    private @Nullable Integer sampledQueryCount;

    @Option(
            names = "--sample-keys",
            paramLabel = "FRACTION",
            description =
                    "Verify the result keys of this fraction of the source rows. Default: all, or fewer in a long run.")
    private @Nullable Double keyFraction;

    @Option(
            names = "--latency-queries",
            paramLabel = "N",
            description =
                    "Consume the results of only this many random queries, if this host's network is too slow for all.")
    private @Nullable Integer latencyQueryCount;

    @Option(
            names = "--kill-worker",
            paramLabel = "AFTER",
            description = "Send SIGKILL to an active worker this long into a paced feed.")
    private @Nullable Duration workerKillTime;

    @Option(
            names = "--probe-memory",
            paramLabel = "AFTER",
            split = ",",
            description =
                    "Measure the workers' live heap at these times of a paced feed. Each forces a full collection.")
    private List<Duration> memoryProbeTimes = new ArrayList<>();

    @Option(
            names = "--execute",
            paramLabel = "AFTER=SQL",
            description = "Execute a statement this long into a paced feed. Repeatable.")
    private Map<Duration, String> statementsByTime = new TreeMap<>();

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "Verify beside a paced feed, and delete source records and results after this time.")
    private @Nullable Duration retention;

    @Option(
            names = "--history",
            paramLabel = "DURATION",
            description = "Build state from this much preloaded event time before a paced feed.")
    private @Nullable Duration historyDuration;

    @Option(names = "--history-rate", paramLabel = "N", description = "Its events per second. Default: --rate.")
    private @Nullable Long historyRate;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Option(names = "--json-file", paramLabel = "FILE", description = "Also write the report to this file, as JSON.")
    private @Nullable Path jsonFile;

    @Option(names = "--data-dir", paramLabel = "DIRECTORY", description = "Use this running local cluster.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            showDefaultValue = Visibility.NEVER,
            description = "Use the cluster with this SQL URL and --kafka. Omits CPU figures.")
    private @Nullable String sqlUrl;

    @Mixin
    private TopologyOptions topology = new TopologyOptions();

    @Option(names = "--generator-threads", paramLabel = "N", description = "Threads that write each stream.")
    private int generatorThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    @Mixin
    private InstanceOptions instances = new InstanceOptions();

    @Mixin
    private FeedArguments feedArguments = new FeedArguments();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Report report = runBenchmark(readSettings(), command.commandLine().getErr()::println);
        command.commandLine().getOut().println(json ? report.formatJson() : report.formatText());
        if (jsonFile != null) {
            Files.writeString(jsonFile, report.formatJson() + "\n");
        }
        return report.isVerified() ? 0 : 1;
    }

    private Report runBenchmark(BenchmarkSettings settings, Consumer<String> progress)
            throws IOException, SQLException, InterruptedException {
        if (dataDirectory != null) {
            return LocalBenchmark.runWorkload(new LocalCluster(dataDirectory), settings, progress);
        }
        if (sqlUrl != null) {
            return runOnRemoteCluster(sqlUrl, settings, progress);
        }
        if (settings.feeds().getFirst().parallelism().instanceCount() > 1) {
            throw new CommandException("--instances needs one cluster for all of them; pass --url or --data-dir");
        }
        try (TemporaryCluster cluster = new TemporaryCluster()) {
            progress.accept("Starting a temporary cluster");
            progress.accept("SQL at " + cluster.startNodes(topology).sql());
            return cluster.runWorkload(settings, progress);
        }
    }

    private Report runOnRemoteCluster(String url, BenchmarkSettings settings, Consumer<String> progress)
            throws IOException, SQLException, InterruptedException {
        ClusterTopology remote = topology.applyTo(ClusterTopology.createDefault());
        if (remote.externalKafka() == null) {
            throw new CommandException("--url needs the brokers of that cluster; pass --kafka");
        }
        try (var client = new ClusterClient(() -> SqlConnections.openConnection(url, System.getenv()))) {
            return new Benchmark(
                            LocalBenchmark.readKafkaTarget(remote.resolveKafka(), remote.access()),
                            client,
                            ClusterProcesses.REMOTE,
                            Map.of())
                    .runWorkload(settings, progress);
        }
    }

    private BenchmarkSettings readSettings() throws IOException {
        SequencedMap<StreamTable, FeedOptions> feeds =
                feedArguments.buildOptions(instances.createSharding(generatorThreadCount));
        Map<String, String> queryOptions = new TreeMap<>();
        if (queryStart != null) {
            queryOptions.put("start", queryStart);
        }
        if (partitioning != null) {
            queryOptions.put("partitioning", partitioning);
        }
        // A feed ends, and may be meant to overload the cluster.
        queryOptions.put("admission", "force");
        Workload workload = Workload.readDirectory(
                feedArguments.getWorkloadDirectory(),
                queryFile,
                stream -> describeStream(Objects.requireNonNull(feeds.get(stream))),
                queryOptions);
        feeds.keySet().retainAll(workload.streams());
        Schedule schedule = feeds.firstEntry().getValue().schedule();
        Duration duration = schedule.duration();
        Duration defaultWarmUp = Collections.min(List.of(duration.dividedBy(3), MAX_DEFAULT_WARM_UP));
        return new BenchmarkSettings(
                workload,
                List.copyOf(feeds.values()),
                Objects.requireNonNullElse(warmUp, defaultWarmUp),
                verifiedQueryNames,
                sampledQueryCount,
                keyFraction,
                latencyQueryCount,
                workerKillTime,
                memoryProbeTimes,
                statementsByTime,
                comparesStrategies,
                retention,
                historyDuration == null
                        ? null
                        : Schedule.ofPreloaded(
                                Objects.requireNonNullElse(historyRate, schedule.rate()), historyDuration));
    }

    /** Returns the options of the table that reads {@code feed}. */
    private static Map<String, String> describeStream(FeedOptions feed) {
        Destination destination = feed.destination();
        Map<String, String> options = new TreeMap<>(Map.of(
                "topic", destination.topic(), "format", destination.format().getSqlName()));
        if (destination.layout() == Layout.KEYED) {
            options.put(
                    "partitioned-by",
                    feed.findKeyColumn().map(key -> key.column().name()).orElse("symbol"));
        }
        return options;
    }
}
