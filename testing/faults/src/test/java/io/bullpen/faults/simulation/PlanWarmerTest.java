package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.host.PlanWarmer;
import io.bullpen.dataflow.memory.PageStore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanWarmerTest extends ClusterFixture {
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

    private long countWarmUpRows(int stepCount) {
        AtomicInteger remainingCount = new AtomicInteger(stepCount);
        try (PageStore pages = PageStore.createUnlimited()) {
            return new PlanWarmer(
                            new PlanCache(),
                            getCatalog(),
                            getProgress("warmed").progress().dataflow(),
                            pages)
                    .runSteps(0, () -> remainingCount.getAndDecrement() > 0);
        }
    }
}
