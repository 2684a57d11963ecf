package io.bullpen.runtime.window.aggregate;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an accumulator adds one present row to its words of a group. Each function returns the new value of one word, and
 * sees the old values of all. None accesses the group itself, so a loop is free to keep the words in registers.
 *
 * @param offset the index of the first word in the group
 * @param presence the bit that the loop sets afterwards, if any
 */
record WordUpdate(int offset, @Nullable PresenceBit presence, List<WordFunction> functions) {

    /** A method of the accumulator. Where it declares a double, the loop converts from and to the bits of the word. */
    record WordFunction(Method method, List<Operand> operands) {
        static WordFunction of(Class<? extends Accumulator> owner, String methodName, Operand... operands) {
            Method method = Arrays.stream(owner.getDeclaredMethods())
                    .filter(declared -> declared.getName().equals(methodName))
                    .findFirst()
                    .orElseThrow();
            return new WordFunction(method, List.of(operands));
        }
    }

    /** What a loop can pass to a function. */
    enum Operand {
        /** The accumulator's first word of the group. */
        STATE_0,
        STATE_1,
        STATE_2,
        /** The row's word of the first column. */
        INPUT_0,
        INPUT_1,
        INPUT_2,
        /** Bits 64 to 127 of the first column. */
        INPUT_HIGH,
        /** All ones if the group lacks {@code presence}, and otherwise 0. */
        ABSENCE_MASK,
        /** The group, as an int. */
        GROUP
    }

    WordUpdate(int offset, @Nullable PresenceBit presence, WordFunction... functions) {
        this(offset, presence, List.of(functions));
    }

    Class<?> getOwner() {
        return functions.getFirst().method().getDeclaringClass();
    }
}
