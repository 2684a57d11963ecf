package io.bullpen.dataflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTimerTest {
    private static final int INTERVAL_MILLIS = 10_000;

    /** {@code speed} is the event time per unit of wall-clock time. */
    @ParameterizedTest
    @CsvSource({"1, 0, 10000", "2, 0, 10000", "5, 0, 4000", "1000, 0, 2000", "1000, 28000000, 7000"})
    void shortensTheIntervalDuringACatchUpAsFarAsThatIsCheap(int speed, long lastBytes, long expectedMillis) {
        Simulator simulator = new Simulator(1);
        CheckpointTimer timer = new CheckpointTimer(new SimulatedProcess(simulator).createThread(), Position.atTime(0));
        timer.completeCheckpoint(lastBytes);

        while (!timer.isDue(
                Position.atTime(TimeUnit.MILLISECONDS.toNanos(speed * simulator.getElapsedMillis())),
                INTERVAL_MILLIS)) {
            simulator.runFor(100);
        }
        assertThat(simulator.getElapsedMillis()).isEqualTo(expectedMillis);
    }
}
