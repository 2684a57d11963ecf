package io.bullpen.statistics;

import io.bullpen.data.Position;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * A sample of the recent rows of a stream.
 *
 * @param distinctCounts by column index, the counts that readers have measured over all rows
 */
public record StreamSample(StreamTable table, List<SampledRow> rows, Map<Integer, Double> distinctCounts) {
    public static final int TARGET_ROW_COUNT = 16_384;

    /** Returns the records per second of event time, which a replay does not change, or 0 if the sample spans no time. */
    public double estimateRowsPerSecond() {
        double rowsPerSecond = 0;
        for (List<SampledRow> partition : rows.stream()
                .collect(Collectors.groupingBy(row -> Position.getPartition(row.sequence())))
                .values()) {
            double spanNanos = measureSpan(
                    partition, row -> (Long) Objects.requireNonNull(row.values().get(table.timeColumnIndex())));
            if (spanNanos > 0) {
                rowsPerSecond += 1e9 * measureSpan(partition, SampledRow::sequence) / spanNanos;
            }
        }
        return rowsPerSecond;
    }

    /** Ignores an eighth of the values at each end, so that disorder and outliers do not widen the span. */
    private static double measureSpan(List<SampledRow> rows, ToLongFunction<SampledRow> property) {
        long[] values = rows.stream().mapToLong(property).sorted().toArray();
        int trimmedCount = values.length / 8;
        return (double) (values[values.length - 1 - trimmedCount] - values[trimmedCount]);
    }
}
