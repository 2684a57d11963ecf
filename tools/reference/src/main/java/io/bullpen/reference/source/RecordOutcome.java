package io.bullpen.reference.source;

import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.store.CommittedRecord;
import java.util.List;

/** What becomes of one source record. */
public sealed interface RecordOutcome {
    /** The record gives the stream one row, or one for each element of an array. */
    record Accepted(List<EventRow> rows) implements RecordOutcome {}

    /** The record can only raise the watermark. */
    record Heartbeat() implements RecordOutcome {}

    /**
     * The record goes to a side output.
     *
     * @param watermarkNanos the partition watermark before the record, or {@code Long.MIN_VALUE} if there was none
     * @param newestRowNanos the highest event time of the accepted rows before it in its partition, or {@code Long.MIN_VALUE}
     */
    record Excluded(Reason reason, int partition, CommittedRecord record, long watermarkNanos, long newestRowNanos)
            implements RecordOutcome {}

    /** Why a record is late or rejected. */
    enum Reason {
        INVALID_RECORD,
        WRONG_PARTITION,
        FUTURE_TIMESTAMP,
        LATE
    }
}
