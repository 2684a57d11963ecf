package io.bullpen.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.session.status.DataflowProgress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateHistoryTest {
    private final RateHistory history = new RateHistory();

    @Test
    void ignoresEarlierCountsAndCounterResets() {
        addSample(0, 1, 1_000_000);
        addSample(1, 1, 1_000_600);
        addSample(2, 2, 0);
        addSample(3, 2, 600);

        assertThat(history.listSamples())
                .extracting(RateHistory.Sample::acceptedRate)
                .containsExactly(0.0, 600.0, 300.0, 400.0);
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

    @Test
    void countsRecordOnceForAllQueryGroups() {
        history.addSample(0, List.of(createProgress(1, 1, 0), createProgress(2, 1, 50)));
        history.addSample(1000, List.of(createProgress(1, 1, 600), createProgress(2, 1, 650)));

        assertThat(history.listSamples().getLast().acceptedRate()).isEqualTo(600);
        assertThat(history.listSamples().getLast().lagRecords()).isEqualTo(10);
    }

    @Test
    void keepsFractionOfLowRate() {
        addSample(0, 1, 0);
        addSample(5, 1, 1);

        assertThat(history.listSamples().getLast()).hasFieldOrPropertyWithValue("acceptedRate", 0.2);
    }

    @Test
    void reportsUnknownLagWithoutReportsOfTasks() {
        DataflowEntry dataflow = createProgress(1, 1, 0).dataflow();
        history.addSample(0, List.of(DataflowProgress.of(dataflow, new ClusterStatus(List.of()))));

        assertThat(history.listSamples().getLast().lagRecords()).isNull();
    }

    private void addSample(int second, int generation, long acceptedCount) {
        history.addSample(second * 1000L, List.of(createProgress(1, generation, acceptedCount)));
    }

    private static DataflowProgress createProgress(int dataflowId, int generation, long acceptedCount) {
        var outcomes =
                new RecentOutcomes(new RecordCounts(acceptedCount, 0, 0), RecordCounts.ZERO, RecordCounts.ZERO, "");
        TaskStatus task = new TaskStatus(
                dataflowId,
                generation,
                0,
                0,
                List.of(new TaskStatus.PartitionStatus(
                        "events", 0, 0, 10, 0, 0, 0, outcomes, null, null, List.of(), null)),
                RowCounts.ZERO,
                Map.of(),
                Map.of(),
                null,
                QueryDiagnostics.EMPTY,
                null,
                WriterStatus.INITIAL,
                TaskPerformance.UNKNOWN);
        return new DataflowProgress(
                new DataflowEntry(dataflowId, new QueryGroup(List.of("events"), dataflowId), 0, List.of(), true),
                List.of(task),
                new ClusterStatus(List.of()));
    }
}
