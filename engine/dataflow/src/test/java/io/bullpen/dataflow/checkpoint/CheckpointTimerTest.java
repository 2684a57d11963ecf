package io.bullpen.dataflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTimerTest {
    private static final int INTERVAL_MILLIS = 10_000;

    @ParameterizedTest
    @CsvSource({
        "1000, 32000000, 8000",
        "2000000, 100000000, 15000",
        "8000000, 50000000, 3125",
        "1000, 9000000000, 60000"
    })
    void affordsMoreBytesWithMoreEvents(long eventsPerSecond, long supersededBytes, long expectedMillis) {
        Simulator simulator = new Simulator(1);
        CheckpointTimer timer = new CheckpointTimer(new SimulatedProcess(simulator).createThread(), Position.atTime(0));
        timer.completeCheckpoint(0, 123);
        simulator.runFor(5000);
        timer.openCheckpoint(1, Position.atTime(1));
        timer.completeCheckpoint(supersededBytes, 123 + 5 * eventsPerSecond);

        assertThat(timer.getAffordableIntervalMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void defersAllButUrgentCheckpointsAfterAPromotion() {
        Simulator simulator = new Simulator(1);
        CheckpointTimer timer = new CheckpointTimer(new SimulatedProcess(simulator).createThread(), Position.atTime(0));
        simulator.runFor(INTERVAL_MILLIS);
        timer.openCheckpoint(1, Position.atTime(1));

        timer.abandonCheckpoint();

        assertThat(timer.isDue(Position.atTime(2), 0)).isTrue();
        assertThat(timer.isDue(Position.atTime(2), INTERVAL_MILLIS)).isFalse();
        simulator.runFor(2000);
        assertThat(timer.isDue(Position.atTime(2), INTERVAL_MILLIS)).isTrue();
    }

    /** {@code speed} is the event time per unit of wall-clock time. */
    @ParameterizedTest
    @CsvSource({"1, 0, 10000", "2, 0, 10000", "5, 0, 4000", "1000, 0, 2000", "1000, 28000000, 7000"})
    void shortensTheIntervalDuringACatchUpAsFarAsThatIsCheap(int speed, long lastBytes, long expectedMillis) {
        Simulator simulator = new Simulator(1);
        CheckpointTimer timer = new CheckpointTimer(new SimulatedProcess(simulator).createThread(), Position.atTime(0));
        timer.completeCheckpoint(lastBytes, 0);

        while (!timer.isDue(
                Position.atTime(TimeUnit.MILLISECONDS.toNanos(speed * simulator.getElapsedMillis())),
                INTERVAL_MILLIS)) {
            simulator.runFor(100);
        }
        assertThat(simulator.getElapsedMillis()).isEqualTo(expectedMillis);
    }
}
