package io.bullpen.runtime.stateless;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;

/** Columns of a table whose values share one word per row, so that a lookup misses the cache once for all of them. */
final class PackedColumns {
    private final Vector rows = new Vector(SqlType.BIGINT);

    /** A column's word is {@code ((packed >>> shift) & mask) + base}. Its marks and dictionary stay in the column. */
    record Field(PackedColumns owner, int shift, long mask, long base) {
        void unpackWords(long[] packed, int rowCount, long[] target) {
            for (int row = 0; row < rowCount; row++) {
                target[row] = ((packed[row] >>> shift) & mask) + base;
            }
        }
    }

    private record Range(long min, int bitCount) {}

    private PackedColumns(int rowCount) {
        rows.fillRows(rowCount, 0);
    }

    /** Packs adjacent ones of {@code columns} whose values have narrow ranges. The result omits those that share no word. */
    static Map<Vector, Field> packColumns(List<Vector> columns, int rowCount) {
        Map<Vector, Field> fields = new HashMap<>();
        Map<Vector, Range> group = new LinkedHashMap<>();
        int usedBits = 0;
        for (Vector column : columns) {
            Range range = measureColumn(column, rowCount);
            if (!column.isWide() && range.bitCount() < Long.SIZE) {
                if (usedBits + range.bitCount() > Long.SIZE) {
                    packGroup(group, rowCount, fields);
                    usedBits = 0;
                }
                group.put(column, range);
                usedBits += range.bitCount();
            }
        }
        packGroup(group, rowCount, fields);
        return fields;
    }

    Vector getRows() {
        return rows;
    }

    private static Range measureColumn(Vector column, int rowCount) {
        LongSummaryStatistics values = IntStream.range(0, rowCount)
                .filter(row -> column.getMark(row) == Vector.PRESENT)
                .mapToLong(row -> column.getWords()[row])
                .summaryStatistics();
        return new Range(values.getMin(), Long.SIZE - Long.numberOfLeadingZeros(values.getMax() - values.getMin()));
    }

    /** Adds the columns of {@code group} to {@code fields} if there are several, and empties it. */
    private static void packGroup(Map<Vector, Range> group, int rowCount, Map<Vector, Field> fields) {
        if (group.size() > 1) {
            var packed = new PackedColumns(rowCount);
            int shift = 0;
            for (Map.Entry<Vector, Range> entry : group.entrySet()) {
                var field = new Field(
                        packed,
                        shift,
                        ~(-1L << entry.getValue().bitCount()),
                        entry.getValue().min());
                long[] values = entry.getKey().getWords();
                for (int row = 0; row < rowCount; row++) {
                    packed.rows.getWords()[row] |= ((values[row] - field.base()) & field.mask()) << shift;
                }
                fields.put(entry.getKey(), field);
                shift += entry.getValue().bitCount();
            }
        }
        group.clear();
    }
}
