package io.bullpen.plan.table;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Literal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A table whose rows are stored in the catalog and versioned in event time. */
public record ReferenceTable(
        @Stored("name") String name,
        @Stored("columns") List<Column> columns,
        @Stored("primaryKeyIndexes") List<Integer> primaryKeyIndexes)
        implements Table {
    /** Contains characters that the name of a table cannot have. */
    private static final String DROPPED_MARKER = " (dropped ";

    /** Returns this table under the name that it has, for the replaced queries that joined it, after a drop. */
    public ReferenceTable markDropped(long catalogVersion) {
        return new ReferenceTable(name + DROPPED_MARKER + catalogVersion + ")", columns, primaryKeyIndexes);
    }

    public boolean wasDropped() {
        return name.contains(DROPPED_MARKER);
    }

    /** Returns the boxed values of {@code row} in the form of {@link Literal#text}. */
    public static List<@Nullable String> formatRow(List<? extends @Nullable Object> row) {
        List<@Nullable String> texts = new ArrayList<>(row.size());
        row.forEach(value -> texts.add(value == null ? null : value.toString()));
        return texts;
    }

    /** Is the inverse of {@link #formatRow}. */
    public List<@Nullable Object> parseRow(List<@Nullable String> texts) {
        List<@Nullable Object> row = new ArrayList<>(texts.size());
        for (int index = 0; index < texts.size(); index++) {
            row.add(new Literal(texts.get(index), columns.get(index).type()).toValue());
        }
        return row;
    }

    /** Returns a row with the primary key {@code key}, and NULL in the other columns. */
    public List<@Nullable Object> expandKey(List<Object> key) {
        List<@Nullable Object> row = new ArrayList<>(Collections.nCopies(columns.size(), null));
        for (int index = 0; index < key.size(); index++) {
            row.set(primaryKeyIndexes.get(index), key.get(index));
        }
        return row;
    }

    public List<Object> extractKey(List<@Nullable Object> row) {
        List<Object> key = new ArrayList<>(primaryKeyIndexes.size());
        primaryKeyIndexes.forEach(index -> key.add(Objects.requireNonNull(row.get(index))));
        return key;
    }
}
