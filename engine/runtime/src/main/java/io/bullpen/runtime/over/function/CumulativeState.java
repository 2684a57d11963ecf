package io.bullpen.runtime.over.function;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.key.KeyChanges;

/** The state of a call with an unbounded frame. No history has its rows, so it is part of each checkpoint. */
public interface CumulativeState {
    void writeState(ByteWriter target, KeyChanges changes);

    /** Reads a snapshot or a delta. */
    void readState(ByteReader source, KeyChanges changes);

    /** Adds the states of a writer that saw only later rows. */
    void appendState(ByteReader source, KeyChanges changes);
}
