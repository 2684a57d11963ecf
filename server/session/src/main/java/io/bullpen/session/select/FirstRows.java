package io.bullpen.session.select;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.session.select.RowComparator.KeyedRow;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies {@code DISTINCT ON}. It retains one row per key: the first in the order, and among equals the first read. */
final class FirstRows implements ResultCursor<List<@Nullable Object>> {
    private static final int MAX_KEY_COUNT = 100_000;

    private final WindowTopNNode node;
    private final List<Column> columns;
    private final ResultCursor<List<@Nullable Object>> source;

    FirstRows(WindowTopNNode node, List<Column> columns, ResultCursor<List<@Nullable Object>> source) {
        this.node = node;
        this.columns = columns;
        this.source = source;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        RowComparator order = new RowComparator(node.order());
        Map<List<@Nullable Object>, KeyedRow> rowsByKey = new LinkedHashMap<>();
        for (var batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
            ResultTable table = new ResultTable(columns, batch);
            List<List<@Nullable Object>> keys = RowEvaluator.evaluateRows(table, node.keys());
            List<KeyedRow> rows = order.computeKeys(table);
            for (int index = 0; index < rows.size(); index++) {
                rowsByKey.merge(keys.get(index), rows.get(index), BinaryOperator.minBy(order));
            }
            if (rowsByKey.size() > MAX_KEY_COUNT) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "DISTINCT ON has more than %d keys; add a filter".formatted(MAX_KEY_COUNT));
            }
        }
        return rowsByKey.values().stream().map(KeyedRow::values).toList();
    }

    @Override
    public void close() {
        source.close();
    }
}
