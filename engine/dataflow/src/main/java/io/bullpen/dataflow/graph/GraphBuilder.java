package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.Union;
import io.bullpen.dataflow.graph.fragment.DivisionChooser;
import io.bullpen.dataflow.graph.fragment.FragmentPlan;
import io.bullpen.dataflow.graph.output.DownstreamQueries;
import io.bullpen.dataflow.graph.output.OutputBuffers;
import io.bullpen.dataflow.graph.output.OutputCollector;
import io.bullpen.dataflow.graph.output.OutputSharing;
import io.bullpen.dataflow.graph.output.ResultOutput;
import io.bullpen.dataflow.graph.output.ResultSizeLimit;
import io.bullpen.dataflow.graph.output.SharedPrefixes;
import io.bullpen.dataflow.graph.state.GraphMemory;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.Router;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.BatchLimit;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.join.JoinOperator;
import io.bullpen.state.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Connects the operators of a plan, and assigns them to fragments and stages. All shards bind columns in plan order, so they agree on every exchange. */
final class GraphBuilder {
    /** The cached string results of all fragments may take this fraction of a thread's share. */
    private static final int STRING_DIVISOR = 8;

    private final PhysicalPlan plan;
    private final GraphContext context;
    private final TaskLocation location;
    private final Map<String, ReferenceRows> referenceRows;
    private final DivisionChooser divisions;
    private final FragmentPlan fragmentPlan;
    private final GraphProfiler profiler;
    private final SequencedMap<String, Fragment> fragmentsById = new LinkedHashMap<>();
    private final GraphMemory memory;
    private final OverInputs overInputs;
    private final DownstreamQueries queries;
    private final ExchangeBuilder exchanges;
    private final OperatorFactory operators;
    private final OverGroups overGroups;
    private final List<SourceScan> scans = new ArrayList<>();
    private final Map<String, NodeOutput> outputsByNodeId = new HashMap<>();

    private final Map<String, BoundaryStages> boundaryStagesByNodeId = new HashMap<>();

    private final Map<String, QueryPath> pathsByNodeId = new HashMap<>();
    private final Map<Integer, QueryPath> pathsByQuery = new HashMap<>();

    /** For each node that emits all its rows while a channel receives its frames, the index of that channel. */
    private final Map<String, Integer> channelsByNodeId = new HashMap<>();

    private int channelCount;

    /** Is cleared after the build. The graph can refer to this builder, and would retain all of its predecessors. */
    private @Nullable GraphParts previous;

    /** Prepares a graph that takes over the state of {@code previous}, which must not be used afterwards. */
    GraphBuilder(
            PhysicalPlan originalPlan,
            Map<String, ReferenceRows> referenceRows,
            GraphContext context,
            @Nullable GraphParts previous) {
        this.referenceRows = referenceRows;
        this.context = context;
        this.previous = previous;
        location = context.location();
        divisions = previous == null ? new DivisionChooser() : previous.divisions();
        fragmentPlan = new FragmentPlan(originalPlan, location.taskCount(), divisions.beginGraph());
        plan = fragmentPlan.getPlan();
        profiler = new GraphProfiler(fragmentPlan);
        memory = new GraphMemory(context.pages());
        overInputs = new OverInputs(plan);
        queries = new DownstreamQueries(plan);
        exchanges = new ExchangeBuilder(context, () -> channelCount++, memory.getWorkerLimitBytes());
        operators = new OperatorFactory(
                referenceRows,
                exchanges,
                memory,
                queries,
                previous == null ? GraphState.createEmpty() : previous.state());
        overGroups = new OverGroups(plan, operators, queries);
    }

    GraphParts buildGraph() {
        List<String> fragmentIds = fragmentPlan.listFragmentIds();
        fragmentIds.forEach(id -> addFragment(id, fragmentIds.size()));
        plan.nodes().forEach(this::addGuardedNode);
        MemoryAccount.Reservation reservation = context.pages().getReservation();
        BatchLimit.finishGraph(
                fragmentsById.values().stream()
                        .map(fragment -> fragment.getPool().getBatchLimit())
                        .toList(),
                Math.min(reservation.getThreadShareBytes(), reservation.getMaxBytes()));
        if (previous != null) {
            previous.memory().releaseAll();
        }
        GraphState state = operators.migrateState();
        previous = null;
        return new GraphParts(
                context,
                fragmentPlan,
                referenceRows,
                divisions,
                exchanges.describeChannels(),
                scans,
                fragmentsById,
                profiler,
                memory,
                state,
                pathsByQuery);
    }

