package io.bullpen.dataflow.graph;

import io.bullpen.runtime.BatchConsumer;

/** Counts the rows of the batches that it receives. */
final class RowCounter implements BatchConsumer {
    private long count;

    @Override
    public void acceptBatch(int rowCount) {
        count += rowCount;
    }

    long getCount() {
        return count;
    }

    long takeCount() {
        long taken = count;
        count = 0;
        return taken;
    }
}
