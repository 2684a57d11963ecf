package io.bullpen.dataflow.graph.state;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.PageFile;
import io.bullpen.state.StateRestorer;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;

/** The state in one task's consecutive state files. It keeps only the parts that no later file has superseded. */
public final class StoredState {
    private Map<String, StateFileReader.NodeState> states = new HashMap<>();
    private StateFileReader reader = new StateFileReader(states);
    private int fileCount;

    /** Adds the next part of the current file, takes over the caller's reference to it, and returns this state. */
    public StoredState addPage(Page page) {
        reader.addPage(page);
        return this;
    }

    /** Returns the result of {@code allocator}. While that finds no room, the largest node of {@code taskStates} is discarded. */
    public static <T> T allocatePages(Supplier<T> allocator, List<StoredState> taskStates) {
        try {
            return allocator.get();
        } catch (MemoryExhaustedException exhaustion) {
            Map<String, Long> bytesByNodeId = new HashMap<>();
            taskStates.forEach(state -> state.reader.countBytes(bytesByNodeId));
            String largestId = bytesByNodeId.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow(() -> exhaustion)
                    .getKey();
            taskStates.forEach(state -> state.reader.discardNode(largestId, exhaustion));
            return allocatePages(allocator, taskStates);
        }
    }

    /** Ends the current file, and returns this state. */
    public StoredState finishFile() {
        states = reader.finishFile();
        reader = new StateFileReader(states);
        fileCount++;
        return this;
    }

    /** Opens the logs of the last file, and returns the files that have their pages, by the numbers in the manifest. */
    public SortedMap<Integer, PageFile> openLogs(StateStore store, int shardIndex, int shardCount) {
        StateRestorer restorer = new StateRestorer(store);
        Map<StateSpace, StoredKeys> keysBySpace = new HashMap<>();
        states.values().forEach(state -> state.openLogs(restorer, keysBySpace, shardIndex, shardCount));
        return restorer.getFiles();
    }

    /** Returns the state of each node in the last file, by node ID. The caller drains or releases each. */
    public Map<String, StateFileReader.NodeState> takeNodeStates() {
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
