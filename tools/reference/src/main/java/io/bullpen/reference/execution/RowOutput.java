package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import java.util.Comparator;
import java.util.List;

/** The rows that became final in one interval of event time, and the rows that errors removed in it. */
public record RowOutput(List<EventRow> rows, List<RemovedRow> removedRows) {
    void addRow(EventRow row) {
        rows.add(row);
    }

    /** Rows with equal times keep their order. */
    void sortByTime() {
        rows.sort(Comparator.comparingLong(EventRow::timeNanos));
    }

    void removeRow(EventRow row, EvaluationError error) {
        removedRows.add(new RemovedRow(row, error));
    }
}
