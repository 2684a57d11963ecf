package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.LocalStatus;
import io.bullpen.data.Hashing;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.sql.ValueText;
import java.io.IOException;
import java.io.InputStream;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs oversized queries and records on worker processes with small heaps. No worker may exit, and an unrelated query must
 * keep its output current. {@code -Dstress=true} enables the long cases, and {@code -DfirstSeed=N} and
 * {@code -DseedCount=N} select other seeds.
 */
@Timeout(900)
class SmallHeapTest {
    private static final int HEAP_MEBIBYTES = 160;
    private static final long START_MILLIS =
            Instant.parse("2026-01-05T00:00:00Z").toEpochMilli();
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final String DAILY = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY))";
    private static final String GROUPING = "GROUP BY name, window_start, window_end";

    /** {@code #} stands for a number that keeps the queries from sharing their operators. */
    private static final List<String> TEMPLATES = List.of(
            "SELECT name, # AS n FROM events",
            "SELECT name || '#' AS tagged FROM events",
            "SELECT SUM(id) OVER (PARTITION BY name ORDER BY event_time ROWS 9 PRECEDING) AS total FROM events WHERE id <> #",
            "SELECT MAX(name) OVER (PARTITION BY id % 50 ORDER BY event_time RANGE INTERVAL '0.1' SECOND PRECEDING) AS largest FROM events WHERE id <> #",
            "SELECT COUNT(*) AS n, LAST_VALUE(id) AS latest FROM " + DAILY + " WHERE id <> # " + GROUPING,
            "SELECT COUNT(DISTINCT name) AS n FROM " + DAILY + " WHERE id <> # GROUP BY window_start, window_end",
            "SELECT COUNT(*) AS n FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND)) WHERE id <> # "
                    + GROUPING,
            "SELECT name, n FROM (SELECT name, n, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY n DESC) AS ranking FROM (SELECT name, window_start, window_end, SUM(id) AS n FROM "
                    + DAILY + " WHERE id <> # " + GROUPING + ")) WHERE ranking <= 3");

    @TempDir
    Path directory;

    private ProcessCluster cluster;
    private LocalStatus status;
    private List<ProcessHandle> workers;
    private long nextId;
    private long timeMillis = START_MILLIS;

    @Retention(RetentionPolicy.RUNTIME)
    @EnabledIfSystemProperty(named = "stress", matches = "true", disabledReason = "it takes a minute or more")
    @interface Stress {}

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 1));
    }

    private void startCluster(int heapMebibytes) throws IOException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(2, heapMebibytes);
        status = cluster.readStatus();
        workers = status.nodes().reversed().stream()
                .limit(2)
                .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                .toList();
        try (KafkaLogService log = new KafkaLogService(status.kafka(), Map.of())) {
            log.createTopic("events", 2, Map.of("message.timestamp.type", "LogAppendTime"))
                    .join();
        }
        cluster.runCommand("sql -c", """
                CREATE TABLE events (id BIGINT, name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
                  WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json');
                CREATE QUERY unrelated AS SELECT id FROM events WHERE id % 100 = 0""");
    }

    @AfterEach
    void killCluster() throws IOException, InterruptedException {
        cluster.killNodes();
    }

    /** Each row needs a string of 144 MB, which no limit of the account covers. */
    @Test
    @ExpectedFailure(bug = "K32", message = "workers that must be alive", intermittent = true)
    void failsOnlyTheQueryThatExhaustsTheHeap() throws Exception {
        startCluster(HEAP_MEBIBYTES);
        createQueries(5, TEMPLATES::get);
        cluster.runCommand(
                "sql -c",
                "CREATE QUERY greedy AS SELECT name%s || CAST(id AS VARCHAR) AS copies FROM events"
                        .formatted(" || name".repeat(159)));

        appendRows(2000, 400);
        appendRows(4, 900_000);

        finishDayAndVerify("--query=unrelated,q2,q4");
        assertThat(showQueries().lines()).anyMatch(line -> line.startsWith("greedy|") && line.contains("|failed|"));
    }

    @Test
    void runsQueriesWithHundredsOfCalls() throws Exception {
        startCluster(250);
        String frames = joinColumns(600, "SUM(id + @) OVER (PARTITION BY name ORDER BY event_time ROWS @ PRECEDING)");
        List<String> queries = List.of(
                "SELECT " + frames + " FROM events",
                "SELECT " + joinColumns(990, "SUM(id * @)") + " FROM " + DAILY + " " + GROUPING);
        createQueries(queries.size(), queries::get);

        appendRows(3, 10);
        awaitCommit("unrelated");
        appendRows(6000, 10, id -> id % 200);

        finishDayAndVerify("--sample-keys=0.1");
        assertNoQueryIsStopped();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Stress
    void survivesRandomOversizedQueriesAndRecords(int seed) throws Exception {
        startCluster(HEAP_MEBIBYTES);
        Random random = new Random(Hashing.mixWord(seed));
        int queryCount = 8 << random.nextInt(4);
        createQueries(queryCount, _ -> TEMPLATES.get(random.nextInt(TEMPLATES.size())));
        for (int round = 0; round < 4; round++) {
            // The copies that all queries make of one round fill one heap.
            int nameBytes = 100 << random.nextInt(13);
            appendRows(Math.ceilDiv((HEAP_MEBIBYTES << 20) / queryCount, nameBytes + 100), nameBytes);
            awaitCommit("unrelated");
        }
        finishDayAndVerify();
    }

    @Test
    @Stress
    void writesLargeRecordsThat300QueriesSelect() throws Exception {
        writeLargeRecordsAndVerify("--sample-queries=20");
    }

    @Test
    @Stress
    void verifiesTwoOf300QueriesThatSelectLargeRecords() throws Exception {
        writeLargeRecordsAndVerify("--query=q0,q299");
    }

    private void writeLargeRecordsAndVerify(String verifyOption) throws Exception {
        startCluster(HEAP_MEBIBYTES);
        createQueries(300, _ -> TEMPLATES.getFirst());
        appendRows(8, 900_000);
        finishDayAndVerify(verifyOption);
        assertNoQueryIsStopped();
    }

    @Test
    @Stress
    void emitsADayOfOverlappingWindowsOfOldRecords() throws Exception {
        startCluster(HEAP_MEBIBYTES);
        appendRows(100, 10);
        timeMillis += 2 * DAY_MILLIS;
        awaitCommit("unrelated");
        cluster.runCommand("sql -c", """
                CREATE QUERY hop WITH ('start' = 'earliest') AS SELECT name, window_end, COUNT(*) AS n
                FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
                """ + GROUPING);
        awaitCommit("unrelated");
        finishDayAndVerify("--sample-keys=0.1");
        assertNoQueryIsStopped();
    }

    @Test
    @Stress
    void runs289QueriesOnAKeyOfHighCardinality() throws Exception {
        startCluster(HEAP_MEBIBYTES);
        createQueries(289, index -> TEMPLATES.get(index % 2 == 0 ? 2 : 4));
        appendRows(60_000, 10);
        awaitCommit("unrelated", SmallHeapTest::assertNoQueryIsStopped);
        assertThat(sumMetric("bullpen_task_paged_bytes")).isPositive();
        finishDayAndVerify("--sample-queries=20");
        assertNoQueryIsStopped();
    }

    /** The survivor holds nine times its heap. */
    @Test
    @Stress
    @ExpectedFailure(bug = "K32", message = "the worker's heap was exhausted", intermittent = true)
    void keepsFourTimesTheHeapsInStateThroughAKill() throws Exception {
        killWorkerWithLargeStateAndVerify();
    }

    @Test
    @Stress
    void verifiesATenthOfTheKeysOfLargeStateAfterAKill() throws Exception {
        killWorkerWithLargeStateAndVerify("--sample-keys=0.1");
    }

    private void killWorkerWithLargeStateAndVerify(String... verifyOptions) throws Exception {
        startCluster(HEAP_MEBIBYTES);
        createQueries(2, index -> TEMPLATES.get(index == 0 ? 2 : 4));
        long heapBytes = (long) workers.size() * (HEAP_MEBIBYTES << 20);
        int keyCount = (int) (2 * heapBytes / 400);
        appendRows(keyCount, 640);
        awaitCommit("unrelated");
        assertThat(sumMetric("bullpen_task_state_bytes")).isGreaterThan(4 * heapBytes);

        workers.getFirst().destroyForcibly();
        workers.getFirst().onExit().join();
        workers = workers.subList(1, 2);

        appendRows(100_000, 640, id -> Math.floorMod(Hashing.mixWord(id), keyCount));
        awaitCommit("unrelated");
        finishDayAndVerify(verifyOptions);
        assertNoQueryIsStopped();
    }

    /** Replaces {@code @} in {@code template} by the number of each column. */
    private static String joinColumns(int columnCount, String template) {
        return IntStream.rangeClosed(1, columnCount)
                .mapToObj(number -> (template + " AS c@").replace("@", Integer.toString(number)))
                .collect(Collectors.joining(","));
    }

    private void createQueries(int queryCount, IntFunction<String> templates) {
        cluster.runCommand(
                "sql -c",
                IntStream.range(0, queryCount)
                        .mapToObj(index -> "CREATE QUERY q%d AS %s"
                                .formatted(index, templates.apply(index).replace("#", Integer.toString(index))))
                        .collect(Collectors.joining(";")));
    }

    private void appendRows(int rowCount, int nameBytes) {
        appendRows(rowCount, nameBytes, id -> id);
    }

    /** Appends a row per millisecond of event time. {@code keys} maps its ID to the number in its name. */
    private void appendRows(int rowCount, int nameBytes, LongUnaryOperator keys) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", status.kafka(), "compression.type", "lz4", "batch.size", 1 << 17);
        String padding = "x".repeat(nameBytes);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index < rowCount; index++, nextId++) {
                String row = "{\"id\":" + nextId + ",\"name\":\"" + keys.applyAsLong(nextId) + padding
                        + "\",\"event_time\":" + timeMillis++ + "}";
                var _ = producer.send(new ProducerRecord<>("events", index % 2, null, row));
            }
        }
    }

    private void finishDayAndVerify(String... options) throws Exception {
        timeMillis += DAY_MILLIS;
        awaitCommit("unrelated");
        // It has the heap of this process, where an OutOfMemoryError would also end the other tests.
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/resources/jvm/common.options",
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--class-path=" + System.getProperty("java.class.path"),
                BullpenCommand.class.getName(),
                "verify",
                "--timeout=10m",
                "--data-dir=" + directory));
        command.addAll(List.of(options));
        CommandResult result = cluster.startClient(command).awaitResult(Duration.ofMinutes(15));
        assertThat(result.output() + result.errors()).doesNotContain("OutOfMemoryError");
        result.assertSuccess();
        assertThat(workers).as("workers that must be alive").allMatch(ProcessHandle::isAlive);
    }

    /** Raises the watermark above all rows, and waits until {@code query} has committed up to there. */
    private void awaitCommit(String query) throws Exception {
        awaitCommit(query, _ -> {});
    }

    /** Also passes each output of {@code SHOW QUERIES} to {@code stateAssertion} while it waits. */
    private void awaitCommit(String query, Consumer<String> stateAssertion) throws Exception {
        long watermarkMillis = (timeMillis / 1000 + 1) * 1000;
        timeMillis = watermarkMillis + 1000;
        appendRows(2, 0);
        String watermark = ValueText.formatTimestamp(TimeUnit.MILLISECONDS.toNanos(watermarkMillis));
        for (String queries = showQueries();
                queries.lines().noneMatch(line -> line.startsWith(query + "|") && line.contains(watermark));
                queries = showQueries()) {
            stateAssertion.accept(queries);
            assertThat(workers).as("workers that must be alive").allMatch(ProcessHandle::isAlive);
            Thread.sleep(500);
        }
    }

    private void assertNoQueryIsStopped() throws Exception {
        assertNoQueryIsStopped(showQueries());
    }

    private static void assertNoQueryIsStopped(String queries) {
        assertThat(queries.lines())
                .as("stopped queries")
                .noneMatch(line -> line.contains("|suspended|") || line.contains("|failed|"));
    }

    private String showQueries() throws Exception {
        return cluster.startPsql("SHOW QUERIES").awaitResult().assertSuccess();
    }

    private long sumMetric(String name) throws IOException {
        try (InputStream metrics =
                URI.create(status.http() + "/metrics").normalize().toURL().openStream()) {
            return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name + "{"))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        }
    }
}
