package io.bullpen.dataflow.graph.output;

import io.bullpen.catalog.OutputPositions;
import io.bullpen.data.Position;
import io.bullpen.plan.physical.StandingQuery;

/** Tells the graphs of one shard which results earlier generations have committed, so that a replay need not compute them. */
public final class CommittedOutputs {
    private volatile OutputPositions positions = OutputPositions.NONE;

    /** The caller must drop all output below {@code committed}, whichever generation has computed it. */
    public void setPositions(OutputPositions committed) {
        positions = committed;
    }

    /** Returns true if the errors and all {@code partitionCount} partitions of a query are committed up to {@code end}. */
    boolean coversStep(int queryId, int partitionCount, Position end) {
        OutputPositions committed = positions;
        for (int output = StandingQuery.ERROR_OUTPUT; output < partitionCount; output++) {
            if (end.isAbove(committed.getPosition(queryId, output))) {
                return false;
            }
        }
        return true;
    }
}
