package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SavedState;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.graph.GraphContext;
import io.bullpen.dataflow.graph.OperatorException;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.source.SourceReaders;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.planner.StateReuse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a task's graph, and replaces it after a plan change. The plan for an event time can change until a non-empty
 * step from that time is announced, so the graph is built only then. Empty steps run on the previous graph.
 */
public final class GraphSwitcher {
    private final ShardAssignment task;
    private final GraphContext context;
    private final PlanCache planCache;
    private final Scope scope;
    private final CheckpointStore store;
    private final SourceReaders readers;

    /** Each restores state files that have been read into the next graph. */
    private final List<Consumer<TaskGraph>> pendingRestores = new ArrayList<>();

    private @Nullable TaskGraph graph;
    private @Nullable PreparedGraph prepared;
    private long revisedWork;
    private Phase phase = Phase.OUTDATED;

    /** A graph that has run no step, for a plan that may still change. */
    private record PreparedGraph(PhysicalPlan plan, TaskGraph graph) {}

    private enum Phase {
        CURRENT,
        OUTDATED,
        /** The state of merged dataflows and resumed queries is being read. */
        LOADING,
        LOADED
    }

    public GraphSwitcher(
            ShardAssignment task,
            GraphContext context,
            PlanCache planCache,
            Scope scope,
            CheckpointStore store,
            SourceReaders readers) {
        this.task = task;
        this.context = context;
        this.planCache = planCache;
        this.scope = scope;
        this.store = store;
        this.readers = readers;
    }

    void addState(List<StoredState> filesByTask) {
        pendingRestores.add(next -> filesByTask.forEach(next::restoreState));
    }

    /**
     * Builds the graph that the first step from {@code start} needs unless the plan changes, so that the first records do not wait
     * for that. It does nothing if the graph would have state to restore.
     */
    void prepareFirstGraph(Catalog catalog, Position start) {
        List<QueryEntry> entries = listQueriesWithState(catalog, start);
        if (graph == null
                && task.dataflow().primary()
                && task.getCheckpoint().taskStates().isEmpty()
                && task.getCheckpoint().indexFiles().isEmpty()
                && catalog.listMerges(task.id().dataflowId()).isEmpty()
                && entries.stream().allMatch(entry -> entry.transfer().source() == null)) {
            List<StandingQuery> queries =
                    entries.stream().map(QueryEntry::query).toList();
            PhysicalPlan plan = planCache.getPlan(catalog, task.dataflow(), queries, start.timeNanos());
            prepared =
                    new PreparedGraph(plan, OperatorGraph.create(plan, planCache.bindReferenceRows(queries), context));
        }
    }

    /** Continues with the operators of the previous generation. */
    void resumeGraph(TaskGraph resumed) {
        graph = resumed;
        phase = Phase.CURRENT;
    }

    void markOutdated() {
        phase = Phase.OUTDATED;
    }

    /** Returns true if {@link #rebuildGraph} should follow the next cut. {@code computedRowCount} is the total of the task. */
    boolean reviseDivision(long computedRowCount) {
        // A task has a shard for each thread that it is meant to use.
        int threadCount =
                Math.min(context.queue().getParallelism(), context.location().countLocalTasks());
        long newWork = context.queue().getBusyNanos() + computedRowCount - revisedWork;
        revisedWork += newWork;
        return threadCount > 1 && findGraph().orElseThrow().reviseDivision(newWork / threadCount, threadCount);
    }

    void rebuildGraph() {
        graph = findGraph().orElseThrow().rebuildGraph();
    }

    boolean isCurrent() {
        return phase == Phase.CURRENT;
    }

    Optional<TaskGraph> findGraph() {
        return Optional.ofNullable(graph);
    }

    /**
     * Builds the graph for the step from {@code start}, or returns false and calls {@code loadListener} when it can.
     *
     * @param replayPoints this task's share of the replay points at {@code start}
     */
    boolean trySwitchGraph(Catalog catalog, Position start, List<SourcePoint> replayPoints, Runnable loadListener) {
        if (phase == Phase.OUTDATED) {
            loadState(catalog, start, loadListener);
        }
        if (phase == Phase.LOADED) {
            switchGraph(catalog, start, replayPoints);
            phase = Phase.CURRENT;
        }
        return isCurrent();
    }

