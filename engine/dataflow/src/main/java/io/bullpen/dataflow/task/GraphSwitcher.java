package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.environment.Futures;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds a task's graph, and replaces it after a plan change. The plan for an event time can change until a non-empty
 * step from that time is announced, so the graph is built only then. Empty steps run on the previous graph.
 */
final class GraphSwitcher {
    private final TaskContext context;
    private final CheckpointStore store;
    private final Runnable loadListener;

    /** The chains of state files that the next graph restores. */
    private final List<List<ByteSlice>> pendingState = new ArrayList<>();

    private @Nullable TaskGraph graph;
    private Phase phase = Phase.OUTDATED;

    private enum Phase {
        CURRENT,
        OUTDATED,
        /** The state of merged dataflows is being read. */
        LOADING,
        LOADED
    }

    GraphSwitcher(TaskContext context, CheckpointStore store, Runnable loadListener) {
        this.context = context;
        this.store = store;
        this.loadListener = loadListener;
    }

    void addState(List<List<ByteSlice>> filesByTask) {
        pendingState.addAll(filesByTask);
    }

    void markOutdated() {
        phase = Phase.OUTDATED;
    }

    boolean isCurrent() {
        return phase == Phase.CURRENT;
    }

    Optional<TaskGraph> findGraph() {
        return Optional.ofNullable(graph);
    }

    /** Builds the graph for the step from {@code start}, or returns false and calls the listener when it can. */
    boolean trySwitchGraph(Catalog catalog, Position start) {
        if (phase == Phase.OUTDATED) {
            loadMergedState(catalog, start);
        }
        if (phase == Phase.LOADED) {
            graph = buildGraph(catalog, start.timeNanos());
            pendingState.forEach(graph::restoreState);
            pendingState.clear();
            phase = Phase.CURRENT;
        }
        return isCurrent();
    }

    private void loadMergedState(Catalog catalog, Position start) {
        List<CompletableFuture<List<List<ByteSlice>>>> reads = catalog
                .listMerges(context.id().dataflowId())
                .stream()
                .filter(merge -> Position.atTime(merge.timeNanos()).equals(start))
                .map(merge -> store.readOverlappingFiles(merge.sourceId(), Objects.requireNonNull(merge.checkpoint())))
                .toList();
        phase = reads.isEmpty() ? Phase.LOADED : Phase.LOADING;
        if (phase == Phase.LOADING) {
            context.scope().whenDone(Futures.collectAll(reads), states -> {
                states.forEach(this::addState);
                phase = Phase.LOADED;
                loadListener.run();
            });
        }
    }

    private TaskGraph buildGraph(Catalog catalog, long timeNanos) {
        PlanCache cache = context.host().getPlanCache();
        PhysicalPlan plan = cache.getPlan(catalog, context.dataflow(), timeNanos);
        Map<String, ReferenceRows> referenceRows = cache.getReferenceRows(catalog, context.dataflow(), timeNanos);
        return graph == null
                ? OperatorGraph.create(plan, referenceRows, context.id().index(), context.getTaskCount())
                : graph.switchPlan(plan, referenceRows);
    }
}
