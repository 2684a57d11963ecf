package io.bullpen.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.CpuSample;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerSpeedTest extends MembershipFixture {
    /** The busiest thread shares its core with the process's other threads. */
    private static final CpuSample BUSY = new CpuSample(200_000, 0, 100_000, 50_000, 110_000, 1000);

    /** Worker "a" is stopped twice for 270 ms, unless its own threads have delayed its timer. */
    @ParameterizedTest
    @CsvSource({"0.1, false, true", "0.1, true, false", "1, false, false"})
    void seesTwoStopsOfOneWorkerAmongBusyOnes(double coreShare, boolean stopsAll, boolean expectedDegraded) {
        List.of("a", "b", "c").forEach(worker -> sendSample(worker, BUSY));
        membership.compareSpeeds();

        for (long elapsedMicros : List.of(420_000, 300_000)) {
            simulator.runFor(elapsedMicros / 1000);
            var stopped = new CpuSample(elapsedMicros, 270_000, 0, 0, (long) (coreShare * elapsedMicros), 1000);
            sendSample("a", stopped);
            List.of("b", "c").forEach(worker -> sendSample(worker, stopsAll ? stopped : BUSY));
            membership.compareSpeeds();
        }

        assertThat(membership.isDegraded(membership.listUsableSlots().getFirst()))
                .isEqualTo(expectedDegraded);
    }

    @ParameterizedTest
    @CsvSource({"0.5, true", "0.6, false"})
    void keepsAWorkerThatWarmsUpSlowlyOutForMinutes(double relativeSpeed, boolean expectedSlow) {
        WorkerSpeed speed = new WorkerSpeed(term);
        speed.addSustainedSample(BUSY);
        speed.judgeWarmUp(BUSY.computeSpeed() / relativeSpeed);

        simulator.runFor(300_000);
        speed.addSample(BUSY);
        speed.compareWithMedian(BUSY.computeSpeed(), 0, /* hasManyTasks= */ true);
        assertThat(speed.isSlow()).isEqualTo(expectedSlow);
    }

    private void sendSample(String worker, CpuSample sample) {
        NodeMessage.Heartbeat heartbeat =
                createHeartbeat(worker, 1, /* draining= */ false, /* warming= */ false, sample, List.of());
        membership.onHeartbeat(heartbeat, 0, /* leaderConnectedToLog= */ true);
    }
}
