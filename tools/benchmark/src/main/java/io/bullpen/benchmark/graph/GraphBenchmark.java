package io.bullpen.benchmark.graph;

import io.bullpen.benchmark.Workload;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.generator.MemoryFeed;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.runtime.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the operator graphs, including the encoding of results. Generating and decoding trades is not timed. */
public final class GraphBenchmark {
    /** Is not a round time, because steps and checkpoints rarely end together with a window. */
    private static final long START_MILLIS = 1_800_000_000_430L;

    private static final int CHECKPOINT_MILLIS = 5000;

    private final Settings settings;
    private int rebuildCount;

    /** The options of {@code bullpen bench-graph}. Times and rates are in event time. */
    public record Settings(
            Path directory,
            Path queryFile,
            DataFormat format,
            @Nullable String partitioning,
            int symbolCount,
            double zipfExponent,
            double hotShare,
            Layout layout,
            boolean splitsKeys,
            boolean omitsStatistics,
            int taskCount,
            int workerCount,
            int threadCount,
            int batchStepCount,
            long rate,
            int stepMillis,
            int warmUpSeconds,
            int measuredSeconds,
            int startTimeCount,
            int cohortCount,
            long seed) {}

    private interface StepConsumer {
        void acceptStep(long endMillis, List<ByteWriter[]> partitionsByStream) throws IOException;
    }

    public GraphBenchmark(Settings settings) {
        this.settings = settings;
    }

    /** Runs every step, and prints the report to {@code out}. {@code exportDirectory} receives the events and each query's row count. */
    public void runWorkload(PrintWriter out, @Nullable Path exportDirectory) throws IOException {
        Workload files = Workload.readDirectory(
                settings.directory(),
                settings.queryFile(),
                _ -> Map.of("format", "avro"),
                settings.partitioning() == null ? Map.of() : Map.of("partitioning", settings.partitioning()));
        if (exportDirectory != null && files.streams().size() > 1) {
            throw new IllegalArgumentException("%s reads %d streams, and --export supports one"
                    .formatted(settings.queryFile(), files.streams().size()));
        }
        PlannedWorkload tables = PlannedWorkload.loadTables(files);
        List<StreamModel> streams = new ArrayList<>();
        Map<StreamTable, FeedSample> samples = new LinkedHashMap<>();
        for (StreamTable table : files.streams()) {
            StreamModel stream = StreamModel.readModel(table, files.streams(), settings.directory());
            streams.add(stream);
            samples.put(
                    table,
                    FeedSample.sampleFeed(
                            table,
                            tables.referenceRows(),
                            createFeed(stream, settings.seed() + 1),
                            settings.taskCount(),
                            (double) settings.rate() * stream.kind().getEventsPerCycle() / stream.cycleLength()));
        }
        PlannedWorkload workload = tables.planQueries(
                files,
                settings,
                table -> {
                    StreamStatistics statistics =
                            Objects.requireNonNull(samples.get(table)).statistics();
                    return settings.omitsStatistics()
                            ? StreamStatistics.createAssumed(statistics.taskCount())
                            : statistics;
                },
                id -> toTimeNanos((long) (id % settings.startTimeCount()) * settings.stepMillis()));
        FeedSample sample = Collections.max(
                samples.values(),
                Comparator.comparingDouble(candidate -> candidate.statistics().eventsPerSecond()));
        PlanChoices revised = sample.reviseChoices(workload.queries(), workload.revisableIds(), settings.workerCount());
        PlanChoices choices = settings.splitsKeys() ? revised : revised.withKeySplits(List.of());
        printPlanSummary(out, workload.buildPlan(Long.MAX_VALUE, choices));
        try (GraphTasks tasks = new GraphTasks(workload, choices, settings, toTimeNanos(0))) {
            GraphTotals warmUp = new GraphTotals();
            GraphTotals measured = new GraphTotals();
            generateSteps(
                    streams,
                    (millis, partitions) -> addStep(
                            workload,
                            tasks,
                            millis,
                            partitions,
                            millis > TimeUnit.SECONDS.toMillis(settings.warmUpSeconds()) ? measured : warmUp));
            measured.printReport(out, (double) settings.rate() * settings.measuredSeconds());
            if (exportDirectory != null) {
                exportEvents(streams, workload, Files.createDirectories(exportDirectory));
                Files.write(
                        exportDirectory.resolve("row-counts.tsv"),
                        workload.queries().stream()
                                .map(query -> query.name() + "\t"
                                        + (warmUp.countRows(query.id()) + measured.countRows(query.id())))
                                .toList());
            }
            out.println(rebuildCount + " rebuilds to divide a shard among threads");
            printMemory(out, tasks);
        }
    }

