package io.bullpen.benchmark;

import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.postgresql.PGConnection;

/** The statements that a run sends to the coordinator. */
public final class ClusterClient implements AutoCloseable {
    private static final DateTimeFormatter SQL_TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS").withZone(ZoneOffset.UTC);
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);

    private final Supplier<Connection> connectionFactory;
    private Connection connection;

    @FunctionalInterface
    public interface RowVisitor {
        void visitRow(ResultSet row) throws SQLException;
    }

    /** {@code connectionFactory} opens a connection to the current leader, with the simple query protocol. */
    public ClusterClient(Supplier<Connection> connectionFactory) {
        this.connectionFactory = connectionFactory;
        connection = connectionFactory.get();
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

    public void advanceWatermarks(List<StreamTable> streams, Instant watermark) throws SQLException {
        executeStatements(streams.stream()
                .map(stream -> "ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '%s' FORCE"
                        .formatted(SqlScript.quoteIdentifier(stream.name()), SQL_TIMESTAMP.format(watermark)))
                .toList());
    }

    /** Repeats {@code query} once if the connection is lost, so that a run survives a change of leader. */
    public void visitRows(String query, RowVisitor visitor) throws SQLException {
        try {
            executeQuery(query, visitor);
        } catch (SQLException failure) {
            if (!connection.isClosed()) {
                throw failure;
            }
            connection = reopenConnection();
            executeQuery(query, visitor);
        }
    }

    /** Visits the rows of {@code SHOW QUERIES} whose name {@code nameFilter} accepts. */
    void visitQueries(Predicate<String> nameFilter, RowVisitor visitor) throws SQLException {
        visitRows("SHOW QUERIES", row -> {
            if (nameFilter.test(row.getString("name"))) {
                visitor.visitRow(row);
            }
        });
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    /** The driver reads the whole result first, so a lost connection leaves {@code visitor} uncalled. */
    private void executeQuery(String query, RowVisitor visitor) throws SQLException {
        try (var statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                visitor.visitRow(rows);
            }
        }
    }

    private Connection reopenConnection() {
        Instant deadline = Instant.now().plus(RECONNECT_TIMEOUT);
        while (true) {
            try {
                return connectionFactory.get();
            } catch (RuntimeException failure) {
                if (Instant.now().isAfter(deadline)) {
                    throw failure;
                }
                LockSupport.parkNanos(RECONNECT_INTERVAL.toNanos());
            }
        }
    }
}
