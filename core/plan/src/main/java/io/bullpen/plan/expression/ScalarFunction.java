package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/**
 * The scalar functions. Unless noted, a function is strict: an error argument yields that error, and otherwise a NULL
 * argument yields NULL. Operands of arithmetic and comparisons have one type kind, but decimals may differ in
 * precision and scale. A result outside the call's type is an overflow error, and decimals round half up.
 *
 * <p>A DOUBLE is always finite and never negative zero: decoders reject NaN and infinity, an infinite result is an
 * overflow, a NaN result is an invalid argument, and -0.0 becomes 0.0. So equal values have equal words.
 * Transcendental functions are those of {@link StrictMath}. Strings compare by UTF-8 bytes and count code points.
 */
public enum ScalarFunction {
    /** Adds numbers, or an INTERVAL (second argument) to a TIMESTAMP. */
    @Stored("ADD")
    ADD,
    /** Subtracts numbers, or an INTERVAL from a TIMESTAMP. */
    @Stored("SUBTRACT")
    SUBTRACT,
    @Stored("MULTIPLY")
    MULTIPLY,
    /** Truncates for integers. A zero divisor is an error for every type. */
    @Stored("DIVIDE")
    DIVIDE,
    /** Has the sign of the dividend. */
    @Stored("MOD")
    MOD,
    @Stored("NEGATE")
    NEGATE,
    @Stored("EQUAL")
    EQUAL,
    @Stored("NOT_EQUAL")
    NOT_EQUAL,
    @Stored("LESS")
    LESS,
    @Stored("LESS_OR_EQUAL")
    LESS_OR_EQUAL,
    @Stored("GREATER")
    GREATER,
    @Stored("GREATER_OR_EQUAL")
    GREATER_OR_EQUAL,
    /** Takes two or more arguments. FALSE prevails over an error, and an error over NULL. */
    @Stored("AND")
    AND,
    /** Takes two or more arguments. TRUE prevails over an error, and an error over NULL. */
    @Stored("OR")
    OR,
    @Stored("NOT")
    NOT,
    /** Is never NULL; an error stays an error. */
    @Stored("IS_NULL")
    IS_NULL,
    /** Takes a value, then non-null literals of exactly its type. */
    @Stored("IN")
    IN,
    /** Takes (condition, result) pairs, then the ELSE result. Results have the call's type. Not strict. */
    @Stored("CASE")
    CASE,
    /** Yields the first argument that is not NULL, which may be an error. Arguments have the call's type. */
    @Stored("COALESCE")
    COALESCE,
    /** Converts to the call's type. Casts to an integer truncate toward zero, and casts to a TIMESTAMP round down. */
    @Stored("CAST")
    CAST,
    @Stored("ABS")
    ABS,
    @Stored("SIGN")
    SIGN,
    @Stored("FLOOR")
    FLOOR,
    @Stored("CEIL")
    CEIL,
    /** Takes a number and a literal INT digit count, and rounds the exact value half up. */
    @Stored("ROUND")
    ROUND,
    /** Takes arguments of the call's type, or decimals of a lower scale. */
    @Stored("LEAST")
    LEAST,
    /** Takes the arguments of {@link #LEAST}. */
    @Stored("GREATEST")
    GREATEST,
    @Stored("SQRT")
    SQRT,
    @Stored("EXP")
    EXP,
    @Stored("LN")
    LN,
    @Stored("LOG10")
    LOG10,
    @Stored("POWER")
    POWER,
    /** Takes a value, a literal pattern, and optionally a literal escape character. */
    @Stored("LIKE")
    LIKE,
    @Stored("CONCAT")
    CONCAT,
    @Stored("UPPER")
    UPPER,
    @Stored("LOWER")
    LOWER,
    @Stored("CHAR_LENGTH")
    CHAR_LENGTH,
    /** Takes a string, a 1-based start and optionally a length, as in standard SQL. A negative length is invalid. */
    @Stored("SUBSTRING")
    SUBSTRING,
    /** Takes a string and the set of characters to remove. */
    @Stored("LTRIM")
    LTRIM,
    /** Takes a string and the set of characters to remove. */
    @Stored("RTRIM")
    RTRIM,
    /** Takes a string, the text to find and its replacement. Empty text matches nowhere. */
    @Stored("REPLACE")
    REPLACE,
    /** Takes the text to find, then the string. Yields a 1-based index, or 0. */
    @Stored("POSITION")
    POSITION,
    /** Takes a literal unit (YEAR, QUARTER, MONTH, DAY, DOY, ISODOW, HOUR, MINUTE, SECOND, EPOCH) and a TIMESTAMP. */
    @Stored("EXTRACT")
    EXTRACT,
    /** Takes a literal unit (YEAR, QUARTER, MONTH, DAY, HOUR, MINUTE, SECOND, MILLISECOND) and a TIMESTAMP. */
    @Stored("DATE_TRUNC")
    DATE_TRUNC,
    /** Takes a literal INTERVAL, a start and an end. Yields the whole intervals between them, truncated toward zero. */
    @Stored("TIMESTAMP_DIFF")
    TIMESTAMP_DIFF
}
