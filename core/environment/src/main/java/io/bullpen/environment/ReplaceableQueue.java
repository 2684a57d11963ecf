package io.bullpen.environment;

/** Passes its items to a queue that any thread can replace. Items that are already waiting stay in the previous one. */
public final class ReplaceableQueue implements WorkQueue {
    private volatile WorkQueue parent;

    public ReplaceableQueue(WorkQueue parent) {
        this.parent = parent;
    }

    public void replaceParent(WorkQueue newParent) {
        parent = newParent;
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
        parent.executeItem(rank, item);
    }
}
