package io.bullpen.dataflow.graph;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.exchange.Router;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowSelector;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the outputs of a graph under construction that can use the same encoder, router or {@link SharedRecords}. */
final class OutputSharing {
    private final Map<String, SourceRows> filterInputsByNodeId = new HashMap<>();
    private final Map<Layout, SharedRecords> recordsByLayout = new HashMap<>();

    /** OVER calls that differ only in their start yield the same vector in most batches, so they have one name here. */
    private final Map<Expression, Expression> canonicalColumns = new HashMap<>();

    /** Queries run one after another, so they share these objects, which then stay in the cache. */
    private final Map<Encoding, RowEncoder> encoders = new HashMap<>();

    private final Map<Routing, Router> routers = new HashMap<>();

    private record Encoding(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {}

    private record SourceRows(ExpressionScope scope, Supplier<int[]> selectedRows) {}

    /** Everything that determines the bytes of a row of {@code scope}. */
    private record Layout(
            ExpressionScope scope,
            List<Expression> keys,
            List<Expression> columns,
            List<Column> schema,
            DataFormat format) {}

    private record Computation(
            AggregateFunction function, @Nullable Expression argument, Frame frame) {}

    /** Takes note of a node, before any of its consumers. */
    void addOperator(PhysicalNode node, NodeOutput input, Operator operator) {
        if (operator instanceof FilterOperator filter) {
            filterInputsByNodeId.put(node.id(), new SourceRows(input.getScope(), filter::getSelectedRows));
        } else if (node.operator() instanceof PhysicalOperator.Over over) {
            Map<Computation, Expression> firstColumns = new HashMap<>();
            for (PhysicalOperator.StartedCall started : over.calls()) {
                AggregateCall call = started.call().aggregate();
                var computation = new Computation(
                        call.function(), call.argument(), started.call().frame());
                canonicalColumns.put(
                        call.toReference(), firstColumns.computeIfAbsent(computation, _ -> call.toReference()));
            }
        }
    }

    /** Returns null if {@code plan} computes a column, which would then be evaluated for rows that no query selects. */
    SharedRecords.@Nullable View findView(PhysicalNode node, NodeOutput input, PhysicalOperator.Output plan) {
        if (Stream.concat(plan.keys().stream(), plan.columns().stream()).anyMatch(Call.class::isInstance)) {
            return null;
        }
        SourceRows rows = filterInputsByNodeId.getOrDefault(
                node.inputId(), new SourceRows(input.getScope(), RowSelector.Selection::listAllRows));
        StandingQuery query = plan.query();
        var layout = new Layout(
                rows.scope(),
                plan.keys(),
                Expressions.substituteAll(plan.columns(), canonicalColumns),
                query.plan().columns(),
                query.format());
        return recordsByLayout
                .computeIfAbsent(layout, _ -> new SharedRecords(plan, rows.scope(), getEncoder(plan)))
                .createView(plan, rows.selectedRows());
    }

    RowEncoder getEncoder(PhysicalOperator.Output plan) {
        var encoding = new Encoding(
                plan.query().format(),
                plan.query().plan().columns(),
                plan.keys().stream().map(Expression::type).toList());
        return encoders.computeIfAbsent(
                encoding, _ -> RowEncoder.create(encoding.format(), encoding.columns(), encoding.keyTypes()));
    }

    Router getRouter(Routing routing) {
        return routers.computeIfAbsent(routing, Router::new);
    }
}
