package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusStatementsTest extends SessionFixture {
    @BeforeEach
    void createQuery() throws Exception {
        appendTrade(0, -60_000);
        execute(CREATE_TRADES + "; CREATE QUERY q WITH ('format' = 'avro') AS SELECT symbol FROM trades");
    }

    @Test
    void namesThePartitionThatHoldsTheOutput() throws Exception {
        assertThat(queryRows("SHOW QUERIES", "state", "committed_time")).containsExactly("starting|NULL");
        reportStalledTask();

        assertThat(queryRows("SHOW QUERIES", "state", "committed_time", "rows", "detail")
                        .getFirst())
                .startsWith("stalled|2027-01-08 00:00:01|7|partition 1 of trades has held the output for 12 s")
                .endsWith("ALTER TABLE \"trades\" ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:09'");
        assertThat(queryRows("SHOW WATERMARKS", "partition", "lag", "blocking")).containsExactly("0|40|f", "1|0|t");
    }

    @Test
    void sortsAndFiltersListsWithSelect() throws Exception {
        execute("CREATE QUERY unmeasured AS SELECT ts FROM trades");
        reportStalledTask();

        assertThat(queryRows("""
                SELECT name, estimated_cpu_percent, state_bytes, rows_per_second, latency_millis, error_rows, "rows"
                FROM bullpen_queries WHERE state = 'stalled' ORDER BY estimated_cpu_percent DESC NULLS LAST, owner"""))
                .containsExactly("q|62.50|4096|0.33|12000|0|7", "unmeasured|NULL|NULL|NULL|12000|0|0");
        assertThat(queryRows("SELECT SUM(estimated_cpu_percent) AS cpu FROM bullpen_queries GROUP BY owner"))
                .containsExactly("62.50");
        assertThat(queryRows("SELECT * FROM bullpen_watermarks")).isEqualTo(queryRows("SHOW WATERMARKS"));
    }

    @Test
    void prefersUsersTableToListOfSameName() throws Exception {
        execute("CREATE TABLE bullpen_queries (id INT PRIMARY KEY); INSERT INTO bullpen_queries VALUES (1)");

        assertThat(queryRows("SELECT * FROM bullpen_queries")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CUMULATE | INTERVAL '1' MINUTE, INTERVAL '1' DAY  | 12:00:00 | 2027-01-09 00:01:00 | 2027-01-08 00:00:00
            TUMBLE   | INTERVAL '1' HOUR                      | 12:10:00 | 2027-01-08 14:00:00 | 2027-01-08 12:00:00
            HOP      | INTERVAL '1' MINUTE, INTERVAL '1' HOUR | 12:00:00 | 2027-01-08 13:00:00 | 2027-01-08 11:01:00
            HOP      | INTERVAL '1' MINUTE, INTERVAL '1' HOUR | 12:00:30 | 2027-01-08 13:01:00 | 2027-01-08 11:01:00
            CUMULATE | INTERVAL '1' HOUR, INTERVAL '1' DAY    | 00:00:00 |                     |
            TUMBLE   | INTERVAL '1' MINUTE                    | 12:00:01 |                     |
            """)
    void announcesTheFirstResultOfAQueryThatStartsWithinALongWindow(
            String function, String intervals, String start, String expectedEnd, String expectedAdvice)
            throws Exception {
        notices.clear();
        execute("""
                CREATE QUERY windows WITH ('start' = '2027-01-08 %s') AS
                SELECT COUNT(*) AS trade_count FROM %s(TABLE trades, DESCRIPTOR(ts), %s) GROUP BY window_start, window_end
                """.formatted(start, function, intervals));

        assertThat(notices)
                .hasSize(expectedEnd == null ? 0 : 1)
                .allSatisfy(notice -> assertThat(notice)
                        .contains("emits nothing before " + expectedEnd, "'start' = '" + expectedAdvice));
    }

    @Test
    void listsWorkersAndTaskMetrics() throws Exception {
        reportStalledTask();
        assertThat(queryRows("SHOW WORKERS")).containsExactly("w1|host:1|active|1|1|20|active|0|f|100|0|NULL|NULL");
        assertThat(queryRows("SHOW TASKS", "worker", "late_records", "steps", "checkpoint_bytes"))
                .containsExactly("w1|3|0|NULL");
        assertThat(queryRows("EXPLAIN ANALYZE QUERY q"))
                .containsAll(queryRows("EXPLAIN QUERY q"))
                .contains("  late_records: total=3 task_max=3");
    }

    @Test
    void describesTablesAndQueries() throws Exception {
        assertThat(queryRows("SHOW TABLES")).containsExactly("trades|stream|trades|json|2|1");
        assertThat(queryRows("DESCRIBE trades"))
                .contains("column|ts|TIMESTAMP(3) NOT NULL", "property|watermark|ts - INTERVAL '0.2' SECOND");
        assertThat(queryRows("DESCRIBE q"))
                .contains("start|partition 0|offset 1, watermark 2027-01-07 23:58:59.8")
                .anyMatch(row -> row.startsWith("property|avro schema|{"));
        assertThat(queryRows("EXPLAIN SELECT ts FROM trades")).anyMatch(line -> line.contains("trades"));
    }

    private void reportStalledTask() {
        DataflowEntry dataflow = getDataflow("q");
        Generation.Recovery recovery = new Generation.Recovery(
                1,
                Checkpoint.createInitial(Position.BEGINNING, List.of()),
                OutputPositions.NONE,
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
        Generation generation =
                new Generation(1, true, List.of(new Generation.TaskSlot("w1", 1, "host:1", 1)), recovery);
        control.applyChanges(List.of(dataflow.withGeneration(generation)));
        List<TaskStatus.PartitionStatus> partitions = List.of(
                new TaskStatus.PartitionStatus(
                        "trades", 0, 60, 100, toNanos(9_000), 0, 0, RecentOutcomes.NONE, null, null, List.of(), null),
                new TaskStatus.PartitionStatus(
                        "trades",
                        1,
                        5,
                        5,
                        toNanos(1_000),
                        12_000,
                        0,
                        RecentOutcomes.NONE,
                        null,
                        null,
                        List.of(),
                        null));
        TaskStatus task = new TaskStatus(
                dataflow.id(),
                1,
                0,
                toNanos(1_000),
                partitions,
                new RowCounts(Map.of(getQuery("q").query().id(), 7L), Map.of()),
                Map.of(),
                Map.of(TaskMetric.LATE_RECORDS, 3L),
                null,
                QueryDiagnostics.EMPTY,
                null,
                WriterStatus.INITIAL,
                TaskPerformance.UNKNOWN);
        control.status = new ClusterStatus(List.of(new ClusterStatus.WorkerStatus(
                        "w1", "host:1", 1, ClusterStatus.State.ACTIVE, false, 20, List.of(task))))
                .withFigures(
                        toNanos(13_000) / 1_000_000,
                        Map.of(getQuery("q").query().id(), new QueryFigures(62.5, 4096L, 1 / 3.0)));
    }
}
