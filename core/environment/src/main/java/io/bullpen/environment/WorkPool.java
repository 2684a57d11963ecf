package io.bullpen.environment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs work items on a fixed set of threads. Queues that have waiting items share the threads' time in proportion to their
 * weights, and a queue gets all time that the others leave. A long item cannot be interrupted, so another queue then gets
 * an extra thread, and the operating system divides the core.
 *
 * <p>An item is bound to its thread before that thread runs, so the seeded delays of simulated threads vary the order of items.
 */
public final class WorkPool {
    /** The weight of work that someone waits for. */
    public static final int FOREGROUND_WEIGHT = 9;

    /** The weight of work that gets a tenth of the time while one foreground queue is busy. */
    public static final int BACKGROUND_WEIGHT = 1;

    /** Is charged when an item starts, so that a queue cannot take all threads before its first item has ended. */
    private static final long START_COST_NANOS = 100_000;

    /** How long a queue waits for an item of another queue of equal weight. It is proportional to the ratio of their weights. */
    private static final long MAX_ITEM_NANOS = 200_000_000;

    private static final int CHECK_INTERVAL_MILLIS = 20;

    private final int threadCount;
    private final @Nullable ExtraThreads extraThreads;

    // This object's monitor guards the remaining fields, and those of the queues.
    /** The thread that became idle last is first, because its caches are warm. */
    private final Deque<Scheduler> idleThreads;

    private final List<WeightedQueue> waitingQueues = new ArrayList<>();
    private final List<RunningItem> runningItems = new ArrayList<>();
    private boolean checkScheduled;

    /** The virtual time of the last item that started. A queue saves no credit while it is empty. */
    private long virtualNanos;

    /** {@code timer} is no thread of the pool. */
    public record ExtraThreads(Supplier<Scheduler> factory, Scheduler timer) {}

    private record RunningItem(WeightedQueue queue, Scheduler thread, long startNanos) {}

    /** Creates a pool without extra threads. */
    public WorkPool(List<? extends Scheduler> threads) {
        this(threads, null);
    }

    public WorkPool(List<? extends Scheduler> threads, @Nullable ExtraThreads extraThreads) {
        this.extraThreads = extraThreads;
        threadCount = threads.size();
        idleThreads = new ArrayDeque<>(threads);
    }

    /** Returns a new queue, which needs no closing. */
    public WorkQueue createQueue(int weight) {
        return new WeightedQueue(weight);
    }

    private void startItems() {
        for (WeightedQueue queue = chooseQueue(); queue != null; queue = chooseQueue()) {
            Runnable action = queue.items.remove().action();
            if (queue.items.isEmpty()) {
                waitingQueues.remove(queue);
            }
            virtualNanos = Math.max(virtualNanos, queue.usedNanos);
            queue.usedNanos += START_COST_NANOS / queue.weight;
            Scheduler thread = idleThreads.isEmpty()
                    ? Objects.requireNonNull(extraThreads).factory().get()
                    : idleThreads.pop();
            var item = new RunningItem(queue, thread, thread.getElapsedNanos());
            runningItems.add(item);
            thread.execute(() -> runItem(item, action));
        }
    }

    /** Returns the waiting queue with the least virtual time among those that may start an item, or null. */
    private @Nullable WeightedQueue chooseQueue() {
        WeightedQueue chosen = null;
        for (WeightedQueue queue : waitingQueues) {
            if ((chosen == null || queue.usedNanos < chosen.usedNanos) && hasFreeThread(queue)) {
                chosen = queue;
            }
        }
        return chosen;
    }

    /** Schedules another check if the answer can change although no item ends. */
    private boolean hasFreeThread(WeightedQueue queue) {
        if (runningItems.size() < threadCount || extraThreads == null) {
            return runningItems.size() < threadCount;
        }
        int ownCount = 0;
        int recentCount = 0;
        for (RunningItem item : runningItems) {
            if (item.queue().equals(queue)) {
                ownCount++;
            } else if (item.thread().getElapsedNanos() - item.startNanos()
                    < MAX_ITEM_NANOS * item.queue().weight / queue.weight) {
                recentCount++;
            }
        }
        if (ownCount + recentCount >= threadCount && ownCount < threadCount && !checkScheduled) {
            checkScheduled = true;
            extraThreads.timer().schedule(CHECK_INTERVAL_MILLIS, this::checkLongItems);
        }
        return ownCount + recentCount < threadCount;
    }

    private synchronized void checkLongItems() {
        checkScheduled = false;
        startItems();
    }

    private void runItem(RunningItem item, Runnable action) {
        long startNanos = item.thread().getElapsedNanos();
        try {
            action.run();
        } finally {
            finishItem(item, item.thread().getElapsedNanos() - startNanos);
        }
    }

    private synchronized void finishItem(RunningItem item, long durationNanos) {
        item.queue().usedNanos += durationNanos / item.queue().weight;
        item.queue().busyNanos += durationNanos;
        runningItems.remove(item);
        idleThreads.push(item.thread());
        startItems();
    }

    private final class WeightedQueue implements WorkQueue {
        private final int weight;
        private final Queue<WorkItem> items = new PriorityQueue<>();
        private long submittedCount;

        /** The duration of this queue's items divided by {@code weight}, on the scale of {@code virtualNanos}. */
        private long usedNanos;

        private long busyNanos;

        WeightedQueue(int weight) {
            this.weight = weight;
        }

        @Override
        public int getParallelism() {
            return threadCount;
        }

        @Override
        public long getBusyNanos() {
            synchronized (WorkPool.this) {
                return busyNanos;
            }
        }

        @Override
        public void executeItem(long rank, Runnable item) {
            synchronized (WorkPool.this) {
                if (items.isEmpty()) {
                    usedNanos = Math.max(usedNanos, virtualNanos);
                    waitingQueues.add(this);
                }
                items.add(new WorkItem(rank, submittedCount++, item));
                startItems();
            }
        }
    }
}
