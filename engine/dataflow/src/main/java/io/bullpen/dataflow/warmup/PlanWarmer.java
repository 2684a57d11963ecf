package io.bullpen.dataflow.warmup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Position;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.dataflow.graph.GraphContext;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.TaskLocation;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.source.LoopbackSource;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.LogLoopback;
import io.bullpen.exchange.ExchangeResources;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the latest plan of a dataflow on {@link SyntheticRows} and discards the results, so that the JIT compiler has
 * optimized it before the first burst of records. It shares no state with the tasks, only their classes.
 */
public final class PlanWarmer {
    private static final long LATEST_NANOS = Long.MAX_VALUE - 1;
    /** The first two count as tasks of one worker, so that an exchange both shares and encodes rows. */
    private static final int TASK_COUNT = 3;

    private static final int STEP_COUNT = 130;
    private static final int STEPS_PER_CHECKPOINT = 10;
    private static final int STEPS_PER_TIMED_STEP = 7;
    private static final int STEPS_PER_PLAN = 2 * STEPS_PER_CHECKPOINT;

    /** Fewer tasks rarely split a key, and code that has seen only one plan is faster. */
    private static final int MIN_SPLITTING_TASK_COUNT = 3;

    private static final int SPLIT_KEY_COUNT = 4;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final List<TaskGraph> graphs = new ArrayList<>();
    /** For each task and stream, the rows of a step. */
    private final List<List<Function<Step, TaskGraph.SourceRows>>> sourcesByTask = new ArrayList<>();

    /** The plans that the graphs take in turn. */
    private final List<PhysicalPlan> plans = new ArrayList<>();

    private final Map<String, ReferenceRows> references;
    private long outputRowCount;

    public PlanWarmer(
            PlanCache cache,
            Catalog catalog,
            DataflowEntry dataflow,
            LogLoopback loopback,
            TaskSettings settings,
            PageStore pages) {
        List<StandingQuery> queries = catalog.listRunningQueries(dataflow.id(), LATEST_NANOS);
        PhysicalPlan plan = cache.getPlan(catalog, dataflow, queries, LATEST_NANOS);
        List<ReferenceEntry> tables = catalog.listJoinedTables(queries);
        references = tables.stream()
                .collect(Collectors.toMap(entry -> entry.table().name(), ReferenceEntry::getNewestVersion));
        StringDictionary strings = collectStrings(tables);
        plans.add(plan);
        PlanChoices choices = catalog.getPlan(dataflow.id()).getChoices(LATEST_NANOS);
        List<KeySplit> splits = listSyntheticSplits(plan, strings);
        if (!splits.isEmpty()
                && dataflow.listCopies().stream().anyMatch(copy -> copy.tasks().size() >= MIN_SPLITTING_TASK_COUNT)) {
            plans.add(Planner.buildPlan(plan.listStreams(), queries, choices.withKeySplits(splits)));
        }
        List<ExchangeResources> resources = List.of(new ExchangeResources(), new ExchangeResources());
        IntStream.range(0, TASK_COUNT).forEach(task -> {
            var location = new TaskLocation(task, TASK_COUNT, other -> other / 2 == task / 2);
            graphs.add(OperatorGraph.create(
                    plan, references, GraphContext.ofCallingThread(location, pages, resources.get(task / 2))));
            sourcesByTask.add(plan.listStreams().stream()
                    .<Function<Step, TaskGraph.SourceRows>>map(table -> {
                        SyntheticRows rows = new SyntheticRows(table, task, strings);
                        if (!LoopbackSource.canEncode(table)) {
                            return rows::beginStep;
                        }
                        var source = new LoopbackSource(table, loopback, settings, pages.getStateStore());
                        return step -> source.passRows(rows.beginStep(step), step);
                    })
                    .toList());
        });
    }

