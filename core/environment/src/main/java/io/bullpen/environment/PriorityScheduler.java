package io.bullpen.environment;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides one thread between foreground actions, which are submitted to this scheduler, and background actions. The
 * background gets all idle time, and a tenth of the time while foreground actions wait. Each class keeps its order.
 */
public final class PriorityScheduler extends DelegatingScheduler {
    private static final int FOREGROUND_TO_BACKGROUND_RATIO = 9;

    private final AtomicInteger foregroundCount = new AtomicInteger();
    private final AtomicInteger backgroundCount = new AtomicInteger();
    private final Queue<Runnable> backgroundActions = new ConcurrentLinkedQueue<>();
    private final Scheduler background;
    private long backgroundDueMillis = Long.MIN_VALUE;

    public PriorityScheduler(Scheduler thread) {
        super(thread);
        background = new Background(thread);
    }

    public Scheduler getBackground() {
        return background;
    }

    @Override
    public void execute(Runnable action) {
        foregroundCount.incrementAndGet();
        parent.execute(() -> {
            foregroundCount.decrementAndGet();
            action.run();
        });
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        parent.schedule(delayMillis, action);
    }

    private void runBackgroundActions() {
        long startMillis = parent.getElapsedMillis();
        if (foregroundCount.get() > 0 && startMillis < backgroundDueMillis) {
            parent.execute(this::runBackgroundActions);
            return;
        }
        // Most actions only record a message, so those that are queued run together until one takes measurable time.
        int queuedCount = backgroundCount.get();
        int runCount = 0;
        long endMillis = startMillis;
        for (; runCount < queuedCount && endMillis == startMillis; runCount++) {
            backgroundActions.remove().run();
            endMillis = parent.getElapsedMillis();
        }
        backgroundDueMillis = endMillis + FOREGROUND_TO_BACKGROUND_RATIO * (endMillis - startMillis);
        if (backgroundCount.addAndGet(-runCount) > 0) {
            parent.execute(this::runBackgroundActions);
        }
    }

    private final class Background extends DelegatingScheduler {
        Background(Scheduler thread) {
            super(thread);
        }

        @Override
        public void execute(Runnable action) {
            backgroundActions.add(action);
            if (backgroundCount.getAndIncrement() == 0) {
                parent.execute(PriorityScheduler.this::runBackgroundActions);
            }
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            parent.schedule(delayMillis, () -> execute(action));
        }
    }
}
