package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.output.DownstreamQueries;
import io.bullpen.dataflow.graph.output.OutputCollector;
import io.bullpen.dataflow.graph.state.GraphMemory;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.KeyClusters;
import io.bullpen.exchange.TileSortOperator;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.keyed.WholeKeyOperator;
import io.bullpen.runtime.over.FrameGroup;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.RowNumberOperator;
import io.bullpen.runtime.stateless.TableJoinOperator;
import io.bullpen.runtime.window.PaneAggregateOperator;
import io.bullpen.runtime.window.RankFilter;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the operators of one graph, with the tables that they share and the state that they inherit. */
final class OperatorFactory {
    private final Map<String, ReferenceRows> referenceRows;
    private final ExchangeBuilder exchanges;
    private final GraphMemory memory;
    private final DownstreamQueries queries;
    private final GraphState state = GraphState.createEmpty();

    /** Is cleared after the build, because the operators refer to this factory. */
    private GraphState previous;

    OperatorFactory(
            Map<String, ReferenceRows> referenceRows,
            ExchangeBuilder exchanges,
            GraphMemory memory,
            DownstreamQueries queries,
            GraphState previous) {
        this.referenceRows = referenceRows;
        this.exchanges = exchanges;
        this.memory = memory;
        this.queries = queries;
        this.previous = previous;
    }

    /** Returns an operator whose {@code input} and {@code downstream} belong to {@code fragment}. */
    Operator createOperator(PhysicalNode node, Fragment fragment, NodeOutput input, ExpressionScope downstream) {
        ExpressionScope scope = input.getScope();
        return switch (node.operator()) {
            case PhysicalOperator.RowWise plan -> createFilter(node, plan, fragment, input, downstream);
            case PhysicalOperator.TableJoin join ->
                new TableJoinOperator(
                        join,
                        bindVersions(
                                join.search().table(), fragment.getStages().getStage(input.getStageIndex()), input),
                        scope,
                        downstream);
            case PhysicalOperator.RowNumber numbering -> new RowNumberOperator(numbering, scope, downstream);
            case PhysicalOperator.PaneAggregate pane ->
                new PaneAggregateOperator(pane, shareKeyTable(input, pane.keys()), scope, downstream);
            case PhysicalOperator.Exchange _ ->
                createExchange(node, input, new ExchangeBuilder.Ends(fragment, fragment, fragment), downstream);
            case PhysicalOperator.Stateful stateful -> addStatefulNode(node, stateful, fragment, input, downstream);
            case PhysicalOperator.Scan _, PhysicalOperator.Union _, PhysicalOperator.Output _ ->
                throw new IllegalArgumentException("node " + node.id() + " has no operator");
        };
    }

    ExchangeOperator createExchange(
            PhysicalNode node, NodeOutput input, ExchangeBuilder.Ends ends, BatchConsumer downstream) {
        var plan = (PhysicalOperator.Exchange) node.operator();
        return exchanges.createExchange(
                plan,
                queries.listQueryIds(node),
                input,
                ends,
                () -> createClusters(plan.order(), ends.sorter().getStages().getStage(input.getStageIndex() + 1)),
                downstream);
    }

    /** Returns the node that has the state of {@code frames}, whose operators are like {@code plan} and have {@code memberIds}. */
    StatefulNode addGroupNode(
            PhysicalOperator.Over plan,
            List<String> memberIds,
            FrameGroup frames,
            Fragment fragment,
            NodeOutput input) {
        StatefulNode predecessor = previous.statefulNodes().get(plan.groupId());
        StatefulNode node = StatefulNode.ofGroup(plan, frames, input, memory, predecessor);
        memberIds.forEach(id -> state.groupIdsByNodeId().put(id, plan.groupId()));
        registerNode(node, fragment, input);
        return node;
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
            PhysicalNode node,
            PhysicalOperator.RowWise plan,
            Fragment fragment,
            NodeOutput input,
            ExpressionScope output) {
        ExpressionScope scope = input.getScope();
        OutputCollector errors = fragment.getOutputs();
        Stage stage = fragment.getStages().getStage(input.getStageIndex());
        return switch (plan) {
            case PhysicalOperator.Filter(Expression predicate) -> {
                // FALSE AND error is FALSE, so the conjuncts of a predicate that can fail are not applied in turn.
                boolean canFail = input.getLineage().canFail(predicate);
                yield FilterOperator.ofPredicates(
                        canFail ? List.of(predicate) : Expressions.splitConjuncts(predicate),
                        scope,
                        output,
                        queries.bindErrorListener(node, input, scope.getOriginScope(), canFail, errors));
            }
            case PhysicalOperator.ErrorFilter(List<Expression> checked) ->
                FilterOperator.ofErrorChecks(
                        checked,
                        scope,
                        output,
                        queries.bindErrorListener(node, input, scope.getOriginScope(), true, errors));
            case PhysicalOperator.RankFilter filter ->
                FilterOperator.ofRowFilter(new RankFilter(filter, scope.getOriginScope()), scope, output);
            case PhysicalOperator.LookupJoin join ->
                FilterOperator.ofJoin(join, bindVersions(join.table(), stage, input), scope, output);
            case PhysicalOperator.TileSort sort -> createTileSort(sort, stage, scope, output);
        };
    }

