package io.bullpen.catalog;

import io.bullpen.data.Stored;

/** Source records by what became of them. Heartbeats are not counted. */
public record RecordCounts(
        @Stored("accepted") long accepted,
        @Stored("late") long late,
        @Stored("rejected") long rejected) {
    public static final RecordCounts ZERO = new RecordCounts(0, 0, 0);

    public RecordCounts plus(RecordCounts other) {
        return new RecordCounts(accepted + other.accepted, late + other.late, rejected + other.rejected);
    }

    public RecordCounts minus(RecordCounts other) {
        return new RecordCounts(accepted - other.accepted, late - other.late, rejected - other.rejected);
    }

    public long getTotal() {
        return accepted + late + rejected;
    }
}
