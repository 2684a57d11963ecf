package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.output.DownstreamQueries;
import io.bullpen.dataflow.graph.state.GraphMemory;
import io.bullpen.dataflow.graph.state.OperatorLinks;
import io.bullpen.dataflow.graph.state.PaneNode;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeInput;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.KeyClusters;
import io.bullpen.exchange.RowChannel;
import io.bullpen.exchange.TileSortOperator;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.RowNumberOperator;
import io.bullpen.runtime.window.RankFilter;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the operators of one graph, with the channels and tables that they share and the state that they inherit. */
final class OperatorFactory {
    private final Map<String, ReferenceRows> referenceRows;
    private final TaskLocation location;
    private final StageList stages;
    private final GraphMemory memory;
    private final DownstreamQueries queries;
    private final OperatorTimer timer;
    private final Map<Object, RowChannel> channelsByKey = new HashMap<>();
    private final Map<NodeOutput, ExchangeInput> exchangeInputs = new HashMap<>();
    private final Map<Object, BoundedLink> linksByKey = new HashMap<>();
    private final GraphState state = GraphState.createEmpty();

    /** Is cleared after the build, because the operators refer to this factory. */
    private GraphState previous;

    OperatorFactory(
            Map<String, ReferenceRows> referenceRows,
            TaskLocation location,
            StageList stages,
            GraphMemory memory,
            DownstreamQueries queries,
            OperatorTimer timer,
            GraphState previous) {
        this.referenceRows = referenceRows;
        this.location = location;
        this.stages = stages;
        this.memory = memory;
        this.queries = queries;
        this.timer = timer;
        this.previous = previous;
    }

