package io.bullpen.plan.physical;

import io.bullpen.data.KeyGroups;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;

/**
 * A query with the recorded decisions from which every task derives the same physical plan.
 *
 * @param id unique in the catalog and never reused
 * @param startNanos the event time of the first row that it sees; {@code Long.MIN_VALUE} for the beginning
 * @param partitionCount the partitions of its result topic
 */
public record StandingQuery(
        int id,
        String name,
        LogicalPlan plan,
        long startNanos,
        Strategy strategy,
        DataFormat format,
        int partitionCount) {
    /** The output index of a query's evaluation errors. Result partitions have the indexes from 0. */
    public static final int ERROR_OUTPUT = -1;

    /** Returns the task that writes {@code output}: one of those that own the output's key groups. */
    public int getWriterTask(int output, int taskCount) {
        int firstTask = KeyGroups.getOwner(KeyGroups.getFirst(Math.max(output, 0), partitionCount), taskCount);
        return firstTask + id % Math.max(1, taskCount / partitionCount);
    }
}
