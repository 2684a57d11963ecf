package io.bullpen.session.select;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.select.RowComparator.KeyedRow;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies {@code DISTINCT ON}. It retains one row per key: the first in the order, and among equals the first read. */
final class FirstRows implements ResultCursor<List<@Nullable Object>> {
    private static final int MAX_KEY_COUNT = 100_000;

    private final WindowTopNNode node;
    private final List<Column> columns;
    private final ResultCursor<List<@Nullable Object>> source;
    private final MemoryCharge memory;
    private @Nullable Queue<KeyedRow> firstRows;

    FirstRows(
            WindowTopNNode node,
            List<Column> columns,
            ResultCursor<List<@Nullable Object>> source,
            LongConsumer reservation) {
        this.memory = new MemoryCharge(QueryPreview.MAX_MEBIBYTES, "the rows of DISTINCT ON", reservation);
        this.node = node;
        this.columns = columns;
        this.source = source;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        if (firstRows == null) {
            firstRows = selectFirstRows();
        }
        return ResultCursor.takeBatch(firstRows).stream().map(KeyedRow::values).toList();
    }

    private Queue<KeyedRow> selectFirstRows() throws InterruptedException {
        RowComparator order = new RowComparator(node.order());
        Map<List<@Nullable Object>, KeyedRow> rowsByKey = new LinkedHashMap<>();
        for (var batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
            ResultTable table = new ResultTable(columns, batch);
            List<List<@Nullable Object>> keys = RowEvaluator.evaluateRows(table, node.keys());
            List<KeyedRow> rows = order.computeKeys(table);
            for (int index = 0; index < rows.size(); index++) {
                KeyedRow row = rows.get(index);
                KeyedRow previous = rowsByKey.get(keys.get(index));
                if (previous == null || order.compare(row, previous) < 0) {
                    memory.addBytes(row.estimateBytes()
                            + (previous == null
                                    ? MemoryCharge.estimateBytes(keys.get(index))
                                    : -previous.estimateBytes()));
                    rowsByKey.put(keys.get(index), row);
                }
            }
            if (rowsByKey.size() > MAX_KEY_COUNT) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "DISTINCT ON has more than %d keys; add a filter".formatted(MAX_KEY_COUNT));
            }
        }
        return new ArrayDeque<>(rowsByKey.values());
    }

    @Override
    public void close() {
        source.close();
    }
}
