package io.bullpen.catalog;

import io.bullpen.data.Stored;

/**
 * What {@code 'parallelism' = 'auto'} has decided for a dataflow, and what the next leader needs to revise it.
 *
 * @param minTaskCount the part of {@code taskCount} that does not make room for a standby, or 0 once a light load has been measured
 * @param peakRate the highest load so far, as the events per second at which the cost model predicts it. In this unit, it
 *     still applies after queries are created or dropped.
 * @param peakEpochMillis when that load was measured
 */
public record TaskDemand(
        @Stored("taskCount") int taskCount,
        @Stored(value = "minTaskCount", defaultJson = "0") int minTaskCount,
        @Stored("peakRate") long peakRate,
        @Stored("peakEpochMillis") long peakEpochMillis) {
    /** The tasks of a dataflow whose cost has not been estimated yet. */
    public static final int INITIAL_TASK_COUNT = 16;
}
