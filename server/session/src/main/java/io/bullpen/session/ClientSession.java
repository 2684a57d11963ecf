package io.bullpen.session;

import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.index.IndexLookup;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Dispatches the statements of one client. */
final class ClientSession implements SqlSession {
    private final ClusterControl control;
    private final SessionSettings settings;
    private final ReadCommands reads;
    private final PlanningCommands planning;
    private final WriteCommands writes;
    private final ProjectCommands apply;
    private final Consumer<String> notices;
    private final SessionCursors cursors = new SessionCursors();
    private final TransactionBlock transaction;
    private final ConnectionCounts connections;
    private final OpenReads openReads;
    private boolean lastStatementReadOnly;

    ClientSession(
            ClusterControl control,
            SessionSettings settings,
            ReadCommands reads,
            WriteCommands writes,
            ProjectCommands apply,
            PlanningCommands planning,
            ConnectionCounts connections,
            Consumer<String> notices) {
        this.connections = connections;
        this.openReads = new OpenReads(control);
        this.control = control;
        this.settings = settings;
        this.reads = reads;
        this.writes = writes;
        this.apply = apply;
        this.planning = planning;
        this.notices = notices;
        this.transaction = new TransactionBlock(settings, cursors, writes::getChangeCount);
    }

    @Override
    public void applyStartupParameters(Map<String, String> parameters) {
        connections.addSession(this, writes.getUser().name(), control.getCatalog());
        settings.setStartupParameters(parameters, notices);
    }

    @Override
    public void checkAuthorization() {
        writes.getUser().checkAuthorization(control.getCatalog());
        openReads.interruptIfDenied();
    }

    @Override
    public Duration getStatementTimeout() {
        return settings.getStatementTimeout();
    }

    @Override
    public List<Command> parseCommands(String sql) {
        List<Statement> statements = SqlScript.splitStatements(sql).stream()
                .map(StatementParser::parseStatement)
                .toList();
        CreationBatcher batcher = new CreationBatcher(statements, writes);
        return statements.stream()
                .<Command>map(statement -> () -> prepareExecution(statement, batcher))
                .toList();
    }

    @Override
    public List<InferredParameter> inferParameters(String sql) {
        return new StatementParameters(createAccess()).inferParameters(sql);
    }

    @Override
    public @Nullable PreparedLookup prepareLookup(String sql) {
        IndexLookup lookup = IndexLookup.tryCreate(reads.getIndexes(), sql);
        if (lookup == null) {
            return null;
        }
        ReadAccess access = createAccess();
        if (!access.canRead(lookup.getIndexName())) {
            return null;
        }
        access.checkRead(lookup.getIndexName());
        return new SessionLookup(lookup, new Statement.Select(SqlText.of(sql)), access);
    }

    @Override
    public void failTransactionBlock(SqlState state) {
        // Cancellation is the ordinary end of a subscription.
        if (state != SqlState.QUERY_CANCELED || !lastStatementReadOnly) {
            transaction.failBlock();
        }
    }

    @Override
    public boolean hasFailedTransactionBlock() {
        return transaction.hasFailed();
    }

    @Override
    public boolean hasLocalTimeZone() {
        return settings.hasLocalTimeZone();
    }

    @Override
    public boolean isInTransactionBlock() {
        return settings.isInTransactionBlock();
    }

    @Override
    public Map<String, String> getReportedSettings() {
        return settings.getReportedSettings();
    }

    @Override
    public Optional<List<Column>> findCursorColumns(String name) {
        return cursors.findColumns(name);
    }

    @Override
    public void close() {
        connections.removeSession(this, writes.getUser().name());
        cursors.closeCursor(null);
    }

    private ReadAccess createAccess() {
        return new ReadAccess(control.getCatalog(), writes.getUser());
    }

    private void checkSession(Statement statement) {
        if (!control.isLeader()) {
            Optional<String> outage = control.getStatus().explainLogOutage();
            if (outage.isPresent() || !settings.hasLocalReads()) {
                throw new QueryException(
                        SqlState.CANNOT_CONNECT_NOW, outage.orElse("this coordinator no longer leads; connect again"));
            }
            StandbyReads.checkStatement(statement);
        }
        checkAuthorization();
        transaction.checkStatement(statement);
    }

