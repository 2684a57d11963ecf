package io.bullpen.dataflow.protocol;

import io.bullpen.data.Position;
import org.jspecify.annotations.Nullable;

/**
 * What the leader must know about one copy of a task before it starts or promotes a replica.
 *
 * @param sequencerNumber the {@link TaskId#generation} of the sequencer with which its steps agree, or 0
 * @param inputStart the first cut from which a replica has all input, or null
 * @param pause the answer of the sequencer's task to a pending promotion, or null
 * @param stepAgeMillis the time since it learned of its oldest unfinished step, or 0 if it has none or waits for its commits
 */
public record CopyStatus(
        TaskId task,
        int sequencerNumber,
        @Nullable Position inputStart,
        @Nullable CheckpointPause pause,
        long stepAgeMillis) {
    /** No checkpoint completes after the one at {@code position} until the replica with {@code promotedNumber} is an owner. */
    public record CheckpointPause(int promotedNumber, Position position) {}
}
