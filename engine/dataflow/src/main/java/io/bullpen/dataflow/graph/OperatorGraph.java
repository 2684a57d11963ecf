package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The {@link TaskGraph} that runs the engine's operators. */
public final class OperatorGraph implements TaskGraph {
    private final GraphParts parts;

    private OperatorGraph(GraphParts parts) {
        this.parts = parts;
    }

    /** Returns a graph with empty state. {@code referenceRows} holds every table that {@code plan} joins, by name. */
    public static TaskGraph create(
            PhysicalPlan plan, Map<String, ReferenceRows> referenceRows, int taskIndex, int taskCount) {
        return new OperatorGraph(new GraphBuilder(plan, referenceRows, taskIndex, taskCount, null).buildGraph());
    }

    @Override
    public int getStageCount() {
        return parts.stages().size();
    }

    @Override
    public StageOutput runSourceStage(Step step, SourceRows rows) {
        parts.stages().getFirst().beginStep(step);
        parts.scan().emitRows(rows);
        return finishStage(0, step);
    }

    @Override
    public StageOutput runStage(int stage, Step step, List<ByteSlice> messages) {
        parts.stages().get(stage).beginStep(step);
        parts.stages().get(stage - 1).getExchanges().receiveMessages(messages);
        return finishStage(stage, step);
    }

    @Override
    public List<ByteSlice> writeState(int stage, int chainLength) {
        return parts.stages().get(stage).writeState(chainLength);
    }

    @Override
    public void restoreState(List<ByteSlice> stateFiles) {
        StateFiles.readChains(stateFiles).forEach((nodeId, chain) -> {
            StatefulNode node = parts.statefulNodes().get(nodeId);
            if (node != null) {
                node.restoreState(chain, parts.taskIndex(), parts.taskCount());
            }
        });
    }

    @Override
    public List<ByteSlice> writeQueryState(int queryId) {
        return QueryStateFile.writeFile(listStatefulNodes(queryId));
    }

    @Override
    public void restoreQueryState(int queryId, ByteSlice file) {
        Iterator<ByteSlice> snapshots = QueryStateFile.readSnapshots(file).iterator();
        for (StatefulNode node : listStatefulNodes(queryId)) {
            node.restoreState(List.of(snapshots.next()), parts.taskIndex(), parts.taskCount());
        }
    }

    @Override
    public TaskGraph switchPlan(PhysicalPlan plan, Map<String, ReferenceRows> referenceRows) {
        return new OperatorGraph(
                new GraphBuilder(plan, referenceRows, parts.taskIndex(), parts.taskCount(), parts).buildGraph());
    }

    @Override
    public Map<String, OperatorProfile> profileQuery(int queryId) {
        return parts.profiler().profileQuery(queryId);
    }

    @Override
    public long getRetainedBytes() {
        return parts.statefulNodes().values().stream()
                .mapToLong(StatefulNode::getRetainedBytes)
                .sum();
    }

    @Override
    public Map<Integer, QueryUsage> measureQueries() {
        Map<StatefulOperator, Long> queryCounts = parts.pathsByQuery().values().stream()
                .flatMap(path -> path.statefulOperators().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Map<Integer, QueryUsage> usage = new TreeMap<>();
        parts.pathsByQuery().forEach((queryId, path) -> usage.put(queryId, path.measureUsage(queryCounts)));
        return usage;
    }

    /** Returns the nodes in the order in which the query's rows pass them. */
    private List<StatefulNode> listStatefulNodes(int queryId) {
        List<StatefulOperator> operators =
                Objects.requireNonNull(parts.pathsByQuery().get(queryId)).statefulOperators();
        return parts.statefulNodes().values().stream()
                .filter(node -> operators.contains(node.getOperator()))
                .toList();
    }

    private StageOutput finishStage(int stageIndex, Step step) {
        Stage stage = parts.stages().get(stageIndex);
        stage.finishStep(step);
        List<OutputChunk> chunks = new ArrayList<>();
        // A query's errors may arise in any stage.
        parts.openOutputs().forEach(output -> output.drainChunks(chunks));
        parts.openOutputs().clear();
        return new StageOutput(
                stage.getExchanges().takeMessages(),
                chunks,
                parts.computedRows().takeCount());
    }
}
