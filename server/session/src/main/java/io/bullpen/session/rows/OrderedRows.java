package io.bullpen.session.rows;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.session.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.BoundedQuery;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies {@code ORDER BY}, {@code OFFSET} and {@code LIMIT}. A sort retains only the rows that can be in the result. */
public final class OrderedRows implements ResultCursor<List<@Nullable Object>> {
    private static final int MAX_SORTED_ROWS = 100_000;

    private final BoundedQuery query;
    private final ResultCursor<List<@Nullable Object>> source;
    private final long endIndex;
    private long nextIndex;

    private record KeyedRow(List<@Nullable Object> key, List<@Nullable Object> values) {}

    public OrderedRows(BoundedQuery query, ResultCursor<List<@Nullable Object>> source) {
        this.query = query;
        this.source = source;
        this.endIndex = query.offset()
                + Math.min(Objects.requireNonNullElse(query.limit(), Long.MAX_VALUE), Long.MAX_VALUE - query.offset());
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (nextIndex < endIndex) {
            List<List<@Nullable Object>> batch = query.order().isEmpty() ? source.readBatch() : sortRemainingRows();
            int first = Math.clamp(query.offset() - nextIndex, 0, batch.size());
            int end = Math.clamp(endIndex - nextIndex, 0, batch.size());
            nextIndex += batch.size();
            if (batch.isEmpty() || first < end) {
                return batch.subList(first, end).stream()
                        .map(row -> row.subList(0, query.columns().size()))
                        .toList();
            }
        }
        return List.of();
    }

    @Override
    public void close() {
        source.close();
    }

    private List<List<@Nullable Object>> sortRemainingRows() throws InterruptedException {
        List<Expression> terms = query.order().stream().map(SortKey::expression).toList();
        List<KeyedRow> rows = new ArrayList<>();
        for (var batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
            if (rows.size() > MAX_SORTED_ROWS) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "ORDER BY has more than %d rows; add a filter or a lower LIMIT".formatted(MAX_SORTED_ROWS));
            }
            List<List<@Nullable Object>> keys =
                    RowEvaluator.evaluateRows(new ResultTable(query.plan().columns(), batch), terms);
            for (int index = 0; index < batch.size(); index++) {
                rows.add(new KeyedRow(keys.get(index), batch.get(index)));
            }
            rows.sort(this::compareRows);
            rows.subList(Math.clamp(endIndex, 0, rows.size()), rows.size()).clear();
        }
        return rows.stream().map(KeyedRow::values).toList();
    }

    private int compareRows(KeyedRow left, KeyedRow right) {
        int result = 0;
        for (int index = 0; result == 0 && index < query.order().size(); index++) {
            SortKey key = query.order().get(index);
            Comparator<Object> ascending = OrderedRows::compareValues;
            Comparator<Object> order = key.descending() ? ascending.reversed() : ascending;
            result = (key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order))
                    .compare(left.key().get(index), right.key().get(index));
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
