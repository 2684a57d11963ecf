package io.bullpen.runtime.stateless;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.runtime.expression.RowIndex;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One version of a reference table as columns, with an index of its primary key. The joins of a task share it. */
public final class LookupTable {
    private final ReferenceRows rows;
    private final Vector[] columns;
    private final Map<Vector, PackedColumns.Field> packedFields;
    private final RowIndex index;

    /** The joins after different filters of one input share a dictionary, and so one array that stays in the cache. */
    private final Map<StringDictionary, StringMatches> matchesByDictionary = new WeakHashMap<>();

    public LookupTable(ReferenceTable table, ReferenceRows rows) {
        this.rows = rows;
        Collection<List<@Nullable Object>> values = rows.rowsByPrimaryKey().values();
        columns = new Vector[table.columns().size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = new Vector(table.columns().get(i).type());
            // A join reads row 0 for a key without a match, also from an empty table.
            columns[i].reset(Math.max(values.size(), 1));
            columns[i].setMark(0, values.isEmpty() ? Vector.NULL : Vector.PRESENT);
            int row = 0;
            for (List<@Nullable Object> value : values) {
                columns[i].setObject(row++, value.get(i));
            }
        }
        // Queries read the key columns from the stream.
        packedFields = PackedColumns.packColumns(
                IntStream.range(0, columns.length)
                        .filter(i -> !table.primaryKeyIndexes().contains(i))
                        .mapToObj(i -> columns[i])
                        .toList(),
                Math.max(values.size(), 1));
        index = new RowIndex(
                table.primaryKeyIndexes().stream().map(i -> columns[i]).toArray(Vector[]::new), values.size());
    }

    public boolean hasRows(ReferenceRows version) {
        return rows.equals(version);
    }

    Vector getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    PackedColumns.@Nullable Field findPackedField(Vector column) {
        return packedFields.get(column);
    }

    /** Writes the table row with each row's key to {@code matches}, or {@link RowIndex#NO_MATCH}. */
    void findRows(Vector[] keys, int rowCount, int[] matches) {
        if (keys.length == 1 && keys[0].getType().kind() == TypeKind.VARCHAR) {
            matchesByDictionary
                    .computeIfAbsent(keys[0].getDictionary(), _ -> new StringMatches(index))
                    .findRows(keys[0], rowCount, matches);
        } else {
            index.findRows(keys, rowCount, matches);
        }
    }
}