    private Operator createJoin(
            PhysicalOperator.LookupJoin join, Stage stage, ExpressionScope input, ExpressionScope output) {
        return FilterOperator.ofJoin(join, bindVersions(join.table(), stage), input, output);
    }

    /** A batch of revised rows names its version, and any other has that of the step. */
    private Supplier<ReferenceVersion> bindVersions(ReferenceTable table, Stage stage, NodeOutput input) {
        if (!input.getLineage().revised()) {
            return bindVersions(table, stage);
        }
        ReferenceRows rows = findReferenceRows(table);
        ColumnReader times = input.getScope().getOriginScope().bind(LatestRows.VERSION_TIME);
        return () -> rows.getVersion(times.read().getWords()[0]);
    }

    private ReferenceRows findReferenceRows(ReferenceTable table) {
        return Objects.requireNonNull(referenceRows.get(table.name()), "referenceRows has no table " + table.name());
    }

    private Supplier<ReferenceVersion> bindVersions(ReferenceTable table, Stage stage) {
        ReferenceRows rows = findReferenceRows(table);
        return () -> rows.getVersion(stage.getStep().getVersionNanos());
    }

    /** Adds the columns of {@code join} to {@code scope}. The operator that would remove rows gets no input. */
    private void bindJoinedColumns(PhysicalOperator.LookupJoin join, Stage stage, ExpressionScope scope) {
        createJoin(join, stage, scope, scope.deriveScope(scope));
    }

    /** A key keeps the cluster that it had when it first occurred. After a change of a table, that only shortens runs. */
    private @Nullable KeyClusters createClusters(PhysicalOperator.@Nullable MergeOrder order, Stage stage) {
        return order == null || order.clusters() == null
                ? null
                : new KeyClusters(
                        order.keys(), order.clusters(), (join, scope) -> bindJoinedColumns(join, stage, scope));
    }

    /** The joins after the sort use its copies of the joined columns. */
    private Operator createTileSort(
            PhysicalOperator.TileSort plan, Stage stage, ExpressionScope input, ExpressionScope output) {
        plan.keys().joins().forEach(join -> bindJoinedColumns(join, stage, input));
        Operator sort = new TileSortOperator(plan, input, output);
        for (PhysicalOperator.LookupJoin join : plan.keys().joins()) {
            RowPipeline.listColumns(join).forEach(column -> output.defineColumn(column, sort.bindOutput(column)));
        }
        return sort;
    }

    private Operator addStatefulNode(
            PhysicalNode node,
            PhysicalOperator.Stateful operator,
            Fragment fragment,
            NodeOutput input,
            BatchConsumer downstream) {
        var context = new WholeKeyOperator.Context() {
            @Override
            public ReferenceRows getReferenceRows(ReferenceTable table) {
                return findReferenceRows(table);
            }

            @Override
            public RowErrorListener bindErrorListener(boolean canFail) {
                return queries.bindErrorListener(node, input, input.getScope(), canFail, fragment.getOutputs());
            }
        };
        StatefulNode predecessor = previous.statefulNodes().get(node.id());
        StatefulNode stateful =
                StatefulNode.create(node.id(), operator, input, downstream, context, memory, predecessor);
        registerNode(stateful, fragment, input);
        return stateful;
    }

    private void registerNode(StatefulNode node, Fragment fragment, NodeOutput input) {
        state.statefulNodes().put(node.getId(), node);
        fragment.getStages().getStage(input.getStageIndex()).addStatefulNode(node);
    }

    private SharedKeyTable shareKeyTable(NodeOutput input, List<NamedExpression> keys) {
        var id = new GraphState.StageKeys(
                input.getScope().getPool(),
                input.getStageIndex(),
                keys.stream().map(NamedExpression::toReference).toList());
        SharedKeyTable inherited = previous.keyTables().get(id);
        return state.keyTables().computeIfAbsent(id, _ -> inherited != null ? inherited : new SharedKeyTable(keys));
    }
}
