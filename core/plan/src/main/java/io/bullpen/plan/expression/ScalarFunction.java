package io.bullpen.plan.expression;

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
    ADD,
    /** Subtracts numbers, or an INTERVAL from a TIMESTAMP. */
    SUBTRACT,
    MULTIPLY,
    /** Truncates for integers. A zero divisor is an error for every type. */
    DIVIDE,
    /** Has the sign of the dividend. */
    MOD,
    NEGATE,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /** Takes two or more arguments. FALSE prevails over an error, and an error over NULL. */
    AND,
    /** Takes two or more arguments. TRUE prevails over an error, and an error over NULL. */
    OR,
    NOT,
    /** Is never NULL; an error stays an error. */
    IS_NULL,
    /** Takes a value, then non-null literals of exactly its type. */
    IN,
    /** Takes (condition, result) pairs, then the ELSE result. Results have the call's type. Not strict. */
    CASE,
    /** Yields the first argument that is not NULL, which may be an error. Arguments have the call's type. */
    COALESCE,
    /** Converts to the call's type. Casts to an integer truncate toward zero, and casts to a TIMESTAMP round down. */
    CAST,
    ABS,
    SIGN,
    FLOOR,
    CEIL,
    /** Takes a number and a literal INT digit count, and rounds the exact value half up. */
    ROUND,
    /** Takes arguments of the call's type. */
    LEAST,
    /** Takes arguments of the call's type. */
    GREATEST,
    SQRT,
    EXP,
    LN,
    LOG10,
    POWER,
    /** Takes a value, a literal pattern, and optionally a literal escape character. */
    LIKE,
    CONCAT,
    UPPER,
    LOWER,
    CHAR_LENGTH,
    /** Takes a string, a 1-based start and optionally a length, as in standard SQL. A negative length is invalid. */
    SUBSTRING,
    /** Takes a string and the set of characters to remove. */
    LTRIM,
    /** Takes a string and the set of characters to remove. */
    RTRIM,
    /** Takes a string, the text to find and its replacement. Empty text matches nowhere. */
    REPLACE,
    /** Takes the text to find, then the string. Yields a 1-based index, or 0. */
    POSITION,
    /** Takes a literal unit (YEAR, QUARTER, MONTH, DAY, DOY, ISODOW, HOUR, MINUTE, SECOND, EPOCH) and a TIMESTAMP. */
    EXTRACT,
    /** Takes a literal unit (YEAR, QUARTER, MONTH, DAY, HOUR, MINUTE, SECOND, MILLISECOND) and a TIMESTAMP. */
    DATE_TRUNC,
    /** Takes a literal INTERVAL, a start and an end. Yields the whole intervals between them, truncated toward zero. */
    TIMESTAMP_DIFF
}
