package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Confluent's Python client writes and reads each format on real processes. The registry is a test double, unless the
 * property {@code test.registryUrl} names an empty one.
 */
@Timeout(300)
class ConfluentClientTest {
    private static final String EXTERNAL_URL = System.getProperty("test.registryUrl");

    private ProcessCluster cluster;
    private SecuredRegistry registry;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(2);
        registry = new SecuredRegistry(directory.resolve("tls"), ProcessCluster.findBasePort());
    }

    @AfterEach
    void killCluster() throws IOException, InterruptedException {
        cluster.killNodes();
        registry.close();
    }

    @Test
    void followsProducerThatAddsFieldWhileWorkerFails() throws Exception {
        runClient("produce", "0", "100");
        String derived =
                "CREATE TABLE %1$s (WATERMARK FOR ts AS ts) WITH ('topic' = '%1$s', 'format' = '%1$s-confluent', %2$s);";
        CommandResult.runOnCluster(
                        cluster.directory(), "sql -c", derived.formatted("avro", registry.formatOptions("wrong")))
                .assertFailure("status 401");
        CommandResult.runOnCluster(
                        cluster.directory(), "sql -c", derived.formatted("avro", formatUrlOption(registry.getUrl())))
                .assertFailure("SSLHandshakeException");
        String options = EXTERNAL_URL == null ? registry.formatOptions("correct") : formatUrlOption(EXTERNAL_URL);
        cluster.runCommand(
                "sql -c",
                derived.formatted("avro", options)
                        + derived.formatted("protobuf", options)
                        + """
                CREATE TABLE plain (WATERMARK FOR ts AS ts) WITH ('topic' = 'plain', 'format' = 'protobuf',
                  'protobuf-descriptor-file' = '%s/feed.desc', 'protobuf-message' = 'Trade');
                CREATE TABLE nested (data ARRAY<ROW<price DECIMAL(9, 2), ts TIMESTAMP(3)>>, k VARCHAR METADATA FROM 'key',
                  sent TIMESTAMP(0), second_price DECIMAL(9, 2) PATH '$.data[1].price',
                  id AS TRY_CAST(k AS INT), venue VARCHAR METADATA FROM 'headers.venue', WATERMARK FOR data.ts AS data.ts)
                WITH ('topic' = 'nested', 'format' = 'json');
                CREATE QUERY totals WITH ('start' = 'earliest') AS SELECT id, SUM(price) OVER (ORDER BY ts) AS total FROM avro;
                CREATE QUERY copies WITH ('start' = 'earliest') AS SELECT * FROM plain;
                CREATE QUERY elements WITH ('start' = 'earliest') AS SELECT id, venue, d.*, sent, second_price FROM nested, UNNEST(data) d;
                """.formatted(cluster.directory()));
        assertThat(awaitRow("totals", 98)).startsWith("98|1237.50|");

        runClient("produce", "100", "200", "venue");
        ProcessHandle.of(cluster.readStatus().nodes().getLast().pid())
                .orElseThrow()
                .destroyForcibly();
        for (String table : List.of("avro", "protobuf")) {
            cluster.runCommand("sql -c", """
                    ALTER TABLE %1$s ADD COLUMN venue VARCHAR;
                    CREATE QUERY %1$s_venues WITH ('start' = 'earliest', 'topic' = '%1$s.venues', 'partitions' = 1, 'retention' = '1 d') AS
                    SELECT id, venue, ts, ts::date AS trade_date, MAX(price) OVER (ORDER BY ts) AS high FROM %1$s
                    """.formatted(table));
        }
        runClient("produce", "200", "300", "venue");

        assertThat(runClient("consume", "avro.venues", "avro", "299"))
                .isEqualTo("298|XNYS|2025-02-19 00:01:14.500000+00:00|2025-02-19|12.50");
        assertThat(runClient("consume", "protobuf.venues", "protobuf", "299"))
                .isEqualTo("298|XNYS|2025-02-19T00:01:14.500Z|2025-02-19|12.5");
        assertThat(awaitRow("protobuf_venues", 99)).startsWith("99||2025-02-19 00:00:24.75|2025-02-19|12.5|");
        assertThat(awaitRow("totals", 298)).startsWith("298|3737.50|");
        assertThat(awaitRow("copies", 298)).startsWith("298|12.5|2025-02-19 00:01:14.5|");
        assertThat(awaitRow("elements", 298))
                .startsWith("298|XNYS|12.50|2025-02-19 00:01:14.5|2025-02-19 00:01:14|13.00|");
        assertThat(cluster.runCommand("verify")).contains("5 queries (0 without rows)", "equals the reference");
    }

    private static String formatUrlOption(String url) {
        return "'schema-registry-url' = '" + url + "'";
    }

    private String awaitRow(String query, int id) throws IOException, InterruptedException {
        return cluster.startPsql(
                        "DECLARE c CURSOR FOR SUBSCRIBE %s WHERE id = %d FROM EARLIEST".formatted(query, id), "FETCH c")
                .awaitResult()
                .assertSuccess()
                .lines()
                .toList()
                .getLast();
    }

    private String runClient(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("PYTHON", "python3"),
                "-B",
                "src/test/clients/confluent_client.py",
                cluster.readStatus().kafka(),
                Objects.requireNonNullElse(EXTERNAL_URL, registry.getUrl()),
                cluster.directory().toString()));
        command.addAll(List.of(arguments));
        return cluster.startClient(command).awaitResult().assertSuccess().strip();
    }
}
