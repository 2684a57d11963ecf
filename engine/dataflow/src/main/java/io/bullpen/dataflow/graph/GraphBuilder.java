package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.Router;
import io.bullpen.exchange.RowChannel;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.LookupTable;
import io.bullpen.runtime.stateless.RowNumberOperator;
import io.bullpen.runtime.window.RankFilter;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Creates the operator of each plan node. All tasks bind columns in plan order, so they agree on every exchange. */
final class GraphBuilder {
    private final PhysicalPlan plan;
    private final Map<String, ReferenceRows> referenceRows;
    private final int taskIndex;
    private final int taskCount;
    private final GraphMemory memory;
    private final List<Operator> unmanagedOperators = new ArrayList<>();
    private final BufferPool pool;
    private final List<SourceScan> scans = new ArrayList<>();
    private final StageList stages;
    private final RowCounter computedRows = new RowCounter();
    private final GraphProfiler profiler = new GraphProfiler();
    private final OperatorTimer timer = new OperatorTimer();
    private final OutputCollector outputs;
    private final OutputSharing outputSharing = new OutputSharing();
    private final Map<String, StatefulNode> statefulNodes = new LinkedHashMap<>();
    private final Map<ReferenceTable, LookupTable> lookupTables = new HashMap<>();
    private final Map<GraphParts.StageKeys, SharedKeyTable> keyTables = new HashMap<>();
    private final Map<Object, RowChannel> channelsByKey = new HashMap<>();
    private final Map<Object, List<Integer>> queryIdsByChannel = new HashMap<>();
    private final Map<String, NodeOutput> outputsByNodeId = new HashMap<>();

    private final Map<String, List<ErrorOutput>> downstreamErrorsByNodeId = new HashMap<>();
    /** The nodes whose rows reach an OVER operator through filters and joins alone. */
    private final Set<String> overInputIds = new HashSet<>();

    /** The nodes whose rows, directly or through {@code overInputIds}, reach a node that feeds no OVER operator. */
    private final Set<String> otherInputIds = new HashSet<>();

    private final Map<String, BoundaryStages> boundaryStagesByNodeId = new HashMap<>();

    private final Map<String, QueryPath> pathsByNodeId = new HashMap<>();
    private final Map<Integer, QueryPath> pathsByQuery = new HashMap<>();

    /** Is cleared after the build. The graph can refer to this builder, and would retain all of its predecessors. */
    private @Nullable GraphParts previous;

    /** Prepares a graph that takes over the state of {@code previous}, which must not be used afterwards. */
    GraphBuilder(
            PhysicalPlan plan,
            Map<String, ReferenceRows> referenceRows,
            int taskIndex,
            int taskCount,
            PageStore pages,
            @Nullable GraphParts previous) {

        outputs = new OutputCollector(pages);
        this.plan = plan;
        this.referenceRows = referenceRows;
        this.taskIndex = taskIndex;
        this.taskCount = taskCount;
        this.previous = previous;
        stages = new StageList(taskCount);
        memory = new GraphMemory(pages, stages::flushExchanges);
        // A reattached operator keeps its pool, whose used buffers can refer to the graph that it leaves.
        pool = previous == null ? new BufferPool() : previous.getPool();
        pool.discardFreeBuffers();
        pool.getStringResults().beginGraph(memory.getWorkingSetBytes());
    }

    GraphParts buildGraph() {

        plan.nodes().reversed().forEach(this::collectErrorOutputs);
        plan.nodes().reversed().forEach(this::collectOverInput);
        plan.nodes().forEach(this::addGuardedNode);
        if (previous != null) {
            timer.inheritResult(previous.timer());
            previous.memory().releaseAll();
            previous.statefulNodes().values().stream()
                    .filter(node -> !statefulNodes.containsKey(node.getId()))
                    .forEach(StatefulNode::discardState);
        }
        statefulNodes.values().forEach(StatefulNode::migrateState);
        memory.finishMigration();
        previous = null;
        return new GraphParts(
                taskIndex,
                taskCount,
                scans,
                stages.getStages(),
                outputs,
                computedRows,
                profiler,
                timer,
                memory,
                unmanagedOperators,
                statefulNodes,
                lookupTables,
                keyTables,
                pathsByQuery);
    }

