package io.bullpen.environment;

import java.util.concurrent.CompletableFuture;

/** Passes its items to another queue until it is closed, so that their owner can release what they use. */
public final class ClosableQueue implements WorkQueue {
    private final WorkQueue parent;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();

    // This object's monitor guards the remaining fields.
    private int runningCount;
    private boolean closed;

    public ClosableQueue(WorkQueue parent) {
        this.parent = parent;
    }

    @Override
    public int getParallelism() {
        return parent.getParallelism();
    }

    @Override
    public long getBusyNanos() {
        return parent.getBusyNanos();
    }

    @Override
    public void executeItem(long rank, Runnable item) {
        parent.executeItem(rank, () -> {
            if (tryBeginItem()) {
                try {
                    item.run();
                } finally {
                    finishItem();
                }
            }
        });
    }

    /** Discards the items that have not started, now and later. The future completes when none is running. */
    public synchronized CompletableFuture<Void> close() {
        closed = true;
        if (runningCount == 0) {
            drained.complete(null);
        }
        return drained;
    }

    private synchronized boolean tryBeginItem() {
        runningCount += closed ? 0 : 1;
        return !closed;
    }

    private synchronized void finishItem() {
        if (--runningCount == 0 && closed) {
            drained.complete(null);
        }
    }
}
