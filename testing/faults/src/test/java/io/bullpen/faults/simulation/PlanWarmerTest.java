package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.warmup.PlanWarmer;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.kafka.batch.BatchLoopback;
import io.bullpen.kafka.batch.PagePool;
import io.bullpen.simulation.SimulatedProcess;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanWarmerTest extends ClusterFixture implements ClusterInternals {
    @ParameterizedTest
    @ValueSource(
            strings = {
                TOTALS,
                "SELECT name, window_end, COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY name, window_start, window_end"
            })
    void computesResultsFromSyntheticRowsUntilItIsStopped(String sql) {
        startClusterWithoutQuery("off");
        execute("CREATE QUERY warmed AS " + sql);

        assertThat(countWarmUpRows(/* stepCount= */ 0)).isZero();
        assertThat(countWarmUpRows(/* stepCount= */ 10)).isGreaterThan(1000);
    }

    /** A computed column keeps the last table from being encoded. */
    @ParameterizedTest
    @CsvSource({"json, ''", "avro, ''", "json, 'doubled AS 2 * i,'"})
    void passesEveryRowOfEveryTypeToThePlan(String format, String computedColumn) {
        startClusterWithoutQuery("off");
        log.ensureTopic("typed", 1);
        execute("""
                CREATE TABLE typed (b BOOLEAN, i INT NOT NULL, l BIGINT, d DOUBLE, n DECIMAL(3, 2), w DECIMAL(38, 10), s VARCHAR, %s
                  t TIMESTAMP(6), WATERMARK FOR t AS t - INTERVAL '1' SECOND) WITH ('topic' = 'typed', 'format' = '%s')
                """.formatted(computedColumn, format));
        execute("CREATE QUERY warmed AS SELECT * FROM typed");

        assertThat(countWarmUpRows(/* stepCount= */ 2)).isEqualTo(2 * 3 * 8 * 1024);
    }

    private long countWarmUpRows(int stepCount) {
        AtomicInteger remainingCount = new AtomicInteger(stepCount);
        try (PageStore pages = PageStore.createUnlimited()) {
            return new PlanWarmer(
                            new PlanCache(this::getCatalog),
                            getCatalog(),
                            getProgress("warmed").progress().dataflow(),
                            new BatchLoopback(new PagePool(), CompressionType.LZ4),
                            TaskSettings.forHeap(1 << 28, Path.of("unused")),
                            pages)
                    .runSteps(
                            new SimulatedProcess(simulator).createThread(), () -> remainingCount.getAndDecrement() > 0);
        }
    }
}