    private Execution prepareExecution(Statement statement, CreationBatcher batcher) {
        checkSession(statement);
        ReadAccess access = createAccess();
        Execution execution = dispatchStatement(statement, batcher, access);
        return new Execution(execution.columns(), () -> executeIfPermitted(statement, access, execution.action()));
    }

    /** A client can delay a prepared execution and each batch of its rows, so each one is checked when it happens. */
    private Result executeIfPermitted(Statement statement, ReadAccess access, Execution.Action action)
            throws InterruptedException {
        checkAuthorization();
        access.checkStillPermitted(control.getCatalog());
        transaction.checkStatement(statement);
        if (settings.isReadOnly() && !isReadOnly(statement)) {
            throw new QueryException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "a read-only transaction cannot make changes; use BEGIN READ WRITE");
        }
        lastStatementReadOnly = isReadOnly(statement);
        Result result = action.execute();
        if (result instanceof Result.Rows rows) {
            return new Result.Rows(openReads.guardCursor(rows.cursor(), access), rows.subscription());
        }
        return result;
    }

    private static boolean isReadOnly(Statement statement) {
        return switch (statement) {
            case Statement.Select _,
                    Statement.Subscribe _,
                    Statement.CopyOut _,
                    Statement.CopyParquet _,
                    Statement.Show _,
                    Statement.Describe _,
                    Statement.Explain _,
                    Statement.ExplainQuery _,
                    Statement.ExplainResult _,
                    Statement.CompareQuery _,
                    Statement.Analyze _,
                    Statement.DeclareCursor _,
                    Statement.Fetch _,
                    Statement.CloseCursor _,
                    Statement.Deallocate _,
                    Statement.SetParameter _,
                    Statement.SetTransaction _,
                    Statement.Begin _,
                    Statement.Savepoint _,
                    Statement.Unlisten _,
                    Statement.Commit _,
                    Statement.Rollback _ -> true;
            case Statement.Apply files -> files.dryRun();
            default -> false;
        };
    }

    private Execution dispatchStatement(Statement statement, CreationBatcher batcher, ReadAccess access) {
        return switch (statement) {
            case Statement.CreateTable create -> Execution.withoutRows(() -> writes.createTable(create));
            case Statement.CreateQuery create -> Execution.withoutRows(() -> batcher.createQuery(create));
            case Statement.CreateDefinition create -> Execution.withoutRows(() -> writes.createDefinition(create));
            case Statement.CreateIndex create -> Execution.withoutRows(() -> writes.createIndex(create));
            case Statement.Drop drop -> Execution.withoutRows(() -> writes.dropObject(drop));
            case Statement.Apply files -> apply.prepareApply(files);
            case Statement.AddColumn add -> Execution.withoutRows(() -> writes.addColumn(add));
            case Statement.SetTableOptions set -> Execution.withoutRows(() -> writes.setTableOptions(set));
            case Statement.AdvanceWatermark advance -> Execution.withoutRows(() -> writes.advanceWatermark(advance));
            case Statement.ResumeAfterGap resume -> Execution.withoutRows(() -> writes.resumeAfterGap(resume));
            case Statement.CopyIn copy ->
                Execution.withoutRows(() -> scheduleWrites().startCopy(copy));
            case Statement.Insert insert ->
                Execution.withoutRows(() -> scheduleWrites().insertRows(insert));
            case Statement.Update update ->
                Execution.withoutRows(() -> scheduleWrites().updateRows(update));
            case Statement.Delete delete ->
                Execution.withoutRows(() -> scheduleWrites().deleteRows(delete));
            case Statement.Truncate truncate ->
                Execution.withoutRows(() -> scheduleWrites().truncateTable(truncate));
            case Statement.Select select -> reads.prepareSelect(select, access);
            case Statement.Show show -> reads.prepareShow(show, access);
            case Statement.Describe describe -> reads.prepareDescribe(describe, access);
            case Statement.Explain explain -> planning.prepareExplain(explain, access);
            case Statement.ExplainQuery explain -> planning.prepareExplain(explain, access);
            case Statement.CopyOut copy ->
                CopyOutput.prepareCopy(prepareExecution(copy.source(), batcher), copy.options());
            case Statement.CopyParquet copy ->
                reads.getSelects().prepareParquet(prepareExecution(copy.source(), batcher));
            case Statement.SetParameter set ->
                prepareLocal(set.value() == null ? "RESET" : "SET", () -> settings.setValue(set));
            case Statement.SetTransaction set -> prepareLocal("SET", () -> settings.setValues(set.modes()));
            case Statement.Begin begin -> prepareLocal("BEGIN", () -> transaction.beginBlock(begin));
            case Statement.Commit _ -> Execution.withoutRows(transaction::commitBlock);
            case Statement.Rollback _ -> prepareLocal("ROLLBACK", transaction::rollBackBlock);
            case Statement.Savepoint savepoint -> Execution.withoutRows(() -> transaction.executeSavepoint(savepoint));
            case Statement.Unlisten _ -> Execution.withoutRows(() -> new Result.Completion("UNLISTEN"));
            case Statement.Deallocate deallocate ->
                Execution.withoutRows(() -> new Result.Deallocation(deallocate.name()));
            case Statement.Subscribe subscribe -> reads.getSubscriptions().prepareSubscribe(subscribe, access);
            case Statement.ExplainResult explain -> reads.getSelects().prepareExplainResult(explain, access);
            case Statement.CompareQuery compare -> reads.getSelects().prepareCompare(compare, access);
            case Statement.DeclareCursor declare ->
                cursors.prepareDeclare(declare, prepareExecution(declare.source(), batcher));
            case Statement.Fetch fetch -> cursors.prepareFetch(fetch);
            case Statement.CloseCursor close -> prepareLocal("CLOSE CURSOR", () -> cursors.closeCursor(close.name()));
            case Statement.Analyze analyze -> planning.prepareAnalyze(analyze, access);
            case Statement.ResumeQuery resume -> Execution.withoutRows(() -> writes.resumeQuery(resume));
            case Statement.CreateUser create -> Execution.withoutRows(() -> writes.createUser(create));
            case Statement.AlterUser alter -> Execution.withoutRows(() -> writes.alterUser(alter));
            case Statement.CreateRole create -> Execution.withoutRows(() -> writes.createRole(create));
            case Statement.AlterRole alter -> Execution.withoutRows(() -> writes.alterRole(alter));
            case Statement.Grant grant -> Execution.withoutRows(() -> writes.changeGrants(grant));
        };
    }

    private static Execution prepareLocal(String tag, Runnable effect) {
        return Execution.withoutRows(() -> {
            effect.run();
            return new Result.Completion(tag);
        });
    }

    /** Applies the checks of this session to a lookup. */
    private final class SessionLookup implements PreparedLookup {
        private final IndexLookup lookup;
        private final Statement statement;
        private final ReadAccess access;

        SessionLookup(IndexLookup lookup, Statement statement, ReadAccess access) {
            this.access = access;
            this.lookup = lookup;
            this.statement = statement;
        }

        @Override
        public List<InferredParameter> inferParameters() {
            return lookup.inferParameters();
        }

        @Override
        public @Nullable Execution bindLiterals(List<String> literals) {
            checkSession(statement);
            IndexLookup.Bound bound = lookup.bindLiterals(literals);
            return bound == null
                    ? null
                    : new Execution(bound.getColumns(), new Execution.Action() {
                        @Override
                        public Result execute() throws InterruptedException {
                            return executeIfPermitted(statement, access, () -> new Result.Rows(bound.openRows()));
                        }

                        @Override
                        public @Nullable List<List<@Nullable Object>> tryReadRows() {
                            checkSession(statement);
                            access.checkStillPermitted(control.getCatalog());
                            lastStatementReadOnly = true;
                            return bound.tryReadRows();
                        }
                    });
        }
    }

    private WriteCommands scheduleWrites() {
        return writes.withEffectiveTime(settings.findEffectiveNanos());
    }
}
