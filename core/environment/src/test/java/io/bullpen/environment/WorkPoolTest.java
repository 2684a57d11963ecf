package io.bullpen.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkPoolTest {
    private final Queue<Runnable> actions = new ArrayDeque<>();
    private final StringBuilder trace = new StringBuilder();
    private final WorkPool pool = new WorkPool(List.of(new ManualThread()));
    private long nowMillis;

    @Test
    void startsLowRanksFirstAndEqualRanksInOrder() {
        WorkQueue queue = pool.createQueue(WorkPool.FOREGROUND_WEIGHT);
        Stream.of("a9", "b2", "c1", "d2", "e1")
                .forEach(item -> queue.executeItem(item.charAt(1), () -> trace.append(item.charAt(0))));
        runActions();

        assertThat(trace.toString()).isEqualTo("acebd");
    }

    @Test
    void givesTheBackgroundATenthOfABusyThreadAndAllOfAnIdleOne() {
        submitItems(pool.createQueue(WorkPool.BACKGROUND_WEIGHT), 5, 'b');
        submitItems(pool.createQueue(WorkPool.FOREGROUND_WEIGHT), 20, 'f');
        runActions();

        assertThat(trace.toString()).matches("bf{9,10}bf{9,10}bf{0,2}bb");
    }

    @Test
    void startsAnExtraThreadOnlyBehindALongItemOfAnotherQueue() {
        Queue<Runnable> checks = new ArrayDeque<>();
        Scheduler timer = new ManualThread() {
            @Override
            public void schedule(long delayMillis, Runnable action) {
                checks.add(action);
            }
        };
        var shared = new WorkPool(List.of(new ManualThread()), new WorkPool.ExtraThreads(ManualThread::new, timer));
        submitItems(shared.createQueue(WorkPool.BACKGROUND_WEIGHT), 2, 'b');
        Runnable longItem = actions.remove();
        submitItems(shared.createQueue(WorkPool.FOREGROUND_WEIGHT), 3, 'f');
        assertThat(actions).isEmpty();

        nowMillis += 30;
        checks.remove().run();
        assertThat(actions).hasSize(1);
        runActions();
        assertThat(trace.toString()).isEqualTo("fff");

        longItem.run();
        runActions();
        assertThat(trace.toString()).isEqualTo("fffbb");
    }

    @Test
    void givesNoCreditForIdleTime() {
        WorkQueue idle = pool.createQueue(WorkPool.FOREGROUND_WEIGHT);
        WorkQueue busy = pool.createQueue(WorkPool.FOREGROUND_WEIGHT);
        submitItems(busy, 20, 'b');
        runActions();
        trace.setLength(0);
        submitItems(idle, 6, 'i');
        submitItems(busy, 6, 'b');
        runActions();

        assertThat(trace.toString()).hasSize(12).doesNotContain("iii");
    }

    @Test
    void runsTheItemsOfASerialQueueOneAtATimeOnRealThreads() {
        List<ThreadScheduler> threads = IntStream.range(0, 4)
                .mapToObj(index -> new ThreadScheduler("work-" + index))
                .toList();
        WorkQueue serial = new SerialQueue(new WorkPool(threads).createQueue(WorkPool.FOREGROUND_WEIGHT));
        List<Integer> indexes = IntStream.range(0, 10_000).boxed().toList();
        List<Integer> unsynchronized = new ArrayList<>();
        CompletableFuture<?> failed = serial.submitItem(0, () -> {
            throw new IllegalStateException("the item has failed");
        });
        Futures.collectAll(indexes.stream()
                        .map(index -> serial.submitItem(index, () -> unsynchronized.add(index)))
                        .toList())
                .join();
        threads.forEach(ThreadScheduler::close);

        assertThat(failed).isCompletedExceptionally();
        assertThat(unsynchronized).isEqualTo(indexes);
    }

    private void submitItems(WorkQueue queue, int count, char letter) {
        for (int index = 0; index < count; index++) {
            queue.executeItem(0, () -> {
                trace.append(letter);
                nowMillis += 10;
            });
        }
    }

    private void runActions() {
        while (!actions.isEmpty()) {
            actions.remove().run();
        }
    }

    private class ManualThread implements Scheduler {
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
    }
}
