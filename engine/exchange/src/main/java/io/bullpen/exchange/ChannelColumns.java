package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.util.Arrays;
import java.util.BitSet;

/** The columns of an {@link ExchangeSender} that one channel carries, by their indexes there. */
final class ChannelColumns {
    private int[] indexes = {};
    private int[] stringIndexes = {};
    private final BitSet stringColumns = new BitSet();
    private PackedWords.Unit[] units = {};
    private int indexLimit;

    /** Adds a column, unless the channel already has it. */
    void addColumn(int index, SqlType type) {
        if (index < indexLimit && Arrays.stream(indexes).anyMatch(other -> other == index)) {
            return;
        }
        indexes = appendIndex(indexes, index);
        stringIndexes = type.kind() == TypeKind.VARCHAR ? appendIndex(stringIndexes, index) : stringIndexes;
        stringColumns.set(index, type.kind() == TypeKind.VARCHAR);
        indexLimit = Math.max(indexLimit, index + 1);
        units = Arrays.copyOf(units, indexLimit);
        units[index] = PackedWords.Unit.of(
                type.kind() == TypeKind.TIMESTAMP ? type.getResolutionNanos() : 1, type.kind() == TypeKind.BIGINT);
    }

    int[] getIndexes() {
        return indexes;
    }

    int[] getStringIndexes() {
        return stringIndexes;
    }

    boolean hasStrings(int index) {
        return stringColumns.get(index);
    }

    PackedWords.Unit getUnit(int index) {
        return units[index];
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
