package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import java.util.List;

/**
 * An operator whose state outlives a cut. Snapshots serve recovery, rescaling and plan changes alike: they name state
 * by column, so an operator with other calls restores what it shares with the writer and starts the rest empty.
 */
public interface StatefulOperator extends Operator {
    /** Writes all state. */
    void writeSnapshot(ByteWriter target);

    /** Writes the changes since the previous snapshot or delta. */
    void writeDelta(ByteWriter target);

    /**
     * Adds the keys that {@code filter} selects from one task's snapshot and its later deltas, oldest first. It is
     * called before the first batch, once per task that wrote state; their keys are disjoint.
     */
    void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter);

    @Override
    long getRetainedBytes();

    /** Selects the keys that belong to this task. */
    @FunctionalInterface
    interface KeyFilter {
        /** Returns the indexes of the selected rows of {@code keys}, which has one vector per key of the operator. */
        int[] selectKeys(Vector[] keys, int keyCount);
    }
}
