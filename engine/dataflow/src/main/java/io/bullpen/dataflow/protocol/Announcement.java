package io.bullpen.dataflow.protocol;

/**
 * A step, and who chose it. A sequencer that is replaced may have given the same step number another end.
 *
 * @param sequencerNumber the {@link TaskId#generation} of that sequencer's task
 */
public record Announcement(int sequencerNumber, TaskMessage.StepStart start) {
    public long getStep() {
        return start.step();
    }
}
