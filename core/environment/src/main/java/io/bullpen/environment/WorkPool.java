package io.bullpen.environment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Runs work items on a fixed set of threads. Queues that have waiting items share the threads' time in proportion to their
 * weights, and a queue gets all time that the others leave. No item is preempted.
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

    private final int threadCount;

    // This object's monitor guards the remaining fields, and those of the queues.
    /** The thread that became idle last is first, because its caches are warm. */
    private final Deque<Scheduler> idleThreads;

    private final List<WeightedQueue> waitingQueues = new ArrayList<>();

    /** The virtual time of the last item that started. A queue saves no credit while it is empty. */
    private long virtualNanos;

    public WorkPool(List<? extends Scheduler> threads) {
        threadCount = threads.size();
        idleThreads = new ArrayDeque<>(threads);
    }

    /** Returns a new queue, which needs no closing. */
    public WorkQueue createQueue(int weight) {
        return new WeightedQueue(weight);
    }

    private void startItems() {
        while (!idleThreads.isEmpty() && !waitingQueues.isEmpty()) {
            WeightedQueue queue = Collections.min(waitingQueues, Comparator.comparingLong(each -> each.usedNanos));
            Runnable action = queue.items.remove().action();
            if (queue.items.isEmpty()) {
                waitingQueues.remove(queue);
            }
            virtualNanos = Math.max(virtualNanos, queue.usedNanos);
            queue.usedNanos += START_COST_NANOS / queue.weight;
            Scheduler thread = idleThreads.pop();
            thread.execute(() -> runItem(thread, queue, action));
        }
    }

    private void runItem(Scheduler thread, WeightedQueue queue, Runnable action) {
        long startNanos = thread.getElapsedNanos();
        try {
            action.run();
        } finally {
            finishItem(thread, queue, thread.getElapsedNanos() - startNanos);
        }
    }

    private synchronized void finishItem(Scheduler thread, WeightedQueue queue, long durationNanos) {
        queue.usedNanos += durationNanos / queue.weight;
        queue.busyNanos += durationNanos;
        idleThreads.push(thread);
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
