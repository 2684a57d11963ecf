package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.graph.state.StateFileReader;
import io.bullpen.dataflow.graph.state.StateFileWriter;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Scheduler;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.state.MemoryExhaustedException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link TaskGraph} that runs the engine's operators. */
public final class OperatorGraph implements TaskGraph {
    /** The key caches of all exchanges may take this fraction of a thread's share of the memory. */
    private static final int CACHE_DIVISOR = 4;

    private final GraphParts parts;

    private OperatorGraph(GraphParts parts) {
        this.parts = parts;
    }

    /** Returns a graph with empty state and no memory limit. */
    public static TaskGraph create(
            PhysicalPlan plan, Map<String, ReferenceRows> referenceRows, int taskIndex, int taskCount) {
        return create(plan, referenceRows, taskIndex, taskCount, PageStore.createUnlimited());
    }

    /** Returns a graph with empty state for a task that is the only one of its process. */
    public static TaskGraph create(
            PhysicalPlan plan,
            Map<String, ReferenceRows> referenceRows,
            int taskIndex,
            int taskCount,
            PageStore pages) {
        return create(plan, referenceRows, TaskLocation.ofSeparateProcess(taskIndex, taskCount), pages);
    }

    /** Returns a graph with empty state. {@code referenceRows} holds every table that {@code plan} joins, by name. */
    public static TaskGraph create(
            PhysicalPlan plan, Map<String, ReferenceRows> referenceRows, TaskLocation location, PageStore pages) {
        return new OperatorGraph(new GraphBuilder(plan, referenceRows, location, pages, null).buildGraph());
    }

    @Override
    public int getStageCount() {
        return parts.stages().size();
    }

    @Override
    public int getMaxBatchRows() {
        return parts.getPool().getBatchLimit().getMaxRowCount();
    }

    @Override
    public StageOutput runSourceStage(Step step, List<? extends SourceRows> inputs) {
        parts.stages().getFirst().beginStep(step);
        for (int index = 0; index < parts.scans().size(); index++) {
            parts.scans().get(index).emitRows(inputs.get(index));
        }
        return finishStage(0);
    }

    @Override
    public StageOutput runStage(int stage, Step step, List<StageMessage> messages) {
        parts.stages().get(stage).beginStep(step);
        parts.stages().get(stage - 1).getExchanges().receiveMessages(messages);
        return finishStage(stage);
    }

    @Override
    public PageList writeState(int stage, int chainLength) {
        return parts.stages().get(stage).writeState(chainLength, parts.memory().getPages());
    }

    @Override
    public void restoreState(StoredState stored) {
        stored.takeNodeStates().forEach((nodeId, state) -> {
            StatefulNode node = parts.state().statefulNodes().get(nodeId);
            if (node == null) {
                state.release();
            } else {
                restoreNode(node, state);
            }
        });
    }

    @Override
    public PageList writeQueryState(List<String> nodeIds) {
        return StateFileWriter.writeQueryState(
                nodeIds.stream()
                        .map(id -> Objects.requireNonNull(
                                parts.state().statefulNodes().get(id), id))
                        .toList(),
                parts.memory().getPages());
    }

    @Override
    public void restoreQueryState(int queryId, List<String> nodeIds, StoredState stored) {
        stored.takeNodeStates().forEach((name, state) -> {
            String nodeId = nodeIds.get(Integer.parseInt(name));
            listStatefulNodes(queryId).stream()
                    .filter(node -> node.getId().equals(nodeId))
                    .findFirst()
                    .ifPresentOrElse(node -> restoreNode(node, state), state::release);
        });
    }

    @Override
    public Optional<String> findNewNode(int queryId) {
        return listStatefulNodes(queryId).stream()
                .filter(StatefulNode::isNew)
                .map(StatefulNode::getId)
                .findFirst();
    }

    @Override
    public TaskGraph switchPlan(PhysicalPlan plan, Map<String, ReferenceRows> referenceRows) {
        return new OperatorGraph(new GraphBuilder(
                        plan, referenceRows, parts.location(), parts.memory().getPages(), parts)
                .buildGraph());
    }

    @Override
    public Map<String, OperatorProfile> profileQuery(int queryId) {
        return parts.profiler().profileQuery(queryId);
    }

    @Override
    public long getRetainedBytes() {
        return parts.state().statefulNodes().values().stream()
                .mapToLong(StatefulNode::getRetainedBytes)
                .sum();
    }

    @Override
    public void reconcileMemory() {
        long maxCacheBytes = parts.memory().getPages().getReservation().getThreadShareBytes() / CACHE_DIVISOR;
        if (parts.unmanagedOperators().stream()
                        .mapToLong(Operator::getCacheBytes)
                        .sum()
                > maxCacheBytes) {
            parts.unmanagedOperators().forEach(Operator::clearCaches);
        }
        long stringBytes = parts.getPool().getStringResults().getRetainedBytes();
        parts.memory()
                .reserveBuffers(stringBytes
                        + parts.unmanagedOperators().stream()
                                .mapToLong(Operator::getOwnedBytes)
                                .sum());
    }

    @Override
    public Map<Integer, QueryUsage> measureQueries() {
        Map<StatefulNode, Long> queryCounts = parts.pathsByQuery().values().stream()
                .flatMap(path -> path.statefulNodes().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Map<Integer, QueryUsage> usage = new TreeMap<>();
        parts.pathsByQuery().forEach((queryId, path) -> usage.put(queryId, path.measureUsage(queryCounts)));
        return usage;
    }

    @Override
    public void setTimingClock(@Nullable Scheduler clock) {
        parts.timer().setClock(clock);
    }

    @Override
    public Map<Integer, Long> computeOperatorNanos() {
        return parts.timer().computeNanosByQuery();
    }

    private void restoreNode(StatefulNode node, StateFileReader.NodeState state) {
        if (state.getExhaustion() != null) {
            throw state.getExhaustion().withQueryIds(listQueryIds(node));
        }
        try {
            node.restoreState(
                    state, parts.location().taskIndex(), parts.location().taskCount());
        } catch (MemoryExhaustedException exhaustion) {
            throw exhaustion.withQueryIds(listQueryIds(Collections.max(
                    parts.state().statefulNodes().values(), Comparator.comparingLong(StatefulNode::getRetainedBytes))));
        } catch (OutOfMemoryError _) {
            throw new MemoryExhaustedException(
                    "the worker's heap was exhausted while state was restored; add workers or heap",
                    listQueryIds(node));
        }
    }

    private List<Integer> listQueryIds(StatefulNode node) {
        return parts.pathsByQuery().keySet().stream()
                .filter(queryId -> listStatefulNodes(queryId).contains(node))
                .toList();
    }

    /** Returns the nodes in the order in which the query's rows pass them. */
    private List<StatefulNode> listStatefulNodes(int queryId) {
        return Objects.requireNonNull(parts.pathsByQuery().get(queryId)).statefulNodes();
    }

    @Override
    public StageOutput finishStage(int stageIndex) {
        Stage stage = parts.stages().get(stageIndex);
        if (!stage.tryFinishStep()) {
            return StageOutput.UNFINISHED;
        }
        List<PagedChunk> chunks = parts.outputs().takeChunks();
        return new StageOutput(
                stage.getExchanges().takeMessages(),
                chunks,
                parts.computedRows().takeCount(),
                parts.memory().takeLargestLoadBytes());
    }
}