    /** A reattached operator keeps its pool, whose used buffers can refer to the graph that it leaves. */
    private void addFragment(String id, int fragmentCount) {
        Fragment predecessor =
                previous == null ? null : previous.fragmentsById().get(id);
        BufferPool pool = predecessor == null ? new BufferPool() : predecessor.getPool();
        pool.discardFreeBuffers();
        pool.getBatchLimit().beginGraph();
        pool.getStringResults().beginGraph(context.getThreadShareBytes() / STRING_DIVISOR / fragmentCount);
        pool.getStringResults().setHardLimit(context.pages().getReservation()::getMaxBytes);
        Fragment fragment = new Fragment(
                id.equals(FragmentPlan.SOURCE) ? context.sourceQueue() : context.queue(),
                pool,
                context,
                () -> channelCount++);
        if (predecessor != null) {
            fragment.getTimer().inheritResult(predecessor.getTimer());
        }
        fragmentsById.put(id, fragment);
    }

    /** Returns the fragment that consumes the output of a node. */
    private Fragment getFragment(String nodeId) {
        return Objects.requireNonNull(fragmentsById.get(fragmentPlan.getFragmentId(nodeId)));
    }

    private Fragment getSorter(PhysicalNode exchange) {
        return Objects.requireNonNull(fragmentsById.get(fragmentPlan.getSorterId(exchange.id())));
    }

    private NodeOutput getOutput(String nodeId) {
        return Objects.requireNonNull(outputsByNodeId.get(nodeId));
    }

    private NodeOutput getInput(PhysicalNode node) {
        if (node.operator() instanceof PhysicalOperator.Combining combining
                && node.inputIds().size() > 1) {
            List<NodeOutput> inputs = node.inputIds().stream()
                    .map(id -> getInput(node.withInputs(List.of(id))))
                    .toList();
            int stageIndex =
                    inputs.stream().mapToInt(NodeOutput::getStageIndex).max().orElseThrow();
            return Union.uniteInputs(
                    inputs.stream()
                            .map(input -> delayRows(node, input, stageIndex))
                            .toList(),
                    combining);
        }
        BoundaryStages boundaryStages = boundaryStagesByNodeId.get(node.getOnlyInputId());
        return boundaryStages == null || overInputs.feedsOver(node)
                ? getOutput(node.getOnlyInputId())
                : boundaryStages.getFirstStageInput(node);
    }

    /** Returns the rows of {@code input} in the stage at {@code stageIndex}. Local exchanges carry them there, in the same order. */
    private NodeOutput delayRows(PhysicalNode consumer, NodeOutput input, int stageIndex) {
        if (input.getStageIndex() == stageIndex) {
            return input;
        }
        var exchange = new PhysicalOperator.Exchange(null, null);
        NodeOutput output = input.deriveOutput(exchange);
        Fragment fragment = getFragment(consumer.id());
        Operator operator =
                operators.createOperator(consumer.withOperator(exchange), fragment, input, output.getScope());
        fragment.getStages().addOperator(input, operator, output);
        fragment.addUnmanagedOperator(operator);
        return delayRows(consumer, output, stageIndex);
    }

    private void addGuardedNode(PhysicalNode node) {
        // An exchange takes its batches in the fragment of its input.
        Fragment fragment = getFragment(
                node.inputIds().isEmpty() ? node.id() : node.inputIds().getFirst());
        OperatorGuard guard = fragment.createGuard(queries.listQueryIds(node));
        fragment.getStages().setGuard(guard);
        // The sender of an exchange counts for the node whose rows it sends.
        fragment.getTimer()
                .assignCounter(
                        guard.queryIds(),
                        node.operator() instanceof PhysicalOperator.Exchange ? node.getOnlyInputId() : node.id());
        guard.runAction(() -> addNode(node, fragment, guard));
    }

