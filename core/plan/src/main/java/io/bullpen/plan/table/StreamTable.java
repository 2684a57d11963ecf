package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are the records of a topic.
 *
 * @param topic the name of the topic; in the catalog, its full address if it is on another cluster
 * @param maxFutureSkewNanos null if {@code 'max-future-skew'} is {@code 'off'}
 * @param timestampUnitNanos the unit of integer timestamps in JSON, or null for the unit of each column's precision
 * @param options the {@code WITH} clause as written, including options that do not affect results
 */
public record StreamTable(
        @Stored("name") String name,
        @Stored("columns") List<Column> columns,
        @Stored("timeColumnIndex") int timeColumnIndex,
        @Stored("latenessNanos") long latenessNanos,
        @Stored("topic") String topic,
        @Stored("format") DataFormat format,
        @Stored("maxFutureSkewNanos") @Nullable Long maxFutureSkewNanos,
        @Stored("timestampUnitNanos") @Nullable Long timestampUnitNanos,
        @Stored("partitioning") @Nullable SourcePartitioning partitioning,
        @Stored("options") SortedMap<String, String> options)
        implements Table {
    public static final String PROPERTY_PREFIX = "properties.";

    /** Returns the Kafka client properties among the options, which are empty unless the topic is on another cluster. */
    public SortedMap<String, String> listClientProperties() {
        SortedMap<String, String> properties = new TreeMap<>();
        options.forEach((option, value) -> {
            if (option.startsWith(PROPERTY_PREFIX)) {
                properties.put(option.substring(PROPERTY_PREFIX.length()), value);
            }
        });
        return properties;
    }

    public StreamTable withSource(String newTopic, @Nullable SourcePartitioning newPartitioning) {
        return new StreamTable(
                name,
                columns,
                timeColumnIndex,
                latenessNanos,
                newTopic,
                format,
                maxFutureSkewNanos,
                timestampUnitNanos,
                newPartitioning,
                options);
    }
}
