package io.bullpen.runtime.window.aggregate;

import org.jspecify.annotations.Nullable;

/**
 * An accumulator's method {@code void (long[] state, int index, long...)} that adds one present row. In place of the
 * words of a wide vector it receives 0, so the accumulator adds those values afterwards.
 *
 * @param offset {@code index} minus the start of the group
 * @param wordCount the number of trailing parameters, which take the row's words of the leading input vectors
 * @param presence the bit that the loop sets after the call, if any
 * @param onlyIfAbsent true if the loop omits the call once that bit is set
 */
record WordUpdate(
        Class<? extends Accumulator> owner,
        String methodName,
        int offset,
        int wordCount,
        @Nullable PresenceBit presence,
        boolean onlyIfAbsent) {
    WordUpdate(
            Class<? extends Accumulator> owner,
            String methodName,
            int offset,
            int wordCount,
            @Nullable PresenceBit presence) {
        this(owner, methodName, offset, wordCount, presence, false);
    }
}
