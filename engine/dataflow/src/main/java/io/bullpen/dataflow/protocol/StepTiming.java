package io.bullpen.dataflow.protocol;

import java.util.List;

/**
 * When one task ran one step, in epoch milliseconds of its worker's clock.
 *
 * @param endNanos the event time at which the step ends
 * @param stages the stages of the plan, and then the one that passes the received output to the sink
 */
public record StepTiming(
        long step, long endNanos, long announcedMillis, List<StageTiming> stages, long committedMillis) {

    /** {@code busyMicros} omits the time in which the stage had yielded its thread. */
    public record StageTiming(long startMillis, long endMillis, long busyMicros, long rowCount) {}
}
