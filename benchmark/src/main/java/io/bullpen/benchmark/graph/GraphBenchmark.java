package io.bullpen.benchmark.graph;

import io.bullpen.benchmark.Workload;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.generator.MemoryFeed;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the operator graphs, including the encoding of results. Generating and decoding trades is not timed. */
@Command(name = "GraphBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
public final class GraphBenchmark implements Callable<Integer> {
    /** Is not a round time, because steps and checkpoints rarely end together with a window. */
    private static final long START_MILLIS = 1_800_000_000_430L;

    private static final int CHECKPOINT_MILLIS = 5000;

    private final PrintWriter out;

    @Option(names = "--workload", description = "Directory with schema.sql and symbols.csv.")
    Path directory = Path.of("workloads");

    @Option(names = "--queries", description = "Query file, relative to the workload.")
    Path queryFile = Path.of("standard.sql");

    @Option(names = "--format", description = "Format of the results.")
    DataFormat format = DataFormat.AVRO;

    @Option(names = "--symbols", description = "Number of symbols.")
    int symbolCount = 40_000;

    @Option(names = "--hot-share", description = "Share of the most traded symbol, or 0 for its Zipf share.")
    double hotShare;

    @Option(names = "--split-keys", description = "Split frequent symbols if the coordinator would.")
    boolean splitsKeys;

    @Option(names = "--tasks", description = "Number of tasks.")
    int taskCount = 4;

    @Option(names = "--rate", description = "Events per second of event time.")
    long rate = Schedule.DEFAULT_RATE;

    @Option(names = "--step-millis", description = "Event time per step.")
    int stepMillis = 100;

    @Option(names = "--warm-up-seconds", description = "Event time before the measurement.")
    int warmUpSeconds = 15;

    @Option(names = "--seconds", description = "Measured event time.")
    int measuredSeconds = 60;

    @Option(names = "--start-times", description = "Number of consecutive steps over which the queries start.")
    int startTimeCount = 1;

    @Option(names = "--seed", description = "Seed of the trades.")
    long seed = 1;

    GraphBenchmark(PrintWriter out) {
        this.out = out;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new GraphBenchmark(new PrintWriter(System.out, true, StandardCharsets.UTF_8)))
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        PlannedWorkload workload = PlannedWorkload.planQueries(
                Workload.readDirectory(directory, queryFile, Map.of("format", "avro"), Map.of()),
                format,
                id -> toTimeNanos((long) (id % startTimeCount) * stepMillis));
        PlanChoices choices = splitsKeys
                ? FeedSample.chooseSplits(workload.stream(), createFeed(seed + 1), taskCount)
                : PlanChoices.NONE;
        GraphTasks tasks = new GraphTasks(workload, choices, taskCount, toTimeNanos(0));
        runSteps(workload, tasks).printReport(out, (double) rate * measuredSeconds);
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        out.printf(
                Locale.ROOT,
                "%.0f MB of live heap, of which %.0f MB is state%n",
                memory.getHeapMemoryUsage().getUsed() / 1e6,
                tasks.getRetainedBytes() / 1e6);
        return 0;
    }

    private Duration getDuration() {
        return Duration.ofSeconds(warmUpSeconds).plusSeconds(measuredSeconds);
    }

    private MemoryFeed createFeed(long feedSeed) throws IOException {
        List<String> names = SymbolMix.resizeNames(SymbolMix.readNames(directory.resolve("symbols.csv")), symbolCount);
        SymbolMix symbols = new SymbolMix(names, SymbolMix.DEFAULT_ZIPF_EXPONENT, hotShare, Duration.ZERO);
        return new MemoryFeed(
                feedSeed, Schedule.ofPreloaded(rate, getDuration()), symbols, Destination.DEFAULT, toTimeNanos(0));
    }

    private GraphTotals runSteps(PlannedWorkload workload, GraphTasks tasks) throws IOException {
        MemoryFeed feed = createFeed(seed);
        ByteWriter[] partitions = Stream.generate(ByteWriter::new)
                .limit(Destination.DEFAULT.partitionCount())
                .toArray(ByteWriter[]::new);
        GraphTotals measured = new GraphTotals();
        for (long millis = 1; millis <= getDuration().toMillis(); millis++) {
            feed.writeMillisecond(partitions);
            if (millis % stepMillis == 0) {
                tasks.receiveRecords(partitions);
                boolean warm = millis > TimeUnit.SECONDS.toMillis(warmUpSeconds);
                runStep(workload, tasks, millis, warm ? measured : new GraphTotals());
            }
        }
        return measured;
    }

    private void runStep(PlannedWorkload workload, GraphTasks tasks, long endMillis, GraphTotals totals) {
        long endNanos = toTimeNanos(endMillis);
        boolean checkpoint = endMillis % CHECKPOINT_MILLIS < stepMillis;
        boolean planChange = workload.hasQueryStartingAt(endNanos);
        Position start = Position.atTime(toTimeNanos(endMillis - stepMillis));
        tasks.runStep(new Step(start, Position.atTime(endNanos), checkpoint || planChange), totals);
        if (checkpoint) {
            tasks.writeCheckpoint(totals);
        }
        if (planChange) {
            tasks.switchPlan(endNanos);
        }
    }

    private static long toTimeNanos(long elapsedMillis) {
        return TimeUnit.MILLISECONDS.toNanos(START_MILLIS + elapsedMillis);
    }
}
