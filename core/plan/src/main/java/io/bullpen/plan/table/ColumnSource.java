package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where a column of a stream gets its value. */
public sealed interface ColumnSource {
    /** The value at {@code path} in the record's value. */
    @Stored("Field")
    record Field(@Stored("path") List<PathStep> path) implements ColumnSource {}

    /** The number of elements of the array at {@code path}. */
    @Stored("ArrayLength")
    record ArrayLength(@Stored("path") List<PathStep> path) implements ColumnSource {
        /** The array {@code a} is stored as the columns {@code a.cardinality} and {@code a[]}, or {@code a[].field}. */
        public static final String NAME_SUFFIX = ".cardinality";

        public static final String ELEMENT_SUFFIX = "[]";
    }

    /** The 1-based number of the row among those of its record. Only a table with an ARRAY column has it. */
    @Stored("RowNumber")
    record RowNumber() implements ColumnSource {
        public static final Column COLUMN = new Column("$row", SqlType.INT, false);
    }

    /** A part of the Kafka record: one of the constants, or {@link #HEADER_PREFIX} and the name of a header. */
    @Stored("Metadata")
    record Metadata(@Stored("key") String key) implements ColumnSource {
        public static final String KEY = "key";
        public static final String TIMESTAMP = "timestamp";
        public static final String PARTITION = "partition";
        public static final String OFFSET = "offset";
        public static final String HEADER_PREFIX = "headers.";
    }

    /** The value of {@code expression}, which reads columns that are not computed, or are computed earlier. */
    @Stored("Computed")
    record Computed(@Stored("expression") Expression expression) implements ColumnSource {}

    /** Returns true if each element of an array has its own value. */
    default boolean isArrayElement() {
        return this instanceof Field field && field.path().contains(new PathStep.EachElement());
    }

    /** Returns the top-level field of each column. Names that differ only in case match exactly. */
    static List<ColumnSource> listFields(List<Column> columns) {
        Map<String, Integer> nameCounts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        columns.forEach(column -> nameCounts.merge(column.name(), 1, Integer::sum));
        return columns.stream()
                .map(Column::name)
                .<ColumnSource>map(name ->
                        new Field(List.of(new PathStep.Member(name, nameCounts.getOrDefault(name, 0) > 1))))
                .toList();
    }
}
