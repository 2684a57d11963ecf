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
import io.bullpen.plan.logical.WindowAggregateNode;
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
import io.bullpen.session.rows.ParquetFile;
import io.bullpen.session.rows.ReferenceScan;
import io.bullpen.session.select.AggregateOrderCheck;
import io.bullpen.session.select.FramedRows;
import io.bullpen.session.select.JoinedRows;
import io.bullpen.session.select.LocalSelect;
import io.bullpen.session.select.OrderedRows;
import io.bullpen.session.select.PlanOpener;
import io.bullpen.session.select.UnitedRows;
import io.bullpen.session.status.StatusViews;
import io.bullpen.session.value.BatchPipeline;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.ComputedRows;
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
        boolean needsLeader = query.inputs().values().stream().anyMatch(ComputedRows.Range.class::isInstance)
                || query.listPlans().stream()
                        .map(LogicalPlan::findStream)
                        .anyMatch(source -> source.timeColumnIndex() >= 0 || StatusViews.RELATIONS.contains(source));
        if (needsLeader && !control.isLeader()) {
            throw StandbyReads.createError();
        }
        query.listPlans()
                .forEach(plan -> checkComputedInput(
                        catalog, plan, query.inputs().get(plan.findStream().name())));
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

    Execution prepareParquet(Execution source) {
        return Execution.withoutRows(() -> {
            ParquetFile file = new ParquetFile(source.columns());
            return new Result.CopyFile(
                    source.columns().size(),
                    budget.openCursor(
                            ParquetFile.estimateMebibytes(source.columns()),
                            () -> file.encodeRows(((Result.Rows) source.action().execute()).cursor())),
                    file::getRowCount);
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
        StreamTable source = query.plan().findStream();
        if (source.timeColumnIndex() >= 0) {
            return openPreview(catalog, query);
        }
        int mebibytes = 0;
        if (CatalogLookup.findQuery(catalog, source.name()).isPresent()) {
            mebibytes = query.order().isEmpty() ? TOPIC_READER_MEBIBYTES : SORT_MEBIBYTES;
        }
        // The cursors of a reference table keep its storage in memory after a reload has removed it from the catalog.
        ReferenceEntry scanned = catalog.references().get(source.name());
        Object shared = scanned == null ? source : scanned.getNewestVersion().getStorageId();
        int sharedMebibytes = scanned == null ? 0 : (int) (scanned.getUsedBytes() >> 20);
        return budget.openSharingCursor(shared, sharedMebibytes, mebibytes, reservation -> {
            // A cursor or portal retains the last batch.
            MemoryCharge batchMemory = new MemoryCharge(Integer.MAX_VALUE, "the rows of one batch", reservation);
            return new OrderedRows(query, openPlan(access, query.plan(), query.inputs(), reservation), reservation)
                    .mapBatches(batch -> {
                        batchMemory.setBytes(batch.stream()
                                .mapToLong(MemoryCharge::estimateBytes)
                                .sum());
                        return batch;
                    });
        });
    }

    /** Opens a {@code plan} over stored rows, and the {@code inputs} that it reads. */
    private ResultCursor<List<@Nullable Object>> openPlan(
            ReadAccess access, LogicalPlan plan, Map<String, ComputedRows> inputs, LongConsumer reservation)
            throws InterruptedException {
        Catalog catalog = access.getCatalog();
        reservation.accept(estimateJoinedBytes(catalog, plan)
                + (plan.listReferenceTables().isEmpty() ? 0 : (long) QueryPreview.MAX_MEBIBYTES << 20));
        IndexInputs indexInputs = new IndexInputs(indexes, catalog, plan);
        LocalSelect select = new LocalSelect(plan, indexInputs.copyJoinedIndexes(reservation));
        IndexEntry index = catalog.indexes().get(plan.findStream().name());
        if (inputs.get(plan.findStream().name()) instanceof ComputedRows.Range(LogicalPlan range, var _)
                && plan.listNodes().get(1) instanceof WindowAggregateNode groups
                && BatchPipeline.supportsNode(range.root())) {
            var rangeGroups = (WindowAggregateNode) groups.withInputs(List.of(range.root()));
            return select.transformPartials(
                    groups, openRange(catalog, range, () -> createReplay(1).openPartials(rangeGroups)), reservation);
        }
        PlanOpener opener = input -> openPlan(access, input, inputs, reservation);
        ResultCursor<List<@Nullable Object>> rows = switch (inputs.get(
                plan.findStream().name())) {
            case null -> index == null ? openStoredRows(access, plan, reservation) : indexInputs.openScan(index);
            case ComputedRows.Range range ->
                openRange(
                        catalog,
                        range.plan(),
                        () -> createReplay(1).openAllRows(range.plan().root()));
            case ComputedRows.Sorted(BoundedQuery query) ->
                new OrderedRows(query, opener.openPlan(query.plan()), reservation);
            case ComputedRows.Union union -> new UnitedRows(union, opener);
            case ComputedRows.Join join -> new JoinedRows(join, opener, reservation);
            case ComputedRows.Frames frames -> new FramedRows(frames, opener, reservation);
        };
        return select.transformRows(rows, reservation);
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
        reference.requireLoaded();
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
        if (entry.isPresent() && AggregateOrderCheck.dependsOnOrder(plan)) {
            AggregateOrderCheck.requireOrderedGroups(plan, CommittedRows.listDefinitions(log, catalog, entry.get()));
        }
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

    /** Checks the {@code input} that {@code plan} scans. A preview is no such input, because the result would look complete. */
    private static void checkComputedInput(Catalog catalog, LogicalPlan plan, @Nullable ComputedRows input) {
        boolean isOrdered = input == null || input instanceof ComputedRows.Sorted;
        if (input instanceof ComputedRows.Range(LogicalPlan range, String unboundedMessage)) {
            if (!TimeAnalysis.hasTimeBound(range)) {
                TimeConditions.refusePreview(range);
                throw new QueryException(SqlState.FEATURE_NOT_SUPPORTED, unboundedMessage);
            }
            refuseJoinedIndexes(catalog, range);
            isOrdered = range.listNodes().stream()
                    .allMatch(node -> node.getInputRequirements().isEmpty());
        }
        if (!isOrdered && AggregateOrderCheck.dependsOnOrder(plan)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the results of windows, frames and joins are ordered only within a key, and an aggregate depends on their order; use ARG_MAX or ARG_MIN with a time");
        }
    }

    private <T> ResultCursor<T> openRange(Catalog catalog, LogicalPlan range, ReadBudget.CursorFactory<T> factory)
            throws InterruptedException {
        return budget.openCursor(
                QueryPreview.MAX_MEBIBYTES + (int) (estimateJoinedBytes(catalog, range) >> 20), factory);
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
