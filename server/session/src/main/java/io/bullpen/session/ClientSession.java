package io.bullpen.session;

import io.bullpen.cluster.coordinator.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Dispatches the statements of one client. A transaction block exists only because drivers send one implicitly. */
final class ClientSession implements SqlSession {
    private final ClusterControl control;
    private final SessionSettings settings;
    private final ReadCommands reads;
    private final PlanningCommands planning;
    private final WriteCommands writes;
    private final Consumer<String> notices;
    private final SessionCursors cursors = new SessionCursors();
    private boolean inTransactionBlock;
    private long changeCountAtBegin;

    ClientSession(
            ClusterControl control,
            SessionSettings settings,
            ReadCommands reads,
            WriteCommands writes,
            PlanningCommands planning,
            Consumer<String> notices) {
        this.control = control;
        this.settings = settings;
        this.reads = reads;
        this.writes = writes;
        this.planning = planning;
        this.notices = notices;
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
    public boolean isInTransactionBlock() {
        return inTransactionBlock;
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
        cursors.closeCursor(null);
    }

    private Execution prepareExecution(Statement statement, CreationBatcher batcher) {
        if (!control.isLeader()) {
            throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "this coordinator no longer leads; connect again");
        }
        writes.getUser().checkExists(control.getCatalog());
        return switch (statement) {
            case Statement.CreateTable create -> Execution.withoutRows(() -> writes.createTable(create));
            case Statement.CreateQuery create -> Execution.withoutRows(() -> batcher.createQuery(create));
            case Statement.Drop drop -> prepareDrop(drop);
            case Statement.SetTableOptions set -> Execution.withoutRows(() -> writes.setTableOptions(set));
            case Statement.AdvanceWatermark advance -> Execution.withoutRows(() -> writes.advanceWatermark(advance));
            case Statement.ResumeAfterGap resume -> Execution.withoutRows(() -> writes.resumeAfterGap(resume));
            case Statement.CopyIn copy -> Execution.withoutRows(() -> writes.startCopy(copy));
            case Statement.Insert insert -> Execution.withoutRows(() -> writes.insertRows(insert));
            case Statement.Update update -> Execution.withoutRows(() -> writes.updateRows(update));
            case Statement.Delete delete -> Execution.withoutRows(() -> writes.deleteRows(delete));
            case Statement.Truncate truncate -> Execution.withoutRows(() -> writes.truncateTable(truncate));
            case Statement.Select select -> reads.prepareSelect(select);
            case Statement.Show show -> reads.prepareShow(show);
            case Statement.Describe describe -> reads.prepareDescribe(describe);
            case Statement.Explain explain -> planning.prepareExplain(explain);
            case Statement.ExplainQuery explain -> planning.prepareExplain(explain);
            case Statement.CopyOut copy ->
                CopyOutput.prepareCopy(prepareExecution(copy.source(), batcher), copy.options());
            case Statement.SetParameter set ->
                prepareLocal(set.value() == null ? "RESET" : "SET", () -> settings.setValue(set.name(), set.value()));
            case Statement.Begin _ -> prepareLocal("BEGIN", this::beginBlock);
            case Statement.Commit _ -> prepareLocal("COMMIT", this::endBlock);
            case Statement.Rollback _ -> prepareLocal("ROLLBACK", this::rollBackBlock);
            case Statement.Deallocate deallocate ->
                Execution.withoutRows(() -> new Result.Deallocation(deallocate.name()));
            case Statement.Subscribe subscribe -> reads.prepareSubscribe(subscribe);
            case Statement.DeclareCursor declare ->
                cursors.prepareDeclare(declare, prepareExecution(declare.source(), batcher));
            case Statement.Fetch fetch -> cursors.prepareFetch(fetch);
            case Statement.CloseCursor close -> prepareLocal("CLOSE CURSOR", () -> cursors.closeCursor(close.name()));
            case Statement.Analyze analyze -> planning.prepareAnalyze(analyze);
            case Statement.ResumeQuery resume -> Execution.withoutRows(() -> writes.resumeQuery(resume));
            case Statement.CreateUser create -> Execution.withoutRows(() -> writes.createUser(create));
            case Statement.AlterUser alter -> Execution.withoutRows(() -> writes.alterUser(alter));
        };
    }

    private Execution prepareDrop(Statement.Drop drop) {
        return switch (drop.kind()) {
            case TABLE -> Execution.withoutRows(() -> writes.dropTable(drop));
            case QUERY -> Execution.withoutRows(() -> writes.dropQuery(drop));
            case USER -> Execution.withoutRows(() -> writes.dropUser(drop));
        };
    }

    private void beginBlock() {
        if (!inTransactionBlock) {
            changeCountAtBegin = writes.getChangeCount();
        }
        inTransactionBlock = true;
    }

    private void rollBackBlock() {
        if (inTransactionBlock && writes.getChangeCount() > changeCountAtBegin) {
            notices.accept("ROLLBACK undoes nothing: each statement took effect when it ran");
        }
        endBlock();
    }

    private void endBlock() {
        cursors.endTransaction();
        inTransactionBlock = false;
    }

    private static Execution prepareLocal(String tag, Runnable effect) {
        return Execution.withoutRows(() -> {
            effect.run();
            return new Result.Completion(tag);
        });
    }
}
