package io.bullpen.session.select;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.select.RowComparator.KeyedRow;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies {@code ORDER BY}, {@code OFFSET} and {@code LIMIT}. A sort retains only the rows that can be in the result. */
public final class OrderedRows implements ResultCursor<List<@Nullable Object>> {
    private static final int MAX_SORTED_ROWS = 100_000;

    private final BoundedQuery query;
    private final ResultCursor<List<@Nullable Object>> source;
    private final long endIndex;
    private final MemoryCharge memory;
    private @Nullable Queue<KeyedRow> sortedRows;
    private long nextIndex;

    public OrderedRows(BoundedQuery query, ResultCursor<List<@Nullable Object>> source, LongConsumer reservation) {
        this.memory = new MemoryCharge(QueryPreview.MAX_MEBIBYTES, "the rows of ORDER BY", reservation);
        this.query = query;
        this.source = source;
        this.endIndex = addSaturated(query.offset(), Objects.requireNonNullElse(query.limit(), Long.MAX_VALUE));
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (nextIndex < endIndex) {
            List<List<@Nullable Object>> batch = query.order().isEmpty() ? source.readBatch() : takeSortedRows();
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

    private List<List<@Nullable Object>> takeSortedRows() throws InterruptedException {
        if (sortedRows == null) {
            sortedRows = new ArrayDeque<>(sortRemainingRows());
        }
        return ResultCursor.takeBatch(sortedRows).stream().map(KeyedRow::values).toList();
    }

    private List<KeyedRow> sortRemainingRows() throws InterruptedException {
        RowComparator order = new RowComparator(query.order());
        List<KeyedRow> rows = new ArrayList<>();
        for (var batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
            if (rows.size() > MAX_SORTED_ROWS) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "ORDER BY has more than %d rows; add a filter or a lower LIMIT".formatted(MAX_SORTED_ROWS));
            }
            List<KeyedRow> addedRows =
                    order.computeKeys(new ResultTable(query.plan().columns(), batch));
            rows.addAll(addedRows);
            rows.sort(order);
            List<KeyedRow> excessRows = rows.subList(Math.clamp(endIndex, 0, rows.size()), rows.size());
            memory.addBytes(estimateBytes(addedRows) - estimateBytes(excessRows));
            excessRows.clear();
        }
        return rows;
    }

    private static long estimateBytes(List<KeyedRow> rows) {
        return rows.stream().mapToLong(KeyedRow::estimateBytes).sum();
    }
}
