package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.local.Role;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Indexes and subscriptions on real processes, through JDBC. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ServingTest {
    private static final int KEY_COUNT = 200;
    private static final int PORTS_PER_COORDINATOR = 3;
    private static final long START_MILLIS =
            Instant.parse("2026-01-05T14:30:00Z").toEpochMilli();

    private final List<String> coordinatorUrls = new ArrayList<>();
    private int basePort;
    private ProcessCluster cluster;
    private KafkaLogService log;
    private KafkaProducer<String, String> producer;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        basePort = ProcessCluster.findBasePort();
        cluster.runCommand(
                "cluster start --workers 2 --coordinators 2 --threads 1 --worker-heap 512m --no-sync --base-port "
                        + basePort);
        for (int index = 0; index < 2; index++) {
            coordinatorUrls.add("127.0.0.1:%d/bullpen".formatted(basePort + index * PORTS_PER_COORDINATOR));
        }
        String kafka = cluster.readStatus().kafka();
        log = new KafkaLogService(kafka, Map.of());
        producer =
                new KafkaProducer<>(Map.of("bootstrap.servers", kafka), new StringSerializer(), new StringSerializer());
    }

    @AfterAll
    void killCluster() throws IOException, InterruptedException {
        producer.close();
        log.close();
        cluster.killNodes();
    }

    @Test
    void answersLookupsInEveryProtocol() throws Exception {
        createIndex("lookups");
        appendRows("lookups", 0, 2 * KEY_COUNT);
        waitForRows("lookups", 2 * KEY_COUNT);
        for (String parameters :
                List.of("prepareThreshold=1", "prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple")) {
            try (Connection connection = connect(parameters);
                    PreparedStatement lookup =
                            connection.prepareStatement("SELECT id, ts FROM lookups_latest WHERE symbol IN (?, ?)")) {
                for (int key = 0; key < 20; key++) {
                    connection.setAutoCommit(key < 10);
                    lookup.setString(1, Integer.toString(key));
                    lookup.setString(2, key % 2 == 0 ? null : "'");
                    assertThat(readColumn(lookup.executeQuery())).containsExactly(Integer.toString(KEY_COUNT + key));
                }
                lookup.setString(2, "0");
                lookup.setFetchSize(1);
                assertThat(readColumn(lookup.executeQuery())).containsExactlyInAnyOrder("219", "200");
                assertThatThrownBy(() -> connection.createStatement().execute("SELECT 1 / 0"))
                        .hasMessageContaining("division");
                assertThatThrownBy(lookup::executeQuery).hasMessageContaining("transaction is aborted");
            }
        }
    }

    /** A record that cannot be decoded fails exactly the statements that read its partition. */
    @Test
    void readsOnePartitionOfTheResultsForAKey() throws Exception {
        createIndex("pruned");
        appendRows("pruned", 0, KEY_COUNT);
        waitForRows("pruned", KEY_COUNT);
        executeSql("DROP INDEX pruned_latest");
        String sql = "SELECT id FROM pruned_rows WHERE symbol = '%d'";
        for (int key = 0; key < 30; key++) {
            assertThat(executeSql(sql.formatted(key))).containsExactly(Integer.toString(key));
        }

        producer.send(new ProducerRecord<>("bullpen.results.pruned_rows", 0, null, "invalid"))
                .get();
        assertThat(IntStream.range(0, 30)
                        .filter(key -> catchThrowable(() -> executeSql(sql.formatted(key))) != null)
                        .count())
                .isBetween(1L, 20L);
    }

    @Test
    void savesTheSameParquetFileThroughBothClients() throws Exception {
        createIndex("exported");
        appendRows("exported", 0, KEY_COUNT);
        waitForRows("exported", KEY_COUNT);
        String copy = "\\copy (SELECT * FROM exported_rows ORDER BY id) TO '%s' WITH (FORMAT parquet)";
        Path first = cluster.directory().resolve("first.parquet");
        Path second = cluster.directory().resolve("second.parquet");

        assertThat(cluster.runCommand("sql -c", copy.formatted(first))).contains("COPY " + KEY_COUNT);
        cluster.startPsql(copy.formatted(second)).awaitResult().assertSuccess();
        assertThat(first)
                .hasSameBinaryContentAs(second)
                .content(StandardCharsets.ISO_8859_1)
                .startsWith("PAR1")
                .endsWith("PAR1");
        CommandResult.runOnCluster(cluster.directory(), "sql -c", "COPY exported_rows TO STDOUT (FORMAT parquet)")
                .assertFailure("binary");
    }

    /** The event loop answers lookups, and a thread the other statements, so the responses could overtake each other. */
    @Test
    void keepsTheOrderOfPipelinedStatements() throws Exception {
        createIndex("ordered");
        appendRows("ordered", 0, KEY_COUNT);
        waitForRows("ordered", KEY_COUNT);
        String script = IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> (key % 7 == 0 ? "SELECT %d" : "SELECT id FROM ordered_latest WHERE symbol = '%d'")
                        .formatted(key))
                .collect(Collectors.joining(";"));
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            for (int round = 0; round < 10; round++) {
                List<String> values = new ArrayList<>();
                for (boolean hasRows = statement.execute(script); hasRows; hasRows = statement.getMoreResults()) {
                    values.addAll(readColumn(statement.getResultSet()));
                }
                assertThat(values)
                        .isEqualTo(IntStream.range(0, KEY_COUNT)
                                .mapToObj(Integer::toString)
                                .toList());
            }
        }
    }

    @Test
    void preparesALookupAgainAfterAReplacementAndADrop() throws Exception {
        createIndex("replaced");
        appendRows("replaced", 0, KEY_COUNT);
        waitForRows("replaced", KEY_COUNT);
        try (Connection connection = connect("prepareThreshold=1");
                PreparedStatement lookup =
                        connection.prepareStatement("SELECT * FROM replaced_latest WHERE symbol = ?")) {
            lookup.setString(1, "7");
            assertThat(readColumn(lookup.executeQuery())).containsExactly("7");
            executeSql(
                    "CREATE OR REPLACE QUERY replaced_rows AS SELECT 'new' AS added, " + formatSelectList("replaced"));
            assertThat(readColumn(lookup.executeQuery())).containsExactly((String) null);
            executeSql("DROP INDEX replaced_latest");
            assertThatThrownBy(lookup::executeQuery).hasMessageContaining("does not exist");
        }
    }

    @Test
    void keepsTheRowsOfDeletedResultsThroughARestart() throws Exception {
        createIndex("expired");
        appendRows("expired", 0, 3 * KEY_COUNT);
        waitForRows("expired", 3 * KEY_COUNT);
        List<OffsetRange> offsets =
                log.listOffsets("bullpen.results.expired_rows").join();
        String storedOffsets = offsets.stream()
                .map(range -> Long.toString(range.end()))
                .collect(Collectors.joining(",", "\"offsets\":[", "]"));
        waitUntil(() -> {
            List<String> values = new ArrayList<>();
            PartitionScanner.scanAll(
                            log,
                            Runnable::run,
                            new LogPartition("bullpen.indexes.expired_latest", 0),
                            record -> values.add(record.getValue().decodeUtf8()))
                    .join();
            return values.getLast().contains(storedOffsets);
        });
        for (int partition = 0; partition < offsets.size(); partition++) {
            log.deleteRecords(
                            new LogPartition("bullpen.results.expired_rows", partition),
                            offsets.get(partition).end())
                    .join();
        }
        killNodes(node -> node.id().startsWith("coordinator"));
        cluster.runCommand("cluster start");
        assertThat(executeSql("SELECT COUNT(*) FROM expired_rows")).containsExactly("0");
        waitForRows("expired", 3 * KEY_COUNT);
    }

    /** Each subscriber continues from its last position, on whichever coordinator accepts it. */
    @Test
    void deliversTheCommittedOutputThroughAKilledWorkerAndAKilledCoordinator() throws Exception {
        createIndex("faults");
        appendRows("faults", 0, KEY_COUNT);
        waitForRows("faults", KEY_COUNT);
        int roundCount = 30;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<String>>> subscribers = new ArrayList<>();
            CountDownLatch started = new CountDownLatch(KEY_COUNT / 10);
            for (int first = 0; first < KEY_COUNT; first += 10) {
                String keys = IntStream.range(first, first + 10)
                        .mapToObj("'%d'"::formatted)
                        .collect(Collectors.joining(","));
                subscribers.add(threads.submit(() -> receiveRows(
                        "SUBSCRIBE faults_latest WHERE symbol IN (%s)".formatted(keys), 10 * roundCount, started)));
            }
            started.await();
            for (int round = 1; round < roundCount; round++) {
                appendRows("faults", round * KEY_COUNT, (round + 1) * KEY_COUNT);
                Thread.sleep(100);
                if (round == 10) {
                    String busiest = executeSql("SELECT worker FROM bullpen_workers ORDER BY tasks DESC LIMIT 1")
                            .getFirst();
                    killNodes(node -> node.id().equals(busiest));
                } else if (round == 20) {
                    waitForRows("faults", (round + 1) * KEY_COUNT);
                    killNodes(node -> node.role() == Role.COORDINATOR && node.leader());
                }
            }
            List<String> received = new ArrayList<>();
            for (var subscriber : subscribers) {
                received.addAll(subscriber.get());
            }
            cluster.runCommand("cluster start");
            List<String> committed = readCommittedIds("bullpen.results.faults_rows");
            assertThat(committed).hasSize(roundCount * KEY_COUNT);
            Function<String, Integer> toKey = id -> Integer.parseInt(id) % KEY_COUNT;
            assertThat(received.stream().collect(Collectors.groupingBy(toKey)))
                    .isEqualTo(committed.stream().collect(Collectors.groupingBy(toKey)));
            waitForRows("faults", roundCount * KEY_COUNT);
        }
    }

    private List<String> receiveRows(String subscribe, int rowCount, CountDownLatch started)
            throws InterruptedException {
        List<String> ids = new ArrayList<>();
        String position = "snapshot";
        for (int attempt = 0; ids.size() < rowCount; attempt++) {
            try (Connection connection = connect(coordinatorUrls.get(attempt % coordinatorUrls.size()), "")) {
                CopyOut copy = connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY (%s FROM '%s') TO STDOUT".formatted(subscribe, position));
                while (ids.size() < rowCount) {
                    String[] fields = new String(copy.readFromCopy(), StandardCharsets.UTF_8)
                            .strip()
                            .split("\t", -1);
                    position = fields[4];
                    if (fields[3].equals("snapshot_end")) {
                        started.countDown();
                    } else {
                        ids.add(fields[0]);
                    }
                }
            } catch (SQLException failure) {
                assertThat(failure.getSQLState()).as("%s", failure).matches("08...|57P03");
                Thread.sleep(100);
            }
        }
        return ids;
    }

    private List<String> readCommittedIds(String topic) {
        List<String> ids = new ArrayList<>();
        for (int partition = 0; partition < 3; partition++) {
            PartitionScanner.scanAll(
                            log,
                            Runnable::run,
                            new LogPartition(topic, partition),
                            record -> ids.add(record.getValue().decodeUtf8().replaceAll("\\{\"id\":(\\d+).*", "$1")))
                    .join();
        }
        return ids;
    }

    @Test
    void readsOnAStandbyThroughAChangeOfTheLeader() throws Exception {
        createIndex("standby");
        appendRows("standby", 0, KEY_COUNT);
        waitForRows("standby", KEY_COUNT);
        try (Connection connection = connect(coordinatorUrls.get(findStandbyIndex()), "options=-c%20local_reads=on");
                Statement statement = connection.createStatement()) {
            assertThat(readColumn(statement.executeQuery("SELECT COUNT(*) FROM standby_rows")))
                    .containsExactly("200");
            for (String sql : List.of(
                    "SHOW QUERIES",
                    "SELECT * FROM bullpen_workers",
                    "SELECT * FROM standby LIMIT 1",
                    "DROP INDEX standby_latest")) {
                assertThatThrownBy(() -> statement.execute(sql)).hasMessageContaining("connect without local_reads");
            }
            statement.execute("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE standby_latest WHERE symbol = '7'");
            killNodes(node -> node.role() == Role.COORDINATOR && node.leader());
            assertThat(readColumn(statement.executeQuery("SELECT id FROM standby_latest WHERE symbol = '7'")))
                    .containsExactly("7");
            cluster.runCommand("cluster start");
            appendRows("standby", KEY_COUNT, 2 * KEY_COUNT);
            assertThat(readColumn(statement.executeQuery("FETCH c"))).containsExactly("207");
        }
    }

    @Test
    void sendsEventsFromAStandbyAndContinuesAfterTheLastOne() throws Exception {
        createIndex("events");
        appendRows("events", 0, KEY_COUNT);
        waitForRows("events", KEY_COUNT);
        String url = "http://127.0.0.1:%d/api/subscribe?sql="
                .formatted(basePort + findStandbyIndex() * PORTS_PER_COORDINATOR + 1);
        URI uri = URI.create(url
                + URLEncoder.encode(
                        "SUBSCRIBE events_latest WHERE symbol = '7' WITH (SNAPSHOT)", StandardCharsets.UTF_8));
        List<String> first = readEventsUntil(HttpRequest.newBuilder(uri), "snapshot_end");
        assertThat(first).anyMatch(line -> line.startsWith("data: ") && line.contains("[[\"7\",\"7\","));
        appendRows("events", KEY_COUNT, 2 * KEY_COUNT);
        String lastId = first.get(first.size() - 2).replaceFirst("^id: ", "");
        assertThat(readEventsUntil(HttpRequest.newBuilder(uri).header("Last-Event-ID", lastId), "update"))
                .noneMatch(line -> line.contains("\"snapshot"))
                .last()
                .asString()
                .contains("[[\"207\",");
        for (String sql : List.of(
                "", "DROP+INDEX+events_latest", "SUBSCRIBE+events_latest+WHERE+TRUE%3BDROP+INDEX+events_latest")) {
            assertThat(readEventsUntil(HttpRequest.newBuilder(URI.create(url + sql)), ""))
                    .containsExactly("the parameter sql must be one SUBSCRIBE statement");
        }
    }

    private static List<String> readEventsUntil(HttpRequest.Builder request, String lastText)
            throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient();
                Stream<String> body = client.send(request.build(), HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            for (Iterator<String> remaining = body.iterator();
                    lines.isEmpty() || !lines.getLast().contains(lastText); ) {
                lines.add(remaining.next());
            }
            client.shutdownNow();
        }
        return lines;
    }

    private int findStandbyIndex() throws IOException {
        return cluster.readStatus().nodes().stream()
                .filter(node -> node.role() == Role.COORDINATOR)
                .map(LocalStatus.Node::leader)
                .toList()
                .indexOf(false);
    }

    private void createIndex(String table) throws IOException, SQLException {
        log.createTopic(table, 1, Map.of()).join();
        executeSql("""
                CREATE TABLE %1$s (id BIGINT, symbol VARCHAR, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = '%1$s', 'format' = 'json');
                CREATE QUERY %1$s_rows WITH ('start' = 'earliest', 'partitions' = 3) AS SELECT %2$s;
                CREATE INDEX %1$s_latest ON %1$s_rows (symbol)""".formatted(table, formatSelectList(table)));
    }

    private static String formatSelectList(String table) {
        return "MAX(id) OVER (PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING) AS id, symbol, ts FROM " + table;
    }

    /** Row {@code id} has the symbol {@code id % KEY_COUNT}. A heartbeat releases the last one. */
    private void appendRows(String table, int startId, int endId) {
        for (int id = startId; id < endId; id++) {
            var _ = producer.send(new ProducerRecord<>(
                    table,
                    "{\"id\":%d,\"symbol\":\"%d\",\"ts\":%d}".formatted(id, id % KEY_COUNT, START_MILLIS + 10L * id)));
        }
        var heartbeat = new ProducerRecord<String, String>(table, null);
        heartbeat
                .headers()
                .add(
                        RecordCursor.HEARTBEAT_HEADER,
                        Instant.ofEpochMilli(START_MILLIS + 10L * endId)
                                .toString()
                                .getBytes(StandardCharsets.UTF_8));
        var _ = producer.send(heartbeat);
        producer.flush();
    }

    private void waitForRows(String table, int endId) throws Exception {
        List<String> expected = IntStream.range(endId - KEY_COUNT, endId)
                .mapToObj(Integer::toString)
                .toList();
        waitUntil(() -> executeSql("SELECT id FROM %s_latest ORDER BY id".formatted(table))
                .equals(expected));
    }

    private void killNodes(Predicate<LocalStatus.Node> selected) throws IOException {
        for (LocalStatus.Node node : cluster.readStatus().nodes()) {
            if (selected.test(node)) {
                ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
                process.destroyForcibly();
                process.onExit().join();
            }
        }
    }

    /** Returns the first column of the result, if there is one. */
    private List<String> executeSql(String sql) throws IOException, SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? readColumn(statement.getResultSet()) : List.of();
        }
    }

    private Connection connect(String parameters) throws IOException, SQLException {
        return connect(cluster.readStatus().sql(), parameters);
    }

    private static Connection connect(String libpqUrl, String parameters) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s?user=bullpen&%s".formatted(libpqUrl.replaceAll(".*@|\\?.*", ""), parameters));
    }

    private static List<String> readColumn(ResultSet rows) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(1));
        }
        return values;
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
