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
    private PackedWords.Kind[] kinds = {};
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
        kinds = Arrays.copyOf(kinds, indexLimit);
        kinds[index] = switch (type.kind()) {
            case TIMESTAMP -> PackedWords.Kind.TIMES;
            case BIGINT -> PackedWords.Kind.INTEGERS;
            default -> PackedWords.Kind.UNRELATED;
        };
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

    PackedWords.Kind getKind(int index) {
        return kinds[index];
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
