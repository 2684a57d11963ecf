package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.access.RoleChanges;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.schema.ReferenceBudget;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.session.index.Indexes;
import io.bullpen.session.rows.CopyReader;
import io.bullpen.session.rows.RowStatements;
import io.bullpen.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that change the catalog: blocking calls of a {@link CatalogEditor}, for one session. */
final class WriteCommands {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
    private static final Duration QUERY_END_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterControl control;
    private final CatalogEditor editor;
    private final Indexes indexes;
    private final SessionUser user;
    private final Consumer<String> clientNotices;
    private final AtomicLong changeCount;
    private final @Nullable Long effectiveNanos;

    WriteCommands(CatalogEditor editor, Indexes indexes, SessionUser user, Consumer<String> clientNotices) {
        this(editor, indexes, user, clientNotices, new AtomicLong(), null);
    }

    private WriteCommands(
            CatalogEditor editor,
            Indexes indexes,
            SessionUser user,
            Consumer<String> clientNotices,
            AtomicLong changeCount,
            @Nullable Long effectiveNanos) {
        this.effectiveNanos = effectiveNanos;
        this.control = editor.getControl();
        this.changeCount = changeCount;
        this.editor = editor;
        this.indexes = indexes;
        this.user = user;
        this.clientNotices = clientNotices;
    }

    /** See {@link CatalogEditor#withExemptDependents}. */
    WriteCommands withExemptDependents(Set<String> names) {
        return new WriteCommands(
                editor.withExemptDependents(names), indexes, user, clientNotices, changeCount, effectiveNanos);
    }

    /** Returns commands whose changes of rows apply from {@code timeNanos}, unless that is null. */
    WriteCommands withEffectiveTime(@Nullable Long timeNanos) {
        return new WriteCommands(editor, indexes, user, clientNotices, changeCount, timeNanos);
    }

    WriteCommands createDryRun(Consumer<String> notices) {
        return new WriteCommands(editor.createDryRun(), indexes, user, notices);
    }

    Catalog getCatalog() {
        return control.getCatalog();
    }

    ClusterStatus getStatus() {
        return control.getStatus();
    }

    Consumer<String> createJarCheck() {
        return editor.createJarCheck(user);
    }

    SessionUser getUser() {
        return user;
    }

    /** Returns the number of changes that have taken effect, or may have. */
    long getChangeCount() {
        return changeCount.get();
    }

    Result createTable(Statement.CreateTable statement) throws InterruptedException {
        checkTablePrivilege();
        awaitChange(notices -> editor.createTable(statement, user, notices));
        if (statement.feed() != null && !control.isDryRun()) {
            awaitLoad(statement.table().name());
        }
        return new Result.Completion("CREATE TABLE");
    }

