package io.bullpen.session.read;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decoded results in one offset range of one partition, as columns. It is immutable, so any number of threads may read it.
 * A range with only transaction markers has no rows.
 */
public final class ResultChunk {
    private static final int OBJECT_BYTES = 256;

    private final int partition;
    private final OffsetRange range;
    private final long[] rowOffsets;
    private final Vector[] columns;

    ResultChunk(int partition, OffsetRange range, long[] rowOffsets, Vector[] columns) {
        this.partition = partition;
        this.range = range;
        this.rowOffsets = rowOffsets;
        this.columns = columns;
    }

    public int getPartition() {
        return partition;
    }

    public OffsetRange getRange() {
        return range;
    }

    public int getRowCount() {
        return rowOffsets.length;
    }

    public Vector getColumn(int index) {
        return columns[index];
    }

    /** Returns the offset of {@code row}, or the end of the range if {@code row} is the row count. */
    public long getOffset(int row) {
        return row < rowOffsets.length ? rowOffsets[row] : range.end();
    }

    /** Returns the first row at or after {@code offset}, or the row count. */
    public int findRow(long offset) {
        int index = offset <= range.start() ? 0 : Arrays.binarySearch(rowOffsets, offset);
        return index < 0 ? -index - 1 : index;
    }

    /** Returns a mutable list of the boxed values of {@code row}. */
    public List<@Nullable Object> readRow(int row) {
        List<@Nullable Object> values = new ArrayList<>(columns.length + 2);
        for (Vector column : columns) {
            values.add(column.getObject(row));
        }
        return values;
    }

    public long countBytes() {
        long byteCount = OBJECT_BYTES + (long) Long.BYTES * rowOffsets.length;
        for (Vector column : columns) {
            byteCount += OBJECT_BYTES + column.getArrayBytes();
            if (column.getType().kind() == TypeKind.VARCHAR) {
                byteCount += column.getDictionary().getRetainedBytes();
            }
        }
        return byteCount;
    }
}
