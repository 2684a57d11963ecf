package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.cli.client.SqlConnections;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each PostgreSQL client previews, creates, subscribes to and selects from a query, on real processes. */
@Timeout(300)
class ClientDriversTest {
    /** Yields the trade IDs 0 to 9, each with the sum of the IDs so far. */
    private static final String QUERY =
            "SELECT trade_id, SUM(trade_id) OVER (ORDER BY trade_time) AS total FROM trades WHERE trade_id < ";

    private static final String PYTHON = System.getenv().getOrDefault("PYTHON", "python3");

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(1);
        cluster.runCommand(
                "generate --preload --rate 100 --duration 10s --partitions 2 --late-share 0 --workload ../../workloads");
        cluster.runCommand(
                "sql -f ../../workloads/schema.sql -c",
                "CREATE QUERY prices WITH ('start' = 'earliest') AS SELECT * FROM trades");
        // The FETCH waits until the rows that the tests select are committed.
        runPsql("DECLARE c CURSOR FOR SUBSCRIBE prices WHERE trade_id < 10 FROM EARLIEST; FETCH 10 FROM c");
    }

    @AfterAll
    static void killCluster() throws IOException, InterruptedException {
        cluster.killNodes();
    }

    @Test
    void servesPsql() throws IOException, InterruptedException {
        Path script = Files.writeString(cluster.directory().resolve("script.sql"), """
                \\set QUIET on
                \\set bound 10
                \\set row_count 3
                %1$s :bound LIMIT :row_count;
                CREATE QUERY psql WITH ('start' = 'earliest') AS %1$s :bound;
                DECLARE totals CURSOR FOR SUBSCRIBE psql WHERE trade_id = :bound - 1 FROM EARLIEST;
                FETCH totals \\gset
                \\echo :total
                \\copy (SELECT total FROM psql WHERE trade_id > 7) TO STDOUT
                """.formatted(QUERY));
        assertThat(runPsql("\\i " + script)).containsExactly("0|0", "1|1", "2|3", "45", "36", "45");
    }

    @Test
    void describesRelationsToPsql() throws IOException, InterruptedException {
        assertThat(runPsql("\\dt")).containsExactly("public|symbols|table|", "public|trades|table|");
        assertThat(runPsql("\\d")).contains("public|trades|table|", "public|prices|view|bullpen");
        assertThat(runPsql("\\dv pri*")).containsExactly("public|prices|view|bullpen");
        for (String command : List.of("\\d trades", "\\d+ public.trades", "\\d prices", "\\d+ prices")) {
            assertThat(runPsql(command)).hasSize(7).anyMatch(line -> line.startsWith("price|numeric(18,4)||not null|"));
        }
        cluster.startPsql("\\d missing").awaitResult().assertFailure("Did not find any relation");
        assertThat(runPsql("\\df")).isEmpty();
        assertThat(runPsql("\\dn")).containsExactly("public|");
        assertThat(runPsql("\\l")).singleElement().asString().startsWith("bullpen||UTF8|");
    }

    @Test
    void describesRelationsToJdbc() throws IOException, SQLException {
        try (Connection connection = openConnection("extended")) {
            DatabaseMetaData metadata = connection.getMetaData();
            assertThat(readRows(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("bullpen");
            assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("public");
            assertThat(readRows(metadata.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
                    .containsExactly("symbols", "trades");
            assertThat(readRows(metadata.getTables(null, null, "pri%", null), "TABLE_NAME", "TABLE_TYPE"))
                    .containsExactly("prices VIEW");
            assertThat(readRows(
                            metadata.getColumns(null, null, "prices", "%"),
                            "COLUMN_NAME",
                            "TYPE_NAME",
                            "COLUMN_SIZE",
                            "DECIMAL_DIGITS"))
                    .hasSize(7)
                    .contains("price numeric 18 4", "trade_id int8 19 0");
            assertThat(readRows(metadata.getPrimaryKeys(null, "public", "symbols"), "COLUMN_NAME", "KEY_SEQ"))
                    .containsExactly("symbol 1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"psycopg", "psycopg2", "pg8000"})
    void servesSqlAlchemyAndPandas(String driver) throws IOException, InterruptedException {
        assertThat(runClient(PYTHON, "sqlalchemy_client.py", driver))
                .containsExactly(
                        "query [0, 1, 2]",
                        "table symbol",
                        "tables ['symbols', 'trades']",
                        "key ['symbol']",
                        "type NUMERIC(18, 4)",
                        "selected [7]");
    }

    @Test
    void answersDashboardQuery() throws IOException, InterruptedException {
        assertThat(runPsql("""
                SELECT DISTINCT ON (trade_id % 2) trade_id FROM prices
                WHERE trade_id < 10 AND trade_time > TIMESTAMP WITH TIME ZONE '2001-02-03 04:05:06+07'
                  AND trade_time::date < now() + INTERVAL '10000 days'
                ORDER BY trade_id % 2, trade_id DESC""")).containsExactly("8", "9");
    }

    @Test
    void cancelsPsqlSubscriptionOnInterrupt() throws IOException, InterruptedException {
        ProcessCluster.ClientProcess psql = cluster.startPsql("COPY (SUBSCRIBE prices FROM EARLIEST) TO STDOUT");
        while (psql.process().isAlive() && Files.size(psql.output()) == 0) {
            Thread.sleep(20);
        }
        cluster.startClient(List.of("sh", "-c", "kill -INT " + psql.process().pid()))
                .awaitResult()
                .assertSuccess();
        psql.awaitResult().assertFailure("canceling statement");
    }

    @Test
    void printsNoticesOfCopyApartFromItsData(@TempDir Path directory) {
        String select = "(SELECT trade_id FROM trades WHERE trade_id = 1 LIMIT 5)";
        for (String target : List.of("STDOUT", "'" + directory.resolve("export.csv") + "'")) {
            CommandResult result =
                    CommandResult.runOnCluster(cluster.directory(), "sql -c", "\\copy " + select + " TO " + target);
            assertThat(result.assertSuccess()).matches("(COPY )?1\n");
            assertThat(result.errors()).containsOnlyOnce("NOTICE: the preview reads");
        }
    }

    @Test
    void streamsToOwnClientUntilItsOutputCloses() {
        StringWriter lines = new StringWriter();
        StringWriter errors = new StringWriter();
        PrintWriter output = new PrintWriter(lines) {
            @Override
            public boolean checkError() {
                return lines.toString().lines().count() == 2;
            }
        };
        BullpenCommand.createCommandLine()
                .setOut(output)
                .setErr(new PrintWriter(errors))
                .execute(
                        "sql",
                        "--data-dir=" + cluster.directory(),
                        "-c",
                        "SUBSCRIBE prices WHERE trade_id = 7 FROM EARLIEST");
        assertThat(lines.toString().replace("\"", "")).matches("trade_id,.*,bullpen_position\n7,.*\n");
        assertThat(errors.toString()).contains("the output is closed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void servesJdbc(String mode) throws IOException, SQLException {
        try (Connection connection = openConnection(mode)) {
            assertThat(readColumn(connection, 2, QUERY + "? LIMIT ?", 10, 3)).containsExactly("0", "1", "3");
            executeStatement(connection, "CREATE QUERY " + mode + " WITH ('start' = 'earliest') AS " + QUERY + "?", 10);
            executeStatement(
                    connection,
                    "DECLARE initial CURSOR FOR SUBSCRIBE " + mode + " WHERE trade_id > ? FROM EARLIEST",
                    6);
            String position = readColumn(connection, 3, "FETCH initial").getFirst();
            executeStatement(connection, "DECLARE resumed CURSOR FOR SUBSCRIBE " + mode + " FROM ?", position);
            assertThat(readColumn(connection, 2, "FETCH 2 FROM resumed")).containsExactly("36", "45");
            try (var statement = connection.createStatement()) {
                statement.setQueryTimeout(1);
                assertThatThrownBy(() -> statement.execute("SUBSCRIBE " + mode))
                        .hasMessageContaining("canceling statement");
            }
            assertThat(readColumn(connection, 1, "SELECT total FROM " + mode + " WHERE trade_id >= ? LIMIT ?", 4, 2L))
                    .containsExactly("10", "15");
        }
    }

    @Test
    void bindsTimesAfterJdbcPreparesOnServer() throws IOException, SQLException {
        try (Connection connection = openConnection("extended")) {
            for (int tradeId = 0; tradeId < 10; tradeId++) {
                assertThat(readColumn(
                                connection,
                                1,
                                "SELECT trade_id FROM prices WHERE trade_time > ? AND trade_time::date > ? AND trade_id = ?",
                                Timestamp.valueOf("2001-02-03 04:05:06.789"),
                                Date.valueOf("2001-02-03"),
                                tradeId))
                        .containsExactly(Integer.toString(tradeId));
            }
        }
    }

    @Test
    void infersParametersForPg8000AndAsyncpg() throws IOException, InterruptedException {
        assertThat(runClient(PYTHON, "parameter_clients.py"))
                .containsExactly(
                        "pg8000 [8, 10]",
                        "asyncpg [8, 10]",
                        "zoned 2001-02-03 05:00:00",
                        "subscribed 7",
                        "pooled [1, 2]",
                        "array ['symbols', 'trades']");
    }

    @Test
    void servesPsycopg() throws IOException, InterruptedException {
        runScript(PYTHON, "psycopg_client.py");
    }

    @Test
    void servesNodePostgres() throws IOException, InterruptedException {
        runScript("node", "node_client.mjs");
    }

    @Test
    void exchangesInstantsWithNodePostgresOutsideUtc() throws IOException, InterruptedException {
        assertThat(runClient("node", "node_timestamps.mjs")).containsExactly("2020-01-01T10:20:30.123Z true");
    }

    @Test
    void distinguishesLibpqFromNodePostgresDespiteEqualStartupParameters() throws IOException, InterruptedException {
        String url = cluster.readStatus().sql();
        url += (url.contains("?") ? "&" : "?") + "client_encoding=UTF8&application_name=test";

        assertThat(cluster.startClient(List.of("psql", "-XAt", url, "-c", "SELECT TIMESTAMP '2020-01-01 10:20:30.123'"))
                        .awaitResult()
                        .assertSuccess()
                        .lines())
                .containsExactly("2020-01-01 10:20:30.123");
    }

    private static Connection openConnection(String queryMode) throws IOException, SQLException {
        String url = cluster.readStatus().sql();
        return SqlConnections.openConnection(url + (url.contains("?") ? "&" : "?") + "preferQueryMode=" + queryMode);
    }

    private static void runScript(String interpreter, String script) throws IOException, InterruptedException {
        assertThat(runClient(interpreter, script, QUERY))
                .containsExactly(
                        "previewed 0 1 3", "subscribed 28", "resumed 36 45", "canceled 57014", "selected 10 15");
    }

    private static List<String> runClient(String interpreter, String script, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                interpreter, "src/test/clients/" + script, cluster.readStatus().sql()));
        command.addAll(List.of(arguments));
        return cluster.startClient(command)
                .awaitResult()
                .assertSuccess()
                .lines()
                .toList();
    }

    private static List<String> runPsql(String command) throws IOException, InterruptedException {
        return cluster.startPsql(command).awaitResult().assertSuccess().lines().toList();
    }

    private static List<String> readColumn(Connection connection, int column, String sql, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = bindParameters(connection, sql, parameters);
                ResultSet rows = statement.executeQuery()) {
            List<String> values = new ArrayList<>();
            while (rows.next()) {
                values.add(rows.getString(column));
            }
            return values;
        }
    }

    private static List<String> readRows(ResultSet rows, String... columnNames) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
            StringJoiner line = new StringJoiner(" ");
            for (String name : columnNames) {
                line.add(rows.getString(name));
            }
            lines.add(line.toString());
        }
        return lines;
    }

    private static void executeStatement(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = bindParameters(connection, sql, parameters)) {
            statement.execute();
        }
    }

    private static PreparedStatement bindParameters(Connection connection, String sql, Object... parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }
}
