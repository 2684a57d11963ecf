package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Resumption;
import java.util.List;
import java.util.Objects;

/** What the catalog assigns to one task. The generation of {@code dataflow} is the task's own, also for a standby. */
public record TaskAssignment(TaskId id, DataflowEntry dataflow) {
    public Generation getGeneration() {
        return Objects.requireNonNull(dataflow.generation());
    }

    public Resumption getResumption() {
        return getGeneration().recovery().computeResumption();
    }

    public int getTaskCount() {
        return getGeneration().tasks().size();
    }

    public List<ShardAssignment> listShards() {
        return getGeneration().createShardMap().listShards(id.index()).stream()
                .map(shard -> new ShardAssignment(id, dataflow, shard))
                .toList();
    }

    /** Returns the checkpoint from which the generation starts. */
    public Checkpoint getCheckpoint() {
        return getGeneration().recovery().checkpoint();
    }
}
