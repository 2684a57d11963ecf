package io.bullpen.cli.bench;

import io.bullpen.benchmark.graph.GraphBenchmark;
import io.bullpen.cli.common.Installation;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.table.DataFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bench-graph",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Measure the operators alone, without Kafka.")
public final class GraphBenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Option(names = "--workload", description = "Directory with schema.sql and its CSV files.")
    private Path directory = Installation.getWorkloadDirectory();

    @Option(names = "--queries", description = "Query file, relative to the workload.")
    private Path queryFile = Path.of("standard.sql");

    @Option(names = "--format", description = "Format of the results.")
    private DataFormat format = DataFormat.AVRO;

    @Option(names = "--partitioning", paramLabel = "STRATEGY", description = "The 'partitioning' of every query.")
    private @Nullable String partitioning;

    @Option(names = "--symbols", description = "Number of symbols.")
    private int symbolCount = 40_000;

    @Option(names = "--zipf", paramLabel = "EXPONENT", description = "The skew of the symbols.")
    private double zipfExponent = SymbolMix.DEFAULT_ZIPF_EXPONENT;

    @Option(names = "--hot-share", description = "Share of the most traded symbol, or 0 for its Zipf share.")
    private double hotShare;

    @Option(names = "--layout", description = "scattered, keyed, by-venue or uneven. The table does not declare it.")
    private String layout = Layout.SCATTERED.toString();

    @Option(
            names = "--split-keys",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Split frequent keys if the coordinator would.")
    private boolean splitsKeys = true;

    @Option(names = "--no-statistics", description = "Create the queries before the stream has any row.")
    private boolean omitsStatistics;

    @Option(names = "--tasks", description = "Number of shards.")
    private int taskCount = 4;

    @Option(names = "--workers", description = "Number of workers. Only rows between two of them are encoded.")
    private int workerCount = 1;

    @Option(names = "--threads", description = "Number of threads that run work items.")
    private int threadCount = 1;

    @Option(names = "--batch-steps", description = "Number of steps that are decoded in advance, and then overlap.")
    private int batchStepCount = 1;

    @Option(names = "--rate", description = "Events per second of event time.")
    private long rate = Schedule.DEFAULT_RATE;

    @Option(names = "--step-millis", description = "Event time per step.")
    private int stepMillis = 100;

    @Option(names = "--warm-up-seconds", description = "Event time before the measurement.")
    private int warmUpSeconds = 15;

    @Option(names = "--seconds", description = "Measured event time.")
    private int measuredSeconds = 60;

    @Option(names = "--start-times", description = "Number of consecutive steps over which the queries start.")
    private int startTimeCount = 1;

    @Option(names = "--cohorts", description = "Number of dataflows in which the queries started before they merged.")
    private int cohortCount = 1;

    @Option(names = "--seed", description = "Seed of the trades.")
    private long seed = 1;

    @Option(
            names = "--export",
            paramLabel = "DIRECTORY",
            description = "Write events.tsv and each query's row count, for another engine.")
    private @Nullable Path exportDirectory;

    @Override
    public Integer call() throws IOException {
        if (workerCount < 1 || threadCount < 1 || batchStepCount < 1) {
            throw new CommandLine.ParameterException(
                    command.commandLine(),
                    "--workers is %d, --threads is %d and --batch-steps is %d; use at least 1 for each"
                            .formatted(workerCount, threadCount, batchStepCount));
        }
        var settings = new GraphBenchmark.Settings(
                directory,
                queryFile,
                format,
                partitioning,
                symbolCount,
                zipfExponent,
                hotShare,
                Layout.parse(layout),
                splitsKeys,
                omitsStatistics,
                taskCount,
                workerCount,
                threadCount,
                batchStepCount,
                rate,
                stepMillis,
                warmUpSeconds,
                measuredSeconds,
                startTimeCount,
                cohortCount,
                seed);
        new GraphBenchmark(settings).runWorkload(command.commandLine().getOut(), exportDirectory);
        return 0;
    }
}
