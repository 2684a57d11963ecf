package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.LocalStatus;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.sql.ValueText;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real processes, a lost source or an exceeded limit stops only the affected queries. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QueryIsolationTest {
    private static final List<String> TABLES = List.of("healthy", "expired", "recreated");
    private static final long START_MILLIS =
            Instant.parse("2026-01-05T14:30:00Z").toEpochMilli();
    private static final int ROWS_PER_APPEND = 500;

    private final Map<String, Integer> rowCountsByTable = new HashMap<>();
    private ProcessCluster cluster;
    private LocalStatus status;
    private KafkaLogService log;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(1);
        status = cluster.readStatus();
        log = new KafkaLogService(status.kafka(), Map.of());
        TABLES.forEach(this::createTableWithQuery);
    }

    @AfterAll
    void killCluster() throws IOException, InterruptedException {
        cluster.killNodes();
        log.close();
    }

    @Test
    void failsOnlyTheQueriesWhoseSourceIsLost() throws IOException, InterruptedException {
        TABLES.forEach(this::appendRows);
        for (String table : TABLES) {
            awaitCommit(table, table + "_totals");
        }
        checkpointAllRows("expired");

        killWorker();
        appendRows("expired");
        log.deleteRecords(new LogPartition("expired", 0), ROWS_PER_APPEND + 1).join();
        log.deleteTopic("recreated").join();
        createTopic("recreated");
        appendRows("recreated");
        appendRows("healthy");
        cluster.runCommand("cluster start");

        assertThat(awaitQuery("expired_totals", "|failed|"))
                .contains("offset 500 in partition 0 of topic \"expired\"", "retention");
        assertThat(awaitQuery("recreated_totals", "|failed|")).contains("topic \"recreated\"", "created again");
        awaitCommit("healthy", "healthy_totals");

        cluster.runCommand("sql -c", "DROP QUERY recreated_totals PURGE; DROP TABLE recreated PURGE");
        createTableWithQuery("recreated");
        assertThat(cluster.runCommand("verify --query healthy_totals,recreated_totals"))
                .contains("2 queries (0 without rows)");
    }

    @Test
    void suspendsOnlyTheQueriesAboveALimitAndResumesWithoutAGap() throws IOException, InterruptedException {
        cluster.runCommand("sql -c", """
                CREATE QUERY large_state WITH ('max-state' = '1 kB') AS
                  SELECT MAX(id) OVER (PARTITION BY id ORDER BY event_time ROWS 9 PRECEDING) AS last_id FROM healthy;
                CREATE QUERY high_rate WITH ('max-output-rate' = '10') AS SELECT id FROM healthy""");
        appendRows("healthy");
        assertThat(awaitQuery("large_state", "|suspended|")).contains("'max-state' is");
        assertThat(awaitQuery("high_rate", "|suspended|")).contains("'max-output-rate' is 10");
        appendRows("healthy");
        awaitCommit("healthy", "healthy_totals");

        cluster.runCommand("sql -c", """
                ALTER QUERY large_state RESUME WITH ('max-state' = 'unlimited');
                ALTER QUERY high_rate RESUME WITH ('max-output-rate' = 'unlimited')""");
        appendRows("healthy");

        assertThat(awaitCommit("healthy", "large_state")).doesNotContain("suspended");
        assertThat(awaitCommit("healthy", "high_rate")).doesNotContain("suspended");
        assertThat(cluster.runCommand("verify --query healthy_totals,large_state,high_rate"))
                .contains("3 queries (0 without rows)");
    }

    private void createTopic(String table) {
        log.createTopic(table, 1, Map.of("message.timestamp.type", "LogAppendTime"))
                .join();
    }

    private void createTableWithQuery(String table) {
        createTopic(table);
        cluster.runCommand("sql -c", """
                CREATE TABLE %1$s (id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
                  WITH ('connector' = 'kafka', 'topic' = '%1$s', 'format' = 'json');
                CREATE QUERY %1$s_totals WITH ('start' = 'earliest') AS
                  SELECT SUM(id) OVER (ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM %1$s""".formatted(table));
    }

    /** Appends 5 s of event time. */
    private void appendRows(String table) {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", status.kafka()), new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index < ROWS_PER_APPEND; index++) {
                int id = rowCountsByTable.merge(table, 1, Integer::sum);
                var _ = producer.send(new ProducerRecord<>(
                        table, "{\"id\":%d,\"event_time\":\"%s\"}".formatted(id, getLastEventTime(table))));
            }
        }
    }

    private Instant getLastEventTime(String table) {
        return Instant.ofEpochMilli(START_MILLIS + 10L * rowCountsByTable.get(table));
    }

    private void killWorker() {
        ProcessHandle worker = ProcessHandle.of(status.nodes().getLast().pid()).orElseThrow();
        worker.destroyForcibly();
        worker.onExit().join();
    }

    /** Waits until {@code query} has committed up to the watermark of {@code table}. */
    private String awaitCommit(String table, String query) throws IOException, InterruptedException {
        return awaitQuery(
                query,
                ValueText.formatTimestamp(
                        TimeUnit.SECONDS.toNanos(getLastEventTime(table).getEpochSecond() - 1)));
    }

    /** Waits for a checkpoint after the last row of {@code table}, so that a recovery first reads the next offset. */
    private void checkpointAllRows(String table) throws IOException, InterruptedException {
        String time = ValueText.formatTimestamp(
                TimeUnit.MILLISECONDS.toNanos(getLastEventTime(table).toEpochMilli() + 1));
        cluster.runCommand("sql -c", "ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '%s'".formatted(table, time));
        // The two occurrences are committed_time and checkpoint_time.
        awaitRow("SHOW TASKS", line -> line.indexOf(time) < line.lastIndexOf(time));
    }

    /** Returns the row of {@code query} in SHOW QUERIES once it contains {@code expectedText}. */
    private String awaitQuery(String query, String expectedText) throws IOException, InterruptedException {
        return awaitRow("SHOW QUERIES", line -> line.startsWith(query + "|") && line.contains(expectedText));
    }

    private String awaitRow(String statement, Predicate<String> rowFilter) throws IOException, InterruptedException {
        while (true) {
            Optional<String> row = cluster.startPsql(statement)
                    .awaitResult()
                    .assertSuccess()
                    .lines()
                    .filter(rowFilter)
                    .findFirst();
            if (row.isPresent()) {
                return row.get();
            }
            Thread.sleep(100);
        }
    }
}
