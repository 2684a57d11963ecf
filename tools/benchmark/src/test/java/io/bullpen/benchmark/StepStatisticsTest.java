package io.bullpen.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StepStatisticsTest {
    private final StepStatistics statistics = new StepStatistics();

    @Test
    void reportsEachMeasuredStepOnce() {
        // Step 0 belongs to the warm-up, and two polls return step 2.
        for (long step : List.of(0L, 1L, 2L, 2L)) {
            addPhase(step, "stage 0", 20, 50, 20, "a", "slower");
            addPhase(step, "output", 60, 60, 0, "b", "late-start");
            addPhase(step, "commit", 90, 100, 0, "b", "kafka");
        }
        Report report = new Report(true);
        statistics.addFigures(
                report, new MeasuredInterval(createSample(1), createSample(10)), Duration.ofMillis(200), 15);

        assertThat(report.formatText().lines().map(line -> line.strip().replaceAll(" +", " ")))
                .contains(
                        "sampled 2",
                        "due to announced p50 ms 50",
                        "announced to committed p99 ms 100",
                        "limit ms 35",
                        "computing percent 20",
                        "waiting for tasks percent 40",
                        "waiting for commit percent 40",
                        "stage 0 {start=0, half=20, p90=50, last=50, mean_busy=20, max_busy=20}",
                        "mean tails per step ms 40",
                        "slower percent 75",
                        "kafka percent 25",
                        "worst worker a");
    }

    private void addPhase(
            long step, String name, long p50Millis, long lastMillis, double busyMillis, String worker, String cause) {
        Instant end = Instant.ofEpochSecond(step);
        statistics.addPhase(new StepStatistics.Phase(
                List.of(1L, 1L, step),
                end,
                end.plusMillis(250),
                name,
                0,
                p50Millis,
                lastMillis,
                lastMillis,
                busyMillis,
                busyMillis,
                worker,
                cause));
    }

    private static Sample createSample(long second) {
        Instant time = Instant.ofEpochSecond(second);
        return new Sample(time, new Sample.Cpu(new double[0], 0, 0, 0, 0), 0, 0, time, Sample.Counters.ZERO, Map.of());
    }
}
