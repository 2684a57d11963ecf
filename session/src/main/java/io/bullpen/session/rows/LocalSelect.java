package io.bullpen.session.rows;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.QueryTranslator;
import io.bullpen.sql.SqlText;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} that the coordinator answers itself: filters and projections over a reference table or no table. */
public final class LocalSelect {
    private final Catalog catalog;
    private final BoundedQuery query;

    public LocalSelect(Catalog catalog, SqlText sql) {
        this.catalog = catalog;
        this.query = QueryTranslator.translateSelect(sql, CatalogLookup.listTables(catalog));
    }

    public List<Column> getColumns() {
        return query.plan().columns();
    }

    public List<List<@Nullable Object>> computeRows() {
        ResultTable result = evaluateNode(query.plan().root());
        List<List<@Nullable Object>> sortKeys = RowEvaluator.evaluateRows(
                result, query.order().stream().map(SortKey::expression).toList());
        return IntStream.range(0, sortKeys.size())
                .boxed()
                .sorted(Comparator.comparing(sortKeys::get, this::compareSortKeys))
                .skip(query.offset())
                .limit(Objects.requireNonNullElse(query.limit(), Long.MAX_VALUE))
                .map(result.rows()::get)
                .toList();
    }

    private ResultTable evaluateNode(LogicalNode node) {
        return switch (node) {
            case LogicalNode.Scan scan -> scanTable(scan.table().name());
            case LogicalNode.Filter filter -> RowEvaluator.filterRows(evaluateNode(filter.input()), filter.predicate());
            case LogicalNode.Project project -> projectRows(evaluateNode(project.input()), project.columns());
            default ->
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "joins, windows and aggregates need a standing query; write CREATE QUERY name AS SELECT ...");
        };
    }

    private ResultTable scanTable(String name) {
        if (name.equals(BoundedQuery.NO_TABLE)) {
            return RowEvaluator.SINGLE_ROW;
        }
        ReferenceEntry entry = catalog.references().get(name);
        if (entry == null) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "SELECT from stream \"%s\" needs a standing query; write CREATE QUERY name AS SELECT ..."
                            .formatted(name));
        }
        return new ResultTable(
                entry.table().columns(), TableVersion.ofNewest(entry).listRows());
    }

    private static ResultTable projectRows(ResultTable input, List<NamedExpression> columns) {
        return new ResultTable(
                columns.stream()
                        .map(column ->
                                new Column(column.name(), column.expression().type(), true))
                        .toList(),
                RowEvaluator.evaluateRows(
                        input, columns.stream().map(NamedExpression::expression).toList()));
    }

    private int compareSortKeys(List<@Nullable Object> left, List<@Nullable Object> right) {
        int result = 0;
        for (int index = 0; result == 0 && index < left.size(); index++) {
            SortKey key = query.order().get(index);
            Comparator<Object> ascending = LocalSelect::compareValues;
            Comparator<Object> order = key.descending() ? ascending.reversed() : ascending;
            result = (key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order))
                    .compare(left.get(index), right.get(index));
        }
        return result;
    }

    private static int compareValues(Object left, Object right) {
        return switch (left) {
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Long integer -> integer.compareTo((Long) right);
            case Double number -> number.compareTo((Double) right);
            case BigDecimal decimal -> decimal.compareTo((BigDecimal) right);
            default ->
                Arrays.compareUnsigned(
                        ((String) left).getBytes(StandardCharsets.UTF_8),
                        ((String) right).getBytes(StandardCharsets.UTF_8));
        };
    }
}
