package io.bullpen.reference.expression;

import org.jspecify.annotations.Nullable;

/** A 64-bit hash of a sequence of characters or other hashes. */
public final class TextHash {
    public static final long EMPTY = 0x243F6A8885A308D3L;

    private TextHash() {}

    public static long appendWord(long hash, long word) {
        long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }

    public static long hashValue(@Nullable Object value) {
        if (value == null) {
            return 0;
        }
        String text = value.toString();
        long hash = EMPTY;
        for (int index = 0; index < text.length(); index++) {
            hash = appendWord(hash, text.charAt(index));
        }
        return hash;
    }
}