    private static void printMemory(PrintWriter out, GraphTasks tasks) {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        out.printf(
                Locale.ROOT,
                "%.0f MB of live heap, of which %.0f MB is state%n",
                memory.getHeapMemoryUsage().getUsed() / 1e6,
                tasks.getRetainedBytes() / 1e6);
    }

    private static void printPlanSummary(PrintWriter out, PhysicalPlan plan) {
        Planner.summarizePlan(plan).forEach(line -> out.println("plan: " + line));
        out.flush();
    }

    private Duration getDuration() {
        return Duration.ofSeconds(settings.warmUpSeconds()).plusSeconds(settings.measuredSeconds());
    }

    private SymbolMix readSymbols() throws IOException {
        List<String> names = SymbolMix.resizeNames(
                SymbolMix.readNames(settings.directory().resolve("symbols.csv")), settings.symbolCount());
        return new SymbolMix(names, settings.zipfExponent(), settings.hotShare(), Duration.ZERO);
    }

    private MemoryFeed createFeed(StreamModel stream, long feedSeed) throws IOException {
        SymbolMix symbols = stream.kind().hasSymbol() ? readSymbols() : SymbolMix.UNUSED;
        return new MemoryFeed(
                feedSeed,
                Schedule.ofPreloaded(settings.rate(), getDuration()),
                symbols,
                stream,
                Destination.of(
                        Destination.DEFAULT.topic(),
                        Destination.DEFAULT.partitionCount(),
                        settings.layout(),
                        DataFormat.AVRO),
                toTimeNanos(0));
    }

    /** Generates the events again, so that writing them does not disturb the measurement. */
    private void exportEvents(List<StreamModel> streams, PlannedWorkload workload, Path directory) throws IOException {
        try (var export = new EventExport(workload.streams().getFirst(), directory.resolve("events.tsv"))) {
            generateSteps(streams, (_, partitions) -> export.writeStep(partitions.getFirst()));
        }
    }

    private void generateSteps(List<StreamModel> streams, StepConsumer consumer) throws IOException {
        List<MemoryFeed> feeds = new ArrayList<>();
        List<ByteWriter[]> partitionsByStream = new ArrayList<>();
        for (StreamModel stream : streams) {
            feeds.add(createFeed(stream, settings.seed()));
            partitionsByStream.add(FeedSample.createPartitions());
        }
        for (long millis = 1; millis <= getDuration().toMillis(); millis++) {
            for (int index = 0; index < feeds.size(); index++) {
                feeds.get(index).writeMillisecond(partitionsByStream.get(index));
            }
            if (millis % settings.stepMillis() == 0) {
                consumer.acceptStep(millis, partitionsByStream);
                partitionsByStream.stream().flatMap(Arrays::stream).forEach(records -> records.setLength(0));
            }
        }
    }

    private void addStep(
            PlannedWorkload workload,
            GraphTasks tasks,
            long endMillis,
            List<ByteWriter[]> partitions,
            GraphTotals totals) {
        long endNanos = toTimeNanos(endMillis);
        boolean checkpoint = endMillis % CHECKPOINT_MILLIS < settings.stepMillis();
        boolean planChange = workload.hasQueryStartingAt(endNanos);
        Position start = Position.atTime(toTimeNanos(endMillis - settings.stepMillis()));
        tasks.addStep(new Step(start, Position.atTime(endNanos), checkpoint || planChange), partitions);
        if (checkpoint
                || planChange
                || tasks.countPendingSteps() == settings.batchStepCount()
                || isLastStepOf(endMillis, Duration.ofSeconds(settings.warmUpSeconds()))
                || isLastStepOf(endMillis, getDuration())) {
            tasks.runPendingSteps(totals);
        }
        if (checkpoint) {
            tasks.writeCheckpoint(totals);
            rebuildCount += tasks.reviseDivisions();
        }
        if (planChange) {
            tasks.switchPlan(endNanos, totals);
        }
    }

    private boolean isLastStepOf(long endMillis, Duration period) {
        return endMillis / settings.stepMillis() == period.toMillis() / settings.stepMillis();
    }

    private static long toTimeNanos(long elapsedMillis) {
        return TimeUnit.MILLISECONDS.toNanos(START_MILLIS + elapsedMillis);
    }
}
