package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;

/**
 * One value of any type per group. A string is appended to a buffer, so no input dictionary is retained, and its word
 * holds its start and length there. The strings that groups still refer to move to a new buffer from time to time.
 */
final class StoredValue {
    private static final long MIN_COMPACTION_BYTES = 1 << 14;

    private final TypeKind kind;
    private final boolean wide;
    private final GroupStore store;
    private final int offset;
    private ByteWriter strings = new ByteWriter(0);
    private long compactionBytes = MIN_COMPACTION_BYTES;

    /** Reserves the next word of each group for the value, and another for its high word if it can have one. */
    StoredValue(SqlType type, GroupStore store, long initialWord) {
        this.store = store;
        kind = type.kind();
        wide = canBeWide(type);
        offset = wide ? store.reserveWords(0, 0) : store.reserveWords(isSingleWord() ? initialWord : 0);
    }

    static boolean canBeWide(SqlType type) {
        return type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS;
    }

    /** Returns true if the word at {@link #getOffset} is the whole value, so that a caller may access it directly. */
    boolean isSingleWord() {
        return !wide && kind != TypeKind.VARCHAR;
    }

    int getOffset() {
        return offset;
    }

    void storeValue(int group, Vector source, int row) {
        long word = source.getWords()[row];
        if (kind == TypeKind.VARCHAR) {
            if (strings.getLength() > compactionBytes) {
                compactStrings();
            }
            StringDictionary dictionary = source.getDictionary();
            storeString(
                    group, dictionary.getBytes(), dictionary.getOffset((int) word), dictionary.getLength((int) word));
            return;
        }
        store.setWord(group, offset, word);
        if (wide) {
            store.setWord(group, offset + 1, source.getHighWord(row));
        }
    }

    /** Writes the value of {@code groups[i]} to row i of {@code target}, or NULL if it lacks {@code presence}. */
    void loadValues(PresenceBit presence, int[] groups, int rowCount, Vector target) {
        store.gatherOptionalWords(presence, offset, groups, rowCount, target);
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
                words[row] =
                        target.getDictionary().intern(strings.getArray(), getStart(words[row]), getLength(words[row]));
            }
        }
    }

    /** Returns a positive number if the row's wide decimal or string is above the group's, a negative one if below. */
    int compareRow(Vector source, int row, int group) {
        long word = source.getWords()[row];
        long stored = store.getWord(group, offset);
        if (wide) {
            int byHighWord = Long.compare(source.getHighWord(row), store.getWord(group, offset + 1));
            return byHighWord != 0 ? byHighWord : Long.compareUnsigned(word, stored);
        }
        StringDictionary dictionary = source.getDictionary();
        int start = dictionary.getOffset((int) word);
        return Arrays.compareUnsigned(
                dictionary.getBytes(),
                start,
                start + dictionary.getLength((int) word),
                strings.getArray(),
                getStart(stored),
                getStart(stored) + getLength(stored));
    }

    long getRetainedBytes() {
        return strings.getArray().length;
    }

    private void storeString(int group, byte[] source, int start, int length) {
        store.setWord(group, offset, length == 0 ? 0 : ((long) strings.getLength() << Integer.SIZE) | length);
        strings.writeBytes(source, start, length);
    }

    /** The next compaction waits until the bytes appended have paid for its pass over the groups and strings. */
    private void compactStrings() {
        byte[] previous = strings.getArray();
        strings = new ByteWriter();
        for (int group = 0; group < store.getPeakGroupCount(); group++) {
            long word = store.getWord(group, offset);
            storeString(group, previous, getStart(word), getLength(word));
        }
        compactionBytes = MIN_COMPACTION_BYTES + 2L * strings.getLength() + store.getRetainedBytes() / 2;
    }

    private static int getStart(long stringWord) {
        return (int) (stringWord >>> Integer.SIZE);
    }

    private static int getLength(long stringWord) {
        return (int) stringWord;
    }
}