    /** Waits until {@code table} has read its topic to the end, and throws if that fails. The table remains, and keeps trying. */
    private void awaitLoad(String table) throws InterruptedException {
        while (true) {
            ReferenceEntry entry = control.getCatalog().references().get(table);
            ReferenceFeed feed = entry == null ? null : entry.feed();
            if (entry == null || feed == null || feed.progress().loaded()) {
                return;
            }
            if (feed.progress().error() != null) {
                entry.requireLoaded();
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    Result dropObject(Statement.Drop statement) throws InterruptedException {
        return switch (statement.kind()) {
            case TABLE -> dropTable(statement);
            case QUERY -> dropQuery(statement);
            case VIEW, FUNCTION -> dropDefinition(statement);
            case INDEX -> dropIndex(statement);
            case USER -> dropUser(statement);
            case ROLE -> changeRoles("DROP ROLE", List.of(statement.name()), roles -> roles.dropRole(statement));
        };
    }

    private Result dropTable(Statement.Drop statement) throws InterruptedException {
        checkTablePrivilege();
        awaitDroppedQueries(entry -> CatalogLookup.readsTable(entry, statement.name()));
        awaitChange(notices -> editor.dropTable(statement, user, notices));
        purgeIfRequested(statement, /* isOwner= */ false);
        return new Result.Completion("DROP TABLE");
    }

    /** Executes one or more of the first {@code statements}, and returns their count. */
    int createQueries(List<Statement.CreateQuery> statements) throws InterruptedException {
        awaitDroppedQueries(
                entry -> entry.query().name().equals(statements.getFirst().name()));
        return retryWhileInUse(notices -> editor.createQueries(statements, user, notices));
    }

    private Result dropQuery(Statement.Drop statement) throws InterruptedException {
        boolean isOwner = CatalogLookup.findQuery(control.getCatalog(), statement.name())
                .filter(entry -> entry.owner().equals(user.name()))
                .isPresent();
        retryWhileInUse(notices -> editor.dropQuery(statement, user, notices));
        purgeIfRequested(statement, isOwner);
        return new Result.Completion("DROP QUERY");
    }

    Result resumeQuery(Statement.ResumeQuery statement) throws InterruptedException {
        retryWhileInUse(notices -> editor.resumeQuery(statement, user, notices));
        return new Result.Completion("ALTER QUERY");
    }

    Result createDefinition(Statement.CreateDefinition statement) throws InterruptedException {
        awaitChange(notices -> editor.createDefinition(statement, user, notices));
        return new Result.Completion("CREATE " + statement.getKind());
    }

    private Result dropDefinition(Statement.Drop statement) throws InterruptedException {
        awaitChange(notices -> editor.dropDefinition(statement, user, notices));
        return new Result.Completion("DROP " + statement.kind());
    }

    /** Returns once the index has the committed rows and is stored. An index that fails before that is dropped again. */
    Result createIndex(Statement.CreateIndex statement) throws InterruptedException {
        boolean existed = control.getCatalog().indexes().containsKey(statement.name());
        Catalog catalog = awaitChange(notices -> editor.createIndex(statement, user, notices));
        if (!existed && !control.isDryRun()) {
            Statement.Drop drop = new Statement.Drop(Statement.ObjectKind.INDEX, statement.name(), true);
            try {
                indexes.awaitCreation(CatalogLookup.requireIndex(catalog, statement.name()));
            } catch (QueryException | InterruptedException failure) {
                if (CatalogLookup.requireIndex(catalog, statement.name())
                        .equals(control.getCatalog().indexes().get(statement.name()))) {
                    dropIndex(drop);
                }
                throw failure;
            }
        }
        return new Result.Completion("CREATE INDEX");
    }

    private Result dropIndex(Statement.Drop statement) throws InterruptedException {
        awaitChange(notices -> editor.dropIndex(statement, user, notices));
        indexes.closeDropped();
        return new Result.Completion("DROP INDEX");
    }

    Result createUser(Statement.CreateUser statement) throws InterruptedException {
        awaitChange(notices -> editor.createUser(statement, user, notices));
        return new Result.Completion("CREATE USER");
    }

    Result alterUser(Statement.AlterUser statement) throws InterruptedException {
        awaitChange(notices -> editor.alterUser(statement, user, notices));
        return new Result.Completion("ALTER USER");
    }

    private Result dropUser(Statement.Drop statement) throws InterruptedException {
        awaitChange(notices -> editor.dropUser(statement, user, notices));
        return new Result.Completion("DROP USER");
    }

    Result createRole(Statement.CreateRole statement) throws InterruptedException {
        return changeRoles("CREATE ROLE", List.of(statement.name()), roles -> roles.createRole(statement));
    }

    Result alterRole(Statement.AlterRole statement) throws InterruptedException {
        return changeRoles("ALTER ROLE", List.of(statement.name()), roles -> roles.alterRole(statement));
    }

    Result changeGrants(Statement.Grant statement) throws InterruptedException {
        return changeRoles(
                statement.revokes() ? "REVOKE" : "GRANT",
                Stream.concat(statement.names().stream(), statement.grantees().stream())
                        .toList(),
                roles -> roles.changeGrants(statement));
    }

    private Result changeRoles(String tag, List<String> names, Function<RoleChanges, CompletableFuture<Catalog>> change)
            throws InterruptedException {
        awaitChange(notices -> editor.changeRoles(names, change, user, notices));
        return new Result.Completion(tag);
    }

    Result addColumn(Statement.AddColumn statement) throws InterruptedException {
        checkTablePrivilege();
        awaitChange(notices -> editor.addColumn(statement, user, notices));
        return new Result.Completion("ALTER TABLE");
    }

    Result setTableOptions(Statement.SetTableOptions statement) throws InterruptedException {
        checkTablePrivilege();
        awaitChange(_ -> editor.setTableOptions(statement, user));
        return new Result.Completion("ALTER TABLE");
    }

    Result advanceWatermark(Statement.AdvanceWatermark statement) throws InterruptedException {
        checkTablePrivilege();
        awaitChange(notices -> editor.advanceWatermark(statement, user, notices));
        return new Result.Completion("ALTER TABLE");
    }

    Result resumeAfterGap(Statement.ResumeAfterGap statement) throws InterruptedException {
        checkTablePrivilege();
        awaitChange(notices -> editor.resumeAfterGap(statement, user, notices));
        return new Result.Completion("ALTER TABLE");
    }

    Result startCopy(Statement.CopyIn statement) {
        ReferenceTable table = requireReference(statement.table()).table();
        return new Result.CopyIn(
                ColumnLists.resolveColumns(table, statement.columns()).size(),
                data -> new Result.Completion("COPY " + copyRows(statement, data)));
    }

    Result insertRows(Statement.Insert statement) throws InterruptedException {
        return new Result.Completion("INSERT 0 "
                + translateAndEdit(statement.table(), table -> RowStatements.translateInsert(statement, table)));
    }

    Result updateRows(Statement.Update statement) throws InterruptedException {
        return new Result.Completion("UPDATE "
                + translateAndEdit(statement.table(), table -> RowStatements.translateUpdate(statement, table)));
    }

    Result deleteRows(Statement.Delete statement) throws InterruptedException {
        return new Result.Completion("DELETE "
                + translateAndEdit(statement.table(), table -> RowStatements.translateDelete(statement, table)));
    }

    Result truncateTable(Statement.Truncate statement) throws InterruptedException {
        editRows(statement.table(), _ -> RowEdit.of(true, List.of(), List.of()));
        return new Result.Completion("TRUNCATE TABLE");
    }

    int editRows(String table, Function<TableVersion, RowEdit> edit) throws InterruptedException {
        checkTablePrivilege();
        awaitDroppedReaders(table);
        return awaitChange(notices -> effectiveNanos == null
                        ? editor.editRows(table, edit, user, notices)
                        : editor.scheduleEdit(table, effectiveNanos, edit, user, notices))
                .getRowCount();
    }

    /** Parses the data while it arrives, outside the statement queue, so that a slow client delays no other statement. */
    private int copyRows(Statement.CopyIn statement, Result.CopyData data) throws InterruptedException {
        // The client can send the data long after the statement.
        checkTablePrivilege();
        awaitDroppedReaders(statement.table());
        ReferenceEntry entry = requireReference(statement.table());
        ReferenceVersion base = effectiveNanos == null ? entry.getNewestVersion() : entry.getVersion(effectiveNanos);
        RowEdit edit;
        try (var budget = new ReferenceBudget(control.getCatalog(), control.getStatus(), entry)) {
            var reader = new CopyReader(
                    statement, new TableVersion(entry.table(), base, budget::reserveBytes), clientNotices);
            for (byte[] chunk = data.readChunk(); chunk != null; chunk = data.readChunk()) {
                reader.addData(chunk);
            }
            edit = reader.finishEdit();
        }
        return editRows(statement.table(), version -> CopyReader.rebaseEdit(edit, entry.table(), base, version));
    }

    private int translateAndEdit(String name, Function<ReferenceTable, Function<TableVersion, RowEdit>> translator)
            throws InterruptedException {
        ReferenceTable table = requireReference(name).table();
        Function<TableVersion, RowEdit> translated = translator.apply(table);
        // An earlier statement in the queue may replace the table.
        return editRows(
                name,
                version -> (version.getTable().equals(table) ? translated : translator.apply(version.getTable()))
                        .apply(version));
    }

    private ReferenceEntry requireReference(String name) {
        checkTablePrivilege();
        return CatalogLookup.requireReference(control.getCatalog(), name).requireEditable();
    }

    /** A dropped query would defer a change of reference table {@code table} to the time of its own streams. */
    private void awaitDroppedReaders(String table) throws InterruptedException {
        Catalog catalog = control.getCatalog();
        if (catalog.queries().values().stream().allMatch(QueryEntry::isCurrent)) {
            return;
        }
        Set<Integer> joiningDataflowIds = CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(entry -> CatalogLookup.readsTable(entry, table))
                .map(QueryEntry::dataflowId)
                .collect(Collectors.toSet());
        awaitDroppedQueries(entry -> CatalogLookup.readsTable(entry, table)
                && !joiningDataflowIds.contains(entry.dataflowId())
                && CatalogLookup.findQuery(catalog, entry.query().name()).isEmpty());
    }

    /** Refuses a statement before it waits. The editor checks again when the statement runs. */
    private void checkTablePrivilege() {
        user.checkTablePrivilege(control.getCatalog());
    }

    private void purgeIfRequested(Statement.Drop statement, boolean isOwner) throws InterruptedException {
        if (statement.purge()) {
            try {
                awaitDroppedQueries(entry -> entry.query().name().equals(statement.name()));
                awaitChange(_ -> editor.purgeTopics(statement, user, isOwner));
            } catch (InterruptedException _) {
                throw new QueryException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the statement was canceled after the drop and before the purge; repeat it to delete the topics");
            }
        }
    }

    /**
     * A dropped query keeps its topic and its tables until the checkpoint after its end. Waits for that, if all
     * {@code selected} queries are dropped and their dataflows can run.
     */
    private void awaitDroppedQueries(Predicate<QueryEntry> selected) throws InterruptedException {
        waitUntil(() -> {
            Catalog catalog = control.getCatalog();
            List<QueryEntry> entries = catalog.queries().values().stream()
                    .filter(selected)
                    .filter(entry -> !CatalogLookup.isSuperseded(catalog, control.getStatus(), entry))
                    .toList();
            return entries.isEmpty() || !entries.stream().allMatch(entry -> isEnding(catalog, entry));
        });
    }

    /** Repeats a change that has to wait for the first checkpoint after a suspension. */
    private <T> T retryWhileInUse(Function<Consumer<String>, CompletableFuture<T>> change) throws InterruptedException {
        for (long attempt = 1; ; attempt++) {
            try {
                return awaitChange(change);
            } catch (QueryException error) {
                if (error.getState() != SqlState.OBJECT_IN_USE
                        || attempt == QUERY_END_TIMEOUT.dividedBy(RETRY_INTERVAL)) {
                    throw error;
                }
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    /** Returns after a timeout too, because the statement itself reports an unmet {@code condition}. */
    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        for (long attempt = 0;
                attempt < QUERY_END_TIMEOUT.dividedBy(POLL_INTERVAL) && !condition.getAsBoolean();
                attempt++) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean isEnding(Catalog catalog, QueryEntry entry) {
        return !entry.isCurrent()
                && CatalogLookup.getDataflow(catalog, entry).error() == null
                && !control.getStatus().workers().isEmpty();
    }

    /** Queues the notices, because {@code change} produces them on other threads. */
    private <T> T awaitChange(Function<Consumer<String>, CompletableFuture<T>> change) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        Queue<String> notices = new ConcurrentLinkedQueue<>();
        CompletableFuture<T> pending = change.apply(notices::add);
        try {
            T result = StatementFutures.awaitResult(pending);
            changeCount.incrementAndGet();
            return result;
        } catch (QueryException error) {
            if (error.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                changeCount.incrementAndGet();
            }
            throw error;
        } catch (InterruptedException interruption) {
            if (pending.cancel(false)) {
                throw interruption;
            }
            changeCount.incrementAndGet();
            throw new QueryException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the statement was submitted before it was canceled, and may still take effect");
        } finally {
            notices.forEach(clientNotices);
        }
    }
}
