package io.bullpen.cluster.adaptation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyEstimateTest {
    private final LatencyEstimate estimate = new LatencyEstimate(0);
    private long nowMillis;

    @Test
    void settlesAfterThreeSecondsOfLowLatency() {
        addSamples(2900, 0, 400);
        assertThat(estimate.isLow()).isTrue();
        assertThat(estimate.isSettled()).isFalse();

        addSamples(100, 0, 400);
        assertThat(estimate.isSettled()).isTrue();

        estimate.recordOutage(nowMillis + 100);
        assertThat(estimate.isSettled()).isFalse();
    }

    @Test
    void isUnsettledForTwoSecondsAfterACut() {
        addSamples(5000, 0, 400);

        estimate.recordCut();
        addSamples(1900, 0, 400);
        assertThat(estimate.isSettled()).isFalse();

        addSamples(100, 0, 400);
        assertThat(estimate.isSettled()).isTrue();
    }

    @Test
    void includesTheWaitOfUnreadRecords() {
        addSamples(5000, 1000, 0);

        assertThat(estimate.isLow()).isFalse();
    }

    @Test
    void recoversOnlyBetweenAMissedTargetAndSettling() {
        addSamples(5000, 0, 1500);
        assertThat(estimate.isRecovering()).isFalse();

        addSamples(5000, 0, 3000);
        assertThat(estimate.isRecovering()).isFalse();

        addSamples(2000, 0, 1500);
        assertThat(estimate.isRecovering()).isTrue();

        addSamples(3000, 0, 300);
        assertThat(estimate.isRecovering()).isFalse();
    }

    @Test
    void limitsTheRecoveryIfLatencyStaysHigh() {
        addSamples(5000, 0, 3000);
        addSamples(9900, 0, 1500);
        assertThat(estimate.isRecovering()).isTrue();

        addSamples(100, 0, 1500);
        assertThat(estimate.isRecovering()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"400, 3000", "1500, 10000"})
    void warmsUpFromItsFirstRecordsUntilItSettles(int commitDelayMillis, int expectedMillis) {
        var empty = new LatencyEstimate.Progress(0, 0);
        estimate.addSample(0, empty, empty);
        nowMillis = 60_000;
        estimate.addSample(nowMillis, empty, empty);

        addSamples(expectedMillis - 100, 0, commitDelayMillis);
        assertThat(estimate.isWarmingUp()).isTrue();

        addSamples(100, 0, commitDelayMillis);
        assertThat(estimate.isWarmingUp()).isFalse();
    }

    /** Event time advances by only a nanosecond per millisecond, which must have no effect. */
    private void addSamples(int durationMillis, int readDelayMillis, int commitDelayMillis) {
        for (int count = 0; count < durationMillis / 100; count++) {
            nowMillis += 100;
            estimate.addSample(
                    nowMillis,
                    new LatencyEstimate.Progress(nowMillis, nowMillis),
                    new LatencyEstimate.Progress(nowMillis - readDelayMillis, nowMillis - commitDelayMillis));
        }
    }
}
