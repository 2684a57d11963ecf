package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.index.IndexInputs;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.inspect.ResultCondition;
import io.bullpen.session.inspect.ResultDifferences;
import io.bullpen.session.inspect.ResultLineage;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.read.Replay;
import io.bullpen.session.read.TimeAnalysis;
import io.bullpen.session.read.TimeConditions;
import io.bullpen.session.rows.ReferenceScan;
import io.bullpen.session.select.AggregateOrderCheck;
import io.bullpen.session.select.LocalSelect;
import io.bullpen.session.select.OrderedRows;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** {@code SELECT},  {@code EXPLAIN RESULT} and {@code COMPARE QUERY}: chooses the source of their rows. */
final class SelectCommands {
    private static final int TOPIC_READER_MEBIBYTES = 2;
    private static final int SORT_MEBIBYTES = 32;

    /** The budget counts whole mebibytes. With this added, it rounds up what a reader retains beyond 64 KiB. */
    private static final int REFERENCE_ROUNDING_BYTES = (1 << 20) - (64 << 10);

    /** Covers the replays of a statement, and the boxed rows or keys that it holds besides. */
    private static final int INSPECTION_MEBIBYTES = QueryPreview.MAX_MEBIBYTES + 48;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final InstantSource clock;
    private final ReadBudget budget;
    private final Indexes indexes;
    private final Consumer<String> notices;

    SelectCommands(
            ClusterControl control,
            LogService log,
            Namespace namespace,
            InstantSource clock,
            ReadBudget budget,
            Indexes indexes,
            Consumer<String> notices) {
        this.indexes = indexes;
        this.control = control;
        this.log = log;
        this.namespace = namespace;
        this.clock = clock;
        this.budget = budget;
        this.notices = notices;
    }

    Execution prepareSelect(SqlText sql, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        Map<String, Definition> definitions = CatalogLookup.collectDefinitions(catalog);
        List<Table> relations = new ArrayList<>(CommittedRows.listRelations(catalog));
        // A user's table, view or query hides the list of the same name.
        StatusViews.RELATIONS.stream()
                .filter(list -> !definitions.containsKey(list.name())
                        && !catalog.indexes().containsKey(list.name())
                        && CatalogLookup.findTable(catalog, list.name()).isEmpty())
                .forEach(relations::add);
        BoundedQuery query =
                QueryTranslator.translateSelect(sql, relations, definitions, clock.instant(), access::checkRead);
        StreamTable source = query.plan().findStream();
        boolean needsLeader =
                source.timeColumnIndex() >= 0 || query.streamInput() != null || StatusViews.RELATIONS.contains(source);
        if (needsLeader && !control.isLeader()) {
            throw StandbyReads.createError();
        }
        if (query.streamInput() != null) {
            checkStreamInput(query, query.streamInput());
        }
        return new Execution(query.columns(), () -> new Result.Rows(openRows(access, query)));
    }

    /** Returns a cursor that holds a reservation for {@code rows} until it is closed. */
    ResultCursor<List<@Nullable Object>> openComputedRows(List<List<@Nullable Object>> rows)
            throws InterruptedException {
        return budget.openGrowingCursor(0, reservation -> {
            reservation.accept(REFERENCE_ROUNDING_BYTES
                    + rows.stream().mapToLong(MemoryCharge::estimateBytes).sum());
            return ResultCursor.of(rows);
        });
    }

    Execution prepareExplainResult(Statement.ExplainResult statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        QueryLineage query = requireReplayable(statement.query(), access);
        var condition = new ResultCondition(
                statement.query(), statement.condition(), CatalogLookup.collectDefinitions(catalog), clock.instant());
        return new Execution(
                ResultLineage.COLUMNS,
                () -> new Result.Rows(budget.openCursor(
                        INSPECTION_MEBIBYTES, () -> new ResultLineage(createReplay(1), query, condition, notices))));
    }

    Execution prepareCompare(Statement.CompareQuery statement, ReadAccess access) {
        Catalog catalog = access.getCatalog();
        QueryLineage query = requireReplayable(statement.query(), access);
        Map<String, Definition> definitions = CatalogLookup.collectDefinitions(catalog);
        LogicalPlan proposed = access.translateQuery(statement.proposed());
        var condition = new ResultCondition(statement.query(), statement.condition(), definitions, clock.instant());
        return new Execution(
                ResultDifferences.COLUMNS,
                () -> new Result.Rows(budget.openCursor(
                        INSPECTION_MEBIBYTES,
                        () -> new ResultDifferences(createReplay(2), query, proposed, condition, notices))));
    }