    /** Runs steps from the time of {@code clock} while {@code condition} is true, and returns the number of output rows. */
    public long runSteps(Scheduler clock, BooleanSupplier condition) {
        // The rows of a synthetic step do not adapt to the memory, which the real tasks need for a plan of this width.
        if (graphs.getFirst().getMaxBatchRows() < 4 * SyntheticRows.BATCH_ROWS) {
            return 0;
        }
        long startNanos = clock.getEpochNanos();
        for (int number = 1; number <= STEP_COUNT && condition.getAsBoolean(); number++) {
            long endNanos = startNanos + number * STEP_NANOS;
            Step step = new Step(
                    Position.atTime(endNanos - STEP_NANOS),
                    Position.atTime(endNanos),
                    number % STEPS_PER_CHECKPOINT == 0);
            for (TaskGraph graph : graphs) {
                graph.setTimingClock(number % STEPS_PER_TIMED_STEP == 0 ? clock : null);
            }
            List<TaskGraph.StageOutput> outputs = List.of();
            for (int stage = 0; stage < graphs.getFirst().getStageCount(); stage++) {
                List<TaskGraph.StageOutput> sent = outputs;
                outputs = new ArrayList<>();
                for (int task = 0; task < TASK_COUNT; task++) {
                    outputs.add(runStage(task, stage, step, sent));
                }
            }
            if (plans.size() > 1 && number % STEPS_PER_PLAN == 0) {
                PhysicalPlan next = plans.get(number / STEPS_PER_PLAN % plans.size());
                graphs.replaceAll(graph -> graph.switchPlan(next, references));
            }
        }
        return outputRowCount;
    }

    private TaskGraph.StageOutput runStage(int task, int stage, Step step, List<TaskGraph.StageOutput> sent) {
        TaskGraph graph = graphs.get(task);
        TaskGraph.StageOutput output;
        if (stage == 0) {
            output = graph.runSourceStage(
                    step,
                    sourcesByTask.get(task).stream()
                            .map(source -> source.apply(step))
                            .toList());
        } else {
            output = graph.runStage(
                    stage,
                    step,
                    sent.stream().map(sender -> sender.messages().get(task)).toList());
        }
        for (PagedChunk chunk : output.chunks()) {
            outputRowCount += chunk.rowCount();
            chunk.records().release();
        }
        if (step.cut()) {
            graph.writeState(stage).release();
        }
        return output;
    }

    /** Returns a split of the most frequent synthetic values for each exchange by one string column. */
    private static List<KeySplit> listSyntheticSplits(PhysicalPlan plan, StringDictionary strings) {
        List<KeySplit.SplitKey> keys = IntStream.range(0, SPLIT_KEY_COUNT)
                .mapToObj(code -> new KeySplit.SplitKey(strings.getString(code), SyntheticRows.computeShare(code)))
                .toList();
        Set<String> names = new TreeSet<>();
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PhysicalOperator.Exchange exchange
                    && exchange.routing() instanceof Routing.ByHash routing
                    && routing.keys().size() == 1
                    && routing.keys().getFirst() instanceof ColumnReference column
                    && column.type().kind() == TypeKind.VARCHAR) {
                names.add(column.name());
            }
        }
        return plan.listStreams().getFirst().columns().stream()
                .filter(column -> names.contains(column.name()))
                .map(column -> new KeySplit(column.name(), keys))
                .toList();
    }

    /** Starts with the primary keys of the reference tables, so that joins find matches. */
    private static StringDictionary collectStrings(List<ReferenceEntry> tables) {
        StringDictionary strings = new StringDictionary();
        Stream<Object> keys = tables.stream()
                .flatMap(entry -> entry.getNewestVersion().streamRows().map(entry.table()::extractKey))
                .flatMap(List::stream);
        Stream.concat(keys.filter(String.class::isInstance), Stream.iterate(0, number -> number + 1))
                .map(String::valueOf)
                .distinct()
                .limit(SyntheticRows.VALUE_COUNT)
                .forEach(strings::intern);
        return strings;
    }
}
