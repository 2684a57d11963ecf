package io.bullpen.session.value;

import io.bullpen.data.Column;
import io.bullpen.data.Vector;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A finite result: rows of boxed values, as {@link io.bullpen.data.TypeKind} defines them. */
public record ResultTable(List<Column> columns, List<List<@Nullable Object>> rows) {
    /** Returns one vector per column. */
    public List<Vector> toVectors() {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> Vector.of(
                        columns.get(index).type(),
                        rows.stream().map(row -> row.get(index)).toList()))
                .toList();
    }

    /** Returns one VARCHAR column with a row for each of {@code lines}. */
    public static ResultTable ofLines(String columnName, List<String> lines) {
        return new ResultTableBuilder<>(lines).addText(columnName, line -> line).build();
    }
}