    private void collectErrorOutputs(PhysicalNode node) {
        List<ErrorOutput> errorOutputs = getErrorOutputs(node.id());
        if (node.operator() instanceof PhysicalOperator.Output output) {
            StandingQuery query = output.query();
            errorOutputs.add(new ErrorOutput(query, addBuffers(query, StandingQuery.ERROR_OUTPUT, 1)));
        }
        node.inputIds().forEach(inputId -> getErrorOutputs(inputId).addAll(errorOutputs));
    }

    private boolean feedsOver(PhysicalNode node) {
        return switch (node.operator()) {
            case PhysicalOperator.Over _ -> true;
            case PhysicalOperator.RowWise _ -> overInputIds.contains(node.id());
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.Stateful _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> false;
        };
    }

    private void collectOverInput(PhysicalNode node) {
        if (feedsOver(node)) {
            overInputIds.addAll(node.inputIds());
        }
        if (!feedsOver(node) || otherInputIds.contains(node.id())) {
            otherInputIds.addAll(node.inputIds());
        }
    }

    private List<ErrorOutput> getErrorOutputs(String nodeId) {
        return downstreamErrorsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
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
        return boundaryStages == null || feedsOver(node)
                ? Objects.requireNonNull(outputsByNodeId.get(node.getOnlyInputId()))
                : boundaryStages.getFirstStageInput(node);
    }

    /** Returns the rows of {@code input} in the stage at {@code stageIndex}. Local exchanges carry them there, in the same order. */
    private NodeOutput delayRows(PhysicalNode consumer, NodeOutput input, int stageIndex) {
        if (input.getStageIndex() == stageIndex) {
            return input;
        }
        var exchange = new PhysicalOperator.Exchange(null, null);
        NodeOutput output = input.deriveOutput(exchange);
        Operator operator = createOperator(consumer.withOperator(exchange), input, output.getScope());
        stages.addOperator(input, operator, output);
        unmanagedOperators.add(operator);
        return delayRows(consumer, output, stageIndex);
    }

    private void addGuardedNode(PhysicalNode node) {
        OperatorGuard guard = createGuard(node);
        stages.setGuard(guard);
        guard.runAction(() -> addNode(node, guard));
    }

    private OperatorGuard createGuard(PhysicalNode node) {
        return new OperatorGuard(
                getErrorOutputs(node.id()).stream().map(ErrorOutput::getQueryId).toList(), timer);
    }

    private void addNode(PhysicalNode node, OperatorGuard guard) {
        if (node.operator() instanceof PhysicalOperator.Scan scan) {
            scans.add(new SourceScan(scan.table(), pool));
            addOutput(node, scans.getLast().getOutput(), () -> 0, QueryPath.EMPTY);
            return;
        }
        NodeOutput input = getInput(node);
        switch (node.operator()) {
            case PhysicalOperator.Stateful _, PhysicalOperator.PaneAggregate _, PhysicalOperator.Output _ ->
                input.getScope().addConsumer(computedRows);
            case PhysicalOperator.Scan _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.Union _,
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
            pathsByQuery.put(result.query().id(), path);
            profiler.addNode(node, input, () -> 0);
            OutputBuffers buffers = addBuffers(result.query(), 0, result.query().partitionCount());
            boolean canFail = !ResultSizeLimit.listStrings(result).isEmpty()
                    || result.columns().stream().anyMatch(input.getLineage()::canFail);
            RowErrorListener listener = bindErrorListener(node, input, input.getScope(), canFail);
            SharedPrefixes.View shared = outputSharing.findView(input, result);
            input.getScope()
                    .addConsumer(guard.guardConsumer(
                            new ResultOutput(result, input, listener, buffers, outputSharing, shared)));
            return;
        }
        if (node.operator() instanceof PhysicalOperator.PaneAggregate pane && pane.owner() != null) {
            addSplitPane(node, pane, input, path);
            return;
        }
        NodeOutput output = input.deriveOutput(node.operator());
        Operator operator = createOperator(node, input, output.getScope());
        stages.addOperator(input, operator, output);
        addOutput(node, output, operator::getRetainedBytes, path.appendOperator(operator));
        if (!(operator instanceof ManagedOperator)) {
            unmanagedOperators.add(operator);
        }
        outputSharing.addOperator(node, input, operator, output);

        if (operator instanceof ExchangeOperator exchange) {
            if (exchange.hasSlices() && overInputIds.contains(node.id())) {
                var boundaryStages = new BoundaryStages(node.id(), exchange, output, stages, taskCount);
                boundaryStagesByNodeId.put(node.id(), boundaryStages);
                outputsByNodeId.put(node.id(), boundaryStages.getQueuedRows());
            }
        } else if (operator instanceof StatefulNode stateful && node.operator() instanceof PhysicalOperator.Join join) {
            broadcastSplitKeys(node, join, stateful, input.getStageIndex());
        } else {
            extendBoundaryStages(node, operator);
        }
    }

