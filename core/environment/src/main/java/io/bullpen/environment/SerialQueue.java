package io.bullpen.environment;

import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Runs its items one at a time on the threads of another queue. Each item sees the effects of the preceding ones, so they can
 * share mutable objects without a lock.
 */
public final class SerialQueue implements WorkQueue {
    private final WorkQueue parent;

    // This object's monitor guards the remaining fields.
    private final Queue<WorkItem> items = new PriorityQueue<>();
    private long submittedCount;
    private boolean active;

    public SerialQueue(WorkQueue parent) {
        this.parent = parent;
    }

    @Override
    public int getParallelism() {
        return 1;
    }

    @Override
    public synchronized void executeItem(long rank, Runnable item) {
        items.add(new WorkItem(rank, submittedCount++, item));
        if (!active) {
            scheduleNextItem();
        }
    }

    private synchronized void scheduleNextItem() {
        active = !items.isEmpty();
        if (active) {
            parent.executeItem(items.element().rank(), this::runNextItem);
        }
    }

    private void runNextItem() {
        try {
            removeItem().action().run();
        } finally {
            scheduleNextItem();
        }
    }

    private synchronized WorkItem removeItem() {
        return items.remove();
    }
}
