package io.bullpen.reference.execution;

import java.util.List;

/** The implementation of one logical node. */
@FunctionalInterface
interface RowOperator {
    /** Takes all remaining input below {@code watermarkNanos} in event order, and adds what is final to {@code output}. */
    void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output);

    default boolean hasState() {
        return false;
    }
}
