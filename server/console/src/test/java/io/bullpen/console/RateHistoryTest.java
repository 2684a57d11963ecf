package io.bullpen.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.session.status.DataflowProgress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateHistoryTest {
    private static final DataflowEntry DATAFLOW =
            new DataflowEntry(1, new QueryGroup(List.of("events"), 0), 0, List.of(), true);

    private final RateHistory history = new RateHistory();

    @Test
    void ignoresEarlierCountsAndCounterResets() {
        addSample(0, 1, 1_000_000);
        addSample(1, 1, 1_000_600);
        addSample(2, 2, 0);
        addSample(3, 2, 600);

        assertThat(history.listSamples())
                .extracting(RateHistory.Sample::acceptedRate)
                .containsExactly(0L, 600L, 300L, 400L);
    }

    @Test
    void keepsOnlyRecentSamples() {
        for (int second = 0; second < 1000; second++) {
            addSample(second, 1, second * 7L);
        }

        assertThat(history.listSamples())
                .hasSize(600)
                .allMatch(sample -> sample.acceptedRate() == 7 && sample.epochMillis() >= 400_000);
    }

    private void addSample(int second, int generation, long acceptedCount) {
        TaskStatus task = new TaskStatus(
                1,
                generation,
                0,
                0,
                List.of(),
                RowCounts.ZERO,
                Map.of(),
                Map.of(TaskMetric.ACCEPTED_RECORDS, acceptedCount),
                null,
                QueryDiagnostics.EMPTY,
                null);
        history.addSample(
                second * 1000L, List.of(new DataflowProgress(DATAFLOW, List.of(task), new ClusterStatus(List.of()))));
    }
}
