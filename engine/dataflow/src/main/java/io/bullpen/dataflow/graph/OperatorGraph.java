package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.state.NodeState;
import io.bullpen.dataflow.graph.state.SectionWriter;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import io.bullpen.exchange.ExchangeResources;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.Step;
import io.bullpen.state.MemoryExhaustedException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link TaskGraph} that runs the engine's operators. */
public final class OperatorGraph implements TaskGraph {
    /** The key caches of all exchanges may take this fraction of a thread's share of the memory. */
    private static final int CACHE_DIVISOR = 4;

    private final GraphParts parts;

    private final int stageCount;
    private final List<Supplier<Long>> bufferGauges;
    private @Nullable Scheduler timingClock;

    private OperatorGraph(GraphParts parts) {
        this.parts = parts;
        stageCount = parts.getFragments().stream()
                .mapToInt(fragment -> fragment.getStages().getIndexLimit())
                .max()
                .orElseThrow();
        long maxCacheBytes = parts.context().getThreadShareBytes()
                / CACHE_DIVISOR
                / parts.getFragments().size();
        bufferGauges = parts.getFragments().stream()
                .map(fragment -> fragment.addBufferGauge(maxCacheBytes))
                .toList();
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
        TaskLocation location = TaskLocation.ofSeparateProcess(taskIndex, taskCount);
        return create(plan, referenceRows, GraphContext.ofCallingThread(location, pages, new ExchangeResources()));
    }

    /** Returns a graph with empty state. {@code referenceRows} holds every table that {@code plan} joins, by name. */
    public static TaskGraph create(PhysicalPlan plan, Map<String, ReferenceRows> referenceRows, GraphContext context) {
        return new OperatorGraph(
                new GraphBuilder(PaneFusion.fusePanes(plan), referenceRows, context, null).buildGraph());
    }

    @Override
    public int getStageCount() {
        return stageCount;
    }

    @Override
    public int getMaxBatchRows() {
        return parts.getFragments().stream()
                .mapToInt(fragment -> fragment.getPool().getBatchLimit().getMaxRowCount())
                .min()
                .orElseThrow();
    }

    @Override
    public CompletableFuture<StageOutput> startSourceStage(Step step, Supplier<List<? extends SourceRows>> inputs) {
        Stage scanStage = parts.getFragments().getFirst().getStages().getStage(0);
        return startFragments(0, step, stage -> {
            if (stage.equals(scanStage)) {
                List<? extends SourceRows> rows = inputs.get();
                for (int index = 0; index < parts.scans().size(); index++) {
                    parts.scans().get(index).emitRows(rows.get(index));
                }
            }
        });
    }

    @Override
    public CompletableFuture<StageOutput> startStage(int stageIndex, Step step, List<StageMessage> messages) {
        Int2ObjectMap<List<StageChannel.Frame>> framesByChannel = StageMessages.groupFrames(messages);
        return startFragments(stageIndex, step, stage -> stage.receiveFrames(framesByChannel));
    }

    @Override
    public CompletableFuture<PageList> startWritingState(int stageIndex) {
        List<CompletableFuture<PageList>> sections = new ArrayList<>();
        for (Fragment fragment : parts.getFragments()) {
            Stage stage = fragment.getStages().findStage(stageIndex);
            if (stage != null) {
                sections.add(fragment.startWritingState(
                        stage, parts.context().pages().getStateStore()));
            }
        }
        return Futures.collectAll(sections).thenApply(written -> {
            PageList state = new PageList();
            written.forEach(state::addPages);
            return state;
        });
    }

    @Override
    public long getMaxFreezeNanos() {
        return parts.getFragments().stream()
                .mapToLong(Fragment::getMaxFreezeNanos)
                .max()
                .orElse(0);
    }

    @Override
    public void restoreState(StoredState stored) {
        stored.takeNodeStates().forEach((nodeId, state) -> {
            StatefulNode node = parts.state()
                    .statefulNodes()
                    .get(parts.state().groupIdsByNodeId().getOrDefault(nodeId, nodeId));
            if (node == null) {
                state.release();
            } else {
                restoreNode(node, state);
            }
        });
    }

    @Override
    public PageList writeQueryState(List<String> nodeIds) {
        return SectionWriter.writeQueryState(
                nodeIds.stream()
                        .map(id -> Objects.requireNonNull(
                                parts.state().statefulNodes().get(id), id))
                        .toList(),
                parts.context().pages().getStateStore());
    }