    private void broadcastSplitKeys(
            PhysicalNode node, PhysicalOperator.Join join, StatefulNode operator, int stageIndex) {
        ExchangeOperator exchange = Objects.requireNonNull(
                        pathsByNodeId.get(node.inputIds().getLast()))
                .lastExchange();
        if (exchange != null && exchange.splitsJoin()) {
            var broadcast = new SplitKeyBroadcast(
                    operator,
                    exchange.createSlicedKeyFilter(join.listInputKeys(1)),
                    Router.createKeyFilter(join.placement(), join.keys(), taskIndex, taskCount),
                    stages.getLink(stageIndex - 1),
                    taskCount);
            stages.getStage(stageIndex - 1).addFinishAction(broadcast::sendState);
            stages.getStage(stageIndex).addFinishAction(operator::finishSlices);
        }
    }

    private void addSplitPane(
            PhysicalNode node, PhysicalOperator.PaneAggregate pane, NodeOutput input, QueryPath path) {
        var builder = new SplitPaneBuilder(
                stages, (part, rows, downstream) -> createOperator(node.withOperator(part), rows, downstream));
        NodeOutput output = builder.addPane(pane, input, Objects.requireNonNull(path.lastExchange()));
        addOutput(node, output, builder::getRetainedBytes, path);
    }

    private void addOutput(PhysicalNode node, NodeOutput output, LongSupplier retainedBytes, QueryPath path) {
        profiler.addNode(node, output, retainedBytes);
        outputsByNodeId.put(node.id(), output);
        pathsByNodeId.put(node.id(), path);
    }

    private void extendBoundaryStages(PhysicalNode node, Operator operator) {
        BoundaryStages boundaryStages = boundaryStagesByNodeId.get(node.getOnlyInputId());
        if (boundaryStages == null) {
            return;
        }
        if (operator instanceof StatefulNode over && node.operator() instanceof PhysicalOperator.Over) {
            boundaryStages.addBoundaries(node, over, computedRows);
        } else if (overInputIds.contains(node.id())) {
            // No query is downstream of the copy's ID, so only the original reports errors.
            PhysicalNode copy = new PhysicalNode(node.id() + "$tail", node.inputIds(), node.operator());
            boundaryStages.addStatelessCopy(
                    node,
                    otherInputIds.contains(node.id()),
                    (input, downstream) -> createOperator(copy, input, downstream));
            boundaryStagesByNodeId.put(node.id(), boundaryStages);
        }
    }

    private Operator createOperator(PhysicalNode node, NodeOutput input, ExpressionScope downstream) {
        ExpressionScope scope = input.getScope();
        return switch (node.operator()) {
            case PhysicalOperator.RowWise plan -> createFilter(node, plan, input, downstream);
            case PhysicalOperator.RowNumber numbering -> new RowNumberOperator(numbering, scope, downstream);
            case PhysicalOperator.PaneAggregate pane ->
                new PaneNode(
                        pane,
                        shareKeyTable(input, pane.keys()),
                        scope,
                        downstream,
                        stages.getStage(input.getStageIndex()),
                        memory);
            case PhysicalOperator.Exchange exchange ->
                new ExchangeOperator(
                        exchange,
                        shareChannel(exchange, input, createGuard(node).queryIds()),
                        downstream);
            case PhysicalOperator.Stateful stateful -> addStatefulNode(node.id(), stateful, input, downstream);
            case PhysicalOperator.Scan _, PhysicalOperator.Union _, PhysicalOperator.Output _ ->
                throw new IllegalArgumentException("node " + node.id() + " has no operator");
        };
    }

