package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SourceGap;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.Table;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows in a query's result topic. It fetches only when the client asks for more, so a slow client delays nobody. */
public final class CommittedRows implements ResultCursor<List<@Nullable Object>> {
    private static final String POSITION_COLUMN = "bullpen_position";
    private static final int MAX_OPEN_ATTEMPTS = 8;

    private interface Factory {
        CommittedRows createRows() throws InterruptedException;
    }

    private final TopicReader reader;
    private final ResultWriters writers;
    private final Function<ByteSlice, List<@Nullable Object>> decoder;
    /** Null unless the rows are a subscription's. */
    private final @Nullable ResumePositions positions;

    private int nextUncheckedId;
    private boolean hasFetched;

    private CommittedRows(TopicReader reader, ResultWriters writers, @Nullable ResumePositions positions) {
        this.nextUncheckedId = writers.control().getCatalog().nextId();
        StandingQuery query = writers.entry().query();
        this.reader = reader;
        this.writers = writers;
        Set<String> retypedColumns = query.format() == DataFormat.JSON ? writers.findRetypedColumns() : Set.of();
        this.decoder = retypedColumns.isEmpty()
                ? new ResultDecoder(listColumns(query), query.format())::decodeRow
                : new ConvertingDecoder(listColumns(query), retypedColumns)::decodeRow;
        this.positions = positions;
    }

    /** Opens the rows that the topic holds now. */
    public static CommittedRows openSnapshot(LogService log, ClusterControl control, QueryEntry entry)
            throws InterruptedException {
        return openFromEarliest(() -> createSnapshot(log, control, entry));
    }

    /** Opens the unbounded sequence of rows after {@code position}. */
    public static CommittedRows openSubscription(
            LogService log, ClusterControl control, QueryEntry entry, String position) throws InterruptedException {
        Factory factory = () -> createSubscription(log, control, entry, position);
        return position.equalsIgnoreCase("earliest") ? openFromEarliest(factory) : factory.createRows();
    }

