package io.bullpen.runtime;

import io.bullpen.data.SqlType;
import io.bullpen.runtime.state.OperatorState;
import java.util.BitSet;
import java.util.List;

/** A {@link KeyedOperator} with its state, and what the graph does with both between steps. */
public record OpenedState(KeyedOperator operator, OperatorState state) {
    public OpenedState {
        state.getStoredKeys().addMarker(operator::markLiveKeys);
    }

    public static OpenedState openNew(KeyedOperator operator, List<SqlType> keyTypes) {
        OperatorState state = OperatorState.createForTest(keyTypes);
        StateTransfers.tryOpenState(operator, state);
        return new OpenedState(operator, state);
    }

    /** Returns the state that a checkpoint would restore. */
    public OperatorState copyState() {
        return StateTransfers.deserializeState(
                StateTransfers.serializeState(operator, state), state.getKeys().getTypes());
    }

    /** Gives a copy of the state to {@code successor}, which opens it if it can, and otherwise copies its keys. */
    public OpenedState restoreIn(KeyedOperator successor) {
        OperatorState copy = copyState();
        if (StateTransfers.tryOpenState(successor, copy)) {
            return new OpenedState(successor, copy);
        }
        OpenedState restored = openNew(successor, state.getKeys().getTypes());
        restored.copyKeys(this, KeyFilter.ALL);
        return restored;
    }

    public void copyKeys(OpenedState source, KeyFilter filter) {
        StateTransfers.copyKeys(source.copyState(), operator, state, filter);
    }

    /** Frees the IDs of the keys that the operator no longer needs. */
    public void sweepKeys() {
        var liveIds = new BitSet();
        operator.markLiveKeys(liveIds);
        state.getKeys().retainIds(liveIds);
        state.releaseAddresses();
    }

    /** Returns the size of the pages, the keys and the operator's heap. */
    public long countBytes() {
        return state.getLiveBytes() + state.getKeys().getRetainedBytes() + operator.getRetainedBytes();
    }
}
