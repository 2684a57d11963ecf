package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the statements and backslash commands of a script, and reports a failure with its location. */
final class ScriptRunner {
    static final String HELP =
            "Commands: \\copy table FROM 'file' CSV HEADER, \\copy (query) TO 'file' CSV, \\d [name], \\q";

    private static final Logger LOGGER = LoggerFactory.getLogger(ScriptRunner.class);
    private static final Pattern CREATE_QUERY = Pattern.compile("(?i)create\\s+query\\b");
    private static final int MAX_BATCH_LENGTH = 1 << 19;
    private static final int EXCERPT_RADIUS = 60;

    private final Connection connection;
    private final PrintWriter output;
    private final PrintWriter errors;
    private final CopyRunner copyRunner;

    ScriptRunner(Connection connection, PrintWriter output, PrintWriter errors) throws SQLException {
        this.connection = connection;
        this.output = output;
        this.errors = errors;
        copyRunner = new CopyRunner(connection.unwrap(PGConnection.class), output);
    }

    static boolean isMetaCommand(String input) {
        return SqlScript.META_COMMAND.matcher(input).lookingAt();
    }

    boolean isOpen() throws SQLException {
        return !connection.isClosed();
    }

    /** Cancels the running statement. Any thread may call it. */
    void cancelStatement() {
        try {
            connection.unwrap(PGConnection.class).cancelQuery();
        } catch (SQLException failure) {
            LOGGER.warn("Could not cancel the statement: {}", failure.getMessage());
        }
    }

    void runScript(String script) throws SQLException {
        for (SqlText unit : batchStatements(script)) {
            if (!isOpen()) {
                return;
            }
            try {
                runUnit(unit.text());
            } catch (SQLException failure) {
                throw new CommandException(describeFailure(failure, script, unit), failure);
            } catch (IOException failure) {
                throw new CommandException("cannot copy: " + failure.getMessage(), failure);
            } finally {
                printCopyNotices();
            }
        }
    }

    /** The driver attaches the notices of a COPY to the connection. They go to {@code errors}, because {@code output} may hold the data. */
    private void printCopyNotices() throws SQLException {
        if (isOpen()) {
            printNotices(connection.getWarnings(), errors);
            connection.clearWarnings();
        }
    }

    private static void printNotices(@Nullable SQLWarning first, PrintWriter target) {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            target.println("NOTICE: " + warning.getMessage());
        }
    }

    /** Joins consecutive CREATE QUERY statements, so that the coordinator can record them as one change. */
    private static List<SqlText> batchStatements(String script) {
        List<SqlText> batches = new ArrayList<>();
        for (SqlText statement : SqlScript.splitCommands(script)) {
            boolean extendsBatch = !batches.isEmpty()
                    && batches.getLast().text().length() < MAX_BATCH_LENGTH
                    && CREATE_QUERY.matcher(batches.getLast().text()).lookingAt()
                    && CREATE_QUERY.matcher(statement.text()).lookingAt();
            int batchStart = extendsBatch ? batches.removeLast().offset() : statement.offset();
            batches.add(new SqlText(
                    script.substring(
                            batchStart, statement.offset() + statement.text().length()),
                    batchStart));
        }
        return batches;
    }

    private void runUnit(String text) throws SQLException, IOException {
        Matcher command = SqlScript.META_COMMAND.matcher(text);
        if (command.matches()) {
            runMetaCommand(command.group(1), command.group(2));
        } else if (!copyRunner.tryRunStatement(text)) {
            runStatements(text);
        }
    }

    private void runMetaCommand(String name, String argument) throws SQLException, IOException {
        switch (name.toLowerCase(Locale.ROOT)) {
            case "copy" -> copyRunner.runFileCopy(argument);
            case "d", "dt" -> runStatements(argument.isEmpty() ? "SHOW TABLES" : "DESCRIBE " + argument);
            case "q" -> connection.close();
            case "?" -> output.println(HELP);
            default -> throw new CommandException("command \\%s is unknown. %s".formatted(name, HELP));
        }
    }

    private void runStatements(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                if (hasRows) {
                    TablePrinter.printRows(statement.getResultSet(), output);
                } else {
                    output.println(statement.getUpdateCount() == 0 ? "OK" : "OK " + statement.getUpdateCount());
                }
            }
            printNotices(statement.getWarnings(), output);
        }
    }

    private static String describeFailure(SQLException failure, String script, SqlText unit) {
        ServerErrorMessage error =
                failure instanceof PSQLException exception ? exception.getServerErrorMessage() : null;
        String message = "ERROR %s: %s"
                .formatted(failure.getSQLState(), error == null ? failure.getMessage() : error.getMessage());
        // The server's position refers to the text that was sent, which for these units is not the script's.
        if (error == null
                || error.getPosition() < 1
                || isMetaCommand(unit.text())
                || CopyRunner.isSubscribe(unit.text())) {
            return message;
        }
        int index = Math.min(unit.offset() + error.getPosition() - 1, script.length());
        int excerptStart = Math.max(script.lastIndexOf('\n', index - 1) + 1, index - EXCERPT_RADIUS);
        String excerpt = script.substring(excerptStart, Math.min(script.length(), index + EXCERPT_RADIUS))
                .lines()
                .findFirst()
                .orElse("");
        String label = "LINE %d: ".formatted(SqlScript.findLineNumber(script, index));
        return String.join(
                "\n",
                message,
                label + excerpt.replace('\t', ' '),
                " ".repeat(label.length() + index - excerptStart) + "^");
    }
}
