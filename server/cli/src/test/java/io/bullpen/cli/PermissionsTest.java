package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.cli.local.Polling;
import io.bullpen.security.Credentials;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/** Runs every role against every way of reading, on real processes with credentials: SQL and HTTP, on the leader and on a standby. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PermissionsTest {
    private static final int PORTS_PER_COORDINATOR = 3;
    private static final String PASSWORD = "secret";
    private static final String RANGE = "ts BETWEEN '2026-01-05 14:30:00' AND '2026-01-05 14:30:01'";
    private static final String TOTALS =
            "SELECT symbol, ts, COUNT(*) OVER (PARTITION BY symbol ORDER BY ts) AS n FROM feed";
    private static final String CREATE_SECTORS = "CREATE TABLE sectors (symbol VARCHAR PRIMARY KEY, sector VARCHAR)";
    private static final Set<String> RELATIONS = Set.of("feed", "sectors", "delayed", "totals", "newest");

    /** What each user may read. {@code metrics} stands for the Prometheus metrics. */
    private static final Map<String, Set<String>> RIGHTS_BY_USER = new TreeMap<>(Map.of(
            "chief", Set.of("feed", "sectors", "delayed", "totals", "newest", "metrics"),
            "auditor", Set.of("feed", "sectors", "delayed", "totals", "newest", "metrics"),
            "quant", Set.of("feed", "totals"),
            "licensee", Set.of("feed"),
            "clerk", Set.of("sectors"),
            "viewer", Set.of("delayed"),
            "customer", Set.of("totals"),
            "screen", Set.of("newest"),
            "monitoring", Set.of("metrics"),
            "newcomer", Set.of()));

    private ProcessCluster cluster;
    private HttpClient client;
    private Path credentials;
    private int leaderPort;
    private int standbyPort;

    /** {@code action} returns what the user has received. That contains {@code evidence} exactly if the user has all {@code required} rights. */
    private record Read(String name, Action action, String evidence, Set<String> required) {}

    @FunctionalInterface
    private interface Action {
        String run(String user) throws Exception;
    }

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        credentials = directory.resolve("credentials");
        CommandResult.runCommand("credentials", credentials.toString()).assertSuccess();
        client = HttpClient.newBuilder()
                .sslContext(Credentials.readDirectory(credentials).getTlsContext())
                .build();
        cluster = new ProcessCluster(directory.resolve("cluster"));
        int basePort = ProcessCluster.findBasePort();
        cluster.runCommand(
                "cluster start --workers 1 --coordinators 2 --threads 1 --worker-heap 512m --no-sync --base-port %d --credentials %s"
                        .formatted(basePort, credentials));
        leaderPort = URI.create(cluster.readStatus().sql()).getPort();
        standbyPort = leaderPort == basePort ? basePort + PORTS_PER_COORDINATOR : basePort;
        produceRecords();
        cluster.runCommand("sql -c", """
                CREATE TABLE feed (symbol VARCHAR, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 'feed', 'format' = 'json');
                %s; INSERT INTO sectors VALUES ('ACME', 'mining');
                CREATE VIEW delayed AS SELECT symbol, ts FROM feed WHERE symbol = 'ACME';
                CREATE QUERY totals WITH ('start' = 'earliest') AS %s;
                CREATE INDEX newest ON totals (symbol);
                %s
                ALTER USER chief SUPERUSER; GRANT read_all_data TO auditor; GRANT read_metrics TO monitoring;
                CREATE ROLE licensed; GRANT SELECT ON feed TO licensed; GRANT licensed TO quant, licensee;
                GRANT SELECT ON totals TO quant, customer; GRANT SELECT ON sectors TO clerk;
                GRANT SELECT ON delayed TO viewer; GRANT SELECT ON newest TO screen""".formatted(
                        CREATE_SECTORS,
                        TOTALS,
                        RIGHTS_BY_USER.keySet().stream()
                                .map(user -> "CREATE USER %s PASSWORD '%s';".formatted(user, PASSWORD))
                                .collect(Collectors.joining())));
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(60),
                        () -> runSql(leaderPort, "", "chief", "SELECT * FROM newest")
                                        .contains("ACME")
                                && sendRequest(leaderPort, "chief", "/api/side-outputs")
                                        .contains("LATE")))
                .isTrue();
    }

    @AfterAll
    void killCluster() throws IOException, InterruptedException {
        client.shutdownNow();
        cluster.killNodes();
    }

    static Set<String> listUsers() {
        return RIGHTS_BY_USER.keySet();
    }

    @ParameterizedTest
    @MethodSource("listUsers")
    void revealsExactlyWhatIsGranted(String user) throws Exception {
        try (var softly = new AutoCloseableSoftAssertions()) {
            for (Read read : listReads()) {
                String received = read.action().run(user);
                softly.assertThat(received.contains(read.evidence()))
                        .as("%s reveals %s to %s: %s", read.name(), read.evidence(), user, received)
                        .isEqualTo(RIGHTS_BY_USER.get(user).containsAll(read.required()));
            }
        }
    }

    @Test
    void endsIdleSubscriptionsOnEveryInterfaceAfterARevocation() throws Exception {
        cluster.runCommand(
                "sql -c", "CREATE USER leaver PASSWORD '%s'; GRANT SELECT ON totals TO leaver".formatted(PASSWORD));
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(30),
                        () -> runSql(standbyPort, "&options=-c%20local_reads=on", "leaver", "SELECT * FROM totals")
                                .contains("ACME")))
                .isTrue();
        String sql = "SUBSCRIBE totals FROM EARLIEST";
        List<Iterator<String>> responses = new ArrayList<>();
        for (int port : List.of(leaderPort, standbyPort)) {
            responses.add(openResponse(createRequest(port, "leaver", formatEventsPath(sql)))
                    .iterator());
        }
        responses.add(openResponse(createScriptRequest("leaver", sql)).iterator());
        try (Connection direct = connect(leaderPort, "", "leaver");
                Connection local = connect(standbyPort, "&options=-c%20local_reads=on", "leaver")) {
            ResultSet buffered = openSubscription(direct, sql);
            assertThat(buffered.next()).isTrue();
            ResultSet idle = openSubscription(local, sql);
            assertThat(idle.next()).isTrue();
            responses.forEach(lines -> readUntil(lines, "ACME"));

            cluster.runCommand("sql -c", "REVOKE SELECT ON totals FROM leaver");

            assertThatThrownBy(buffered::next).hasMessageContaining("permission denied");
            assertThatThrownBy(() -> {
                        while (idle.next()) {}
                    })
                    .hasMessageContaining("permission denied");
            responses.forEach(lines -> assertThat(readUntil(lines, "error")).contains("permission denied"));
        }
    }

    @Test
    void countsConnectionsOfBothPorts() throws Exception {
        cluster.runCommand("sql -c", "CREATE USER single PASSWORD '%s' CONNECTION LIMIT 1".formatted(PASSWORD));
        try (var _ = connect(standbyPort, "", "single")) {
            assertThatThrownBy(() -> connect(leaderPort, "", "single"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("53300"));
            assertThat(client.send(
                                    createScriptRequest("single", "SELECT 1").build(),
                                    HttpResponse.BodyHandlers.ofString())
                            .statusCode())
                    .isEqualTo(429);
        }
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(30),
                        () -> runSql(leaderPort, "", "single", "SELECT 42").contains("42")))
                .isTrue();
    }

    private List<Read> listReads() {
        List<Read> reads = new ArrayList<>();
        for (String relation : List.of("sectors", "totals", "newest")) {
            addLocalStatement(reads, "SELECT * FROM " + relation, "ACME", relation);
        }
        addLocalStatement(reads, "SELECT symbol FROM newest WHERE symbol = 'ACME'", "ACME", "newest");
        addLocalStatement(reads, "SELECT * FROM totals JOIN sectors USING (symbol)", "mining", "totals", "sectors");
        addLocalStatement(
                reads,
                "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE totals FROM EARLIEST; FETCH 1 FROM c",
                "ACME",
                "totals");
        addLocalStatement(
                reads,
                "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE newest WITH (SNAPSHOT); FETCH 1 FROM c",
                "ACME",
                "newest");
        addStatement(reads, "SELECT * FROM feed LIMIT 5", "ACME", "feed");
        addStatement(reads, "SELECT MAX(symbol) FROM feed WHERE " + RANGE, "ACME", "feed");
        addStatement(reads, "SELECT * FROM delayed WHERE " + RANGE, "ACME", "delayed");
        addStatement(reads, "ANALYZE feed", "symbol", "feed");
        addStatement(reads, "ANALYZE", "symbol", "feed");
        addStatement(reads, "EXPLAIN SELECT * FROM feed", "Strategy", "feed");
        addStatement(reads, "EXPLAIN SELECT * FROM delayed", "Strategy", "delayed", "feed");
        addStatement(reads, "EXPLAIN QUERY totals", "Strategy", "totals", "feed");
        addStatement(reads, "EXPLAIN ANALYZE QUERY totals", "Strategy", "totals", "feed");
        addStatement(reads, "EXPLAIN RESULT OF totals WHERE " + RANGE, "ACME", "totals", "feed");
        addStatement(
                reads,
                "COMPARE QUERY totals WITH (%s WHERE symbol = 'x') WHERE %s".formatted(TOTALS, RANGE),
                "ACME",
                "totals",
                "feed");
        addStatement(
                reads,
                "CREATE VIEW own AS SELECT * FROM feed; SELECT * FROM own LIMIT 5; DROP VIEW own",
                "ACME",
                "feed");
        addStatement(reads, "APPLY DRY RUN ('a.sql' = 'CREATE QUERY copied AS SELECT * FROM feed')", "copied", "feed");
        addStatement(
                reads,
                "APPLY DRY RUN ('a.sql' = '%s; CREATE VIEW v AS SELECT 1')".formatted(CREATE_SECTORS),
                "at once",
                "sectors");
        addStatement(
                reads,
                "SELECT slowest_partition FROM bullpen_latency WHERE name = 'totals'",
                "feed/",
                "totals",
                "feed");
        addStatement(reads, "SHOW WATERMARKS", "feed", "feed");
        addStatement(reads, "SHOW TASKS", "worker-1", "feed");
        // The notices of the late record and of the silent partition both name the table. Only the first expires.
        addStatement(reads, "SELECT detail FROM bullpen_queries", "of feed", "totals", "feed");
        for (String relation : RELATIONS) {
            addStatement(reads, "DESCRIBE " + relation, "VARCHAR", relation);
            addStatement(
                    reads,
                    "SELECT name FROM bullpen_history WHERE name = '%s'".formatted(relation),
                    relation,
                    relation);
            addPath(reads, "/api/relations", "\"name\":\"%s\"".formatted(relation), relation);
        }
        Map.of("tables", "sectors", "views", "delayed", "queries", "totals").forEach((list, relation) -> {
            addStatement(reads, "SHOW " + list, relation, relation);
            addPath(reads, "/api/views/" + list, relation, relation);
        });
        addStatement(reads, "SHOW INDEXES", "newest", "newest");
        addLocalStatement(reads, "SELECT table_name FROM information_schema.columns", "feed", "feed");
        addLocalStatement(reads, "SELECT definition FROM pg_views", "OVER", "totals");
        addLocalStatement(reads, "SELECT conname FROM pg_constraint", "sectors", "sectors");
        addPath(reads, "/api/query?name=totals", "OVER", "totals");
        addPath(reads, "/api/side-outputs", "LATE", "feed");
        addPath(reads, "/api/overview", "of feed", "feed");
        addPath(reads, "/metrics", "bullpen_query_rows", "metrics");
        reads.add(new Read(
                "COPY", user -> copyRows(user, "COPY (SELECT * FROM totals) TO STDOUT"), "ACME", Set.of("totals")));
        for (int port : List.of(leaderPort, standbyPort)) {
            Map.of("totals", " FROM EARLIEST", "newest", " WITH (SNAPSHOT)")
                    .forEach((relation, start) -> reads.add(new Read(
                            "events",
                            user -> {
                                try (Stream<String> lines = openResponse(
                                        createRequest(port, user, formatEventsPath("SUBSCRIBE " + relation + start)))) {
                                    return readUntil(lines.iterator(), "ACME");
                                }
                            },
                            "ACME",
                            Set.of(relation))));
        }
        return reads;
    }

    private void addLocalStatement(List<Read> reads, String sql, String evidence, String... required) {
        addStatement(reads, sql, evidence, required);
        reads.add(new Read(
                "local read " + sql,
                user -> runSql(standbyPort, "&options=-c%20local_reads=on", user, sql),
                evidence,
                Set.of(required)));
    }

    private void addStatement(List<Read> reads, String sql, String evidence, String... required) {
        reads.add(new Read(sql, user -> runSql(standbyPort, "", user, sql), evidence, Set.of(required)));
        reads.add(new Read(
                "console " + sql,
                user -> {
                    try (Stream<String> lines = openResponse(createScriptRequest(user, sql))) {
                        return lines.collect(Collectors.joining());
                    }
                },
                evidence,
                Set.of(required)));
    }

    private void addPath(List<Read> reads, String path, String evidence, String... required) {
        reads.add(new Read(path, user -> sendRequest(leaderPort, user, path), evidence, Set.of(required)));
    }

    private void produceRecords() throws IOException {
        try (var producer = cluster.openSecuredProducer("feed")) {
            for (String row : List.of("ACME 00.0", "ACME 00.5", "ACME 01.0", "ACME 02.0", "LATE 00.1", "ACME 03.0")) {
                String value =
                        "{\"symbol\":\"%s\",\"ts\":\"2026-01-05T14:30:%sZ\"}".formatted((Object[]) row.split(" "));
                var _ = producer.send(new ProducerRecord<>("feed", value));
            }
        }
    }

    private Connection connect(int port, String parameters, String user) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%d/bullpen?sslmode=verify-ca&sslrootcert=%s%s"
                .formatted(port, credentials.resolve("ca.crt"), parameters);
        return DriverManager.getConnection(url, user, PASSWORD);
    }

    /** Returns the values of all results, or the SQLSTATE and the message of an error. */
    private String runSql(int port, String parameters, String user, String script) {
        StringBuilder text = new StringBuilder();
        try (Connection connection = connect(port, parameters, user);
                java.sql.Statement statement = connection.createStatement()) {
            for (SqlText sql : SqlScript.splitStatements(script)) {
                for (ResultSet rows = statement.execute(sql.text()) ? statement.getResultSet() : null;
                        rows != null && rows.next(); ) {
                    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                        text.append(rows.getString(column)).append(' ');
                    }
                }
            }
        } catch (SQLException error) {
            text.append(error.getSQLState()).append(error.getMessage());
        }
        return text.toString();
    }

    private String copyRows(String user, String sql) throws IOException {
        StringWriter text = new StringWriter();
        try (Connection connection = connect(leaderPort, "", user)) {
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, text);
        } catch (SQLException error) {
            text.append(error.getMessage());
        }
        return text.toString();
    }

    private static ResultSet openSubscription(Connection connection, String sql) throws SQLException {
        connection.setAutoCommit(false);
        java.sql.Statement statement = connection.createStatement();
        statement.setFetchSize(1);
        return statement.executeQuery(sql);
    }

    private static String formatEventsPath(String sql) {
        return "/api/subscribe?sql=" + URLEncoder.encode(sql, StandardCharsets.UTF_8);
    }

    private static HttpRequest.Builder createRequest(int sqlPort, String user, String path) {
        String login = Base64.getEncoder().encodeToString((user + ":" + PASSWORD).getBytes(StandardCharsets.UTF_8));
        return HttpRequest.newBuilder(URI.create("https://localhost:%d%s".formatted(sqlPort + 1, path)))
                .header("Authorization", "Basic " + login);
    }

    private HttpRequest.Builder createScriptRequest(String user, String sql) {
        return createRequest(leaderPort, user, "/api/sql").POST(HttpRequest.BodyPublishers.ofString(sql));
    }

    private Stream<String> openResponse(HttpRequest.Builder request) {
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body();
    }

    private String sendRequest(int sqlPort, String user, String path) {
        try (Stream<String> lines = openResponse(createRequest(sqlPort, user, path))) {
            return lines.collect(Collectors.joining("\n"));
        }
    }

    /** Returns the lines up to the first with {@code text}, or all of them. */
    private static String readUntil(Iterator<String> lines, String text) {
        StringBuilder received = new StringBuilder();
        while (received.indexOf(text) < 0 && lines.hasNext()) {
            received.append(lines.next());
        }
        return received.toString();
    }
}
