package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SourceGap;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows that a query's result topic holds when a statement starts. It fetches only when the client asks for more. */
public final class CommittedRows implements ResultCursor<List<@Nullable Object>> {
    private final ResultReader reader;
    private @Nullable ResultChunk chunk;
    private int nextRow;

    private CommittedRows(ResultReader reader) {
        this.reader = reader;
    }

    /** Opens the rows that may satisfy {@code predicate}: its bounds on their time select offsets, and its result keys select partitions. */
    public static CommittedRows openSnapshot(
            LogService log, ClusterControl control, QueryEntry entry, @Nullable Expression predicate)
            throws InterruptedException {
        Catalog catalog = control.getCatalog();
        Optional<Expression> filter = Optional.ofNullable(predicate);
        StartTime start = filter.flatMap(condition -> StartTime.ofLowerBound(catalog, entry, condition))
                .orElse(null);
        StartTime end = filter.flatMap(condition -> StartTime.ofUpperBound(catalog, entry, condition))
                .orElse(null);
        Optional<Set<Integer>> partitions = predicate == null || entry.query().partitionCount() == 1
                ? Optional.empty()
                : KeyPartitions.findPartitions(listDefinitions(log, catalog, entry), predicate);
        return Topic.openFromEarliest(log, entry.topic(), stored -> {
            Topic topic = partitions.map(stored::retainPartitions).orElse(stored);
            ResultWriters writers = new ResultWriters(control, entry, topic.id());
            writers.requireCompatible(true);
            ResultReader reader = new ResultReader(
                    topic, topic.offsets(), writers, control.getCatalog().nextId(), control::readLatestCatalog);
            try {
                long[] starts =
                        start == null ? topic.listStartOffsets() : new StartSearch(reader, topic, start).findOffsets();
                long[] ends =
                        end == null ? topic.listEndOffsets() : new StartSearch(reader, topic, end).findEndOffsets();
                reader.resetRanges(IntStream.range(0, starts.length)
                        .mapToObj(partition ->
                                new OffsetRange(starts[partition], Math.max(starts[partition], ends[partition])))
                        .toList());
                if (!reader.isFinished()) {
                    reader.fetchRecords();
                }
                return new CommittedRows(reader);
            } catch (InterruptedException | RuntimeException failure) {
                reader.close();
                throw failure;
            }
        });
    }

    /** Returns the result columns. In JSON each can be NULL, because the rows of a replaced definition may lack it. */
    public static List<Column> listColumns(StandingQuery query) {
        return query.plan().columns().stream()
                .map(column -> new Column(
                        column.name(), column.type(), column.nullable() || query.format() == DataFormat.JSON))
                .toList();
    }

    /** Returns the tables, the results of each query whose name no table has, and each index as a table with a primary key. */
    public static Collection<Table> listRelations(Catalog catalog) {
        Map<String, Table> relations = new TreeMap<>();
        for (QueryEntry entry : CatalogLookup.listCurrentQueries(catalog)) {
            StandingQuery query = entry.query();
            relations.put(query.name(), BoundedQuery.describeStoredRows(query.name(), listColumns(query)));
        }
        for (IndexEntry index : catalog.indexes().values()) {
            List<Column> columns = listColumns(
                    CatalogLookup.requireQuery(catalog, index.query()).query());
            List<String> names = columns.stream().map(Column::name).toList();
            relations.put(
                    index.name(),
                    new ReferenceTable(
                            index.name(),
                            columns,
                            index.keyColumns().stream().map(names::indexOf).toList()));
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

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long byteCount = 0;
        while (rows.size() < BATCH_SIZE && byteCount < BATCH_BYTES) {
            if (chunk != null && nextRow < chunk.getRowCount()) {
                rows.add(chunk.readRow(nextRow++));
                byteCount += MemoryCharge.estimateBytes(rows.getLast());
                continue;
            }
            chunk = reader.readChunk();
            nextRow = 0;
            if (chunk == null) {
                if (!rows.isEmpty() || reader.isFinished()) {
                    break;
                }
                reader.fetchRecords();
            }
        }
        return rows;
    }

    @Override
    public void close() {
        reader.close();
    }
}
