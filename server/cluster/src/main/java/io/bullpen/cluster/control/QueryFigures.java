package io.bullpen.cluster.control;

import org.jspecify.annotations.Nullable;

/**
 * What one query has recently used and produced in the active copy. A component is null until it has been measured.
 *
 * @param cpuPercent an estimate of its part of the busy time of all active tasks
 * @param stateBytes its state, with each shared operator divided equally among its queries
 */
public record QueryFigures(
        @Nullable Double cpuPercent,
        @Nullable Long stateBytes,
        @Nullable Double rowsPerSecond) {
    public static final QueryFigures UNKNOWN = new QueryFigures(null, null, null);
}
