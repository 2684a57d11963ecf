package io.bullpen.plan.table;

import io.bullpen.data.SqlType;
import java.util.List;

/**
 * The position of each column among the 32-bit fields of a stored row. The key columns are in one array and the others in a
 * second, so a lookup whose key is cached reads one cache line for all values.
 */
final class RowLayout {
    static final int KEY_GROUP = 0;
    static final int GROUP_COUNT = 2;

    private static final int MAX_NARROW_PRECISION = 18;

    final SqlType[] types;
    final int[] keyColumns;

    // These three are indexed by column.
    final int[] groups;
    final int[] offsets;
    final int[] widths;

    /** The fields per row, by group. */
    final int[] strides = new int[GROUP_COUNT];

    RowLayout(ReferenceTable table) {
        List<Integer> keyIndexes = table.primaryKeyIndexes();
        types = table.columns().stream().map(column -> column.type()).toArray(SqlType[]::new);
        keyColumns = keyIndexes.stream().mapToInt(Integer::intValue).toArray();
        groups = new int[types.length];
        offsets = new int[types.length];
        widths = new int[types.length];
        for (int column = 0; column < types.length; column++) {
            groups[column] = keyIndexes.contains(column) ? KEY_GROUP : 1;
            offsets[column] = strides[groups[column]];
            widths[column] = countFields(types[column]);
            strides[groups[column]] += widths[column];
        }
    }

    private static int countFields(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, INT, VARCHAR -> 1;
            case BIGINT, TIMESTAMP, INTERVAL, DOUBLE -> 2;
            case DECIMAL -> type.precision() <= MAX_NARROW_PRECISION ? 2 : 4;
        };
    }
}
