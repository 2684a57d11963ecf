package io.bullpen.session.system;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.session.value.WireType;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.h2.api.ErrorCode;
import org.h2.jdbc.JdbcException;
import org.jspecify.annotations.Nullable;

/** Runs rewritten queries, each in an H2 database in memory that has only the objects which it needs. */
final class SystemDatabase {
    private static final String OPTIONS =
            ";DATABASE_TO_LOWER=TRUE;DEFAULT_NULL_ORDERING=HIGH;DB_CLOSE_ON_EXIT=FALSE;TRACE_LEVEL_FILE=0";

    private SystemDatabase() {}

    /** {@code rowsByTable} is null if only the columns of the result are needed. */
    record Request(String query, String user, @Nullable Map<String, List<List<?>>> rowsByTable)
            implements Serializable {}

    record ResultColumn(String name, int jdbcType) implements Serializable {
        Column toColumn() {
            SqlType type = switch (jdbcType) {
                case Types.BOOLEAN -> SqlType.BOOLEAN;
                case Types.INTEGER -> SqlType.INT;
                case Types.BIGINT -> SqlType.BIGINT;
                case Types.ARRAY -> WireType.TEXT_ARRAY_COLUMN;
                default -> SqlType.VARCHAR;
            };
            return new Column(name, type, true);
        }
    }

    sealed interface Response extends Serializable {}

    record Rows(List<ResultColumn> columns, List<List<@Nullable Object>> rows) implements Response {}

    record Failure(SqlState state, String message) implements Response {}

    /** Answers the serialized requests on the standard input, and exits with the parent process. */
    static void main() throws IOException, ClassNotFoundException {
        ProcessHandle.current().parent().ifPresent(parent -> {
            var _ = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
        });
        while (true) {
            writeMessage(System.out, answerRequest((Request) new ObjectInputStream(System.in).readObject()));
        }
    }

    static void writeMessage(OutputStream pipe, Serializable message) throws IOException {
        ObjectOutputStream output = new ObjectOutputStream(pipe);
        output.writeObject(message);
        output.flush();
    }

    private static Response answerRequest(Request request) {
        String url = "jdbc:h2:mem:" + UUID.randomUUID();
        try (Connection owner = DriverManager.getConnection(url + OPTIONS, "owner", "")) {
            createObjects(owner, request);
            try (Connection reader = DriverManager.getConnection(url, "reader", "");
                    PreparedStatement assignment = reader.prepareStatement("SET @user_name = ?")) {
                assignment.setString(1, request.user());
                assignment.execute();
                return readResult(reader, request);
            }
        } catch (StackOverflowError _) {
            return new Failure(SqlState.PROGRAM_LIMIT_EXCEEDED, "query is nested too deeply; flatten it");
        } catch (SQLException e) {
            return translateFailure(e);
        }
    }

    private static Failure translateFailure(SQLException failure) {
        if (failure.getCause() instanceof QueryException functionError) {
            return new Failure(functionError.getState(), String.valueOf(functionError.getMessage()));
        }
        SqlState state = switch (failure.getErrorCode()) {
            case ErrorCode.COLUMN_NOT_FOUND_1 -> SqlState.UNDEFINED_COLUMN;
            case ErrorCode.TABLE_OR_VIEW_NOT_FOUND_1,
                    ErrorCode.TABLE_OR_VIEW_NOT_FOUND_DATABASE_EMPTY_1,
                    ErrorCode.TABLE_OR_VIEW_NOT_FOUND_WITH_CANDIDATES_2 -> SqlState.UNDEFINED_TABLE;
            case ErrorCode.SYNTAX_ERROR_1, ErrorCode.SYNTAX_ERROR_2 -> SqlState.SYNTAX_ERROR;
            default -> SqlState.FEATURE_NOT_SUPPORTED;
        };
        return new Failure(
                state,
                "the query of system tables failed: "
                        + (failure instanceof JdbcException error ? error.getOriginalMessage() : failure));
    }

    private static void createObjects(Connection owner, Request request) throws SQLException {
        try (Statement statement = owner.createStatement()) {
            statement.execute("CREATE SCHEMA " + SystemSchema.STANDARD_SCHEMA);
            statement.execute("CREATE USER reader PASSWORD ''");
            statement.execute("GRANT SELECT ON SCHEMA public TO reader");
            statement.execute("GRANT SELECT ON SCHEMA " + SystemSchema.STANDARD_SCHEMA + " TO reader");
            for (SystemSchema.Definition definition : SystemSchema.listRequiredDefinitions(request.query())) {
                statement.execute(definition.sql());
                if (request.rowsByTable() != null) {
                    insertRows(
                            owner, definition.name(), request.rowsByTable().getOrDefault(definition.name(), List.of()));
                }
            }
        }
    }

    private static void insertRows(Connection owner, String table, List<List<?>> rows) throws SQLException {
        if (rows.isEmpty()) {
            return;
        }
        List<String> names;
        try (PreparedStatement select = owner.prepareStatement("TABLE " + table)) {
            names = readColumns(select.getMetaData()).stream()
                    .limit(rows.getFirst().size())
                    .map(ResultColumn::name)
                    .toList();
        }
        try (PreparedStatement insert = owner.prepareStatement("INSERT INTO %s (%s) VALUES (?%s)"
                .formatted(table, String.join(", ", names), ", ?".repeat(names.size() - 1)))) {
            for (List<?> row : rows) {
                for (int index = 0; index < row.size(); index++) {
                    insert.setObject(index + 1, row.get(index));
                }
                insert.execute();
            }
        }
    }

    private static Rows readResult(Connection reader, Request request) throws SQLException {
        try (PreparedStatement statement = reader.prepareStatement(request.query())) {
            List<ResultColumn> columns = readColumns(statement.getMetaData());
            List<List<@Nullable Object>> rows = new ArrayList<>();
            if (request.rowsByTable() != null) {
                ResultSet results = statement.executeQuery();
                while (results.next()) {
                    List<@Nullable Object> row = new ArrayList<>();
                    for (ResultColumn column : columns) {
                        row.add(readValue(
                                results, row.size() + 1, column.toColumn().type()));
                    }
                    rows.add(row);
                }
            }
            return new Rows(columns, rows);
        }
    }

    private static List<ResultColumn> readColumns(ResultSetMetaData metadata) throws SQLException {
        List<ResultColumn> columns = new ArrayList<>();
        for (int number = 1; number <= metadata.getColumnCount(); number++) {
            columns.add(new ResultColumn(metadata.getColumnLabel(number), metadata.getColumnType(number)));
        }
        return columns;
    }

    private static @Nullable Object readValue(ResultSet results, int number, SqlType type) throws SQLException {
        return switch (WireType.ofColumn(type)) {
            case BOOL -> results.getObject(number, Boolean.class);
            case INT4, INT8 -> results.getObject(number, Long.class);
            case TEXT_ARRAY -> {
                String[] elements = results.getObject(number, String[].class);
                yield elements == null ? null : Arrays.asList(elements);
            }
            default -> results.getString(number);
        };
    }
}
