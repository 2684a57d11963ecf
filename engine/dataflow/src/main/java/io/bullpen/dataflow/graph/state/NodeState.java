package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.graph.state.legacy.SnapshotChain;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.StateSpace;
import java.util.List;
import java.util.Map;

/** What one shard has stored for one node. Its holder restores or releases it. */
public sealed interface NodeState {
    void release();

    /**
     * The state of a node of the shard {@code shardIndex} of {@code shardCount}.
     *
     * @param keysBySpace the key tables that the nodes of that shard have opened
     */
    record Paged(
            ByteSlice header,
            StateSpace keySpace,
            StateSpace space,
            Map<StateSpace, StoredKeys> keysBySpace,
            int shardIndex,
            int shardCount)
            implements NodeState {
        /** The caller closes the result, instead of releasing this state. */
        OperatorState openState(List<SqlType> keyTypes) {
            return new OperatorState(
                    keysBySpace.computeIfAbsent(keySpace, _ -> new StoredKeys(keySpace, keyTypes)), space, header);
        }

        long getLiveBytes() {
            return keySpace.getLiveBytes() + space.getLiveBytes();
        }

        @Override
        public void release() {
            keySpace.close();
            space.close();
        }
    }

    /** A state of formats 1 to 3. */
    record Snapshot(SnapshotChain chain) implements NodeState {
        @Override
        public void release() {
            chain.release();
        }
    }

    /** A state for whose pages there was no room. */
    record Discarded(MemoryExhaustedException exhaustion) implements NodeState {
        @Override
        public void release() {}
    }
}
