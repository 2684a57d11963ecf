package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.Arrays;

/** An aggregate whose result is one of its input values. A group's words are a header and then that value. */
abstract class SelectingAccumulator implements Accumulator {
    /** The header words of a group that has no value. */
    static final long ABSENT = Long.MIN_VALUE;

    final GroupStore store;
    final int offset;
    final StoredValue value;

    SelectingAccumulator(SqlType type, GroupStore store, int headerWordCount, long initialWord) {
        this.store = store;
        long[] header = new long[headerWordCount];
        Arrays.fill(header, ABSENT);
        offset = store.reserveWords(header);
        value = new StoredValue(type, store, initialWord);
    }

    final void writeValues(int[] groups, int rowCount, Vector target) {
        long[] state = store.getWords();
        int stride = store.getStride();
        for (int row = 0; row < rowCount; row++) {
            if (state[groups[row] * stride + offset] == ABSENT) {
                target.setMark(row, Vector.NULL);
            } else {
                value.loadValue(groups[row], target, row);
            }
        }
    }

    @Override
    public final void removeObjects(int[] groups, int groupCount) {
        value.removeObjects(groups, groupCount);
    }

    @Override
    public final long getRetainedBytes() {
        return value.getRetainedBytes();
    }
}
