package io.bullpen.dataflow.graph.state;

/** Decides in which checkpoints a node writes all of its state. */
final class SnapshotSchedule {
    private boolean hasSnapshot;
    private boolean deltaPossible;
    private int remainingDeltaCount;

    boolean hasSnapshot() {
        return hasSnapshot;
    }

    /**
     * Advances to the next checkpoint, and returns true if it must not depend on earlier ones. The first interval is
     * shortened by {@code phase}, so that nodes which started together take their later snapshots in different checkpoints.
     */
    boolean advanceToCheckpoint(int chainLength, int phase) {
        if (remainingDeltaCount > 0) {
            remainingDeltaCount--;
            return false;
        }
        remainingDeltaCount = chainLength - 1 - (hasSnapshot ? 0 : phase % chainLength);
        hasSnapshot = true;
        return true;
    }

    /** Notes that the operator's next delta would not continue the last checkpoint. */
    void invalidateDeltas() {
        deltaPossible = false;
    }

    boolean isDeltaPossible() {
        return deltaPossible;
    }

    void markWritten() {
        deltaPossible = true;
    }
}
