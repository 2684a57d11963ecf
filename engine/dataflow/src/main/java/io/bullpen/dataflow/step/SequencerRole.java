package io.bullpen.dataflow.step;

import io.bullpen.data.Position;
import java.util.NavigableSet;

/** Who chooses the step ends of a generation. */
sealed interface SequencerRole {
    /** The active generation chooses its own, and takes checkpoints. */
    record Active() implements SequencerRole {}

    /**
     * A standby ends a step wherever the active generation may have committed, and never passes that generation's last step. So a cut
     * that is recorded under a hold of the active sequencer is above the standby too.
     *
     * @param ends the active generation's committed position and later step ends
     */
    record Following(NavigableSet<Position> ends) implements SequencerRole {}
}
