package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.local.Role;
import io.bullpen.environment.log.LogService;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the console in Chromium, the metrics and the audit on real processes, with one producer per partition. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleBrowserTest {
    private static final int PARTITION_COUNT = 4;
    private static final int SYMBOL_COUNT = 11;
    private static final String SCRIPT = """
            CREATE TABLE trades (symbol VARCHAR, price DOUBLE, trade_time TIMESTAMP(3),
              WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND)
            WITH ('connector' = 'kafka', 'topic' = 'trades', 'format' = 'json');
            CREATE QUERY averages AS
              SELECT symbol, trade_time, AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 9 PRECEDING) AS price
              FROM trades WHERE symbol <> '<b>bold</b>';
            CREATE QUERY bars AS
              SELECT symbol, window_start, FIRST_VALUE(price) AS open_price, MAX(price) AS high_price,
                MIN(price) AS low_price, LAST_VALUE(price) AS close_price
              FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)
              GROUP BY symbol, window_start, window_end;
            CREATE TABLE quotes (symbol VARCHAR NOT NULL, quote_time TIMESTAMP(3) NOT NULL METADATA FROM 'timestamp',
              WATERMARK FOR quote_time AS quote_time - INTERVAL '0.2' SECOND)
            WITH ('topic' = 'quotes', 'format' = 'avro');
            CREATE QUERY quoted AS SELECT t.symbol, t.price, q.quote_time
              FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.trade_time >= q.quote_time
            """;

    @TempDir
    private static Path directory;

    @AutoClose("shutdownNow")
    private static final ScheduledExecutorService SCHEDULER = Executors.newSingleThreadScheduledExecutor();

    private static ProcessCluster cluster;
    private static KafkaProducer<String, String> kafka;
    private static List<ScheduledFuture<?>> producers;
    private static String consoleUrl;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(2);
        LocalStatus status = cluster.readStatus();
        consoleUrl = status.http();
        try (LogService log = new KafkaLogService(status.kafka(), Map.of())) {
            log.createTopic("trades", PARTITION_COUNT, Map.of()).join();
            log.createTopic("quotes", 1, Map.of()).join();
        }
        cluster.runCommand("sql -c", SCRIPT);
        kafka = new KafkaProducer<>(
                Map.of("bootstrap.servers", status.kafka()), new StringSerializer(), new StringSerializer());
        sendTrade(0, 0);
        sendTrade(0, 60_000);
        sendRecord(1, "<b>bold</b>");
        sendQuote("S0", 0);
        sendQuote("STALE", 30_000);
        var _ = SCHEDULER.scheduleAtFixedRate(() -> sendQuote("S0", 0), 0, 50, TimeUnit.MILLISECONDS);
        producers = IntStream.range(0, PARTITION_COUNT)
                .<ScheduledFuture<?>>mapToObj(partition ->
                        SCHEDULER.scheduleAtFixedRate(() -> sendTrade(partition, 0), 0, 50, TimeUnit.MILLISECONDS))
                .toList();
    }

    @AfterAll
    static void stopCluster() throws IOException, InterruptedException {
        if (kafka != null) {
            kafka.close(Duration.ZERO);
        }
        cluster.killNodes();
    }

    @Test
    @Order(1)
    void showsRunningCluster() throws IOException, InterruptedException {
        runBrowserTests("running.js");
    }

    @Test
    @Order(1)
    void marksStaleAndPartialResultsAndRunsOnlySelection() throws IOException, InterruptedException {
        runBrowserTests("fidelity.js");
    }

    @Test
    @Order(2)
    @Timeout(120)
    void auditsSideOutputsOnceCheckpointed() throws InterruptedException {
        Pattern expectedLines = Pattern.compile("(?m)^trades .* 1 +0\ntrades .* 0 +1$");
        while (!expectedLines
                .matcher(CommandResult.runOnCluster(directory, "audit").output())
                .find()) {
            Thread.sleep(500);
        }

        assertThat(cluster.runCommand("audit"))
                .containsPattern("bars +[1-9]\\d*  [0-9a-f]{64}")
                .contains("OK: ");
        CommandResult.runOnCluster(directory, "audit --from 2027-01-02T00:00:00Z --to 2027-01-01T00:00:00Z")
                .assertFailure("must be before --to");
    }

    @Test
    @Order(3)
    void advancesPartitionsOfPausedProducers() throws IOException, InterruptedException {
        producers.get(2).cancel(false);
        // The two watermarks differ, so that only one is the lowest.
        Thread.sleep(200);
        producers.get(3).cancel(false);

        runBrowserTests("paused.js");
    }

    @Test
    @Order(4)
    void exportsEveryMetricOfTheAlertRulesAndTheDashboard() throws IOException {
        List<String> expectedNames = Pattern.compile("bullpen_\\w+")
                .matcher(Files.readString(Path.of("../../dist/monitoring/alerts.yml"))
                        + Files.readString(Path.of("../../dist/monitoring/dashboard.json")))
                .results()
                .map(MatchResult::group)
                .toList();
        try (InputStream body = URI.create(consoleUrl + "/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8).lines())
                    .map(line -> line.replaceFirst("[{ ].*", ""))
                    .containsAll(expectedNames);
        }
    }

    @Test
    @Order(5)
    @Timeout(180)
    void reportsLostWorkerAndResumesAfterCoordinatorRestart() throws Exception {
        long coordinatorPid = findPid(Role.COORDINATOR);
        var coordinatorExit = ProcessHandle.of(coordinatorPid).orElseThrow().onExit();
        var browser = startBrowserTests(
                "failing.js", "WORKER_PID=" + findPid(Role.WORKER), "COORDINATOR_PID=" + coordinatorPid);

        CompletableFuture.anyOf(coordinatorExit, browser.process().onExit()).get();
        cluster.runCommand("cluster start");

        browser.awaitResult().assertSuccess();
    }

    private static long findPid(Role role) throws IOException {
        return cluster.readStatus().nodes().stream()
                .filter(node -> node.role() == role)
                .findFirst()
                .orElseThrow()
                .pid();
    }

    private static void runBrowserTests(String file) throws IOException, InterruptedException {
        startBrowserTests(file).awaitResult().assertSuccess();
    }

    private static ProcessCluster.ClientProcess startBrowserTests(String file, String... variables) throws IOException {
        List<String> command = new ArrayList<>(List.of("env", "CONSOLE_URL=" + consoleUrl));
        command.addAll(List.of(variables));
        command.addAll(List.of("node", "--test", "../console/src/test/browser/" + file));
        return cluster.startClient(command);
    }

    /** The Avro encoding of a short ASCII string is one byte with twice its length, and then its characters. */
    private static void sendQuote(String symbol, long ageMillis) {
        String value = Character.toString(2 * symbol.length()) + symbol;
        var _ = kafka.send(new ProducerRecord<>("quotes", 0, System.currentTimeMillis() - ageMillis, null, value));
    }

    private static void sendTrade(int partition, long ageMillis) {
        long timeMillis = System.currentTimeMillis() - ageMillis;
        long symbolIndex = (partition + timeMillis / 50) % SYMBOL_COUNT;
        double price = 100 + symbolIndex + Math.sin(timeMillis / 700.0) + Math.sin(timeMillis / 110.0);
        sendRecord(
                partition,
                "{\"symbol\":\"S%d\",\"price\":%s,\"trade_time\":%d}".formatted(symbolIndex, price, timeMillis));
    }

    private static void sendRecord(int partition, String value) {
        var _ = kafka.send(new ProducerRecord<>("trades", partition, null, value));
    }
}
