package io.bullpen.session.index;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.session.fanout.ConflatedRows;
import io.bullpen.session.fanout.SubscriptionFilter;
import io.bullpen.session.fanout.SubscriptionRows;
import io.bullpen.session.fanout.Subscriptions;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a subscription to an index: the query's columns, the kind of event, and the position. */
public final class IndexSubscription implements ResultCursor<List<@Nullable Object>> {
    private static final String EVENT_COLUMN = "bullpen_event";

    private final Indexes indexes;
    private final IndexEntry index;
    private final SubscriptionFilter filter;
    private final ResultCursor<List<@Nullable Object>> updates;
    private final String updatePosition;
    private @Nullable IndexRows snapshot;

    /** What a statement asks for. {@code conflationNanos} is 0 for every row. */
    public record Request(Indexes indexes, IndexEntry index, SubscriptionFilter filter, long conflationNanos) {
        /** Opens the current rows that satisfy {@code predicate}, followed by the {@code results} after them. */
        public IndexSubscription openSnapshot(Subscriptions results, @Nullable Expression predicate)
                throws InterruptedException {
            IndexRows snapshot = IndexRows.openRows(indexes, index, filter.columns(), predicate);
            try {
                return new IndexSubscription(this, snapshot, results.openAtOffsets(snapshot.getOffsets()));
            } catch (InterruptedException | RuntimeException failure) {
                snapshot.close();
                throw failure;
            }
        }

        public IndexSubscription openUpdates(SubscriptionRows results) {
            return new IndexSubscription(this, null, results);
        }
    }

    private IndexSubscription(Request request, @Nullable IndexRows snapshot, SubscriptionRows results) {
        this.indexes = request.indexes();
        this.index = request.index();
        this.filter = request.filter();
        this.snapshot = snapshot;
        this.updatePosition = results.formatPosition();
        List<String> names = filter.columns().stream().map(Column::name).toList();
        this.updates = request.conflationNanos() == 0
                ? results
                : new ConflatedRows(
                        results,
                        index.keyColumns().stream().mapToInt(names::indexOf).toArray(),
                        request.conflationNanos(),
                        snapshot != null,
                        indexes.getFeeds().getBudget());
    }

    /** Every result column is NULL in the row that ends a snapshot. */
    public static List<Column> listColumns(List<Column> resultColumns) {
        List<Column> nullable = resultColumns.stream()
                .map(column -> new Column(column.name(), column.type(), true))
                .toList();
        return Subscriptions.listColumns(Subscriptions.appendTextColumn(nullable, EVENT_COLUMN));
    }

    /** Throws if a key could enter or leave the rows that satisfy {@code predicate}, which a client would not be told. */
    public static void checkFilter(IndexEntry index, Expression predicate) {
        for (ColumnReference column : Expressions.collectColumns(predicate)) {
            if (!index.keyColumns().contains(column.name())) {
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the filter names \"%s\", which is no key column of index \"%s\"; filter in the client, or subscribe to query \"%s\""
                                .formatted(column.name(), index.name(), index.query()));
            }
        }
    }

    /** Returns the position before the first row. */
    public String getStartPosition() {
        return snapshot == null ? updatePosition : Statement.Subscribe.SNAPSHOT;
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        if (snapshot != null) {
            return readSnapshot(snapshot);
        }
        List<List<@Nullable Object>> rows = updates.readBatch();
        IndexEntry current =
                indexes.getFeeds().getControl().getCatalog().indexes().get(index.name());
        if (current == null || current.id() != index.id()) {
            throw new QueryException(
                    SqlState.UNDEFINED_OBJECT, "index \"%s\" has been dropped".formatted(index.name()));
        }
        rows.forEach(row -> row.add(row.size() - 1, "update"));
        return rows;
    }

    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
        updates.close();
    }

    private List<List<@Nullable Object>> readSnapshot(IndexRows rows) throws InterruptedException {
        for (var batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
            List<List<@Nullable Object>> accepted = filter.filterRows(batch);
            if (!accepted.isEmpty()) {
                return accepted.stream()
                        .map(row -> appendEvent(row, "snapshot", Statement.Subscribe.SNAPSHOT))
                        .toList();
            }
        }
        snapshot = null;
        return List.of(appendEvent(Collections.nCopies(filter.columns().size(), null), "snapshot_end", updatePosition));
    }

    private static List<@Nullable Object> appendEvent(List<@Nullable Object> values, String event, String position) {
        List<@Nullable Object> row = new ArrayList<>(values.size() + 2);
        row.addAll(values);
        row.add(event);
        row.add(position);
        return row;
    }
}
