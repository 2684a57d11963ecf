package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.WriteFailure;
import java.util.List;

/**
 * The state of a task's output writers.
 *
 * @param epoch no writer of an earlier one of the {@link WriterEpochs} will commit, and no checkpoint is being committed while topics are omitted
 * @param refusals the result topics that have refused a write in {@code epoch}. The task commits nothing until the next one.
 * @param stops the stopped queries that the task omits. No checkpoint completes, and no graph is built, until they have failed.
 * @param writtenNanos the event time below which everything but the omitted topics is committed
 */
public record WriterStatus(int epoch, List<WriteFailure> refusals, List<QueryStop> stops, long writtenNanos) {
    public static final WriterStatus INITIAL = new WriterStatus(0, List.of(), List.of(), Long.MIN_VALUE);

    public WriterStatus withoutStops() {
        return new WriterStatus(epoch, refusals, List.of(), writtenNanos);
    }
}
