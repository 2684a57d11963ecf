package io.bullpen.kafka;

import io.bullpen.environment.WorkQueue;

/** Runs all work items at the same time. */
public final class ThreadPerItemQueue implements WorkQueue {
    @Override
    public int getParallelism() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void executeItem(long rank, Runnable item) {
        Thread.ofPlatform().daemon().start(item);
    }
}