    @Override
    public void restoreQueryState(int queryId, List<String> nodeIds, StoredState stored) {
        Set<String> restoredIds = new HashSet<>();
        stored.takeNodeStates().forEach((name, state) -> {
            String nodeId = nodeIds.get(Integer.parseInt(name));
            // Two OVER operators of a query can be in one group, whose state is then saved for each.
            boolean isRepeated = state instanceof NodeState.Paged && !restoredIds.add(nodeId);
            listStatefulNodes(queryId).stream()
                    .filter(node -> !isRepeated && node.getId().equals(nodeId))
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
        return new OperatorGraph(
                new GraphBuilder(PaneFusion.fusePanes(plan), referenceRows, parts.context(), parts).buildGraph());
    }

    @Override
    public boolean reviseDivision(long threadWork, int threadCount) {
        Map<String, Long> workByFragment = new HashMap<>();
        Map<String, Long> nanosByNodeId = new HashMap<>();
        parts.fragmentsById().forEach((id, fragment) -> {
            workByFragment.put(id, fragment.takeWork());
            nanosByNodeId.putAll(fragment.getTimer().computeNanosByNode());
        });
        return parts.divisions().reviseDivision(parts.plan(), workByFragment, threadWork, threadCount, nanosByNodeId)
                && !parts.plan().hasSlices();
    }

    @Override
    public boolean hasSlices() {
        return parts.plan().hasSlices();
    }

    @Override
    public TaskGraph rebuildGraph() {
        GraphParts rebuilt = new GraphBuilder(
                        parts.plan().getOriginalPlan(), parts.referenceRows(), parts.context(), parts)
                .buildGraph();
        if (!rebuilt.channels().equals(parts.channels())) {
            throw new IllegalStateException(
                    "a divided graph has the channels %s, expected %s".formatted(rebuilt.channels(), parts.channels()));
        }
        return new OperatorGraph(rebuilt);
    }

    @Override
    public Map<String, OperatorProfile> profileQuery(int queryId) {
        return parts.profiler().profileQuery(queryId);
    }

    @Override
    public long getRetainedBytes() {
        return parts.getFragments().stream()
                .mapToLong(Fragment::measureStateBytes)
                .sum();
    }

    @Override
    public void reconcileMemory() {
        GraphContext context = parts.context();
        long sharedBytes =
                context.exchanges().getRetainedBytes() / context.location().countLocalTasks();
        parts.memory()
                .reserveBuffers(sharedBytes
                        + bufferGauges.stream().mapToLong(Supplier::get).sum());
    }

    @Override
    public Map<Integer, QueryUsage> measureQueries() {
        Map<StateUse, Long> queryCounts = parts.pathsByQuery().values().stream()
                .flatMap(path -> path.states().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Map<Integer, QueryUsage> usage = new TreeMap<>();
        parts.pathsByQuery().forEach((queryId, path) -> usage.put(queryId, path.measureUsage(queryCounts)));
        return usage;
    }

    @Override
    public void setTimingClock(@Nullable Scheduler clock) {
        timingClock = clock;
    }

    @Override
    public Map<Integer, Long> computeOperatorNanos() {
        Map<Integer, Long> nanosByQuery = new HashMap<>();
        for (Fragment fragment : parts.getFragments()) {
            fragment.getTimer().computeNanosByQuery().forEach((id, nanos) -> nanosByQuery.merge(id, nanos, Long::sum));
        }
        return nanosByQuery;
    }

    private void restoreNode(StatefulNode node, NodeState state) {
        if (state instanceof NodeState.Discarded(MemoryExhaustedException exhaustion)) {
            throw exhaustion.withQueryIds(listQueryIds(node));
        }
        try {
            node.restoreState(
                    state,
                    parts.context().location().taskIndex(),
                    parts.context().location().taskCount());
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
        return Objects.requireNonNull(parts.pathsByQuery().get(queryId)).listStatefulNodes();
    }

    /** {@code input} passes the step's rows to the stage of one fragment. */
    private CompletableFuture<StageOutput> startFragments(int stageIndex, Step step, Consumer<Stage> input) {
        List<CompletableFuture<StageOutput>> outputs = new ArrayList<>();
        for (Fragment fragment : parts.getFragments()) {
            Stage stage = fragment.getStages().findStage(stageIndex);
            if (stage != null) {
                outputs.add(fragment.startStage(stage, step, () -> input.accept(stage), timingClock));
            }
        }
        CompletableFuture<StageOutput> united = Futures.collectAll(outputs).thenApply(this::uniteOutputs);
        // The first failure is the cause of any other, and must stop the shard before that.
        outputs.forEach(output -> {
            var _ = output.exceptionally(failure -> {
                united.completeExceptionally(failure);
                return null;
            });
        });
        return united;
    }

    private StageOutput uniteOutputs(List<StageOutput> outputs) {
        // Most receivers of a large cluster get nothing from most fragments.
        StageMessage[] messages = new StageMessage[parts.context().location().taskCount()];
        List<StageMessage> sent = new ArrayList<>();
        for (int receiver = 0; receiver < messages.length; receiver++) {
            sent.clear();
            for (StageOutput output : outputs) {
                if (!output.messages().get(receiver).isEmpty()) {
                    sent.add(output.messages().get(receiver));
                }
            }
            messages[receiver] = StageMessages.uniteMessages(sent);
        }
        return new StageOutput(
                List.of(messages),
                outputs.stream().flatMap(output -> output.chunks().stream()).toList(),
                outputs.stream().mapToLong(StageOutput::computedRowCount).sum(),
                outputs.stream().mapToLong(StageOutput::busyNanos).sum());
    }
}
