package io.bullpen.dataflow.graph.output;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.exchange.Router;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.OverOperator;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the outputs of a graph under construction that can use the same encoder, router or {@link SharedPrefixes}. */
public final class OutputSharing {
    private final Map<ExpressionScope, Ancestor> ancestors = new HashMap<>();
    private final Map<Layout, SharedPrefixes> prefixesByLayout = new HashMap<>();

    /** Queries run one after another, so they share these objects, which then stay in the cache. */
    private final Map<Encoding, RowEncoder> encoders = new HashMap<>();

    private final Map<Routing, Router> routers = new HashMap<>();

    private record Encoding(DataFormat format, int schemaId, List<Column> columns, List<SqlType> keyTypes) {}

    /**
     * The batch of which a node's batch is a subset.
     *
     * @param rows supplies the index in {@code scope} of each of the node's rows; null if the node has all of them
     * @param addedColumns the names of the node's columns that do not come from {@code scope}
     */
    private record Ancestor(ExpressionScope scope, @Nullable Supplier<int[]> rows, List<String> addedColumns) {
        Ancestor addColumns(Stream<String> names) {
            return new Ancestor(
                    scope, rows, Stream.concat(addedColumns.stream(), names).toList());
        }

        /** {@code originRows} is the {@code rows} of the origin of {@code selectedScope}. */
        Ancestor selectRows(@Nullable Supplier<int[]> originRows, ExpressionScope selectedScope) {
            Supplier<int[]> selection = selectedScope.getOrigin()::readRows;
            return new Ancestor(
                    scope,
                    originRows == null ? selection : composeSelections(originRows, selection, selectedScope),
                    addedColumns);
        }

        boolean providesColumn(Expression expression) {
            return expression instanceof ColumnReference column && !addedColumns.contains(column.name());
        }
    }

    /** Everything that determines the prefix of a row of {@code scope}. */
    private record Layout(
            ExpressionScope scope,
            List<Expression> keys,
            List<Expression> columns,
            List<Column> schema,
            DataFormat format) {}

    /** Takes note of a node, before any of its consumers. */
    public void addOperator(PhysicalNode node, NodeOutput input, Operator operator, NodeOutput output) {
        Ancestor ancestor = getAncestor(input.getScope());
        if (operator instanceof FilterOperator) {
            Ancestor selected = ancestor.selectRows(
                    getAncestor(output.getScope().getOriginScope()).rows(), output.getScope());
            ancestors.put(
                    output.getScope(),
                    node.operator() instanceof PhysicalOperator.LookupJoin plan
                            ? selected.addColumns(plan.columnNames().stream())
                            : selected);
        } else if (operator instanceof OverOperator over
                && over.preservesBatches()
                && node.operator() instanceof PhysicalOperator.Over plan) {
            Stream<String> names = plan.calls().stream()
                    .map(started -> started.call().aggregate().name());
            ancestors.put(output.getScope(), ancestor.addColumns(names));
        }
    }

    /** Returns null if the key or the first column of {@code plan} is computed after the ancestor of its rows. */
    public SharedPrefixes.@Nullable View findView(NodeOutput input, PhysicalOperator.Output plan) {
        Ancestor ancestor = getAncestor(input.getScope());
        int columnCount = (int)
                plan.columns().stream().takeWhile(ancestor::providesColumn).count();
        if (columnCount == 0 || !plan.keys().stream().allMatch(ancestor::providesColumn)) {
            return null;
        }
        var layout = new Layout(
                ancestor.scope(),
                plan.keys(),
                plan.columns().subList(0, columnCount),
                plan.query().plan().columns().subList(0, columnCount),
                plan.query().format());
        SharedPrefixes prefixes = prefixesByLayout.computeIfAbsent(
                layout, _ -> new SharedPrefixes(plan, columnCount, ancestor.scope(), getEncoder(plan)));
        Supplier<int[]> rows = Objects.requireNonNullElse(ancestor.rows(), RowMask::listAllRows);
        return prefixes.new View(plan, input.getScope(), getEncoder(plan), rows);
    }

    RowEncoder getEncoder(PhysicalOperator.Output plan) {
        var encoding = new Encoding(
                plan.query().format(),
                plan.query().schemaId(),
                plan.query().plan().columns(),
                plan.keys().stream().map(Expression::type).toList());
        return encoders.computeIfAbsent(
                encoding,
                _ -> RowEncoder.create(
                        encoding.format(), encoding.schemaId(), encoding.columns(), encoding.keyTypes()));
    }

    Router getRouter(Routing routing) {
        return routers.computeIfAbsent(routing, Router::new);
    }

    private Ancestor getAncestor(ExpressionScope scope) {
        return ancestors.getOrDefault(scope, new Ancestor(scope, null, List.of()));
    }

    private static Supplier<int[]> composeSelections(
            Supplier<int[]> first, Supplier<int[]> second, ExpressionScope selectedScope) {
        Supplier<int[]> buffer = selectedScope.getBorrower().bindIndexArray();
        return selectedScope.cachePerBatch(() -> {
            int[] firstRows = first.get();
            int[] secondRows = second.get();
            int[] composed = buffer.get();
            for (int row = 0; row < selectedScope.getRowCount(); row++) {
                composed[row] = firstRows[secondRows[row]];
            }
            return composed;
        });
    }
}
