package io.bullpen.functions;

import io.bullpen.data.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What is known about one call of a function before any row is read. {@code type} is that of its result. */
public record FunctionCall(List<Argument> arguments, SqlType type) {
    /**
     * An argument that has been converted for its parameter.
     *
     * @param constant the boxed value of a literal; null for NULL and for any other expression
     */
    public record Argument(SqlType type, @Nullable Object constant) {
        /** Returns the value for a parameter that requires a string literal or a keyword. */
        String getText() {
            return (String) Objects.requireNonNull(constant);
        }

        /** Returns the value for a parameter that requires an integer literal. */
        int getInteger() {
            return Math.toIntExact((Long) Objects.requireNonNull(constant));
        }

        boolean isIntegerLiteral(LongPredicate condition) {
            return constant instanceof Long value && condition.test(value);
        }
    }

    Argument getArgument(int index) {
        return arguments.get(index);
    }
}
