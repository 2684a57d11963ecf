package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.OperatorException;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import io.bullpen.state.MemoryExhaustedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** One query, planned as for a cluster and run as a single task on the calling thread. */
public final class LocalDataflow {
    static final DataFormat OUTPUT_FORMAT = DataFormat.AVRO;

    /** The tables whose changes end steps. */
    private final List<ReferenceEntry> versionedTables;

    private final PageStore pages = PageStore.createUnlimited();
    private final TaskGraph graph;
    private long firstRowNanos = Long.MIN_VALUE;

    /** Creates a dataflow that joins the newest version of each reference table. */
    LocalDataflow(LogicalPlan plan, long startNanos, Catalog catalog) {
        this(plan, startNanos, indexTables(listTables(catalog, plan), ReferenceEntry::getNewestVersion));
    }

    public LocalDataflow(LogicalPlan plan, long startNanos, Map<String, ReferenceRows> referenceRows) {
        this(plan, startNanos, Planner.chooseStrategy(plan, null, List.of()), referenceRows, List.of());
    }

    private LocalDataflow(
            LogicalPlan plan,
            long startNanos,
            Strategy strategy,
            Map<String, ReferenceRows> referenceRows,
            List<ReferenceEntry> versionedTables) {
        StandingQuery query = new StandingQuery(0, "preview", plan, startNanos, strategy, OUTPUT_FORMAT, 1);
        this.versionedTables = versionedTables;
        PhysicalPlan physicalPlan = Planner.buildPlan(plan.getStreams(), List.of(query), PlanChoices.NONE);
        graph = OperatorGraph.create(physicalPlan, referenceRows, 0, 1, pages);
    }

    /**
     * Creates a dataflow for rows from {@code firstRowNanos} on, each of which joins the reference rows of its own time. Its strategy
     * is the one that filters keys before it builds their state.
     */
    static LocalDataflow createForReplay(LogicalPlan plan, long startNanos, Catalog catalog, long firstRowNanos) {
        List<ReferenceEntry> tables = listTables(catalog, plan);
        tables.forEach(table -> table.requireVersion(firstRowNanos));
        var dataflow =
                new LocalDataflow(plan, startNanos, Strategy.SINGLE, indexTables(tables, table -> table), tables);
        dataflow.firstRowNanos = firstRowNanos;
        return dataflow;
    }

    /** Runs {@code step} over its part of {@code rows}, with a cut at each change to a reference table. */
    List<OutputChunk> runPendingRows(Step step, List<PendingRows> rows) {
        List<OutputChunk> chunks = new ArrayList<>();
        for (Position start = step.start(); step.end().isAbove(start); ) {
            long startNanos = Math.max(start.timeNanos(), firstRowNanos);
            long changeNanos = versionedTables.stream()
                    .mapToLong(table -> table.findNextChangeNanos(startNanos))
                    .reduce(Long.MAX_VALUE, Math::min);
            boolean cut =
                    changeNanos < Long.MAX_VALUE && changeNanos <= step.end().timeNanos();
            Step part = new Step(start, cut ? Position.atTime(changeNanos) : step.end(), cut);
            rows.forEach(pending -> pending.beginStep(part));
            chunks.addAll(runStep(part, rows));
            start = part.end();
        }
        return chunks;
    }

    /** Runs every stage for {@code step}, and returns its results and errors. */
    public List<OutputChunk> runStep(Step step, List<? extends TaskGraph.SourceRows> rows) {
        TaskGraph.StageOutput output = graph.runSourceStage(step, rows);
        List<OutputChunk> chunks = new ArrayList<>(output.takeChunks());
        for (int stage = 1; stage < graph.getStageCount(); stage++) {
            output = graph.runStage(stage, step, output.messages());
            chunks.addAll(output.takeChunks());
        }
        return chunks;
    }

    /**
     * Returns the output of {@code steps}, which run this dataflow. A join multiplies the rows of a step, so they fail as soon as
     * state, output and the caller's {@code inputBytes} exceed {@code maxMebibytes}.
     */
    List<OutputChunk> runWithinLimit(int maxMebibytes, long inputBytes, Supplier<List<OutputChunk>> steps) {
        pages.getReservation().setMaxBytes((long) maxMebibytes << 20);
        pages.getReservation().addBytes(inputBytes);
        try {
            return steps.get();
        } catch (MemoryExhaustedException _) {
            throw QueryPreview.createMemoryError(maxMebibytes);
        } catch (OperatorException failure) {
            throw failure.getCause() instanceof QueryException cause
                            && cause.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED
                    ? QueryPreview.createMemoryError(maxMebibytes)
                    : failure;
        } finally {
            pages.getReservation().addBytes(-inputBytes);
        }
    }

    long getRetainedBytes() {
        return graph.getRetainedBytes();
    }

    private static List<ReferenceEntry> listTables(Catalog catalog, LogicalPlan plan) {
        List<ReferenceEntry> tables =
                plan.listReferenceTables().stream().map(catalog::getReference).toList();
        tables.forEach(ReferenceEntry::requireLoaded);
        return tables;
    }

    private static Map<String, ReferenceRows> indexTables(
            List<ReferenceEntry> tables, Function<ReferenceEntry, ReferenceRows> rowSelector) {
        Map<String, ReferenceRows> rowsByTable = new TreeMap<>();
        tables.forEach(entry -> rowsByTable.put(entry.table().name(), rowSelector.apply(entry)));
        return rowsByTable;
    }
}
