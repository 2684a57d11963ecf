package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are the records of a topic.
 *
 * @param topic the name of the topic; in the catalog, its full address if it is on another cluster
 * @param maxFutureSkewNanos null if {@code 'max-future-skew'} is {@code 'off'}
 * @param timestampUnitNanos the unit of epochs whose schema states none, or null for the unit of each column's precision
 * @param options the {@code WITH} clause as written, including options that do not affect results
 * @param sources one for each column; if empty, each column is the field with its name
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
        @Stored("options") SortedMap<String, String> options,
        @Stored(value = "sources", defaultJson = "[]") List<ColumnSource> sources)
        implements Table {
    public static final String PROPERTY_PREFIX = "properties.";

    /** The most elements in an ARRAY column, and so the most rows of one record. */
    public static final int MAX_ARRAY_LENGTH = 2048;

    public StreamTable {
        sources = sources.isEmpty() ? ColumnSource.listFields(columns) : sources;
    }

    /** Creates a table in which each column is the field with its name. */
    public StreamTable(
            String name,
            List<Column> columns,
            int timeColumnIndex,
            long latenessNanos,
            String topic,
            DataFormat format,
            @Nullable Long maxFutureSkewNanos,
            @Nullable Long timestampUnitNanos,
            @Nullable SourcePartitioning partitioning,
            SortedMap<String, String> options) {
        this(
                name,
                columns,
                timeColumnIndex,
                latenessNanos,
                topic,
                format,
                maxFutureSkewNanos,
                timestampUnitNanos,
                partitioning,
                options,
                List.of());
    }

    /** Returns true if a record can have several rows. */
    public boolean hasArrays() {
        return sources.contains(new ColumnSource.RowNumber());
    }

    /** Returns true if the producer's schema, and not the table's columns, determines the layout of a record. */
    public boolean hasWriterSchema() {
        return format == DataFormat.AVRO ? options.containsKey(FormatOptions.AVRO_SCHEMA) : format != DataFormat.JSON;
    }

    /** Returns the columns that a query can name without UNNEST. */
    public List<Column> listRecordColumns() {
        return IntStream.range(0, columns.size())
                .filter(index ->
                        !sources.get(index).isArrayElement() && !(sources.get(index) instanceof ColumnSource.RowNumber))
                .mapToObj(columns::get)
                .toList();
    }

    /** Returns the columns that are fields of the record's value. */
    public List<Column> listFieldColumns() {
        return IntStream.range(0, columns.size())
                .filter(index -> sources.get(index) instanceof ColumnSource.Field)
                .mapToObj(columns::get)
                .toList();
    }

    /** Returns the Kafka client properties among the options, which are empty unless the topic is on another cluster. */
    public SortedMap<String, String> listClientProperties() {
        return listProperties(PROPERTY_PREFIX);
    }

    /** Returns the options that start with {@code prefix}, without it. */
    public SortedMap<String, String> listProperties(String prefix) {
        SortedMap<String, String> properties = new TreeMap<>();
        options.forEach((option, value) -> {
            if (option.startsWith(prefix)) {
                properties.put(option.substring(prefix.length()), value);
            }
        });
        return properties;
    }

    public StreamTable withSource(String newTopic, @Nullable SourcePartitioning newPartitioning) {
        return copyWith(copy -> {
            copy.topic = newTopic;
            copy.partitioning = newPartitioning;
        });
    }

    public StreamTable withColumns(List<Column> newColumns, List<ColumnSource> newSources) {
        return copyWith(copy -> {
            copy.columns = newColumns;
            copy.sources = newSources;
        });
    }

    /** Returns the table as it was when it had only the first {@code count} columns. */
    public StreamTable retainColumns(int count) {
        return withColumns(columns.subList(0, count), sources.subList(0, count));
    }

    private StreamTable copyWith(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new StreamTable(
                name,
                copy.columns,
                timeColumnIndex,
                latenessNanos,
                copy.topic,
                format,
                maxFutureSkewNanos,
                timestampUnitNanos,
                copy.partitioning,
                options,
                copy.sources);
    }

    /** The components that can change. */
    private final class Copy {
        List<Column> columns = columns();
        String topic = topic();

        @Nullable
        SourcePartitioning partitioning = partitioning();

        List<ColumnSource> sources = sources();
    }
}
