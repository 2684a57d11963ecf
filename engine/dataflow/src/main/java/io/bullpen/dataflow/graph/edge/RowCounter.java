package io.bullpen.dataflow.graph.edge;

import io.bullpen.runtime.BatchConsumer;

/** Counts the rows of the batches that it receives. */
public final class RowCounter implements BatchConsumer {
    private long count;

    @Override
    public void acceptBatch(int rowCount) {
        count += rowCount;
    }

    public long getCount() {
        return count;
    }

    public long takeCount() {
        long taken = count;
        count = 0;
        return taken;
    }
}