    private void loadState(Catalog catalog, Position start, Runnable loadListener) {
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (Merge merge : catalog.listMerges(task.id().dataflowId())) {
            if (Position.atTime(merge.timeNanos()).equals(start)) {
                reads.add(store.readOverlappingFiles(merge.sourceId(), Objects.requireNonNull(merge.checkpoint()))
                        .thenAcceptAsync(this::addState, scope));
            }
        }
        StateSources sources = new StateSources(task, catalog, start);
        for (QueryEntry entry : listQueriesWithState(catalog, start)) {
            SavedState source = entry.transfer().source();
            if (source != null
                    && source.checkpoint().position().equals(start)
                    && sources.findCopySource(entry).isEmpty()) {
                List<String> nodeIds = sources.listSavedNodeIds(entry, source);
                reads.add(store.readOverlappingFiles(source.queryId(), source.checkpoint())
                        .thenAcceptAsync(files -> addQueryState(entry.query().id(), nodeIds, files), scope));
            }
        }
        phase = reads.isEmpty() ? Phase.LOADED : Phase.LOADING;
        if (phase == Phase.LOADING) {
            scope.whenDone(Futures.collectAll(reads), _ -> {
                phase = Phase.LOADED;
                loadListener.run();
            });
        }
    }

    private void addQueryState(int queryId, List<String> nodeIds, List<StoredState> filesByTask) {
        pendingRestores.add(next -> filesByTask.forEach(files -> next.restoreQueryState(queryId, nodeIds, files)));
    }

    /**
     * After a recovery or a merge at {@code start}, a query that is suspended there has its state only in the files that
     * have been read. So it is saved from an intermediate graph, which runs no step, or copied from the files if it did not fit.
     */
    private void switchGraph(Catalog catalog, Position start, List<SourcePoint> replayPoints) {
        long timeNanos = start.timeNanos();
        StateSources sources = new StateSources(task, catalog, start);
        List<QueryEntry> entries = new ArrayList<>();
        for (QueryEntry entry : listQueriesWithState(catalog, start)) {
            sources.findCopySource(entry)
                    .ifPresentOrElse(
                            source -> store.addQueryStateCopy(
                                    entry.query().id(), source, replayPoints, readers.collectReadPositions()),
                            () -> entries.add(entry));
        }
        TaskGraph complete =
                replaceGraph(catalog, entries.stream().map(QueryEntry::query).toList(), timeNanos);
        pendingRestores.forEach(restore -> restore.accept(complete));
        pendingRestores.clear();
        Set<Integer> stoppedIds = context.stoppedQueries().getQueryIds();
        entries.stream()
                .filter(entry -> !stoppedIds.contains(entry.query().id()))
                .forEach(entry -> checkState(complete, entry, start));
        List<StandingQuery> suspended = entries.stream()
                .filter(entry -> entry.isSavedAt(timeNanos))
                .map(QueryEntry::query)
                .toList();
        if (!suspended.isEmpty()) {
            // A query that was stopped in an empty step has lost its state, which is copied from the checkpoint
            // instead.
            suspended.stream()
                    .filter(query -> !stoppedIds.contains(query.id())
                            || complete.findNewNode(query.id()).isEmpty())
                    .forEach(query -> store.addQueryState(
                            query.id(),
                            start,
                            complete.writeQueryState(StateReuse.listStateIds(query)),
                            replayPoints,
                            readers.collectReadPositions()));
            replaceGraph(catalog, catalog.listRunningQueries(task.id().dataflowId(), timeNanos), timeNanos);
        }
    }

    /**
     * A query that started before {@code start} would give wrong results if one of its nodes began empty there. If it
     * enters the plan there, the state of the other queries is intact, so it fails alone.
     */
    private static void checkState(TaskGraph next, QueryEntry entry, Position start) {
        StandingQuery query = entry.query();
        if (start.isAbove(Position.atTime(query.startNanos()))) {
            next.findNewNode(query.id()).ifPresent(nodeId -> {
                if (start.equals(Position.atTime(entry.getEntryNanos()))) {
                    throw new OperatorException(
                            List.of(query.id()),
                            new IllegalStateException("the previous version has no state for node " + nodeId));
                }
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "the checkpoint or previous plan has no state for node %s of query \"%s\"; run the release that wrote it"
                                .formatted(nodeId, query.name()));
            });
        }
    }

    private List<QueryEntry> listQueriesWithState(Catalog catalog, Position start) {
        long timeNanos = start.timeNanos();
        return catalog.listAssignedQueries(task.id().dataflowId(), timeNanos).stream()
                .filter(entry -> entry.runsAt(timeNanos)
                        || (entry.isSavedAt(timeNanos) && start.equals(Position.atTime(timeNanos))))
                .toList();
    }

    private TaskGraph replaceGraph(Catalog catalog, List<StandingQuery> queries, long timeNanos) {

        PhysicalPlan plan = planCache.getPlan(catalog, task.dataflow(), queries, timeNanos);
        Map<String, ReferenceRows> referenceRows = planCache.bindReferenceRows(queries);
        if (prepared != null) {
            graph = prepared.plan().equals(plan)
                    ? prepared.graph()
                    : prepared.graph().switchPlan(plan, referenceRows);
            prepared = null;
        } else {
            graph = graph == null
                    ? OperatorGraph.create(plan, referenceRows, context)
                    : graph.switchPlan(plan, referenceRows);
        }
        return graph;
    }
}
