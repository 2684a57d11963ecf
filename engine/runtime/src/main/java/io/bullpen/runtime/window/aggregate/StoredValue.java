package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One value of any type per group, in one of its words. A decimal has a high word only once some value has needed one.
 *
 * <p>A string is appended to a buffer, so no input dictionary is retained, and its word
 * holds its start and length there. The strings that groups still refer to move to a new buffer from time to time.
 */
final class StoredValue {
    private static final long MIN_COMPACTION_BYTES = 1 << 14;

    private final TypeKind kind;

    private final GroupStore store;
    private final int offset;

    /** Each group's high word XOR the sign extension of its word. Those beyond the end of the array are 0. */
    private long[] highBits = {};

    private ByteWriter strings = new ByteWriter(0);
    private long compactionBytes = MIN_COMPACTION_BYTES;

    /** Reserves the next word of each group for the value. */
    StoredValue(SqlType type, GroupStore store, long initialWord) {
        this.store = store;
        kind = type.kind();
        offset = store.reserveWords(kind == TypeKind.VARCHAR ? 0 : initialWord);
    }

    static boolean canBeWide(SqlType type) {
        return type.kind() == TypeKind.DECIMAL && type.precision() > Decimals.MAX_WORD_DIGITS;
    }

    /** Returns true if the word at {@link #getOffset} is the whole value, so that a caller may access it directly. */
    boolean isSingleWord() {
        return highBits.length == 0 && kind != TypeKind.VARCHAR;
    }

    /** Makes {@link #isSingleWord} false from now on. */
    void reserveHighWords() {
        highBits = LongArrays.grow(highBits, store.getPeakGroupCount());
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
        reserveHighWords();
        highBits[group] = source.getHighWord(row) ^ (word >> 63);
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
            if (kind == TypeKind.DECIMAL) {
                target.setWide(row, getHighWord(groups[row]), words[row]);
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
        if (kind == TypeKind.DECIMAL) {
            int byHighWord = Long.compare(source.getHighWord(row), getHighWord(group));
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

    void releaseMemory() {
        highBits = LongArrays.EMPTY_ARRAY;
        strings = new ByteWriter(0);
        compactionBytes = MIN_COMPACTION_BYTES;
    }

    long getRetainedBytes() {
        return strings.getArray().length + (long) highBits.length * Long.BYTES;
    }

    private long getHighWord(int group) {
        return (store.getWord(group, offset) >> 63) ^ (group < highBits.length ? highBits[group] : 0);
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
