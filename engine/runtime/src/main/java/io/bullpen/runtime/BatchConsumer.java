package io.bullpen.runtime;

import io.bullpen.data.Vector;

/** Receives batches, whose columns it reads through the {@link ColumnReader}s that it bound earlier. */
@FunctionalInterface
public interface BatchConsumer {
    /** Processes a batch of 1 to {@code Vector.BATCH_CAPACITY} rows, which is valid until the call returns. */
    void acceptBatch(int rowCount);

    /** Returns the most rows per batch for which the memory has room. A larger batch is still valid. */
    default int getMaxRowCount() {
        return Vector.BATCH_CAPACITY;
    }
}
