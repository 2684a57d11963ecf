package io.bullpen.reference.execution;

import java.util.List;
import java.util.Map;

/** The implementation of a logical node together with its inputs. */
@FunctionalInterface
interface RowSource {
    /** Takes all remaining rows of each stream below {@code watermarkNanos} in event order, and returns what is final. */
    RowOutput produceRows(Map<String, List<EventRow>> rowsByStream, long watermarkNanos);
}
