package io.bullpen.dataflow.host;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.data.Position;
import io.bullpen.data.StringDictionary;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the latest plan of a dataflow on {@link SyntheticRows} and discards the results, so that the JIT compiler has
 * optimized it before the first burst of records. It shares no state with the tasks, only their classes.
 */
public final class PlanWarmer {
    private static final long LATEST_NANOS = Long.MAX_VALUE - 1;
    /** Two tasks are enough to encode and merge the rows of an exchange. */
    private static final int TASK_COUNT = 2;

    private static final int STEP_COUNT = 200;
    private static final int STEPS_PER_CHECKPOINT = 10;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final List<TaskGraph> graphs = new ArrayList<>();
    private final List<List<SyntheticRows>> sourcesByTask = new ArrayList<>();
    private long outputRowCount;

    public PlanWarmer(PlanCache cache, Catalog catalog, DataflowEntry dataflow, PageStore pages) {
        List<StandingQuery> queries = catalog.listRunningQueries(dataflow.id(), LATEST_NANOS);
        PhysicalPlan plan = cache.getPlan(catalog, dataflow, queries, LATEST_NANOS);
        Map<String, ReferenceRows> references = cache.getReferenceRows(catalog, queries, LATEST_NANOS);
        StringDictionary strings = collectStrings(references.values());
        IntStream.range(0, TASK_COUNT).forEach(task -> {
            graphs.add(OperatorGraph.create(plan, references, task, TASK_COUNT, pages));
            sourcesByTask.add(plan.listStreams().stream()
                    .map(table -> new SyntheticRows(table, task, strings))
                    .toList());
        });
    }

    /** Runs steps from event time {@code startNanos} while {@code condition} is true, and returns the number of output rows. */
    public long runSteps(long startNanos, BooleanSupplier condition) {
        // The rows of a synthetic step do not adapt to the memory, which the real tasks need for a plan of this width.
        if (graphs.getFirst().getMaxBatchRows() < 2 * TASK_COUNT * SyntheticRows.BATCH_ROWS) {
            return 0;
        }
        for (int number = 1; number <= STEP_COUNT && condition.getAsBoolean(); number++) {
            long endNanos = startNanos + number * STEP_NANOS;
            Step step = new Step(
                    Position.atTime(endNanos - STEP_NANOS),
                    Position.atTime(endNanos),
                    number % STEPS_PER_CHECKPOINT == 0);
            List<TaskGraph.StageOutput> outputs = List.of();
            for (int stage = 0; stage < graphs.getFirst().getStageCount(); stage++) {
                List<TaskGraph.StageOutput> sent = outputs;
                outputs = new ArrayList<>();
                for (int task = 0; task < TASK_COUNT; task++) {
                    outputs.add(runStage(task, stage, step, sent));
                }
            }
        }
        return outputRowCount;
    }

    private TaskGraph.StageOutput runStage(int task, int stage, Step step, List<TaskGraph.StageOutput> sent) {
        TaskGraph graph = graphs.get(task);
        TaskGraph.StageOutput output;
        if (stage == 0) {
            sourcesByTask.get(task).forEach(source -> source.beginStep(step));
            output = graph.runSourceStage(step, sourcesByTask.get(task));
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
            graph.writeState(stage, TaskSettings.DEFAULT_CHAIN_LENGTH).release();
        }
        return output;
    }

    /** Starts with the primary keys of the reference tables, so that joins find matches. */
    private static StringDictionary collectStrings(Collection<ReferenceRows> references) {
        StringDictionary strings = new StringDictionary();
        Stream<Object> keys = references.stream()
                .flatMap(table -> table.rowsByPrimaryKey().keySet().stream())
                .flatMap(List::stream);
        Stream.concat(keys.filter(String.class::isInstance), Stream.iterate(0, number -> number + 1))
                .map(String::valueOf)
                .distinct()
                .limit(SyntheticRows.VALUE_COUNT)
                .forEach(strings::intern);
        return strings;
    }
}
