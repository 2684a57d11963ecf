package io.bullpen.session.index;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.plan.expression.Expression;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ValueConstraint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rows of an index as they were at one position, with the given columns of its query. It holds their memory until it is closed. */
public final class IndexRows implements ResultCursor<List<@Nullable Object>> {
    /** How long a read waits for an index that is behind. */
    static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

    private final ReadBudget budget;
    private final int columnCount;
    private final int[] mapping;
    private final long[] offsets;
    private IndexTable.@Nullable View view;
    private int nextIndex;

    private IndexRows(IndexTable.View view, List<Column> columns, ReadBudget budget) {
        this.view = view;
        this.budget = budget;
        this.columnCount = columns.size();
        this.mapping = view.layout().mapColumns(columns);
        this.offsets = view.offsets();
    }

    /** Opens the rows of {@code index} that may satisfy {@code predicate}. Those are all rows unless it lists the values of each key column. */
    public static IndexRows openRows(
            Indexes indexes, IndexEntry index, List<Column> columns, @Nullable Expression predicate)
            throws InterruptedException {
        return openKeys(indexes, index, columns, predicate == null ? null : listKeys(index, predicate));
    }

    /** Opens the rows that have {@code keys}, or all rows if that is null. */
    static IndexRows openKeys(Indexes indexes, IndexEntry index, List<Column> columns, @Nullable List<byte[]> keys)
            throws InterruptedException {
        IndexTable.View view =
                indexes.getFollower(index).awaitCurrentTable(CATCH_UP_TIMEOUT).shareRows(keys);
        ReadBudget budget = indexes.getFeeds().getBudget();
        try {
            budget.reserveBytes(estimateBytes(view));
        } catch (QueryException refusal) {
            view.close();
            throw refusal;
        }
        return new IndexRows(view, columns, budget);
    }

    /** Returns each combination of one of the {@code values} of each key column, as {@link RowLayout#encodeKey} encodes it. */
    static List<byte[]> combineKeys(List<? extends Collection<Object>> values) {
        List<byte[]> keys = new ArrayList<>();
        addKeys(values, new ArrayList<>(values.size()), keys);
        return keys;
    }

    /** Returns the offsets of the result topic that the rows reflect. */
    public long[] getOffsets() {
        return offsets;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (nextIndex > 0) {
            ResultCursor.yieldThread();
        }
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long byteCount = 0;
        while (view != null && nextIndex < view.rows().size() && rows.size() < BATCH_SIZE && byteCount < BATCH_BYTES) {
            rows.add(view.layout().decodeRow(view.rows().get(nextIndex++), mapping, columnCount));
            byteCount += MemoryCharge.estimateBytes(rows.getLast());
        }
        if (rows.isEmpty()) {
            close();
        }
        return rows;
    }

    @Override
    public void close() {
        if (view != null) {
            budget.releaseBytes(estimateBytes(view));
            view.close();
            view = null;
        }
    }

    /** Counts the rows, and one batch of boxed rows, which are several times as large. */
    private static long estimateBytes(IndexTable.View view) {
        return view.byteCount() + Math.min(BATCH_BYTES, 8 * view.byteCount());
    }

    private static @Nullable List<byte[]> listKeys(IndexEntry index, Expression predicate) {
        List<Set<Object>> values = ValueConstraint.listKeyValues(index.keyColumns(), predicate);
        return values == null ? null : combineKeys(values);
    }

    private static void addKeys(List<? extends Collection<Object>> values, List<Object> prefix, List<byte[]> keys) {
        if (prefix.size() == values.size()) {
            keys.add(RowLayout.encodeKey(prefix));
            return;
        }
        for (Object value : values.get(prefix.size())) {
            prefix.add(value);
            addKeys(values, prefix, keys);
            prefix.removeLast();
        }
    }
}
