package io.bullpen.runtime.state;

import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One column of a {@link KeyTable}: the stored value of each key, and the input vector that is being looked up. */
final class KeyColumn {
    private final Vector stored;
    private final @Nullable StringInterner interner;
    private Vector input;

    /** The words of {@code input}, with strings as codes of the dictionary of {@code stored}. */
    private long[] inputWords = {};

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

    /** Makes {@code vector} the input and mixes its values into {@code hashes}. Overwrites {@code scratch}. */
    void hashInput(Vector vector, int rowCount, long[] hashes, int[] scratch) {
        input = vector;
        if (interner == null) {
            inputWords = vector.getWords();
        } else {
            interner.internStrings(vector, rowCount, scratch);
            inputWords = inputWords.length < rowCount ? new long[hashes.length] : inputWords;
            for (int row = 0; row < rowCount; row++) {
                inputWords[row] = scratch[row];
            }
        }
        long[] words = inputWords;
        boolean plain = vector.isPlain();
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = Hashing.mixWord(hashes[row] + (plain ? words[row] : foldValue(row)));
        }
    }

    /** Replaces each row's element of {@code keyIds} by -1, unless that key is certain to have the row's value. */
    void confirmCandidates(int[] keyIds, int rowCount) {
        long[] storedWords = stored.getWords();
        if (storedWords.length == 0 || !input.isPlain() || !stored.isPlain()) {
            Arrays.fill(keyIds, 0, rowCount, -1);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            int keyId = keyIds[row];
            long difference = inputWords[row] ^ storedWords[keyId & ~(keyId >> 31)];
            keyIds[row] = keyId | (int) ((difference | -difference) >> 63);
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
        stored.ensureCapacity(keyId + 1);
        stored.setMark(keyId, input.getMark(row));
        if (input.getMark(row) == Vector.PRESENT) {
            stored.setWide(keyId, input.getHighWord(row), inputWords[row]);
        }
    }

    long getRetainedBytes() {
        return (long) stored.getWords().length * Long.BYTES + (interner == null ? 0 : interner.getRetainedBytes());
    }

    /** Reduces a row to 64 bits. A present value that fits its word yields that word. */
    private long foldValue(int row) {
        if (input.getMark(row) != Vector.PRESENT) {
            return Long.MIN_VALUE;
        }
        long word = inputWords[row];
        return word + Hashing.mixWord(input.getHighWord(row) ^ (word >> 63));
    }
}
