package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Resumption;
import java.util.Objects;

/** One shard of task {@code id}. The generation of {@code dataflow} is that task's own, also for a standby. */
public record ShardAssignment(TaskId id, DataflowEntry dataflow, int shard) {
    public Generation getGeneration() {
        return Objects.requireNonNull(dataflow.generation());
    }

    public Resumption getResumption() {
        return getGeneration().recovery().computeResumption();
    }

    public ShardAssignment withRecovery(Generation.Recovery recovery) {
        return new ShardAssignment(id, dataflow.withGeneration(getGeneration().withRecovery(recovery)), shard);
    }

    /** Returns true if the task has started as a replica. */
    public boolean isReplica() {
        return id.generation() != getGeneration().number();
    }

    /** Returns the number of shards in all tasks. */
    public int getShardCount() {
        return getGeneration().countShards();
    }

    /** Returns the checkpoint from which the generation starts. */
    public Checkpoint getCheckpoint() {
        return getGeneration().recovery().checkpoint();
    }
}