    private void addNode(PhysicalNode node, Fragment fragment, OperatorGuard guard) {
        if (node.operator() instanceof PhysicalOperator.Scan scan) {
            scans.add(new SourceScan(scan.table(), fragment.getPool()));
            fragment.getStages().getStage(0);
            scans.getLast().getOutput().getScope().addConsumer(_ -> fragment.applyStops());
            addOutput(node, scans.getLast().getOutput(), () -> 0, QueryPath.EMPTY);
            return;
        }
        NodeOutput input = getInput(node);
        switch (node.operator()) {
            case PhysicalOperator.Stateful _, PhysicalOperator.PaneAggregate _, PhysicalOperator.Output _ ->
                input.getScope().addConsumer(fragment.getComputedRows());
            case PhysicalOperator.Scan _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.Union _,
                    PhysicalOperator.TableJoin _,
                    PhysicalOperator.RowNumber _ -> {}
        }
        QueryPath path = node.inputIds().stream()
                .map(id -> Objects.requireNonNull(pathsByNodeId.get(id)))
                .reduce(QueryPath::uniteWith)
                .orElseThrow();
        if (node.operator() instanceof PhysicalOperator.Union) {
            addOutput(node, input, () -> 0, path);
            return;
        }
        if (node.operator() instanceof PhysicalOperator.Output result) {
            addResult(node, result, input, path, guard);
            return;
        }
        if (node.operator() instanceof PhysicalOperator.PaneAggregate pane && pane.owner() != null) {
            addSplitPane(node, pane, input, path);
            return;
        }
        if (node.operator() instanceof PhysicalOperator.Exchange) {
            addExchange(node, fragment, input, path);
            return;
        }
        if (node.operator() instanceof PhysicalOperator.Over) {
            addOver(node, fragment, input, path, guard);
            return;
        }
        NodeOutput output = input.deriveOutput(node.operator());
        Operator operator = operators.createOperator(node, fragment, input, output.getScope());
        fragment.getStages().addOperator(input, operator, output);
        addOutput(node, output, operator::getRetainedBytes, path.appendOperator(operator, fragment.getGauges()));
        if (!(operator instanceof StatefulNode)) {
            fragment.addUnmanagedOperator(operator);
        }
        fragment.getOutputSharing().addOperator(node, input, operator, output);
        if (operator instanceof StatefulNode stateful && node.operator() instanceof PhysicalOperator.Join join) {
            broadcastSplitKeys(node, join, stateful, input.getStageIndex());
            orderJoinInputs(node, (JoinOperator) stateful.getInstance(), input.getStageIndex());
        } else {
            extendBoundaryStages(node);
        }
        Integer channelIndex = node.operator() instanceof PhysicalOperator.RowWise
                ? channelsByNodeId.get(node.getOnlyInputId())
                : null;
        if (channelIndex != null) {
            channelsByNodeId.put(node.id(), channelIndex);
        }
    }

    private void addOver(PhysicalNode node, Fragment fragment, NodeOutput input, QueryPath path, OperatorGuard guard) {
        NodeOutput output = input.deriveOutput(node.operator());
        OverGroups.Member member = overGroups.addOperator(node, fragment, input, output, guard);
        StateUse use =
                StateUse.of(member.group().node(), member.operator()::measureStateFraction, fragment.getGauges());
        addOutput(node, output, () -> use.sizes().get().retainedBytes(), path.appendState(use));
        fragment.addUnmanagedOperator(member.operator());
        fragment.getOutputSharing().addOperator(node, input, member.operator(), output);
        BoundaryStages boundaryStages = boundaryStagesByNodeId.get(node.getOnlyInputId());
        if (boundaryStages != null) {
            boundaryStages.addTail(node, member, fragment.getComputedRows());
        }
    }

    private void addExchange(PhysicalNode node, Fragment sender, NodeOutput input, QueryPath path) {
        Fragment receiver = getFragment(node.id());
        NodeOutput output = input.deriveOutput(node.operator(), receiver.getPool());
        output.getScope().addConsumer(_ -> receiver.applyStops());
        Fragment sorter = getSorter(node);
        ExchangeOperator exchange = operators.createExchange(
                node, input, new ExchangeBuilder.Ends(sender, sorter, receiver), output.getScope());
        sender.getStages().addOperator(input, exchange, output);
        sender.addUnmanagedOperator(exchange);
        addOutput(node, output, exchange::getReceiverBytes, path.appendOperator(exchange, receiver.getGauges()));
        if (exchange.hasSlices() && overInputs.isOverInput(node)) {
            receiver.getStages().setGuard(receiver.createGuard(queries.listQueryIds(node)));
            var boundaryStages =
                    new BoundaryStages(node.id(), exchange, output, receiver.getStages(), location.taskCount());
            boundaryStagesByNodeId.put(node.id(), boundaryStages);
            outputsByNodeId.put(node.id(), boundaryStages.getQueuedRows());
        } else {
            channelsByNodeId.put(node.id(), exchanges.getChannelIndex(exchange));
        }
    }

