package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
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
    record ArrayLength(@Stored("path") List<PathStep> path) implements ColumnSource {}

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
