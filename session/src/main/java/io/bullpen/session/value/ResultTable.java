package io.bullpen.session.value;

import io.bullpen.data.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A finite result: rows of boxed values, as {@link io.bullpen.data.TypeKind} defines them. */
public record ResultTable(List<Column> columns, List<List<@Nullable Object>> rows) {
    /** Returns one VARCHAR column with a row for each of {@code lines}. */
    public static ResultTable ofLines(String columnName, List<String> lines) {
        return new ResultTableBuilder<>(lines).addText(columnName, line -> line).build();
    }
}
