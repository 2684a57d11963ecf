package io.bullpen.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.Rights;
import io.bullpen.catalog.RoleEntry;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.UserEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import io.bullpen.security.ScramVerifier;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.Result;
import io.bullpen.session.SqlEngine;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ConsoleServerTest {
    private static final String HOST = "localhost";

    static {
        System.setProperty("org.slf4j.simpleLogger.log.io.bullpen.security", "warn");
    }

    private final FixedCluster cluster = new FixedCluster();

    @AutoClose
    private HttpClient client = HttpClient.newHttpClient();

    @AutoClose
    private ConsoleServer server;

    private String baseUrl;

    @Test
    void servesPageAndChartLibraryUnderContentSecurityPolicy() throws Exception {
        startServer(createEngine(), null);
        HttpResponse<String> page = sendRequest(createRequest("/"));

        assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
                .contains("default-src 'self'", "frame-ancestors 'none'");
        String libraryPath = page.body().replaceFirst("(?s).*\"(/webjars/[^\"]+)\".*", "$1");
        assertThat(sendRequest(createRequest(libraryPath)).body()).contains("candlestick");
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://other.example", "http://localhost:1", "null"})
    void refusesOtherOrigin(String origin) throws Exception {
        startServer(createEngine(), null);

        assertThat(sendRequest(createScriptRequest("SELECT 1").header("Origin", origin))
                        .statusCode())
                .isEqualTo(403);
        assertThat(sendRequest(createScriptRequest("SELECT 1").header("Origin", baseUrl))
                        .statusCode())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"other.example, 403", "localhost.other.example, 403", "localhost:9000, 200", "[::1]:9000, 200"})
    void checksHostHeader(String hostHeader, int expectedStatus) throws Exception {
        startServer(createEngine(), null);
        try (Socket socket = new Socket(HOST, server.getPort())) {
            assertThat(requestHealth(socket, hostHeader)).startsWith("HTTP/1.1 " + expectedStatus);
        }
    }

    @Test
    void requiresTlsAndPasswordWithCredentials(@TempDir Path directory) throws Exception {
        Credentials credentials = CredentialsGenerator.createDirectory(directory.resolve("credentials"), List.of());
        Map<String, String> verifiers =
                Map.of("analyst", ScramVerifier.fromPassword("pass:word").formatText());
        cluster.catalog = Catalog.EMPTY.apply(List.of(new UserEntry(
                "analyst", verifiers.get("analyst"), false, Rights.NONE.addRoles(List.of(RoleEntry.READ_METRICS)))));
        startServer(createEngine(), new Authenticator(credentials, user -> Optional.ofNullable(verifiers.get(user))));
        client = HttpClient.newBuilder().sslContext(credentials.getTlsContext()).build();

        for (String path : List.of("/", "/main.js", "/metrics", "/api/overview")) {
            assertThat(sendRequest(createRequest(path)).statusCode()).isEqualTo(401);
            assertThat(sendAuthenticatedRequest(createRequest(path), "analyst:wrong")
                            .statusCode())
                    .isEqualTo(401);
            assertThat(sendAuthenticatedRequest(createRequest(path), "analyst").statusCode())
                    .isEqualTo(401);
            assertThat(sendAuthenticatedRequest(createRequest(path), "analyst:").statusCode())
                    .isEqualTo(401);
            assertThat(sendAuthenticatedRequest(createRequest(path), "analyst:pass:word")
                            .statusCode())
                    .isEqualTo(200);
        }
        assertThat(sendRequest(createScriptRequest("SELECT 1")).statusCode()).isEqualTo(401);
        assertThat(sendAuthenticatedRequest(createScriptRequest("SELECT current_user"), "analyst:pass:word")
                        .body())
                .contains("[[\"analyst\"]]");
        try (Socket socket = credentials.getTlsContext().getSocketFactory().createSocket(HOST, server.getPort())) {
            assertThat(requestHealth(socket, "unlisted.example")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void judgesNoPasswordOfTheCatalogBeforeItIsLoaded(@TempDir Path directory) throws Exception {
        Credentials credentials = CredentialsGenerator.createDirectory(directory, List.of());
        Map<String, String> verifiers =
                Map.of("early", ScramVerifier.fromPassword("replaced").formatText());
        cluster.leader = false;
        cluster.catalogLoaded = false;
        startServer(createEngine(), new Authenticator(credentials, user -> Optional.ofNullable(verifiers.get(user))));
        client = HttpClient.newBuilder().sslContext(credentials.getTlsContext()).build();

        for (String path : List.of("/metrics", "/api/overview")) {
            for (String login : List.of("analyst:valid", "early:replaced")) {
                assertThat(sendAuthenticatedRequest(createRequest(path), login).statusCode())
                        .isEqualTo(503);
            }
        }
        String administratorLogin =
                Files.readString(directory.resolve("admin.pgpass")).strip().replace("*:", "");
        assertThat(sendAuthenticatedRequest(createRequest("/metrics"), administratorLogin)
                        .statusCode())
                .isEqualTo(200);
        assertThat(sendRequest(createRequest("/health")).statusCode()).isEqualTo(200);
    }

    @Test
    void acceptsAScriptTokenOnceAndNotAfterARestart() throws Exception {
        startServer(createEngine(), null);
        String token = sendRequest(createRequest("/api/script-token")).body();
        String unusedToken = sendRequest(createRequest("/api/script-token")).body();

        assertThat(sendScriptWithToken(token)).isEqualTo(200);
        assertThat(sendScriptWithToken(token)).isEqualTo(409);
        server.close();
        startServer(createEngine(), null);
        assertThat(sendScriptWithToken(unusedToken)).isEqualTo(409);
    }

    @Test
    void isReadyOnlyAsLeaderWithWorker() throws Exception {
        startServer(createEngine(), null);
        assertThat(sendRequest(createRequest("/ready")).body()).isEqualTo("no worker has joined");

        cluster.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                "worker", "address", 1, ClusterStatus.State.ACTIVE, false, 0, List.of())));
        assertThat(sendRequest(createRequest("/ready")).statusCode()).isEqualTo(200);
        assertThat(sendRequest(createRequest("/metrics")).body()).contains("bullpen_workers{state=\"active\"} 1.0");

        cluster.leader = false;
        assertThat(sendRequest(createRequest("/ready")).statusCode()).isEqualTo(503);
        assertThat(sendRequest(createScriptRequest("SELECT 1")).statusCode()).isEqualTo(503);
        assertThat(sendRequest(createRequest("/health")).body()).contains("\"leader\":false");
        assertThat(sendRequest(createRequest("/metrics")).body())
                .contains("bullpen_leader 0.0")
                .doesNotContain("bullpen_workers");
    }

    @Test
    void exportsTheRecordCountsOfEachJoinedTableSinceTheRecovery() throws Exception {
        var start = new SourcePoint(new DataflowInput(1, "trades").toPartitionId(0), 9, 0, new RecordCounts(3, 3, 3));
        var dataflow = new DataflowEntry(1, new QueryGroup(List.of("quotes", "trades"), 0), 0, List.of(start), true);
        List<CatalogChange> changes = new ArrayList<>();
        List<TaskStatus.PartitionStatus> partitions = new ArrayList<>();
        Map.of("quotes", new RecordCounts(9000, 0, 0), "trades", new RecordCounts(83, 11, 15))
                .forEach((table, counts) -> {
                    var statement = (Statement.CreateTable) StatementParser.parseStatement(SqlText.of(
                            "CREATE TABLE %1$s (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = '%1$s', 'format' = 'json')"
                                    .formatted(table)));
                    changes.add(new StreamEntry((StreamTable) statement.table(), "id", 1, List.of(), Map.of()));
                    var outcomes = new RecentOutcomes(counts, counts, counts, "");
                    partitions.add(new TaskStatus.PartitionStatus(
                            table, 0, 0, 0, 0, 0, 0, outcomes, null, null, List.of(), null));
                });
        changes.add(dataflow.withGeneration(dataflow.proposeGeneration()));
        cluster.catalog = Catalog.EMPTY.apply(changes);
        var task = new TaskStatus(
                1,
                1,
                0,
                0,
                partitions,
                RowCounts.ZERO,
                Map.of(),
                Map.of(),
                null,
                QueryDiagnostics.EMPTY,
                null,
                WriterStatus.INITIAL,
                TaskPerformance.UNKNOWN);
        cluster.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                "worker", "address", 1, ClusterStatus.State.ACTIVE, false, 0, List.of(task))));
        startServer(createEngine(), null);

        String series = "bullpen_task_%s_records_total{dataflow=\"1\",role=\"primary\",table=\"%s\",task=\"0\"} %d.0";
        assertThat(sendRequest(createRequest("/metrics")).body())
                .contains(
                        series.formatted("accepted", "trades", 80),
                        series.formatted("late", "trades", 8),
                        series.formatted("rejected", "trades", 12),
                        series.formatted("accepted", "quotes", 9000));
    }

    @Test
    void streamsRowsAndStopsScriptAtFirstError() throws Exception {
        startServer(createEngine(), null);

        assertThat(sendRequest(createScriptRequest("SELECT 9007199254740993; SUBSCRIBE absent; SELECT 'unreached'"))
                        .body())
                .containsSubsequence("[[\"9007199254740993\"]]", "\"tag\":\"SELECT 1\"", "\"error\":", "absent")
                .doesNotContain("unreached");
    }

    @Test
    void closesBlockedSessionWhenClientDisconnects() throws Exception {
        BlockingService service = new BlockingService();
        startServer(service, null);

        client.send(createScriptRequest("SUBSCRIBE idle").build(), HttpResponse.BodyHandlers.ofInputStream())
                .body()
                .close();

        assertThat(service.closed).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void endsBlockedScriptOfDroppedUser() throws Exception {
        BlockingService service = new BlockingService();
        startServer(service, null);
        var response = client.send(createScriptRequest("SUBSCRIBE idle").build(), HttpResponse.BodyHandlers.ofLines());

        service.userDropped = true;

        assertThat(response.body().toList()).anyMatch(line -> line.contains("user was dropped"));
        assertThat(service.closed).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void refusesScriptIfPasswordChangesDuringLogin(@TempDir Path directory) throws Exception {
        Credentials credentials = CredentialsGenerator.createDirectory(directory, List.of());
        AtomicReference<String> verifier =
                new AtomicReference<>(ScramVerifier.fromPassword("old").formatText());
        SqlService engine = createEngine();
        SqlService service = (SqlService) Proxy.newProxyInstance(
                SqlService.class.getClassLoader(), new Class<?>[] {SqlService.class}, (_, method, arguments) -> {
                    verifier.set(ScramVerifier.fromPassword("new").formatText());
                    return method.invoke(engine, arguments);
                });
        startServer(service, new Authenticator(credentials, _ -> Optional.of(verifier.get())));
        client = HttpClient.newBuilder().sslContext(credentials.getTlsContext()).build();

        assertThat(sendAuthenticatedRequest(createScriptRequest("SELECT 1"), "analyst:old")
                        .statusCode())
                .isEqualTo(401);
    }

    @Test
    void logsAndDelaysFailedLogins(@TempDir Path directory) throws Exception {
        Credentials credentials = CredentialsGenerator.createDirectory(directory, List.of());
        startServer(createEngine(), new Authenticator(credentials, _ -> Optional.empty()));
        client = HttpClient.newBuilder().sslContext(credentials.getTlsContext()).build();
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        long startNanos = System.nanoTime();

        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            for (int attempt = 0; attempt < 14; attempt++) {
                assertThat(sendAuthenticatedRequest(createRequest("/"), "bullpen:guess")
                                .statusCode())
                        .isEqualTo(401);
            }
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(StandardCharsets.UTF_8))
                .contains("Password authentication failed for user \"bullpen\" at ")
                .doesNotContain("guess");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void endsScriptOfDroppedUserWhoseClientDoesNotRead() throws Exception {
        BlockingService service = new BlockingService();
        service.notice = "x".repeat(24 << 20);
        startServer(service, null);
        try (Socket socket = new Socket(HOST, server.getPort())) {
            socket.getOutputStream()
                    .write("POST /api/sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            socket.getInputStream().skipNBytes(1_000);

            service.userDropped = true;

            // The server's own idle timeout is 30 s.
            assertThat(service.closed).succeedsWithin(Duration.ofSeconds(20));
        }
    }

    private int sendScriptWithToken(String token) throws IOException, InterruptedException {
        return sendRequest(createScriptRequest("SELECT 1").header("Bullpen-Script-Token", token))
                .statusCode();
    }

    /** Returns the status line. The JDK's client cannot set the Host header. */
    private static String requestHealth(Socket socket, String hostHeader) throws IOException {
        String request = "GET /health HTTP/1.1\r\nHost: " + hostHeader + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8)).readLine();
    }

    private HttpResponse<String> sendAuthenticatedRequest(HttpRequest.Builder request, String userAndPassword)
            throws IOException, InterruptedException {
        String encoded = Base64.getEncoder().encodeToString(userAndPassword.getBytes(StandardCharsets.UTF_8));
        return sendRequest(request.header("Authorization", "Basic " + encoded));
    }

    private SqlService createEngine() {
        return new SqlEngine(cluster, null, Namespace.DEFAULT, InstantSource.system());
    }

    private void startServer(SqlService sql, Authenticator authenticator) {
        server = new ConsoleServer(
                new InetSocketAddress(HOST, 0),
                new ConsoleBackend(cluster, sql, createUnavailableLog(), Namespace.DEFAULT, InstantSource.system()),
                authenticator);
        baseUrl = "%s://%s:%d".formatted(authenticator == null ? "http" : "https", HOST, server.getPort());
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(baseUrl + path));
    }

    private HttpRequest.Builder createScriptRequest(String sql) {
        return createRequest("/api/sql").POST(HttpRequest.BodyPublishers.ofString(sql));
    }

    private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** A session whose only statement waits forever for its first row. */
    private static final class BlockingService implements SqlService, SqlSession {
        final CompletableFuture<Void> closed = new CompletableFuture<>();
        volatile boolean userDropped;
        volatile String notice = "waiting";
        private volatile Consumer<String> notices = _ -> {};

        @Override
        public SqlSession openSession(String user, Consumer<String> notices) {
            this.notices = notices;
            return this;
        }

        @Override
        public String getLeaderToken() {
            return "";
        }

        @Override
        public Optional<String> findForwardingAddress() {
            return Optional.empty();
        }

        @Override
        public List<Command> parseCommands(String sql) {
            notices.accept(notice);
            return List.of(() -> Execution.withoutRows(() -> new Result.Rows(() -> {
                new CountDownLatch(1).await();
                return List.of();
            })));
        }

        @Override
        public void applyStartupParameters(Map<String, String> parameters) {}

        @Override
        public void checkAuthorization() {
            if (userDropped) {
                throw new QueryException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user was dropped");
            }
        }

        @Override
        public Duration getStatementTimeout() {
            return Duration.ZERO;
        }

        @Override
        public List<InferredParameter> inferParameters(String sql) {
            return List.of();
        }

        @Override
        public boolean isInTransactionBlock() {
            return false;
        }

        @Override
        public Map<String, String> getReportedSettings() {
            return Map.of();
        }

        @Override
        public Optional<List<Column>> findCursorColumns(String name) {
            return Optional.empty();
        }

        @Override
        public void close() {
            closed.complete(null);
        }
    }

    private static LogService createUnavailableLog() {
        return (LogService) Proxy.newProxyInstance(
                LogService.class.getClassLoader(),
                new Class<?>[] {LogService.class},
                (_, _, _) -> CompletableFuture.failedFuture(
                        new LogException(LogException.Reason.UNAVAILABLE, "no broker runs", null)));
    }
}
