package io.bullpen.runtime;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.OperatorState;
import java.util.BitSet;
import java.util.List;

/**
 * An operator whose state outlives a cut. That state is an {@link OperatorState}: a checkpoint is its header and its frozen pages,
 * so the operator serializes no key. The caller releases the state's addresses after each call. {@link #getRetainedBytes}
 * counts only the heap, without the state's key tables.
 */
public interface KeyedOperator extends Operator {
    /**
     * Starts to use {@code state}, after all columns are bound and before the first step. Its header is empty if it is new.
     * Otherwise an operator with the same node ID, and perhaps other calls, wrote it. The structures that this call does not open
     * are deleted. It should read few pages, because those of a restored state are fetched on demand.
     *
     * @return false, without any change, if the header's layout does not suit. A new state and {@link #copyKeys} then follow
     */
    boolean tryOpenState(OperatorState state);

    /** Writes the scalars, and the layout by column name, and flushes any write-back cache. It is called between steps. */
    void writeHeader(ByteWriter target);

    /**
     * Adds the state that {@code source} has for {@code keys}, between steps. The writer of {@code source} may have had other
     * calls, and no state for some of the keys. This operator has none for the others. It must not change {@code source}.
     */
    void copyKeys(OperatorState source, KeyMapping keys);

    /** Sets the bit of each key ID to which the state refers, between steps. The other IDs may then be given to other keys. */
    void markLiveKeys(BitSet keyIds);

    /**
     * Adds the keys that {@code filter} selects from a snapshot of formats 1 to 3 and its later deltas, oldest first. It is
     * called between steps, any number of times, for keys that have no state.
     */
    void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter);
}
