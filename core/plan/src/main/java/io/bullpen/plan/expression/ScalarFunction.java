package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import io.bullpen.functions.BitFunctions;
import io.bullpen.functions.FunctionDefinition;
import io.bullpen.functions.JavaKernel;
import io.bullpen.functions.MathFunctions;
import io.bullpen.functions.RegexFunctions;
import io.bullpen.functions.SketchFunctions;
import io.bullpen.functions.StringFunctions;
import io.bullpen.functions.TimeFunctions;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The scalar functions. Unless noted, a function is strict: an error argument yields that error, and otherwise a NULL
 * argument yields NULL. Operands of arithmetic and comparisons have one type kind, but decimals may differ in
 * precision and scale. A result outside the call's type is an overflow error, and decimals round half up.
 *
 * <p>A DOUBLE is always finite and never negative zero: decoders reject NaN and infinity, an infinite result is an
 * overflow, a NaN result is an invalid argument, and -0.0 becomes 0.0. So equal values have equal words.
 * Strings compare by UTF-8 bytes and count code points.
 *
 * <p>A constant with a {@link FunctionDefinition} is a library function. The others are operators, which the binder, the
 * planner and the code generator treat individually.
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
    /** Is {@link #CAST}, but yields NULL if the conversion fails. An error argument stays an error. */
    @Stored("TRY_CAST")
    TRY_CAST,
    /** Takes arguments of the call's type, or decimals of a lower scale. */
    @Stored("LEAST")
    LEAST,
    /** Takes the arguments of {@link #LEAST}. */
    @Stored("GREATEST")
    GREATEST,
    /** Takes a {@link Lambda} and the values of its parameters, which may be NULL or errors. Not strict. */
    @Stored("APPLY")
    APPLY,

    @Stored("ABS")
    ABS(MathFunctions.ABS),
    @Stored("SIGN")
    SIGN(MathFunctions.SIGN),
    @Stored("FLOOR")
    FLOOR(MathFunctions.FLOOR),
    @Stored("CEIL")
    CEIL(MathFunctions.CEIL),
    @Stored("ROUND")
    ROUND(MathFunctions.ROUND),
    @Stored("SQRT")
    SQRT(MathFunctions.SQRT),
    @Stored("EXP")
    EXP(MathFunctions.EXP),
    @Stored("LN")
    LN(MathFunctions.LN),
    @Stored("LOG10")
    LOG10(MathFunctions.LOG10),
    @Stored("LOG")
    LOG(MathFunctions.LOG),
    @Stored("POWER")
    POWER(MathFunctions.POWER),
    @Stored("TANH")
    TANH(MathFunctions.TANH),
    @Stored("ERF")
    ERF(MathFunctions.ERF),
    @Stored("ERFC")
    ERFC(MathFunctions.ERFC),
    @Stored("BITAND")
    BITAND(BitFunctions.BITAND),
    @Stored("BITOR")
    BITOR(BitFunctions.BITOR),
    @Stored("BITXOR")
    BITXOR(BitFunctions.BITXOR),
    @Stored("SHIFTLEFT")
    SHIFTLEFT(BitFunctions.SHIFTLEFT),
    @Stored("SHIFTRIGHT")
    SHIFTRIGHT(BitFunctions.SHIFTRIGHT),
    @Stored("REGISTER_RANK")
    REGISTER_RANK(SketchFunctions.REGISTER_RANK),
    @Stored("ROUND_SIGNIFICAND")
    ROUND_SIGNIFICAND(SketchFunctions.ROUND_SIGNIFICAND),
    @Stored("JAVA_CALL")
    JAVA_CALL(JavaKernel.JAVA_CALL),
    @Stored("LIKE")
    LIKE(StringFunctions.LIKE),
    @Stored("CONCAT")
    CONCAT(StringFunctions.CONCAT),
    @Stored("UPPER")
    UPPER(StringFunctions.UPPER),
    @Stored("LOWER")
    LOWER(StringFunctions.LOWER),
    @Stored("FOLD_CASE")
    FOLD_CASE(StringFunctions.FOLD_CASE),
    @Stored("CHAR_LENGTH")
    CHAR_LENGTH(StringFunctions.CHAR_LENGTH),
    @Stored("SUBSTRING")
    SUBSTRING(StringFunctions.SUBSTRING),
    @Stored("LTRIM")
    LTRIM(StringFunctions.LTRIM),
    @Stored("RTRIM")
    RTRIM(StringFunctions.RTRIM),
    @Stored("REPLACE")
    REPLACE(StringFunctions.REPLACE),
    @Stored("POSITION")
    POSITION(StringFunctions.POSITION),
    @Stored("SPLIT_PART")
    SPLIT_PART(StringFunctions.SPLIT_PART),
    @Stored("DATE_FORMAT")
    DATE_FORMAT(StringFunctions.DATE_FORMAT),
    @Stored("REGEXP_LIKE")
    REGEXP_LIKE(RegexFunctions.REGEXP_LIKE),
    @Stored("REGEXP_GROUP")
    REGEXP_GROUP(RegexFunctions.REGEXP_GROUP),
    @Stored("REGEXP_REPLACE")
    LEGACY_REGEXP_REPLACE(RegexFunctions.LEGACY_REGEXP_REPLACE),
    @Stored("REGEXP_REPLACE_2")
    REGEXP_REPLACE(RegexFunctions.REGEXP_REPLACE),
    @Stored("EXTRACT")
    EXTRACT(TimeFunctions.EXTRACT),
    @Stored("EPOCH_SECONDS")
    EPOCH_SECONDS(TimeFunctions.EPOCH_SECONDS),
    @Stored("DATE_TRUNC")
    DATE_TRUNC(TimeFunctions.DATE_TRUNC),
    @Stored("FROM_UTC_TIMESTAMP")
    FROM_UTC_TIMESTAMP(TimeFunctions.FROM_UTC_TIMESTAMP),
    @Stored("TO_TIMESTAMP_LTZ")
    TO_TIMESTAMP_LTZ(TimeFunctions.TO_TIMESTAMP_LTZ),
    @Stored("TIME_OF_DAY")
    TIME_OF_DAY(TimeFunctions.TIME_OF_DAY),
    @Stored("TIMESTAMP_DIFF")
    TIMESTAMP_DIFF(TimeFunctions.TIMESTAMP_DIFF);

    @SuppressWarnings("ImmutableEnumChecker") // A definition holds only immutable lists and stateless functions.
    private final @Nullable FunctionDefinition definition;

    ScalarFunction() {
        definition = null;
    }

    ScalarFunction(FunctionDefinition definition) {
        this.definition = definition;
    }

    /** Returns the library function with the upper-case SQL {@code name}. */
    public static Optional<ScalarFunction> findLibraryFunction(String name) {
        return Arrays.stream(values())
                .filter(function -> function.definition != null
                        && function.definition.names().contains(name))
                .findFirst();
    }

    public boolean hasDefinition() {
        return definition != null;
    }

    /** Returns the definition of a library function. */
    public FunctionDefinition getDefinition() {
        return Objects.requireNonNull(definition, () -> this + " is an operator, which has no library definition");
    }
}
