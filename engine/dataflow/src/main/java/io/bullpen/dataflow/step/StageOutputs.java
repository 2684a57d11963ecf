package io.bullpen.dataflow.step;

import io.bullpen.dataflow.protocol.StepHistory;

/** Takes what the stages of a shard produce, and later passes that shard the input of each next stage. */
public abstract class StageOutputs {
    public abstract StepHistory getHistory();

    /** Takes what a shard has produced in a stage, on the thread of that shard. */
    abstract void addOutput(long stepNumber, int stage, boolean lastStage, OutgoingMessages output);
}
