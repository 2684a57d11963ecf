package io.bullpen.dataflow.graph.state;

import io.bullpen.data.SqlType;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.StateStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The key tables of the nodes of one graph that have equal key expressions, and never run at the same time. There is usually
 * one. A node that arrives with a large state keeps the table that it has.
 */
final class KeyDomain {
    private final List<SqlType> types;

    private final Set<StoredKeys> tables = new LinkedHashSet<>();

    private @Nullable StoredKeys preferred;
    private @Nullable Step currentStep;

    KeyDomain(List<SqlType> types) {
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
        tables.add(keys);
        if (preferred == null || keys.countMarkers() > preferred.countMarkers()) {
            preferred = keys;
        }
    }

    /** Maintains the tables once per step, before any node has begun it. */
    void beginStep(Step step) {
        if (!step.equals(currentStep)) {
            currentStep = step;
            tables.forEach(StoredKeys::maintainTable);
        }
    }
}