    private Operator createFilter(
            PhysicalNode node, PhysicalOperator.RowWise plan, NodeOutput input, ExpressionScope output) {
        ExpressionScope scope = input.getScope();
        return switch (plan) {
            case PhysicalOperator.Filter(Expression predicate) -> {
                // FALSE AND error is FALSE, so the conjuncts of a predicate that can fail are not applied in turn.
                boolean canFail = input.getLineage().canFail(predicate);
                yield FilterOperator.ofPredicates(
                        canFail ? List.of(predicate) : Expressions.splitConjuncts(predicate),
                        scope,
                        output,
                        bindErrorListener(node, input, scope.getOriginScope(), canFail));
            }
            case PhysicalOperator.ErrorFilter(List<Expression> checked) ->
                FilterOperator.ofErrorChecks(
                        checked, scope, output, bindErrorListener(node, input, scope.getOriginScope(), true));
            case PhysicalOperator.RankFilter filter ->
                FilterOperator.ofRowFilter(new RankFilter(filter, scope.getOriginScope()), scope, output);
            case PhysicalOperator.LookupJoin join ->
                FilterOperator.ofJoin(join, lookupTables.computeIfAbsent(join.table(), this::loadTable), scope, output);
        };
    }

    private Operator addStatefulNode(
            String nodeId, PhysicalOperator.Stateful operator, NodeOutput input, BatchConsumer downstream) {
        StatefulNode predecessor =
                previous == null ? null : previous.statefulNodes().get(nodeId);
        StatefulNode stateful = predecessor != null && predecessor.tryReattach(operator, input, downstream, memory)
                ? predecessor
                : new StatefulNode(
                        nodeId,
                        operator,
                        new OperatorLinks(input, downstream),
                        keys -> shareKeyTable(input, keys),
                        memory,
                        predecessor);
        if (operator instanceof PhysicalOperator.WindowMerge merge) {
            // A reattached operator's table stays available to later plans.
            shareKeyTable(input, merge.keys());
        }
        statefulNodes.put(nodeId, stateful);
        stages.getStage(input.getStageIndex()).addStatefulNode(stateful);
        return stateful;
    }

    private RowChannel shareChannel(PhysicalOperator.Exchange exchange, NodeOutput input, List<Integer> queryIds) {
        var key = exchange.createChannelKey(input);
        List<Integer> channelQueryIds = queryIdsByChannel.computeIfAbsent(key, _ -> new ArrayList<>());
        channelQueryIds.addAll(queryIds);
        return channelsByKey.computeIfAbsent(
                key,
                _ -> new RowChannel(
                        exchange.routing(),
                        input.getScope(),
                        new BoundedLink(
                                stages.getStage(input.getStageIndex()),
                                new OperatorGuard(channelQueryIds, timer),
                                memory.getWorkerLimitBytes()),
                        taskIndex,
                        taskCount));
    }

    private SharedKeyTable shareKeyTable(NodeOutput input, List<NamedExpression> keys) {
        var id = new GraphParts.StageKeys(
                input.getStageIndex(),
                keys.stream().map(NamedExpression::toReference).toList());
        SharedKeyTable inherited =
                previous == null ? null : previous.keyTables().get(id);
        return keyTables.computeIfAbsent(id, _ -> inherited != null ? inherited : new SharedKeyTable(keys));
    }

    private LookupTable loadTable(ReferenceTable table) {
        ReferenceRows rows =
                Objects.requireNonNull(referenceRows.get(table.name()), "referenceRows has no table " + table.name());
        LookupTable loaded = previous == null ? null : previous.lookupTables().get(table);
        return loaded != null && loaded.hasRows(rows) ? loaded : new LookupTable(table, rows);
    }

    private RowErrorListener bindErrorListener(
            PhysicalNode node, NodeOutput input, ExpressionScope scope, boolean canFail) {
        // Binding a row's position adds it to the exchanges upstream, so it is done only where an error can occur.
        return canFail
                ? ErrorOutput.bindListener(scope, input.getLineage().layout(), getErrorOutputs(node.id()))
                : (_, error) -> {
                    throw new IllegalStateException(
                            "node %s yielded %s, expected no error".formatted(node.id(), error));
                };
    }

    private OutputBuffers addBuffers(StandingQuery query, int firstOutput, int outputCount) {
        return new OutputBuffers(query.id(), firstOutput, outputCount, outputs);
    }
}
