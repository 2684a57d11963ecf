package io.bullpen.runtime.window.aggregate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator's method {@code void (long[] state, int index, operands...)} that adds one present row.
 *
 * @param offset {@code index} minus the start of the group
 * @param presence the bit that the loop sets after the call, if any
 */
record WordUpdate(
        Class<? extends Accumulator> owner,
        String methodName,
        int offset,
        @Nullable PresenceBit presence,
        List<Operand> operands) {

    /** What a loop can pass to the method. */
    enum Operand {
        /** The row's word of the first column, or the word at {@code offset} of a source group. */
        FIRST_WORD,
        SECOND_WORD,
        THIRD_WORD,
        /** Bits 64 to 127 of the first column. */
        HIGH_WORD,
        /** All ones if the group lacks {@code presence}, and otherwise 0. */
        ABSENCE_MASK,
        /** The group, as an int. All other operands are longs. */
        GROUP
    }

    WordUpdate(
            Class<? extends Accumulator> owner,
            String methodName,
            int offset,
            @Nullable PresenceBit presence,
            Operand... operands) {
        this(owner, methodName, offset, presence, List.of(operands));
    }
}
