package io.bullpen.plan.table;

import io.bullpen.data.Column;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are the records of a topic.
 *
 * @param maxFutureSkewNanos null if {@code 'max-future-skew'} is {@code 'off'}
 * @param timestampUnitNanos the unit of integer timestamps in JSON, or null for the unit of each column's precision
 * @param options the {@code WITH} clause as written, including options that do not affect results
 */
public record StreamTable(
        String name,
        List<Column> columns,
        int timeColumnIndex,
        long latenessNanos,
        String topic,
        DataFormat format,
        @Nullable Long maxFutureSkewNanos,
        @Nullable Long timestampUnitNanos,
        @Nullable SourcePartitioning partitioning,
        SortedMap<String, String> options)
        implements Table {}
