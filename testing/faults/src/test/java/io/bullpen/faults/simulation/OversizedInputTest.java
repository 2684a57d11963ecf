package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs inputs whose state or output is several times the heap of 4 MiB per task. The account must hold, and an
 * unrelated query must stay current.
 */
class OversizedInputTest extends ClusterFixture implements ClusterInternals {
    private static final int TASK_HEAP_BYTES = 4 << 20;
    private static final String DAILY = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' DAY))";

    private long maxStateBytes;

    OversizedInputTest() {
        super(TASK_HEAP_BYTES);
    }

    @BeforeEach
    void startClusterWithUnrelatedQuery() {
        startClusterWithoutQuery("off");
        execute("CREATE QUERY unrelated AS SELECT name FROM events WHERE name = 'k0'");
        runFeed(2000);
    }

    @Test
    void keepsFourTimesTheHeapInStateThroughAPlanChangeAndAFailure() {
        execute(
                "CREATE QUERY daily WITH ('start' = 'earliest') AS SELECT name, LAST_VALUE(event_time) AS latest FROM %s GROUP BY name, window_start, window_end"
                        .formatted(DAILY));
        execute("CREATE QUERY totals AS " + TOTALS);
        cluster.startWorker("second", 1);
        runCheckedFeed(10, 1700, 2000);
        execute("CREATE QUERY recent AS " + TOTALS.replace("UNBOUNDED", "3"));
        runCheckedFeed(2, 1700, 2000);

        cluster.getProcess("second").kill();
        runFeed(10_000);
        runCheckedFeed(2, 1700, 2000);
        advanceWatermark();

        assertThat(maxStateBytes).isGreaterThan(4L * 2 * TASK_HEAP_BYTES);
        assertThat(countRecords("bullpen.results.daily")).isGreaterThan(8500);
        assertAllQueriesAreExact();
    }

    @Test
    void writesALargeRecordThatManyQueriesSelect() {
        for (int query = 0; query < 60; query++) {
            execute("CREATE QUERY q%d AS SELECT name, %d AS id FROM events".formatted(query, query));
        }
        runFeed(2000);
        runCheckedFeed(1, 2, 400_000);
        runCheckedFeed(2, 0, 0);
        assertAllQueriesAreExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 400, 500})
    void writesAStepOfSeveralPartsOnceWhenAWorkerFails(int delayMillis) {
        for (int query = 0; query < 30; query++) {
            execute("CREATE QUERY q%d AS SELECT name, %d AS id FROM events".formatted(query, query));
        }
        cluster.startWorker("second", 1);
        runFeed(5000);
        appendEvent(0, "x".repeat(400_000), 0);
        runFeed(delayMillis);
        cluster.getProcess("second").kill();
        runFeed(8000);
        assertAllQueriesAreExact();
    }

    @Test
    void spreadsOverlappingWindowsOfOldRecordsOverSteps() {
        runCheckedFeed(1, 50, 2000);
        advanceWatermark();
        execute("""
                CREATE QUERY counts WITH ('start' = 'earliest') AS SELECT name, window_end, COUNT(*) AS row_count
                FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' MINUTE))
                GROUP BY name, window_start, window_end""");
        // All 9,000 rows have 36 MB.
        for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 50) {
            simulator.runFor(50);
            assertThat(sumMetric(TaskMetric.UNCOMMITTED_BYTES)).isLessThan(12 << 20);
        }
        assertThat(countRecords("bullpen.results.counts")).isGreaterThan(9000);
        assertAllQueriesAreExact();
    }

    /** Appends {@code keyCount} other keys in each second. Every call begins with the same keys. */
    private void runCheckedFeed(int secondCount, int keyCount, int keyLength) {
        for (int second = 0; second < secondCount; second++) {
            int rowCount = countRecords("bullpen.results.unrelated");
            for (int key = 0; key < keyCount; key++) {
                appendEvent(key % 2, second + "." + key + "x".repeat(keyLength), 0);
            }
            runFeed(2000);
            assertThat(countRecords("bullpen.results.unrelated")).isGreaterThan(rowCount);
            // The account is half of the heap. A task that has less than an equal share may overdraw it briefly.
            assertThat(sumMetric(TaskMetric.RESERVED_BYTES))
                    .isLessThan(countAssignedThreads() * 3L * TASK_HEAP_BYTES / 4);
            maxStateBytes = Math.max(maxStateBytes, sumMetric(TaskMetric.STATE_BYTES));
        }
    }

    private long countAssignedThreads() {
        return getCatalog().dataflows().values().stream()
                .flatMap(dataflow -> dataflow.listCopies().stream())
                .flatMap(copy -> copy.tasks().stream())
                .collect(Collectors.toMap(Generation.TaskSlot::workerId, Generation.TaskSlot::shardCount, Math::max))
                .values()
                .stream()
                .mapToInt(count -> count)
                .sum();
    }

    private void advanceWatermark() {
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2100-01-01 00:00:00' FORCE");
        simulator.runFor(5000);
    }

    private long sumMetric(TaskMetric metric) {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .filter(worker -> worker.state() != ClusterStatus.State.FAILED)
                .flatMap(worker -> worker.tasks().stream())
                .mapToLong(task -> task.metrics().getOrDefault(metric, 0L))
                .sum();
    }

    private void assertAllQueriesAreExact() {
        assertThat(getCatalog().queries().values())
                .extracting(QueryEntry::suspension)
                .containsOnlyNulls();
        assertOutputEqualsReference();
    }
}
