package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.state.StateLog;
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
     * Adds the keys that {@code filter} selects from one task's snapshot and its later deltas, oldest first. The operator
     * has no state for those keys. A call may come between any two batches, and takes time in proportion to its bytes.
     * The next checkpoint then writes a snapshot.
     */
    void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter);

    /**
     * Returns the logs that are stored with each snapshot and delta, which therefore need only addresses of their bytes. The
     * operator closes them in {@link #releaseSharedState}, and counts them in none of its sizes.
     */
    default List<StateLog> listLogs() {
        return List.of();
    }

    /**
     * Is {@link #restoreState(List, KeyFilter)} with the {@link #listLogs logs} that the writer had at the last part, which this
     * operator then owns. A read may have to fetch a file, so an operator that needs all keys should keep the logs and not copy them.
     */
    default void restoreState(List<ByteSlice> snapshotAndDeltas, List<StateLog> logs, KeyFilter filter) {
        logs.forEach(StateLog::close);
        restoreState(snapshotAndDeltas, filter);
    }

    /**
     * Returns the keys that have state, between any two batches unless {@link #holdsRows}. The operator is discarded
     * afterwards, and another instance restores each key before that key's next row.
     */
    KeyList listKeys();

    /** Returns true while input rows wait for {@link #finishStep}. */
    default boolean holdsRows() {
        return false;
    }

    @Override
    long getRetainedBytes();

    /** The keys of an operator, at the indexes from 0 to {@link #size}. */
    interface KeyList {
        int size();

        /** Returns the values of the keys at {@code indexes}, in one vector per key of the operator. */
        Vector[] gatherKeys(int[] indexes);

        /** Writes a snapshot of the keys at {@code indexes}, in time proportional to their state. It refers to no log. */
        void writeSnapshot(ByteWriter target, int[] indexes);

        /** Returns a time before which the keys at {@code indexes} have no result without further input, apart from those of a {@code WindowMerge}. */
        default long getPendingNanos(int[] indexes) {
            return Long.MAX_VALUE;
        }
    }

    /** Selects the keys that belong to this task. */
    @FunctionalInterface
    @SuppressWarnings("SameNameButDifferent")
    interface KeyFilter extends io.bullpen.runtime.KeyFilter {}
}