    /** Retention can remove the oldest rows just after their offsets are listed. The statement then begins again. */
    private static CommittedRows openFromEarliest(Factory factory) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            CommittedRows rows = factory.createRows();
            Topic topic = rows.reader.getTopic();
            try {
                if (topic.offsets().stream().anyMatch(range -> range.start() < range.end())) {
                    rows.fetchRecords();
                }
                return rows;
            } catch (InterruptedException | RuntimeException failure) {
                rows.close();
                if (attempt == MAX_OPEN_ATTEMPTS || !(failure instanceof QueryException) || !topic.hasLostRecords()) {
                    throw failure;
                }
            }
        }
    }

    private static CommittedRows createSnapshot(LogService log, ClusterControl control, QueryEntry entry)
            throws InterruptedException {
        Topic topic = Topic.describeTopic(log, entry.topic());
        ResultWriters writers = new ResultWriters(control, entry, topic.id());
        writers.requireCompatible(true);
        return new CommittedRows(new TopicReader(topic, topic.offsets()), writers, null);
    }

    private static CommittedRows createSubscription(
            LogService log, ClusterControl control, QueryEntry entry, String position) throws InterruptedException {
        Topic topic = Topic.describeTopic(log, entry.topic());
        ResultWriters writers = new ResultWriters(control, entry, topic.id());
        int schemaVersion = writers.findIncompatibleId();
        // A position of this schema version proves that the incompatible writers have finished, also while no task
        // reports.
        if (schemaVersion != 0
                && !new ResumePositions(topic, schemaVersion, entry.firstVersionId()).hasCurrentPrefix(position)) {
            writers.requireCompatible(position.equalsIgnoreCase("earliest"));
            // Only offsets that are listed after that check follow all records of those writers.
            topic = Topic.describeTopic(log, entry.topic());
        }
        ResumePositions positions = new ResumePositions(topic, schemaVersion, entry.firstVersionId());
        List<OffsetRange> ranges = positions.resolveOffsets(position).stream()
                .map(offset -> new OffsetRange(offset, Long.MAX_VALUE))
                .toList();
        return new CommittedRows(new TopicReader(topic, ranges), writers, positions);
    }

    /** Returns the result columns. In JSON each can be NULL, because the rows of a replaced definition may lack it. */
    public static List<Column> listColumns(StandingQuery query) {
        return query.plan().columns().stream()
                .map(column -> new Column(
                        column.name(), column.type(), column.nullable() || query.format() == DataFormat.JSON))
                .toList();
    }

    /** Returns {@code resultColumns}, followed by the position under a name that none of them has. */
    public static List<Column> listSubscriptionColumns(List<Column> resultColumns) {
        List<String> names = resultColumns.stream().map(Column::name).toList();
        String name = POSITION_COLUMN;
        for (int suffix = 0; names.contains(name); suffix++) {
            name = POSITION_COLUMN + suffix;
        }
        return Stream.concat(resultColumns.stream(), Stream.of(new Column(name, SqlType.VARCHAR, false)))
                .toList();
    }

    /** Returns the tables, and the results of each query whose name no table has. */
    public static Collection<Table> listRelations(Catalog catalog) {
        Map<String, Table> relations = new TreeMap<>();
        for (QueryEntry entry : CatalogLookup.listCurrentQueries(catalog)) {
            StandingQuery query = entry.query();
            relations.put(query.name(), BoundedQuery.describeStoredRows(query.name(), listColumns(query)));
        }
        CatalogLookup.listTables(catalog).forEach(table -> relations.put(table.name(), table));
        return relations.values();
    }

    /** Returns the definitions that write the results of {@code entry}, or none if a gap has removed a replaced one from the catalog. */
    public static List<StandingQuery> listDefinitions(LogService log, Catalog catalog, QueryEntry entry)
            throws InterruptedException {
        List<QueryEntry> versions = QueryLineage.of(catalog, entry).versions();
        String topicId = catalog.gaps().isEmpty()
                ? ""
                : Topic.describeTopic(log, entry.topic()).id();
        // A single removed writer continues after its gap as a new version with the same definition. That version
        // stands for it even without output, and must be in the catalog or be the removed writer of the next gap.
        Set<Integer> resumedIds = Set.of();
        for (SourceGap gap : catalog.gaps()) {
            // One resumption records a gap for each of its streams.
            if (gap.resultOffsets().keySet().equals(resumedIds)) {
                continue;
            }
            List<Integer> removedIds = gap.removedWriters().stream()
                    .filter(writer -> writer.topicId().equals(topicId))
                    .map(SourceGap.RemovedWriter::queryId)
                    .toList();
            if (removedIds.size() > 1 || (!resumedIds.isEmpty() && !resumedIds.containsAll(removedIds))) {
                return List.of();
            }
            if (!removedIds.isEmpty()) {
                resumedIds = gap.resultOffsets().keySet();
            }
        }
        List<StandingQuery> definitions = new ArrayList<>();
        boolean hasResumedVersion = false;
        for (QueryEntry version : versions) {
            boolean isResumed = resumedIds.contains(version.query().id());
            hasResumedVersion |= isResumed;
            if (isResumed || version.hasOutput() || version.isCurrent()) {
                definitions.add(version.query());
            }
        }
        return hasResumedVersion || resumedIds.isEmpty() ? definitions : List.of();
    }

    /** Returns the position of a subscription after the rows that it has returned. */
    public String formatPosition() {
        return Objects.requireNonNull(positions).formatPosition(reader.getNextOffsets());
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long byteCount = 0;
        while (rows.size() < BATCH_SIZE && byteCount < BATCH_BYTES) {
            RecordCursor record = reader.readRecord();
            if (record != null) {
                rows.add(decodeRow(record));
                byteCount += MemoryCharge.estimateBytes(rows.getLast());
            } else if (!rows.isEmpty() || reader.isFinished()) {
                break;
            } else {
                fetchRecords();
            }
        }
        return rows;
    }

    @Override
    public void close() {
        reader.close();
    }

    private void fetchRecords() throws InterruptedException {
        boolean dropped = writers.areFinished();
        boolean advanced;
        try {
            advanced = reader.fetchRecords(_ -> true);
        } catch (QueryException failure) {
            throw writers.isDropped() && reader.getTopic().isDeleted() ? createDropError() : failure;
        }
        if (!advanced && dropped && reader.hasFetchedToLogEnd()) {
            throw createDropError();
        }
        // All records of a snapshot precede its first fetch.
        nextUncheckedId = writers.checkSuccessors(nextUncheckedId, positions == null ? !hasFetched : advanced);
        hasFetched = true;
    }

    private QueryException createDropError() {
        return new QueryException(
                SqlState.UNDEFINED_OBJECT,
                "query \"%s\" has been dropped or suspended; see SHOW QUERIES"
                        .formatted(writers.entry().query().name()));
    }

    private List<@Nullable Object> decodeRow(RecordCursor record) {
        List<@Nullable Object> row = decoder.apply(Objects.requireNonNullElse(record.getValue(), ByteSlice.EMPTY));
        if (positions != null) {
            reader.skipToNextRecord();
            row.add(formatPosition());
        }
        return row;
    }
}
