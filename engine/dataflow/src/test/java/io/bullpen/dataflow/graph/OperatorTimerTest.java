package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperatorTimerTest {
    private final OperatorTimer timer = new OperatorTimer();
    private final ManualClock clock = new ManualClock();

    @Test
    void excludesDownstreamOperatorsAndDividesSharedOnes() {
        var own = new OperatorGuard(List.of(2), timer, new StoppedQueries()).guardConsumer(_ -> clock.nowMillis += 7);
        var shared = new OperatorGuard(List.of(1, 2), timer, new StoppedQueries()).guardConsumer(rowCount -> {
            clock.nowMillis += 1;
            own.acceptBatch(rowCount);
            clock.nowMillis += 3;
        });

        timer.setClock(clock);
        clock.nowMillis += 100;
        shared.acceptBatch(1);
        timer.setClock(null);
        shared.acceptBatch(1);

        assertThat(timer.computeNanosByQuery()).isEqualTo(Map.of(1, 2_000_000L, 2, 9_000_000L));
        OperatorTimer successor = new OperatorTimer();
        successor.inheritResult(timer);
        assertThat(successor.computeNanosByQuery()).isEqualTo(timer.computeNanosByQuery());
    }

    private static final class ManualClock implements Scheduler {
        long nowMillis;

        @Override
        public long getEpochMillis() {
            return nowMillis;
        }

        @Override
        public long getElapsedMillis() {
            return nowMillis;
        }

        @Override
        public void execute(Runnable action) {
            action.run();
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            throw new UnsupportedOperationException();
        }
    }
}