    /** A replay reads the source records of every version of the query {@code name}. */
    private static QueryLineage requireReplayable(String name, ReadAccess access) {
        access.checkRead(name);
        QueryLineage query =
                QueryLineage.of(access.getCatalog(), CatalogLookup.requireQuery(access.getCatalog(), name));
        query.versions().forEach(version -> access.checkTables(version.query().plan()));
        return query;
    }

    private Replay createReplay(int cursorCount) {
        return new Replay(control, log, namespace, getNowNanos(), QueryPreview.MAX_MEBIBYTES / cursorCount, notices);
    }

    private long getNowNanos() {
        return Instant.EPOCH.until(clock.instant()).toNanos();
    }

    private ResultCursor<List<@Nullable Object>> openRows(ReadAccess access, BoundedQuery query)
            throws InterruptedException {
        Catalog catalog = access.getCatalog();
        if (query.streamInput() != null) {
            return openRangeAggregation(catalog, query, query.streamInput());
        }
        StreamTable source = query.plan().findStream();
        if (source.timeColumnIndex() >= 0) {
            return openPreview(catalog, query);
        }
        QueryEntry entry = CatalogLookup.findQuery(catalog, source.name()).orElse(null);
        if (entry != null
                && !catalog.references().containsKey(source.name())
                && AggregateOrderCheck.dependsOnOrder(query.plan())) {
            AggregateOrderCheck.requireOrderedGroups(query.plan(), CommittedRows.listDefinitions(log, catalog, entry));
        }
        IndexInputs indexInputs = new IndexInputs(indexes, catalog, query.plan());
        IndexEntry index = catalog.indexes().get(source.name());
        long joinedBytes = estimateJoinedBytes(catalog, query.plan());
        int mebibytes = query.order().isEmpty() ? TOPIC_READER_MEBIBYTES : SORT_MEBIBYTES;
        if (LocalSelect.needsOperators(query)) {
            mebibytes = QueryPreview.MAX_MEBIBYTES + (int) (joinedBytes >> 20);
        } else if (CatalogLookup.findQuery(catalog, source.name()).isEmpty()) {
            mebibytes = 0;
        }
        // The cursors of a reference table keep its storage in memory after a reload has removed it from the catalog.
        ReferenceEntry scanned = catalog.references().get(source.name());
        Object shared = scanned == null ? source : scanned.getNewestVersion().getStorageId();
        int sharedMebibytes = scanned == null ? 0 : (int) (scanned.getUsedBytes() >> 20);
        return budget.openSharingCursor(shared, sharedMebibytes, mebibytes, reservation -> {
            reservation.accept(joinedBytes);
            // A cursor or portal retains the last batch.
            MemoryCharge batchMemory = new MemoryCharge(Integer.MAX_VALUE, "the rows of one batch", reservation);
            LocalSelect select = new LocalSelect(query, indexInputs.copyJoinedIndexes(reservation));
            ResultCursor<List<@Nullable Object>> input =
                    index == null ? openStoredRows(access, query.plan(), reservation) : indexInputs.openScan(index);
            return select.transformRows(input, reservation).mapBatches(batch -> {
                batchMemory.setBytes(
                        batch.stream().mapToLong(MemoryCharge::estimateBytes).sum());
                return batch;
            });
        });
    }

    /** A reader keeps the reference tables that it joins in memory, also after a reload. */
    private static long estimateJoinedBytes(Catalog catalog, LogicalPlan plan) {
        return plan.listReferenceTables().stream()
                .filter(table -> !catalog.indexes().containsKey(table.name()))
                .mapToLong(table -> catalog.getReference(table).getUsedBytes())
                .sum();
    }

    private static ResultCursor<List<@Nullable Object>> openReferenceRows(
            ReferenceEntry reference, @Nullable Expression filter, LongConsumer reservation) {
        reservation.accept(REFERENCE_ROUNDING_BYTES);
        Iterator<List<@Nullable Object>> rows = ReferenceScan.iterateCandidates(
                new TableVersion(reference.table(), reference.getNewestVersion()), filter);
        return () -> ReferenceScan.takeBatch(rows);
    }

