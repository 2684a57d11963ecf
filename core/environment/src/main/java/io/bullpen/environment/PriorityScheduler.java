package io.bullpen.environment;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides one thread between foreground actions, which are submitted to this scheduler, and background actions. The
 * background gets all idle time, and a tenth of the time while foreground actions wait. Each class keeps its order.
 */
public final class PriorityScheduler implements Scheduler {
    private static final int FOREGROUND_TO_BACKGROUND_RATIO = 9;

    private final Scheduler thread;
    private final AtomicInteger foregroundCount = new AtomicInteger();
    private final AtomicInteger backgroundCount = new AtomicInteger();
    private final Queue<Runnable> backgroundActions = new ConcurrentLinkedQueue<>();
    private final Scheduler background = new Background();
    private long backgroundDueMillis = Long.MIN_VALUE;

    public PriorityScheduler(Scheduler thread) {
        this.thread = thread;
    }

    public Scheduler getBackground() {
        return background;
    }

    @Override
    public long getEpochMillis() {
        return thread.getEpochMillis();
    }

    @Override
    public long getElapsedMillis() {
        return thread.getElapsedMillis();
    }

    @Override
    public long getElapsedNanos() {
        return thread.getElapsedNanos();
    }

    @Override
    public void execute(Runnable action) {
        foregroundCount.incrementAndGet();
        thread.execute(() -> {
            foregroundCount.decrementAndGet();
            action.run();
        });
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        thread.schedule(delayMillis, action);
    }

    private void runBackgroundActions() {
        long startMillis = thread.getElapsedMillis();
        if (foregroundCount.get() > 0 && startMillis < backgroundDueMillis) {
            thread.execute(this::runBackgroundActions);
            return;
        }
        // Most actions only record a message, so those that are queued run together until one takes measurable time.
        int queuedCount = backgroundCount.get();
        int runCount = 0;
        long endMillis = startMillis;
        for (; runCount < queuedCount && endMillis == startMillis; runCount++) {
            backgroundActions.remove().run();
            endMillis = thread.getElapsedMillis();
        }
        backgroundDueMillis = endMillis + FOREGROUND_TO_BACKGROUND_RATIO * (endMillis - startMillis);
        if (backgroundCount.addAndGet(-runCount) > 0) {
            thread.execute(this::runBackgroundActions);
        }
    }

    private final class Background implements Scheduler {
        @Override
        public long getEpochMillis() {
            return thread.getEpochMillis();
        }

        @Override
        public long getElapsedMillis() {
            return thread.getElapsedMillis();
        }

        @Override
        public long getElapsedNanos() {
            return thread.getElapsedNanos();
        }

        @Override
        public void execute(Runnable action) {
            backgroundActions.add(action);
            if (backgroundCount.getAndIncrement() == 0) {
                thread.execute(PriorityScheduler.this::runBackgroundActions);
            }
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            thread.schedule(delayMillis, () -> execute(action));
        }
    }
}
