package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The transaction statements of a session, which exist because drivers send them implicitly. A change takes effect when
 * it runs, so a rollback fails if it would have to undo one.
 */
final class TransactionBlock {
    private static final int MAX_SAVEPOINTS = 10_000;
    private static final int MAX_NAME_LENGTH = 128;

    private record Savepoint(String name, long changeCount) {}

    private final SessionSettings settings;
    private final SessionCursors cursors;
    private final LongSupplier changeCounter;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private long changeCountAtBegin;
    private boolean failed;

    TransactionBlock(SessionSettings settings, SessionCursors cursors, LongSupplier changeCounter) {
        this.settings = settings;
        this.cursors = cursors;
        this.changeCounter = changeCounter;
    }

    void beginBlock(Statement.Begin begin) {
        settings.checkValues(begin.modes());
        if (!settings.isInTransactionBlock()) {
            changeCountAtBegin = changeCounter.getAsLong();
        }
        settings.beginBlock();
        begin.modes().forEach(settings::setValue);
    }

    void failBlock() {
        failed = settings.isInTransactionBlock();
    }

    boolean hasFailed() {
        return failed;
    }

    /** Throws if the block has failed, unless {@code statement} ends it or returns to a savepoint. */
    void checkStatement(Statement statement) {
        boolean rollsBack = statement instanceof Statement.Commit
                || statement instanceof Statement.Rollback
                || (statement instanceof Statement.Savepoint savepoint
                        && savepoint.action() == Statement.Savepoint.Action.ROLLBACK);
        if (failed && !rollsBack) {
            throw new QueryException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** As in PostgreSQL, {@code COMMIT} of a failed block is a rollback. */
    Result commitBlock() {
        if (failed) {
            rollBackBlock();
            return new Result.Completion("ROLLBACK");
        }
        endBlock();
        return new Result.Completion("COMMIT");
    }

    private void endBlock() {
        failed = false;
        savepoints.clear();
        cursors.endTransaction();
        settings.endBlock();
    }

    void rollBackBlock() {
        boolean wasOpen = settings.isInTransactionBlock();
        endBlock();
        if (wasOpen) {
            settings.restoreValues();
            requireNoChanges(changeCountAtBegin, "BEGIN");
        }
    }

    Result executeSavepoint(Statement.Savepoint statement) {
        if (!settings.isInTransactionBlock()) {
            throw new QueryException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "savepoints exist only in a transaction block; run BEGIN first");
        }
        String tag = switch (statement.action()) {
            case DEFINE -> {
                addSavepoint(statement.name());
                yield "SAVEPOINT";
            }
            case RELEASE -> {
                releaseLaterSavepoints(statement.name());
                savepoints.removeLast();
                yield "RELEASE";
            }
            case ROLLBACK -> {
                releaseLaterSavepoints(statement.name());
                requireNoChanges(savepoints.getLast().changeCount(), "SAVEPOINT " + statement.name());
                failed = false;
                yield "ROLLBACK";
            }
        };
        return new Result.Completion(tag);
    }

    private void addSavepoint(String name) {
        if (savepoints.size() >= MAX_SAVEPOINTS || name.length() > MAX_NAME_LENGTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction block can have %d savepoints, with names of up to %d characters"
                            .formatted(MAX_SAVEPOINTS, MAX_NAME_LENGTH));
        }
        savepoints.add(new Savepoint(name, changeCounter.getAsLong()));
    }

    private void releaseLaterSavepoints(String name) {
        int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (index < 0) {
            throw new QueryException(
                    SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
        }
        savepoints.subList(index + 1, savepoints.size()).clear();
    }

    private void requireNoChanges(long expectedChangeCount, String startStatement) {
        if (changeCounter.getAsLong() > expectedChangeCount) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "ROLLBACK cannot undo the changes since %s: each statement takes effect when it runs; reverse them with other statements"
                            .formatted(startStatement));
        }
    }
}