    private ResultCursor<List<@Nullable Object>> openStoredRows(
            ReadAccess access, LogicalPlan plan, LongConsumer reservation) throws InterruptedException {
        Catalog catalog = access.getCatalog();
        String name = plan.findStream().name();
        if (name.equals(BoundedQuery.NO_TABLE)) {
            return ResultCursor.of(List.of(List.of()));
        }
        ReferenceEntry reference = catalog.references().get(name);
        if (reference != null) {
            return openReferenceRows(reference, LocalSelect.findScanFilter(plan), reservation);
        }
        Optional<QueryEntry> entry = CatalogLookup.findQuery(catalog, name);
        return entry.isPresent()
                ? CommittedRows.openSnapshot(log, control, entry.get(), LocalSelect.findScanFilter(plan))
                : ResultCursor.of(new StatusViews(access, control.getStatus())
                        .readRelation(name)
                        .rows());
    }

    private ResultCursor<List<@Nullable Object>> openPreview(Catalog catalog, BoundedQuery query)
            throws InterruptedException {
        refuseJoinedIndexes(catalog, query.plan());
        if (TimeAnalysis.hasTimeBound(query.plan())) {
            return orderStreamRows(
                    catalog,
                    query,
                    () -> createReplay(1).openAllRows(query.plan().root()));
        }
        TimeConditions.refusePreview(query.plan());
        if (query.limit() == null) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "stream \"%s\" has no end; add LIMIT for a preview, bound its event time, or write CREATE QUERY name AS SELECT ..."
                            .formatted(query.plan().findStream().name()));
        }
        return orderStreamRows(
                catalog,
                query,
                () -> new QueryPreview(
                        log, control, namespace, query.plan(), QueryPreview.MAX_RECORD_COUNT, getNowNanos(), notices));
    }

    private static void refuseJoinedIndexes(Catalog catalog, LogicalPlan streamPlan) {
        for (ReferenceTable table : streamPlan.listReferenceTables()) {
            if (catalog.indexes().containsKey(table.name())) {
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "index \"%s\" has only the current rows, so a stream cannot join it; use ASOF JOIN with its query"
                                .formatted(table.name()));
            }
        }
    }

    /** A preview is no input for an aggregation, whose result would look complete. */
    private static void checkStreamInput(BoundedQuery query, LogicalPlan input) {
        if (!TimeAnalysis.hasTimeBound(input)) {
            TimeConditions.refusePreview(input);
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "on a stream, DISTINCT would need unbounded state, and an aggregation needs a window; bound the event time in WHERE, add OVER (...), or select from TUMBLE(TABLE t, DESCRIPTOR(time_column), INTERVAL '1' SECOND) and GROUP BY window_start, window_end");
        }
        if (AggregateOrderCheck.dependsOnOrder(query.plan())
                && input.listNodes().stream()
                        .anyMatch(node -> !node.getInputRequirements().isEmpty())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the results of windows, frames and joins are ordered only within a key, and an aggregate depends on their order; use ARG_MAX or ARG_MIN with a time");
        }
    }

    private ResultCursor<List<@Nullable Object>> openRangeAggregation(
            Catalog catalog, BoundedQuery query, LogicalPlan input) throws InterruptedException {
        refuseJoinedIndexes(catalog, input);
        return budget.openGrowingCursor(QueryPreview.MAX_MEBIBYTES, reservation -> {
            reservation.accept(((long) QueryPreview.MAX_MEBIBYTES << 20)
                    + estimateJoinedBytes(catalog, input)
                    + estimateJoinedBytes(catalog, query.plan()));
            LocalSelect select = new LocalSelect(
                    query, new IndexInputs(indexes, catalog, query.plan()).copyJoinedIndexes(reservation));
            return select.transformRows(createReplay(1).openAllRows(input.root()), reservation);
        });
    }

    /** The operators may use all of their memory, so the rows of a sort come on top of it. */
    private ResultCursor<List<@Nullable Object>> orderStreamRows(
            Catalog catalog, BoundedQuery query, ReadBudget.CursorFactory<List<@Nullable Object>> rows)
            throws InterruptedException {
        return budget.openGrowingCursor(QueryPreview.MAX_MEBIBYTES, reservation -> {
            reservation.accept(((long) QueryPreview.MAX_MEBIBYTES << 20) + estimateJoinedBytes(catalog, query.plan()));
            return new OrderedRows(query, rows.openCursor(), reservation);
        });
    }
}
