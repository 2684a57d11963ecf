package io.bullpen.dataflow.graph.state;

import io.bullpen.data.SqlType;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.StateStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The key tables of the nodes of one graph that have equal key expressions, and never run at the same time. There is usually
 * one. A node that arrives with a large state keeps the table that it has.
 */
final class KeyDomain {
    private final GraphMemory memory;
    private final List<SqlType> types;

    /** The heap that is reserved for each table. */
    private final Map<StoredKeys, Long> reservedBytes = new LinkedHashMap<>();

    private @Nullable StoredKeys preferred;
    private @Nullable Step currentStep;

    KeyDomain(GraphMemory memory, List<SqlType> types) {
        this.memory = memory;
        this.types = types;
    }

    /** Returns a reference to the table for a new state. */
    StoredKeys shareKeys(StateStore store) {
        return preferred == null ? new StoredKeys(store.createSpace(), types) : preferred.retain();
    }

    /** Returns true if a state with {@code keys} would share them with most nodes, or is among the first. */
    boolean prefersKeys(StoredKeys keys) {
        return preferred == null || preferred == keys;
    }

    /** Notes that a node has added its marker to {@code keys}. */
    void addUser(StoredKeys keys) {
        reservedBytes.putIfAbsent(keys, 0L);
        if (preferred == null || keys.countMarkers() > preferred.countMarkers()) {
            preferred = keys;
        }
    }

    /** Maintains the tables once per step, before any node has begun it. */
    void beginStep(Step step) {
        if (!step.equals(currentStep)) {
            currentStep = step;
            reservedBytes.replaceAll((keys, byteCount) -> {
                keys.maintainTable();
                memory.addHeapBytes(keys.getTable().getRetainedBytes() - byteCount);
                return keys.getTable().getRetainedBytes();
            });
        }
    }
}
