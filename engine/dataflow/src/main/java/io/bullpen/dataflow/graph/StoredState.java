package io.bullpen.dataflow.graph;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.memory.PageList;
import java.util.Map;

/** The state in one task's consecutive state files. It keeps only the parts that no later file has superseded. */
public final class StoredState {
    private Map<String, StateFileReader.NodeState> states = Map.of();
    private int fileCount;

    /** Adds the next file, takes over the caller's references to it, and returns this state. */
    public StoredState addFile(PageList file) {
        Map<String, StateFileReader.NodeState> previous = states;
        states = StateFileReader.readFile(file, previous);
        states.values().forEach(StateFileReader.NodeState::retain);
        previous.values().forEach(StateFileReader.NodeState::release);
        file.release();
        fileCount++;
        return this;
    }

    /** Returns the state of each node in the last file, by node ID. The caller drains or releases each. */
    Map<String, StateFileReader.NodeState> takeNodeStates() {
        states.forEach((nodeId, state) -> {
            if (!state.isComplete()) {
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "node %s has no snapshot in its %d state files".formatted(nodeId, fileCount));
            }
        });
        return states;
    }
}
