package io.bullpen.benchmark;

import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.postgresql.PGConnection;

/** The statements that a run sends to the coordinator. */
public record ClusterClient(Connection connection) {
    private static final DateTimeFormatter SQL_TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    @FunctionalInterface
    public interface RowVisitor {
        void visitRow(ResultSet row) throws SQLException;
    }

    public void createTables(Workload workload) throws SQLException, IOException {
        executeStatements(workload.tableStatements());
        for (var file : workload.referenceFiles().entrySet()) {
            try (Reader rows = Files.newBufferedReader(file.getValue())) {
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn(
                                "COPY %s FROM STDIN WITH (FORMAT csv, HEADER)"
                                        .formatted(SqlScript.quoteIdentifier(file.getKey())),
                                rows);
            }
        }
    }

    /** Sends one message, so that queries are created together. */
    public void executeStatements(List<String> statements) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(String.join(";\n", statements));
        }
    }

    public void advanceWatermark(StreamTable stream, Instant watermark) throws SQLException {
        executeStatements(List.of("ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '%s' FORCE"
                .formatted(SqlScript.quoteIdentifier(stream.name()), SQL_TIMESTAMP.format(watermark))));
    }

    public void visitRows(String query, RowVisitor visitor) throws SQLException {
        try (var statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                visitor.visitRow(rows);
            }
        }
    }
}