    Operator createOperator(PhysicalNode node, NodeOutput input, ExpressionScope downstream) {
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
                        stages.getStage(input.getStageIndex())::getStep,
                        memory);
            case PhysicalOperator.Exchange exchange ->
                new ExchangeOperator(
                        exchange,
                        shareChannel(exchange, input, queries.listQueryIds(node)),
                        createClusters(exchange.order(), input.getStageIndex() + 1),
                        downstream);
            case PhysicalOperator.Stateful stateful -> addStatefulNode(node.id(), stateful, input, downstream);
            case PhysicalOperator.Scan _, PhysicalOperator.Union _, PhysicalOperator.Output _ ->
                throw new IllegalArgumentException("node " + node.id() + " has no operator");
        };
    }

    /** Moves or discards the state of the previous graph, once all columns are bound. */
    GraphState migrateState() {
        previous.statefulNodes().values().stream()
                .filter(node -> !state.statefulNodes().containsKey(node.getId()))
                .forEach(StatefulNode::discardState);
        state.statefulNodes().values().forEach(StatefulNode::migrateState);
        previous = GraphState.createEmpty();
        return state;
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
                        queries.bindErrorListener(node, input, scope.getOriginScope(), canFail));
            }
            case PhysicalOperator.ErrorFilter(List<Expression> checked) ->
                FilterOperator.ofErrorChecks(
                        checked, scope, output, queries.bindErrorListener(node, input, scope.getOriginScope(), true));
            case PhysicalOperator.RankFilter filter ->
                FilterOperator.ofRowFilter(new RankFilter(filter, scope.getOriginScope()), scope, output);
            case PhysicalOperator.LookupJoin join -> createJoin(join, input.getStageIndex(), scope, output);
            case PhysicalOperator.TileSort sort -> createTileSort(sort, input.getStageIndex(), scope, output);
        };
    }

    private Operator createJoin(
            PhysicalOperator.LookupJoin join, int stageIndex, ExpressionScope input, ExpressionScope output) {
        String name = join.table().name();
        ReferenceRows rows = Objects.requireNonNull(referenceRows.get(name), "referenceRows has no table " + name);
        return FilterOperator.ofJoin(
                join,
                () -> rows.getVersion(stages.getStage(stageIndex).getStep().getVersionNanos()),
                input,
                output);
    }

    /** Adds the columns of {@code join} to {@code scope}. The operator that would remove rows gets no input. */
    private void bindJoinedColumns(PhysicalOperator.LookupJoin join, int stageIndex, ExpressionScope scope) {
        createJoin(join, stageIndex, scope, scope.deriveScope(scope));
    }

    /** A key keeps the cluster that it had when it first occurred. After a change of a table, that only shortens runs. */
    private @Nullable KeyClusters createClusters(PhysicalOperator.@Nullable MergeOrder order, int stageIndex) {
        return order == null || order.clusters() == null
                ? null
                : new KeyClusters(
                        order.keys(), order.clusters(), (join, scope) -> bindJoinedColumns(join, stageIndex, scope));
    }

    /** The joins after the sort use its copies of the joined columns. */
    private Operator createTileSort(
            PhysicalOperator.TileSort plan, int stageIndex, ExpressionScope input, ExpressionScope output) {
        plan.keys().joins().forEach(join -> bindJoinedColumns(join, stageIndex, input));
        Operator sort = new TileSortOperator(plan, input, output);
        for (PhysicalOperator.LookupJoin join : plan.keys().joins()) {
            RowPipeline.listColumns(join).forEach(column -> output.defineColumn(column, sort.bindOutput(column)));
        }
        return sort;
    }

    private Operator addStatefulNode(
            String nodeId, PhysicalOperator.Stateful operator, NodeOutput input, BatchConsumer downstream) {
        StatefulNode predecessor = previous.statefulNodes().get(nodeId);
        StatefulNode stateful = predecessor != null && predecessor.tryReattach(operator, input, downstream, memory)
                ? predecessor
                : StatefulNode.create(
                        nodeId,
                        operator,
                        new OperatorLinks(input, downstream, memory.getPages().getStateStore()),
                        keys -> shareKeyTable(input, keys),
                        memory,
                        predecessor);
        if (operator instanceof PhysicalOperator.WindowMerge merge) {
            // A reattached operator's table stays available to later plans.
            shareKeyTable(input, merge.keys());
        }
        state.statefulNodes().put(nodeId, stateful);
        stages.getStage(input.getStageIndex()).addStatefulNode(stateful);
        return stateful;
    }

    private RowChannel shareChannel(PhysicalOperator.Exchange exchange, NodeOutput input, List<Integer> queryIds) {
        StageLink inputLink = shareLink(input, input, queryIds);
        ExchangeInput shared = exchangeInputs.computeIfAbsent(
                input, _ -> new ExchangeInput(input.getScope(), inputLink, location.taskCount()));
        // With one task, all routings select the same rows.
        Object key = (location.taskCount() == 1 && exchange.slicing() == null
                        ? new PhysicalOperator.Exchange(new Routing.ToSingle(0), exchange.order())
                        : exchange)
                .createChannelKey(input);
        StageLink link = shareLink(key, input, queryIds);
        return channelsByKey.computeIfAbsent(
                key, _ -> new RowChannel(exchange.routing(), shared, link, location.taskIndex()));
    }

    /** Returns the link of the channel {@code key}, which from now on also attributes its failures to {@code queryIds}. */
    private StageLink shareLink(Object key, NodeOutput input, List<Integer> queryIds) {
        BoundedLink link = linksByKey.computeIfAbsent(
                key,
                _ -> new BoundedLink(
                        stages.getStage(input.getStageIndex()),
                        new OperatorGuard(new ArrayList<>(), timer),
                        memory.getWorkerLimitBytes()));
        link.addQueries(queryIds);
        return link;
    }

    private SharedKeyTable shareKeyTable(NodeOutput input, List<NamedExpression> keys) {
        var id = new GraphState.StageKeys(
                input.getStageIndex(),
                keys.stream().map(NamedExpression::toReference).toList());
        SharedKeyTable inherited = previous.keyTables().get(id);
        return state.keyTables().computeIfAbsent(id, _ -> inherited != null ? inherited : new SharedKeyTable(keys));
    }
}
