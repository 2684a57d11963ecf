package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.util.Arrays;

/** The columns of an {@link ExchangeInput} that one channel carries, by their indexes in that input. */
final class ChannelColumns {
    private int[] indexes = {};
    private int[] stringIndexes = {};
    private int indexLimit;

    /** Adds a column, unless the channel already has it. */
    void addColumn(int index, SqlType type) {
        if (index < indexLimit && Arrays.stream(indexes).anyMatch(other -> other == index)) {
            return;
        }
        indexes = appendIndex(indexes, index);
        stringIndexes = type.kind() == TypeKind.VARCHAR ? appendIndex(stringIndexes, index) : stringIndexes;
        indexLimit = Math.max(indexLimit, index + 1);
    }

    int[] getIndexes() {
        return indexes;
    }

    int[] getStringIndexes() {
        return stringIndexes;
    }

    /** Returns a number above all indexes. */
    int getIndexLimit() {
        return indexLimit;
    }

    private static int[] appendIndex(int[] list, int index) {
        int[] extended = Arrays.copyOf(list, list.length + 1);
        extended[list.length] = index;
        return extended;
    }
}
