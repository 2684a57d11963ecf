package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;

/**
 * One value of any type per group. A string is copied, so no input dictionary is retained. One of up to seven bytes is
 * stored in the group's word, with its length in the top byte.
 */
final class StoredValue {
    private static final int STRING_OVERHEAD_BYTES = 40;
    private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
    private static final long LONG_STRING = -1;

    private final TypeKind kind;
    private final boolean wide;
    private final GroupStore store;
    private final int offset;
    private final ByteWriter shortString = new ByteWriter(0);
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

    int getOffset() {
        return offset;
    }

    void storeValue(int group, Vector source, int row) {
        long word = source.getWords()[row];
        store.getWords()[getIndex(group)] =
                kind == TypeKind.VARCHAR ? copyString(source.getDictionary(), (int) word, group) : word;
        if (wide) {
            store.getWords()[getIndex(group) + 1] = source.getHighWord(row);
        }
    }

    /** Writes the value of {@code groups[i]} to row i of {@code target}, in which absent values are already marked. */
    void loadValues(int[] groups, int rowCount, Vector target) {
        store.gatherWords(offset, groups, rowCount, target);
        if (isSingleWord()) {
            return;
        }
        long[] words = target.getWords();
        for (int row = 0; row < rowCount; row++) {
            if (target.getMark(row) != Vector.PRESENT) {
                continue;
            }
            if (wide) {
                target.setWide(row, store.getWord(groups[row], offset + 1), words[row]);
            } else {
                ByteWriter bytes = getString(groups[row]);
                words[row] = target.getDictionary().intern(bytes.getArray(), 0, bytes.getLength());
            }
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
            case VARCHAR -> compareString(source.getDictionary(), (int) word, getString(group));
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

    /** Returns the word of {@code group} for a string, after copying a long one to the group's object. */
    private long copyString(StringDictionary dictionary, int code, int group) {
        int length = dictionary.getLength(code);
        if (length < Long.BYTES) {
            return ((long) length << LENGTH_SHIFT)
                    | ByteReader.getPartialLong(dictionary.getBytes(), dictionary.getOffset(code), length);
        }
        ByteWriter bytes = strings.getOrCreateObject(group);
        bytes.setLength(0);
        bytes.writeBytes(dictionary.getBytes(), dictionary.getOffset(code), length);
        return LONG_STRING;
    }

    /** Returns the bytes of the group's string, which are valid until the next call. */
    private ByteWriter getString(int group) {
        long word = store.getWord(group, offset);
        if (word == LONG_STRING) {
            return strings.getOrCreateObject(group);
        }
        shortString.setLength(0);
        shortString.writeLong(word);
        shortString.setLength((int) (word >>> LENGTH_SHIFT));
        return shortString;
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
