package io.bullpen.dataflow.graph;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.exchange.Router;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowSelector;
import io.bullpen.runtime.over.OverOperator;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.LookupJoinOperator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the outputs of a graph under construction that can use the same encoder, router or {@link SharedPrefixes}. */
final class OutputSharing {
    private final Map<NodeOutput, Origin> origins = new HashMap<>();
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
    private record Origin(ExpressionScope scope, @Nullable Supplier<int[]> rows, List<String> addedColumns) {
        Origin addColumns(Stream<String> names) {
            return new Origin(
                    scope, rows, Stream.concat(addedColumns.stream(), names).toList());
        }

        Origin selectRows(Supplier<int[]> selection, ExpressionScope selectedScope) {
            return new Origin(
                    scope, rows == null ? selection : composeSelections(rows, selection, selectedScope), addedColumns);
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
    void addOperator(PhysicalNode node, NodeOutput input, Operator operator, NodeOutput output) {
        Origin origin = getOrigin(input);
        if (operator instanceof FilterOperator filter) {
            origins.put(output, origin.selectRows(filter::getSelectedRows, output.getScope()));
        } else if (operator instanceof LookupJoinOperator join
                && node.operator() instanceof PhysicalOperator.LookupJoin plan) {
            Origin matched = origin.selectRows(join::getSelectedRows, output.getScope());
            origins.put(output, matched.addColumns(plan.columnNames().stream()));
        } else if (operator instanceof OverOperator over
                && over.preservesBatches()
                && node.operator() instanceof PhysicalOperator.Over plan) {
            Stream<String> names = plan.calls().stream()
                    .map(started -> started.call().aggregate().name());
            origins.put(output, origin.addColumns(names));
        }
    }

    /** Returns null if the key or the first column of {@code plan} is computed after the origin of its rows. */
    SharedPrefixes.@Nullable View findView(NodeOutput input, PhysicalOperator.Output plan) {
        Origin origin = getOrigin(input);
        int columnCount =
                (int) plan.columns().stream().takeWhile(origin::providesColumn).count();
        if (columnCount == 0 || !plan.keys().stream().allMatch(origin::providesColumn)) {
            return null;
        }
        var layout = new Layout(
                origin.scope(),
                plan.keys(),
                plan.columns().subList(0, columnCount),
                plan.query().plan().columns().subList(0, columnCount),
                plan.query().format());
        SharedPrefixes prefixes = prefixesByLayout.computeIfAbsent(
                layout, _ -> new SharedPrefixes(plan, columnCount, origin.scope(), getEncoder(plan)));
        Supplier<int[]> rows = Objects.requireNonNullElse(origin.rows(), RowSelector.Selection::listAllRows);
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

    private Origin getOrigin(NodeOutput input) {
        return origins.getOrDefault(input, new Origin(input.getScope(), null, List.of()));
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
