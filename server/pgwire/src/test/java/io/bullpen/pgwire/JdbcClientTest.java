package io.bullpen.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JdbcClientTest {
    private static final String CREATE_TABLE = "CREATE TABLE symbols (symbol VARCHAR PRIMARY KEY, lot INT)";

    @AutoClose
    private final TestCoordinator leader = new TestCoordinator();

    @ParameterizedTest
    @ValueSource(
            strings = {"preferQueryMode=simple", "binaryTransfer=false", "prepareThreshold=1", "prepareThreshold=-1"})
    void roundTripsEveryType(String parameters) throws Exception {
        try (Connection connection = leader.connect(parameters)) {
            connection
                    .createStatement()
                    .execute(
                            "CREATE TABLE t (i INT PRIMARY KEY, b BOOLEAN, l BIGINT, d DOUBLE, n DECIMAL(38, 6), s VARCHAR, ts TIMESTAMP(6), t TIME)");
            PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?, ?)");
            PreparedStatement select = connection.prepareStatement("SELECT * FROM t WHERE i = ?");
            int key = -2;
            for (String decimal :
                    List.of("0.000000", "-0.000012", "10000.000000", "12345678901234567890123456789012.345678")) {
                List<Object> values = List.of(
                        ++key,
                        true,
                        -1L << 40,
                        0.1,
                        new BigDecimal(decimal),
                        "it's $1 \\ é",
                        LocalDateTime.parse("1999-12-31T23:59:59.123456"),
                        LocalTime.parse("23:59:59.000012"));
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 1, values.get(index));
                }
                assertThat(insert.executeUpdate()).isEqualTo(1);
                select.setInt(1, key);
                assertNextRow(select.executeQuery(), values);
            }
        }
    }

    @Test
    void resultTypeFollowsTheParameterType() throws Exception {
        try (Connection connection = leader.connect("prepareThreshold=1")) {
            PreparedStatement select = connection.prepareStatement("SELECT 1-?");
            for (long value : new long[] {-1, 1L << 40, 2}) {
                select.setLong(1, value);
                assertNextRow(select.executeQuery(), List.of(1 - value));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT i FROM t WHERE ts > ? AND ? < n AND s = ? LIMIT ?    | timestamp numeric text int8 | 1
            SELECT i FROM t WHERE i IN (?, ?) OR day BETWEEN ? AND ?    | int4 int4 date date         | 1
            SELECT i FROM t WHERE ts::time < ?                          | time                        | 1
            SELECT ?, ABS(?), d * ?, ROUND(n, ?) FROM t WHERE ?         | text numeric float8 int8 bool | 4
            SELECT DATE_TRUNC(?, ts), ? - INTERVAL '1' HOUR FROM t      | text timestamp              | 2
            SELECT ?::timestamptz, CAST(? AS INT), TIMESTAMP ?          | timestamptz int4 text       | 3
            INSERT INTO t (ts, i) VALUES (?, ?)                         | timestamp int4              | 0
            UPDATE t SET d = ? WHERE i = ?                              | float8 int4                 | 0
            DELETE FROM t WHERE n > ?                                   | numeric                     | 0
            """)
    void infersParameterTypes(String sql, String expectedTypes, int expectedColumnCount) throws Exception {
        try (Connection connection = leader.connect("")) {
            connection
                    .createStatement()
                    .execute(
                            "CREATE TABLE t (i INT PRIMARY KEY, d DOUBLE, n DECIMAL(9, 2), s VARCHAR, ts TIMESTAMP(9), day DATE)");
            PreparedStatement statement = connection.prepareStatement(sql);
            ParameterMetaData parameters = statement.getParameterMetaData();
            StringJoiner types = new StringJoiner(" ");
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
                types.add(parameters.getParameterTypeName(number));
            }
            assertThat(types).hasToString(expectedTypes);
            var columns = statement.getMetaData();
            assertThat(columns == null ? 0 : columns.getColumnCount()).isEqualTo(expectedColumnCount);
        }
    }

    @Test
    void neverTruncatesResultToInferredType() throws Exception {
        try (Connection connection = leader.connect("stringtype=unspecified")) {
            PreparedStatement select = connection.prepareStatement("SELECT 3 * ?");
            assertThat(select.getMetaData().getColumnTypeName(1)).isEqualTo("int4");
            select.setString(1, "1.5");
            assertThatThrownBy(select::executeQuery).hasMessageContaining("CAST the parameter");
        }
    }

    @Test
    void answersWhatDriversAndPoolsSend() throws Exception {
        try (Connection connection = leader.connect("")) {
            assertThat(connection.isValid(0)).isTrue();
            assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
            assertThat(connection.getSchema()).isEqualTo("public");
            connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            connection.setClientInfo("ApplicationName", "notebook");
            Statement statement = connection.createStatement();
            assertNextRow(statement.executeQuery("SHOW application_name"), List.of("notebook"));
            assertNextRow(statement.executeQuery("SELECT version()"), List.of("PostgreSQL 15.0 (Bullpen)"));

            connection.setAutoCommit(false);
            statement.execute(CREATE_TABLE);
            assertThatThrownBy(connection::rollback).hasMessageContaining("ROLLBACK cannot undo");
            statement.execute("SELECT * FROM symbols");
            connection.rollback();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "readOnly=true",
                "readOnly=true&readOnlyMode=always",
                "options=-c%20default_transaction_read_only=on"
            })
    void refusesChangesOnReadOnlyConnection(String parameters) throws Exception {
        try (Connection connection = leader.connect(parameters)) {
            connection.setAutoCommit(false);
            assertNextRow(connection.createStatement().executeQuery("SELECT 1"), List.of(1));
            assertThatThrownBy(() -> connection.createStatement().execute(CREATE_TABLE))
                    .hasMessageContaining("read-only");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c%20TimeZone=Asia/Tokyo", "--work-mem=1GB", "-e"})
    void refusesUnsupportedStartupOption(String option) {
        assertThatThrownBy(() -> leader.connect("options=" + option)).hasMessageContaining("is not supported");
    }

    @Test
    void reportsUtcAndUtf8ToClientWithAnotherLocale() throws Exception {
        ProcessBuilder psql = new ProcessBuilder(
                        "psql",
                        "-XAtw",
                        "-c",
                        "SHOW TIME ZONE",
                        "postgresql://ann@localhost:%d/bullpen".formatted(leader.getPort()))
                .redirectErrorStream(true);
        psql.environment().putAll(Map.of("PGTZ", "Asia/Tokyo", "PGCLIENTENCODING", "WIN1252"));
        assertThat(psql.start().inputReader().readAllAsString())
                .contains("TimeZone is UTC", "client_encoding is UTF8")
                .endsWith("\nUTC\n");
    }

    @Test
    void cancelsStatementAfterTimeout() throws Exception {
        try (Connection connection = leader.connect("options=-c%20statement_timeout=50")) {
            assertThatThrownBy(() -> connection.createStatement().execute(TestCoordinator.SELECT_BLOCKED))
                    .hasMessageContaining("statement timeout of 50 ms");
        }
    }

    @Test
    void reportsErrorPositionInTheClientsText() throws Exception {
        try (Connection connection = leader.connect("")) {
            PreparedStatement select = connection.prepareStatement("SELECT ?, missing");
            select.setString(1, "a long parameter value");
            assertThatThrownBy(select::executeQuery).isInstanceOfSatisfying(PSQLException.class, error -> {
                assertThat(error.getSQLState()).isEqualTo("42703");
                assertThat(error.getServerErrorMessage().getPosition()).isEqualTo("SELECT $1, m".length());
            });
            assertNextRow(connection.createStatement().executeQuery("SELECT 1"), List.of(1));
        }
    }

    @Test
    void copiesInAndOut() throws Exception {
        String data = IntStream.range(0, 100_000)
                .mapToObj(index -> "symbol-" + index + "\t" + index + "\n")
                .collect(Collectors.joining());
        try (Connection connection = leader.connect("")) {
            connection.createStatement().execute(CREATE_TABLE);
            CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
            copy.copyIn("COPY symbols FROM STDIN").cancelCopy();
            assertThatThrownBy(() -> copy.copyIn("COPY symbols FROM STDIN", new StringReader("A\t1\nB\n")))
                    .hasMessageContaining("line 2");
            assertThat(copy.copyIn("COPY symbols FROM STDIN", new StringReader(data)))
                    .isEqualTo(100_000);

            StringWriter output = new StringWriter();
            assertThat(copy.copyOut("COPY symbols TO STDOUT", output)).isEqualTo(100_000);
            assertThat(output.toString()).isEqualTo(data);
        }
    }

    @Test
    void portalReadsOnlyTheRequestedRows() throws Exception {
        try (Connection connection = leader.connect("defaultRowFetchSize=30")) {
            connection.setAutoCommit(false);
            ResultSet rows = connection.createStatement().executeQuery(TestCoordinator.SELECT_UNBOUNDED);
            for (long expected = 1; expected <= 150; expected++) {
                assertNextRow(rows, List.of(expected));
            }
            connection.commit();
            assertThat(leader.producedRowCount).hasValue(200);
            assertThat(leader.closedCursors.availablePermits()).isEqualTo(1);
        }
    }

    @Test
    void standbyForwardsStatementsAndCancellation() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                TestCoordinator standby = new TestCoordinator()) {
            standby.followLeader(leader);
            try (Connection connection = standby.connect("")) {
                Statement statement = connection.createStatement();
                var execution = executor.submit(() -> statement.execute(TestCoordinator.SELECT_BLOCKED));
                leader.blockedCursors.acquire();
                statement.cancel();
                assertThatThrownBy(execution::get).hasMessageContaining("canceling statement");
                statement.execute(CREATE_TABLE);
            }
            assertThat(leader.getCatalog().references()).containsKey("symbols");
        }
    }

    @Test
    void standbyClosesForwardedConnectionWhenLeaderChanges() throws Exception {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                TestCoordinator standby = new TestCoordinator()) {
            standby.followLeader(leader);
            Statement statement = standby.connect("").createStatement();
            var execution = executor.submit(() -> statement.execute(TestCoordinator.SELECT_BLOCKED));
            leader.blockedCursors.acquire();

            standby.followLeader(standby);

            assertThatThrownBy(() -> execution.get(20, TimeUnit.SECONDS)).hasCauseInstanceOf(SQLException.class);
            leader.closedCursors.acquire();
        }
    }

    @Test
    void refusesConnectionForwardedToEarlierProcessAtItsAddress() {
        try (TestCoordinator standby = new TestCoordinator()) {
            standby.followLeader(leader);
            leader.incarnation.incrementAndGet();

            assertThatThrownBy(() -> standby.connect("")).hasMessageContaining("the leader is changing");
        }
    }

    @Test
    void deposedLeaderClosesSessionsAndForwardsOnlyOnce() throws Exception {
        try (TestCoordinator standby = new TestCoordinator();
                Connection connection = leader.connect("")) {
            standby.followLeader(leader);
            leader.followLeader(standby);
            assertThatThrownBy(() -> connection.createStatement().execute("SHOW TABLES"))
                    .hasMessageContaining("no longer leads");
            assertThat(connection.isValid(0)).isFalse();
            assertThatThrownBy(() -> standby.connect("")).hasMessageContaining("the leader is changing");
        }
    }

    private static void assertNextRow(ResultSet rows, List<Object> expected) throws SQLException {
        assertThat(rows.next()).isTrue();
        for (int index = 0; index < expected.size(); index++) {
            Object actual = rows.getObject(index + 1, expected.get(index).getClass());
            assertThat(actual).isEqualTo(expected.get(index));
        }
    }
}
