package io.bullpen.session.system;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.WireType;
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
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs one rewritten query in an H2 database in memory, which has only the objects that the query needs. */
final class SystemDatabase {
    private static final String OPTIONS =
            ";DATABASE_TO_LOWER=TRUE;DEFAULT_NULL_ORDERING=HIGH;DB_CLOSE_ON_EXIT=FALSE;TRACE_LEVEL_FILE=0";

    private final SessionContext context;
    private final String query;
    private volatile @Nullable PreparedStatement runningStatement;

    /** The part of a result to compute. */
    enum Output {
        COLUMNS,
        ROWS
    }

    SystemDatabase(SessionContext context, String query) {
        this.context = context;
        this.query = query;
    }

    /** Calls {@code onLoaded} when the tables are ready, before it compiles the query. */
    ResultTable runQuery(Output output, Runnable onLoaded) throws SQLException {
        String url = "jdbc:h2:mem:" + UUID.randomUUID();
        try (Connection owner = DriverManager.getConnection(url + OPTIONS, "owner", "")) {
            createObjects(owner, output);
            onLoaded.run();
            try (Connection reader = DriverManager.getConnection(url, "reader", "");
                    PreparedStatement assignment = reader.prepareStatement("SET @user_name = ?")) {
                assignment.setString(1, context.user());
                assignment.execute();
                return readResult(reader, output);
            }
        }
    }

    /** Has an effect only while H2 executes the query. Any thread may call it. */
    void cancelQuery() {
        PreparedStatement statement = runningStatement;
        try {
            if (statement != null) {
                statement.cancel();
            }
        } catch (SQLException _) {
            // The statement has been closed.
        }
    }

    private void createObjects(Connection owner, Output output) throws SQLException {
        SystemRows rows = new SystemRows(context);
        try (Statement statement = owner.createStatement()) {
            statement.execute("CREATE SCHEMA " + SystemSchema.STANDARD_SCHEMA);
            statement.execute("CREATE USER reader PASSWORD ''");
            statement.execute("GRANT SELECT ON SCHEMA public TO reader");
            statement.execute("GRANT SELECT ON SCHEMA " + SystemSchema.STANDARD_SCHEMA + " TO reader");
            for (SystemSchema.Definition definition : SystemSchema.listRequiredDefinitions(query)) {
                statement.execute(definition.sql());
                if (output == Output.ROWS) {
                    insertRows(owner, definition.name(), rows.listRows(definition.name()));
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
                    .map(Column::name)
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

    private ResultTable readResult(Connection reader, Output output) throws SQLException {
        try (PreparedStatement statement = reader.prepareStatement(query)) {
            List<Column> columns = readColumns(statement.getMetaData());
            List<List<@Nullable Object>> rows = new ArrayList<>();
            if (output == Output.ROWS) {
                runningStatement = statement;
                ResultSet results = statement.executeQuery();
                while (results.next()) {
                    List<@Nullable Object> row = new ArrayList<>();
                    for (Column column : columns) {
                        row.add(readValue(results, row.size() + 1, column.type()));
                    }
                    rows.add(row);
                }
            }
            return new ResultTable(columns, rows);
        }
    }

    private static List<Column> readColumns(ResultSetMetaData metadata) throws SQLException {
        List<Column> columns = new ArrayList<>();
        for (int number = 1; number <= metadata.getColumnCount(); number++) {
            SqlType type = switch (metadata.getColumnType(number)) {
                case Types.BOOLEAN -> SqlType.BOOLEAN;
                case Types.INTEGER -> SqlType.INT;
                case Types.BIGINT -> SqlType.BIGINT;
                case Types.ARRAY -> WireType.TEXT_ARRAY_COLUMN;
                default -> SqlType.VARCHAR;
            };
            columns.add(new Column(metadata.getColumnLabel(number), type, true));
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
