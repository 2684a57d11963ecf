package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;

/** One value of any type per group. A string is copied, so no input dictionary is retained. */
final class StoredValue {
    private static final int STRING_OVERHEAD_BYTES = 40;

    private final TypeKind kind;
    private final boolean wide;
    private final GroupStore store;
    private final int offset;
    private final GroupObjects<ByteWriter> strings = new GroupObjects<>(
            () -> new ByteWriter(0), bytes -> STRING_OVERHEAD_BYTES + (long) bytes.getArray().length);

    /** Reserves the next word of each group for the value, and another for its high word if it can have one. */
    StoredValue(SqlType type, GroupStore store, long initialWord) {
        this.store = store;
        kind = type.kind();
        wide = canBeWide(type);
        offset = wide ? store.reserveWords(initialWord, 0) : store.reserveWords(initialWord);
    }

    static boolean canBeWide(SqlType type) {
        return type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS;
    }

    /** Returns true if the first reserved word is the whole value, so that a caller may access it directly. */
    boolean isSingleWord() {
        return !wide && kind != TypeKind.VARCHAR;
    }

    void storeValue(int group, Vector source, int row) {
        long word = source.getWords()[row];
        store.getWords()[getIndex(group)] = word;
        if (wide) {
            store.getWords()[getIndex(group) + 1] = source.getHighWord(row);
        } else if (kind == TypeKind.VARCHAR) {
            StringDictionary dictionary = source.getDictionary();
            ByteWriter bytes = strings.getOrCreateObject(group);
            bytes.setLength(0);
            bytes.writeBytes(dictionary.getBytes(), dictionary.getOffset((int) word), dictionary.getLength((int) word));
        }
    }

    void loadValue(int group, Vector target, int row) {
        long word = store.getWords()[getIndex(group)];
        if (wide) {
            target.setWide(row, store.getWords()[getIndex(group) + 1], word);
        } else if (kind == TypeKind.VARCHAR) {
            ByteWriter bytes = strings.getOrCreateObject(group);
            target.getWords()[row] = target.getDictionary().intern(bytes.getArray(), 0, bytes.getLength());
        } else {
            target.getWords()[row] = word;
        }
    }

    /** Returns a positive number if the row is greater than the group's value, and a negative one if it is less. */
    int compareRow(Vector source, int row, int group) {
        long word = source.getWords()[row];
        long stored = store.getWords()[getIndex(group)];
        if (wide) {
            int byHighWord = Long.compare(source.getHighWord(row), store.getWords()[getIndex(group) + 1]);
            return byHighWord != 0 ? byHighWord : Long.compareUnsigned(word, stored);
        }
        return switch (kind) {
            case DOUBLE -> Double.compare(Double.longBitsToDouble(word), Double.longBitsToDouble(stored));
            case VARCHAR -> compareString(source.getDictionary(), (int) word, strings.getOrCreateObject(group));
            default -> Long.compare(word, stored);
        };
    }

    void removeObjects(int[] groups, int groupCount) {
        strings.removeObjects(groups, groupCount);
    }

    long getRetainedBytes() {
        return strings.getRetainedBytes();
    }

    private int getIndex(int group) {
        return group * store.getStride() + offset;
    }

    private static int compareString(StringDictionary dictionary, int code, ByteWriter stored) {
        int start = dictionary.getOffset(code);
        return Arrays.compareUnsigned(
                dictionary.getBytes(),
                start,
                start + dictionary.getLength(code),
                stored.getArray(),
                0,
                stored.getLength());
    }
}