    private void addResult(
            PhysicalNode node, PhysicalOperator.Output result, NodeOutput input, QueryPath path, OperatorGuard guard) {
        pathsByQuery.put(result.query().id(), path);
        profiler.addNode(node, input, () -> 0);
        OutputCollector outputs = getFragment(node.id()).getOutputs();
        OutputSharing outputSharing = getFragment(node.id()).getOutputSharing();
        OutputBuffers buffers =
                new OutputBuffers(result.query().id(), 0, result.query().partitionCount(), outputs);
        boolean canFail = !ResultSizeLimit.listStrings(result).isEmpty()
                || result.columns().stream().anyMatch(input.getLineage()::canFail);
        RowErrorListener listener = queries.bindErrorListener(node, input, input.getScope(), canFail, outputs);
        SharedPrefixes.View shared = outputSharing.findView(input, result);
        input.getScope()
                .addConsumer(guard.guardStoppableConsumer(
                        new ResultOutput(result, input, listener, buffers, outputSharing, shared)));
    }

    /** If the inputs of a join come from two channels of its stage, it gets all rows of the smaller one first. */
    private void orderJoinInputs(PhysicalNode node, JoinOperator join, int stageIndex) {
        List<Integer> channelIndexes = node.inputIds().stream()
                .filter(id -> getOutput(id).getStageIndex() == stageIndex)
                .map(channelsByNodeId::get)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (channelIndexes.size() == 2) {
            channelIndexes.forEach(getFragment(node.id()).getStages().getStage(stageIndex)::addJoinedChannel);
            join.declareSuccessiveInputs(
                    getOutput(node.inputIds().getFirst()).getScope(),
                    getOutput(node.inputIds().getLast()).getScope());
        }
    }

    private void broadcastSplitKeys(
            PhysicalNode node, PhysicalOperator.Join join, StatefulNode operator, int stageIndex) {
        ExchangeOperator exchange = Objects.requireNonNull(
                        pathsByNodeId.get(node.inputIds().getLast()))
                .lastExchange();
        if (exchange != null && exchange.splitsJoin()) {
            StageList stages = getFragment(node.id()).getStages();
            var broadcast = new SplitKeyBroadcast(
                    operator,
                    exchange.createSlicedKeyFilter(join.listInputKeys(1)),
                    Router.createKeyFilter(join.placement(), join.keys(), location.taskIndex(), location.taskCount()),
                    stages.getLink(stageIndex - 1),
                    location.taskCount());
            stages.getStage(stageIndex - 1).addFinishAction(broadcast::sendState);
        }
    }

    private void addSplitPane(
            PhysicalNode node, PhysicalOperator.PaneAggregate pane, NodeOutput input, QueryPath path) {
        Fragment fragment = getFragment(node.id());
        var builder = new SplitPaneBuilder(
                fragment.getStages(),
                (part, rows, downstream) ->
                        operators.createOperator(node.withOperator(part), fragment, rows, downstream));
        NodeOutput output = builder.addPane(pane, input, Objects.requireNonNull(path.lastExchange()));
        builder.listPanes().forEach(fragment::addUnmanagedOperator);
        addOutput(node, output, builder::getRetainedBytes, path);
    }

    private void addOutput(PhysicalNode node, NodeOutput output, LongSupplier retainedBytes, QueryPath path) {
        FragmentGauges gauges = (node.operator() instanceof PhysicalOperator.Exchange
                        ? getSorter(node)
                        : getFragment(node.id()))
                .getGauges();
        profiler.addNode(node, output, () -> gauges.runExclusively(retainedBytes::getAsLong));
        outputsByNodeId.put(node.id(), output);
        pathsByNodeId.put(node.id(), path);
    }

    private void extendBoundaryStages(PhysicalNode node) {
        BoundaryStages boundaryStages = boundaryStagesByNodeId.get(node.getOnlyInputId());
        if (boundaryStages == null) {
            return;
        }
        Fragment fragment = getFragment(node.id());
        if (overInputs.isOverInput(node)) {
            // No query is downstream of the copy's ID, so only the original reports errors.
            PhysicalNode copy = new PhysicalNode(node.id() + "$tail", node.inputIds(), node.operator());
            boundaryStages.addStatelessCopy(
                    node,
                    overInputs.isOtherInput(node),
                    (input, downstream) -> operators.createOperator(copy, fragment, input, downstream));
            boundaryStagesByNodeId.put(node.id(), boundaryStages);
        }
    }
}
