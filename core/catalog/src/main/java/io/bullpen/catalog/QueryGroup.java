package io.bullpen.catalog;

import io.bullpen.plan.logical.LogicalPlan;
import java.util.List;

/**
 * Queries that read the same streams and end up in one primary dataflow. All versions of a query are in the same group.
 *
 * @param tables the sorted names of the streams
 * @param number above 0 only if those streams have had too many queries for one dataflow
 */
public record QueryGroup(List<String> tables, int number) {
    /** A cluster is divided among groups only into parts of this size. Smaller parts would often be idle while others lag. */
    public static final int MIN_THREAD_COUNT = 32;

    public static QueryGroup of(LogicalPlan plan, int number) {
        return new QueryGroup(
                DataflowInput.listInputs(plan).stream()
                        .map(DataflowInput::table)
                        .toList(),
                number);
    }

    public List<DataflowInput> listInputs() {
        return DataflowInput.listInputs(tables);
    }
}
