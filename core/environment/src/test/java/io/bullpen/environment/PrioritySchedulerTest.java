package io.bullpen.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PrioritySchedulerTest {
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private long nowMillis;

    private final PriorityScheduler scheduler = new PriorityScheduler(new Scheduler() {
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
            actions.add(action);
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            throw new UnsupportedOperationException();
        }
    });

    @Test
    void givesTheBackgroundATenthOfABusyThreadAndAllOfAnIdleOne() {
        StringBuilder trace = new StringBuilder();
        repeatAction(scheduler.getBackground(), 5, () -> trace.append('b'));
        repeatAction(scheduler, 20, () -> trace.append('f'));
        while (!actions.isEmpty()) {
            actions.remove().run();
        }

        assertThat(trace.toString()).isEqualTo(("b" + "f".repeat(9)).repeat(2) + "bffbb");
    }

    private void repeatAction(Scheduler target, int count, Runnable action) {
        target.execute(() -> {
            action.run();
            nowMillis += 10;
            if (count > 1) {
                repeatAction(target, count - 1, action);
            }
        });
    }
}
