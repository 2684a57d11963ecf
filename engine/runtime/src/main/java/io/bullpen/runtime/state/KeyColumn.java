package io.bullpen.runtime.state;

import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of a {@link KeyTable}: the stored value of each key, and the input vector that is being looked up. */
final class KeyColumn {
    private final Vector stored;
    private final @Nullable StringInterner interner;
    private Vector input;

    /** The words of {@code input}, with strings as codes of the dictionary of {@code stored}, and none unspecified. */
    private long[] inputWords = {};

    private long[] wordBuffer = {};

    /** The bits in which some number has differed from that of the first key. */
    private long varyingBits;

    private long firstWord;

    /** 1 once an input has had marks. */
    private int nullBitCount;

    KeyColumn(SqlType type) {
        stored = new Vector(type);
        input = stored;
        interner = type.kind() == TypeKind.VARCHAR ? new StringInterner() : null;
        if (interner != null) {
            stored.setDictionary(interner.getDictionary());
        }
    }

    Vector getStored() {
        return stored;
    }

    @Nullable
    StringInterner getInterner() {
        return interner;
    }

    /**
     * Writes a number that identifies each row's value to {@code digits}, and returns how many bits such numbers need.
     * A value keeps its digit until that width grows. Requires a stored key, and no wide value or error.
     */
    int computeDigits(Vector vector, int rowCount, int[] digits) {
        if (interner != null) {
            interner.internStrings(vector, rowCount, digits);
            return Integer.SIZE
                    - Integer.numberOfLeadingZeros(interner.getDictionary().size());
        }
        nullBitCount |= vector.hasMarks() ? 1 : 0;
        long[] words = vector.getWords();
        long differences = varyingBits;
        for (int row = 0; row < rowCount; row++) {
            int mark = vector.getMark(row);
            long difference = (words[row] ^ firstWord) & ((long) mark - Vector.NULL);
            differences |= difference;
            digits[row] = ((int) difference << nullBitCount) | mark;
        }
        varyingBits = differences;
        return Long.SIZE - Long.numberOfLeadingZeros(varyingBits) + nullBitCount;
    }

    /** Makes {@code vector} the input and mixes its values into {@code hashes}. Overwrites {@code scratch}. */
    void hashInput(Vector vector, int rowCount, long[] hashes, int[] scratch) {
        input = vector;
        long[] words = interner == null && !vector.hasMarks() ? vector.getWords() : normalizeWords(rowCount, scratch);
        inputWords = words;
        for (int row = 0; vector.isWide() && row < rowCount; row++) {
            // A value that fits its word adds 0, as it does in a vector that is not wide.
            hashes[row] += vector.getMark(row) == Vector.PRESENT
                    ? Hashing.mixWord(vector.getHighWord(row) ^ (words[row] >> 63))
                    : 0;
        }
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = Hashing.mixWord(hashes[row] + words[row]);
        }
    }

    /** Replaces each row's element of {@code keyIds} by -1, unless that key is certain to have the row's value. */
    void confirmCandidates(int[] keyIds, int rowCount) {
        long[] storedWords = stored.getWords();
        if (storedWords.length == 0 || input.isWide() || stored.isWide()) {
            Arrays.fill(keyIds, 0, rowCount, -1);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int keyId = keyIds[row];
            long difference = inputWords[row] ^ storedWords[keyId & ~(keyId >> 31)];
            keyIds[row] = keyId | (int) ((difference | -difference) >> 63);
        }
        if (hasSeparateMarks()) {
            for (int row = 0; row < rowCount; row++) {
                int keyId = keyIds[row];
                keyIds[row] = keyId | (-(input.getMark(row) ^ stored.getMark(keyId & ~(keyId >> 31))) >> 31);
            }
        }
    }

    boolean matchesInput(int row, int keyId) {
        boolean equalWords = inputWords[row] == stored.getWords()[keyId];
        if (input.isPlain() && stored.isPlain()) {
            return equalWords;
        }
        byte mark = input.getMark(row);
        return mark == stored.getMark(keyId)
                && (mark != Vector.PRESENT || (equalWords && input.getHighWord(row) == stored.getHighWord(keyId)));
    }

    void storeInput(int row, int keyId) {
        if (stored.getWords().length == 0) {
            firstWord = inputWords[row] & ((long) Math.min(input.getMark(row), Vector.NULL) - Vector.NULL);
        }
        stored.ensureCapacity(keyId + 1);
        stored.setMark(keyId, input.getMark(row));
        if (input.getMark(row) == Vector.PRESENT) {
            stored.setWide(keyId, input.getHighWord(row), inputWords[row]);
        }
    }

    long getKeyBytes() {
        return stored.getArrayBytes()
                + (interner == null ? 0 : interner.getDictionary().getRetainedBytes());
    }

    /** Returns false if words alone tell marks apart, as the codes of an interner do. */
    private boolean hasSeparateMarks() {
        return interner == null && (input.hasMarks() || stored.hasMarks());
    }

    private long[] normalizeWords(int rowCount, int[] scratch) {
        wordBuffer = LongArrays.grow(wordBuffer, rowCount, 0);
        if (interner != null) {
            interner.internStrings(input, rowCount, scratch);
        }
        for (int row = 0; row < rowCount; row++) {
            long word = input.getMark(row) == Vector.PRESENT ? input.getWords()[row] : Long.MIN_VALUE;
            wordBuffer[row] = interner != null ? scratch[row] : word;
        }
        return wordBuffer;
    }
}
