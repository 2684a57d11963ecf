package io.bullpen.runtime.over.block;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.state.StringInterner;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** A copy of input batches, with strings in a dictionary that outlives theirs. */
public final class ColumnBuffer implements ColumnReader {
    private final Vector vector;
    private final StringInterner interner = new StringInterner();

    private int[] codes = {};

    public ColumnBuffer(SqlType type) {
        vector = new Vector(type);
        vector.setDictionary(interner.getDictionary());
    }

    @Override
    public Vector read() {
        return vector;
    }

    /** Copies the first {@code rowCount} rows of {@code source} to {@code firstRow} onward. Row 0 starts a new block. */
    public void copyRows(Vector source, int rowCount, int firstRow) {
        if (firstRow == 0) {
            vector.reset(rowCount);
        }
        vector.appendRange(firstRow, source, 0, rowCount);
        vector.setDictionary(interner.getDictionary());
        if (vector.getType().kind() == TypeKind.VARCHAR) {
            codes = IntArrays.grow(codes, rowCount);
            interner.internStrings(source, rowCount, codes);
            for (int row = 0; row < rowCount; row++) {
                vector.getWords()[firstRow + row] = codes[row];
            }
        }
    }

    public long getRetainedBytes() {
        return interner.getRetainedBytes() + (long) vector.getWords().length * Long.BYTES;
    }
}
