package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import java.util.Objects;

/** What the catalog assigns to one task. The generation of {@code dataflow} is the task's own, also for a standby. */
public record TaskAssignment(TaskId id, DataflowEntry dataflow) {
    public Generation getGeneration() {
        return Objects.requireNonNull(dataflow.generation());
    }

    public int getTaskCount() {
        return getGeneration().tasks().size();
    }

    /** Returns the checkpoint from which the generation starts. */
    public Checkpoint getCheckpoint() {
        return getGeneration().recovery().checkpoint();
    }
}
