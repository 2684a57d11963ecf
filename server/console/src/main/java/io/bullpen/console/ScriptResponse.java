package io.bullpen.console;

import io.bullpen.catalog.Json;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Cancellation;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.Result;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import io.bullpen.session.StatementMemory;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the outcome of one script. A line is a {@link TextTable} with the next rows, or has one of the fields
 * {@code statementCount} (which comes first), {@code notice}, {@code subscription} (which precedes its rows), {@code tag} (which ends a statement) and {@code error} (which ends the script).
 */
final class ScriptResponse implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScriptResponse.class);
    private static final Json JSON = new Json();

    private final OutputStream output;
    private final boolean sendsEvents;
    private final SqlSession session;
    private final Cancellation cancellation = new Cancellation();
    private volatile boolean connected = true;

    /** With {@code sendsEvents}, each line is the data of a server-sent event, whose ID is the position after it. */
    ScriptResponse(SqlService service, String user, OutputStream output, boolean sendsEvents) {
        this.sendsEvents = sendsEvents;
        this.output = output;
        session = service.openSession(user, notice -> writeMessage(Map.of("notice", notice)));
        session.applyStartupParameters(sendsEvents ? Map.of("local_reads", "on") : Map.of());
    }

    boolean isConnected() {
        return connected;
    }

    void cancelScript() {
        // A client that still listens must see a lost connection, after which it resumes a subscription, and not an
        // error.
        connected = false;
        cancellation.close(new QueryException(SqlState.QUERY_CANCELED, "the statement was canceled"));
    }

    /** Returns true if the session is no longer authorized. Any thread may call it. */
    boolean cancelIfUnauthorized() {
        try {
            session.checkAuthorization();
            return false;
        } catch (QueryException failure) {
            cancellation.close(failure);
            return true;
        }
    }

    @Override
    public void close() {
        session.close();
    }

    void runScript(String sql) {
        int statementPosition = 0;
        try (StatementMemory memory = new StatementMemory()) {
            memory.reserveBytes(
                    this, StatementMemory.estimateTokenBytes(sql) + StatementMemory.BYTES_PER_CHARACTER * sql.length());
            List<Command> commands = session.parseCommands(sql);
            var statements = SqlScript.splitStatements(sql).iterator();
            writeMessage(Map.of("statementCount", commands.size()));
            for (Command command : commands) {
                statementPosition = statements.next().offset() + 1;
                cancellation.runCancellable(
                        session.getStatementTimeout(),
                        () -> writeMessage(Map.of("tag", runStatement(command.prepareExecution()))));
            }
        } catch (QueryException failure) {
            writeError(
                    String.valueOf(failure.getMessage()),
                    failure.getPosition() > 0 ? failure.getPosition() : statementPosition);
        } catch (RuntimeException | StackOverflowError failure) {
            LOGGER.error("A statement from the console failed", failure);
            writeError("internal error; see the coordinator's log", 0);
        }
    }

    /** Writes nothing that a client interprets. */
    void writeKeepalive() {
        writeLine(sendsEvents ? ":" : "", ByteSlice.EMPTY);
    }

    /** Blocks while the client does not read, which stops the cursor too. */
    private synchronized void writeLine(String prefix, ByteSlice line) {
        try {
            output.write(prefix.getBytes(StandardCharsets.UTF_8));
            output.write(line.array(), line.offset(), line.length());
            output.write((sendsEvents ? "\n\n" : "\n").getBytes(StandardCharsets.UTF_8));
            output.flush();
        } catch (IOException _) {
            connected = false;
        }
    }

    /** Returns the command tag. */
    private String runStatement(Execution execution) throws InterruptedException {
        return switch (execution.action().execute()) {
            case Result.Completion completion -> completion.tag();
            case Result.Rows rows -> "SELECT " + writeRows(execution.columns(), rows);
            case Result.Deallocation _ -> "DEALLOCATE";
            case Result.CopyIn _ -> throw createCopyError();
            case Result.CopyFile copy -> {
                copy.parts().close();
                throw createCopyError();
            }
            case Result.CopyOut copy -> {
                copy.lines().close();
                throw createCopyError();
            }
        };
    }

    private long writeRows(List<Column> columns, Result.Rows rows) throws InterruptedException {
        long rowCount = 0;
        try (var cursor = rows.cursor()) {
            if (rows.subscription() != null) {
                writeMessage(
                        Map.of("subscription", rows.subscription()),
                        rows.subscription().position());
            }
            writeMessage(TextTable.of(columns, List.of()));
            for (var batch = cursor.readBatch(); !batch.isEmpty(); batch = cursor.readBatch()) {
                writeMessage(TextTable.of(columns, batch), batch.getLast().getLast());
                if (!connected) {
                    throw new InterruptedException();
                }
                rowCount += batch.size();
            }
        }
        return rowCount;
    }

    private static QueryException createCopyError() {
        return new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED, "the console does not run COPY; use bullpen sql or psql");
    }

    private void writeError(String message, int position) {
        if (connected) {
            writeMessage(Map.of("error", message, "position", position));
        }
    }

    private void writeMessage(Object message) {
        writeLine(sendsEvents ? "data: " : "", JSON.encodeValue(message));
    }

    private void writeMessage(Object message, @Nullable Object position) {
        if (sendsEvents) {
            writeLine("id: " + position + "\ndata: ", JSON.encodeValue(message));
        } else {
            writeMessage(message);
        }
    }
}
