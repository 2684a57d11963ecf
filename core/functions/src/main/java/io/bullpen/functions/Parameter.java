package io.bullpen.functions;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The arguments that a function accepts at one position. The binder converts them, and reports any other. */
public sealed interface Parameter {
    /** Any expression of a type. */
    enum Value implements Parameter {
        /** A value of any type that a column can have. */
        ANY,
        /** Any number, which keeps its type. */
        NUMBER,
        /** An INT or a BIGINT. */
        INTEGER,
        /** Any number, which is converted to DOUBLE. */
        DOUBLE,
        STRING,
        TIMESTAMP
    }

    /** A literal from {@code minimum} to {@code maximum}, inclusive. */
    record IntegerLiteral(int minimum, int maximum) implements Parameter {}

    /** A constant from 0 to 1, which is converted to the DOUBLE of its first {@link #SCALE} decimal places. */
    record Fraction() implements Parameter {
        public static final int SCALE = 9;
    }

    /** A constant string. {@code sample} is a valid one, with which a statement is described before its values are known. */
    record StringLiteral(String sample) implements Parameter {
        public StringLiteral() {
            this("1");
        }
    }

    /** One of the upper-case {@code choices}, written in any case. */
    record Keyword(List<String> choices) implements Parameter {}

    /** The name of a time unit of fixed length, which is converted to an INTERVAL. */
    record IntervalUnit() implements Parameter {}

    /**
     * A trailing parameter that a call may omit.
     *
     * @param defaultText the literal that replaces an omitted argument; if null, the kernel gets fewer arguments
     */
    record Omissible(Parameter parameter, @Nullable String defaultText) implements Parameter {}

    /** A parameter that refuses a literal whose boxed value {@code isInvalid}, and advises to use {@code correction}. */
    record Restricted(Parameter parameter, Predicate<Object> isInvalid, String correction) implements Parameter {}

    default Parameter asOptional() {
        return new Omissible(this, null);
    }

    default Parameter withDefault(String defaultText) {
        return new Omissible(this, defaultText);
    }

    default Parameter refuseLiteral(Predicate<Object> isInvalid, String correction) {
        return new Restricted(this, isInvalid, correction);
    }
}
