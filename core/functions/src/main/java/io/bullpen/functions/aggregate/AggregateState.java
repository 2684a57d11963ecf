package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;

/** What an aggregate retains of the rows of one frame or one group. The package lists the methods that each use needs. */
public abstract class AggregateState {
    /** An estimate of the size of a state's own object. */
    static final int OBJECT_BYTES = 56;

    /** Adds a row in which no argument is NULL. The caller reuses {@code row}. */
    public abstract void addRow(ArgumentRow row);

    /** Notes that a frame has gained a row with a NULL argument. */
    public void addNullRow() {}

    /** Removes the oldest row, which equals {@code row}. Requires {@link StateContext#bounded}. */
    public void removeRow(ArgumentRow row) {
        throw createUnsupportedError("removeRow");
    }

    /** Adds the rows of another state from the same factory, in any order. An override avoids the stored form. */
    public void addState(AggregateState other) {
        ByteWriter stored = new ByteWriter();
        other.writeTo(stored);
        addFrom(new ByteReader(stored.toSlice()));
    }

    /** Reverses {@link #addState}. Only {@link AggregateDefinition.Trait#RETAINS_VALUES} requires it. */
    public void subtractState(AggregateState other) {
        throw createUnsupportedError("subtractState");
    }

    /** Writes the stored form, which never changes once it is released. */
    public void writeTo(ByteWriter target) {
        throw createUnsupportedError("writeTo");
    }

    /** Adds the stored form of another state. In a frame, that has seen only later rows. */
    public void addFrom(ByteReader source) {
        throw createUnsupportedError("addFrom");
    }

    /** Is {@link #writeTo}, but may omit what was written before if the state {@link #hasAdditiveDeltas}. */
    public void writeDelta(ByteWriter target) {
        writeTo(target);
    }

    /** Returns true if a reader must add a delta to the state that it has, and false if the delta replaces that. */
    public boolean hasAdditiveDeltas() {
        return false;
    }

    public long getRetainedBytes() {
        return OBJECT_BYTES;
    }

    private UnsupportedOperationException createUnsupportedError(String method) {
        return new UnsupportedOperationException(getClass().getSimpleName() + " does not implement " + method);
    }
}
