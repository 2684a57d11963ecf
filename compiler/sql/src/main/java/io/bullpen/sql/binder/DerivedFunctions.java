package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.ZoneDatabase;
import io.bullpen.functions.StringFunctions;
import io.bullpen.functions.TimeFunctions;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that are abbreviations for others. They need no kernel in the engine and no case in the reference. */
final class DerivedFunctions {
    private static final int MAX_PADDED_LENGTH = 1_000;
    private static final int MAX_FORMAT_LENGTH = 100;
    private static final int MAX_CONCATENATED_COUNT = 50;

    private static final List<String> EXTRACT_UNITS = Stream.concat(
                    TimeFunctions.EXTRACT_UNITS.stream(), Stream.of("DOW"))
            .toList();

    private static final Pattern FORMAT_TOKEN = Pattern.compile("([A-Za-z])\\1*+|'(?:[^']|'')*+'|'|[^A-Za-z']+");
    private static final Pattern FORMAT_FIELD = Pattern.compile("yyyy|MM|dd|HH|mm|ss|S{1,9}");
    private static final Literal ONE = Literals.ofInt(1);

    private DerivedFunctions() {}

    static Optional<Expression> buildCall(Arguments arguments) {
        return Optional.ofNullable(
                switch (arguments.function()) {
                    case "PI" -> {
                        arguments.requireCount(0);
                        yield Literal.of(Math.PI, SqlType.DOUBLE);
                    }
                    case "BITNOT" ->
                        callFunction("BITXOR", arguments.requireCount(1).getInteger(0), Literals.ofInt(-1));
                    case "NORMAL_CDF" ->
                        buildNormalDistribution(arguments.requireCount(1).getDouble(0));
                    case "LOG" -> buildLogarithm(arguments.requireCount(1, 2));
                    case "FROM_UTC_TIMESTAMP" ->
                        LibraryCalls.buildCall(
                                ScalarFunction.FROM_UTC_TIMESTAMP,
                                arguments.requireCount(2).getTimestamp(0),
                                Literals.ofString(ZoneDatabase.qualifyId(arguments.getWord(1, "UTC"))));
                    case "LOG2" ->
                        callFunction(
                                "LOG",
                                Literals.ofInt(2),
                                arguments.requireCount(1).getDouble(0));
                    case "TRUNC", "TRUNCATE" -> buildTruncation(arguments.requireCount(1, 2));
                    case "LEFT" ->
                        callFunction("SUBSTRING", arguments.requireCount(2).getString(0), ONE, arguments.getInteger(1));
                    case "RIGHT" -> buildSuffix(arguments.requireCount(2).getString(0), arguments.getInteger(1));
                    case "STRPOS" -> buildPosition(arguments.requireCount(2));
                    case "STARTS_WITH" ->
                        Conditions.buildComparison(ScalarFunction.EQUAL, buildPosition(arguments.requireCount(2)), ONE);
                    case "LPAD", "RPAD" -> buildPadding(arguments.requireCount(2, 3));
                    case "BTRIM" -> buildTrim(arguments);
                    case "ILIKE" -> buildCaseInsensitiveLike(arguments.requireCount(2, 3));
                    case "REGEXP_EXTRACT" -> {
                        Expression group = LibraryCalls.buildCall(ScalarFunction.REGEXP_GROUP, arguments);
                        yield Conditions.buildGuard(
                                callFunction("REGEXP_LIKE", arguments.getString(0), arguments.getValue(1)), group);
                    }
                    case "CONCAT", "||" -> buildConcat(arguments.requireCount(1, ScalarFunctions.MAX_ARGUMENT_COUNT));
                    case "CONCAT_WS" -> buildSeparatedConcat(arguments.requireCount(2, MAX_CONCATENATED_COUNT));
                    case "EXTRACT", "DATE_PART" ->
                        extractField(arguments.requireCount(2).getKeyword(0, EXTRACT_UNITS), arguments, 1);
                    case "YEAR", "QUARTER", "MONTH", "HOUR", "MINUTE", "SECOND" ->
                        extractField(arguments.function(), arguments.requireCount(1), 0);
                    case "DAYOFMONTH" ->
                        buildExtract("DAY", arguments.requireCount(1).getTimestamp(0));
                    case "DAYOFYEAR" ->
                        buildExtract("DOY", arguments.requireCount(1).getTimestamp(0));
                    case "DAYOFWEEK" ->
                        buildSum(buildExtract("DOW", arguments.requireCount(1).getTimestamp(0)), ONE);
                    case "TIMESTAMPDIFF" -> subtractTimes(arguments.requireCount(3));
                    case "TIMESTAMPADD" -> buildTimestampAddition(arguments.requireCount(3));
                    case "DATE_FORMAT" -> buildDateFormat(arguments.requireCount(2));
                    default -> null;
                });
    }

    private static Expression buildNormalDistribution(Expression value) {
        Expression scaled = Arithmetic.buildBinary(
                ScalarFunction.MULTIPLY, "*", value, Literal.of(-Math.sqrt(0.5), SqlType.DOUBLE));
        return Arithmetic.buildBinary(
                ScalarFunction.MULTIPLY, "*", callFunction("ERFC", scaled), Literal.of(0.5, SqlType.DOUBLE));
    }

    private static Expression buildLogarithm(Arguments arguments) {
        return arguments.hasValue(1)
                ? LibraryCalls.buildCall(ScalarFunction.LOG, arguments)
                : callFunction("LN", arguments.getDouble(0));
    }

    private static Expression buildTruncation(Arguments arguments) {
        Expression number = arguments.getNumber(0);
        // A negative power of ten has no exact DOUBLE.
        int maxDigitCount = number.type().kind() == TypeKind.DOUBLE ? 0 : SqlType.MAX_DECIMAL_PRECISION;
        int digitCount = arguments.hasValue(1) ? arguments.getIntConstant(1, -9, maxDigitCount) : 0;
        if (number.type().kind() != TypeKind.DOUBLE
                && digitCount >= number.type().scale()) {
            return number;
        }
        BigDecimal unit = BigDecimal.ONE.movePointLeft(digitCount);
        Expression remainder = callFunction("MOD", number, Objects.requireNonNull(Literals.tryCreateExact(unit)));
        return callFunction("ROUND", buildDifference(number, remainder), Literals.ofInt(digitCount));
    }

    private static Expression buildPosition(Arguments arguments) {
        return callFunction("POSITION", arguments.getString(1), arguments.getString(0));
    }

    private static Expression buildSuffix(Expression text, Expression length) {
        Expression start = buildDifference(buildSum(callFunction("LENGTH", text), ONE), length);
        return callFunction("SUBSTRING", text, start, length);
    }

    private static Expression buildPadding(Arguments arguments) {
        int length = arguments.getIntConstant(1, 0, MAX_PADDED_LENGTH);
        int[] filler = (arguments.hasValue(2) ? getNonEmptyConstant(arguments, 2) : " ")
                .codePoints()
                .toArray();
        int[] repeated = IntStream.range(0, length)
                .map(index -> filler[index % filler.length])
                .toArray();
        Expression text = callFunction("LEFT", arguments.getString(0), Literals.ofInt(length));
        Expression padding = callFunction(
                "LEFT",
                Literals.ofString(new String(repeated, 0, length)),
                buildDifference(Literals.ofInt(length), callFunction("LENGTH", text)));
        return arguments.function().equals("LPAD")
                ? callFunction("CONCAT", padding, text)
                : callFunction("CONCAT", text, padding);
    }

    private static Expression buildTrim(Arguments arguments) {
        List<Expression> operands = new ArrayList<>(arguments.values());
        operands.set(0, LibraryCalls.buildCall(ScalarFunction.LTRIM, arguments));
        return LibraryCalls.buildCall(ScalarFunction.RTRIM, new Arguments(arguments.function(), operands));
    }

    private static Expression buildCaseInsensitiveLike(Arguments arguments) {
        List<Expression> operands = new ArrayList<>(arguments.values());
        operands.set(0, LibraryCalls.buildCall(ScalarFunction.FOLD_CASE, arguments.getString(0)));
        operands.set(1, Literals.ofString(StringFunctions.foldCase(arguments.getConstant(1, SqlType.VARCHAR))));
        String escape = arguments.hasValue(2) ? arguments.getConstant(2, SqlType.VARCHAR) : "";
        if (escape.codePoints().anyMatch(Character::isAlphabetic)) {
            throw arguments.createValueError(2, escape, "an escape character that is not a letter");
        }
        return LibraryCalls.buildCall(ScalarFunction.LIKE, new Arguments(arguments.function(), operands));
    }

    /** Extends the library's concatenation of two strings to any count of values of any type. */
    private static Expression buildConcat(Arguments arguments) {
        return arguments.values().stream()
                .map(value -> Coercions.castExplicitly(value, SqlType.VARCHAR))
                .reduce((prefix, suffix) -> LibraryCalls.buildCall(ScalarFunction.CONCAT, prefix, suffix))
                .orElseThrow();
    }

    /** Puts the separator before every value that is not NULL, and removes the first separator. */
    private static Expression buildSeparatedConcat(Arguments arguments) {
        Expression separator = arguments.getString(0);
        Expression[] parts = arguments.values().stream()
                .skip(1)
                .map(value -> callFunction("COALESCE", callFunction("CONCAT", separator, value), Literals.ofString("")))
                .toArray(Expression[]::new);
        return callFunction(
                "SUBSTRING", callFunction("CONCAT", parts), buildSum(callFunction("LENGTH", separator), ONE));
    }

    private static Expression extractField(String unit, Arguments arguments, int index) {
        boolean readsTime = arguments.getValue(index).type().isTime()
                && List.of("HOUR", "MINUTE", "SECOND", "EPOCH").contains(unit);
        return buildExtract(
                unit,
                readsTime
                        ? Coercions.convertTimeToTimestamp(arguments.getValue(index))
                        : arguments.getTimestamp(index));
    }

    private static Expression buildExtract(String unit, Expression timestamp) {
        return switch (unit) {
            case "DOW" -> callFunction("MOD", buildExtract("ISODOW", timestamp), Literals.ofInt(7));
            case "EPOCH" -> LibraryCalls.buildCall(ScalarFunction.EPOCH_SECONDS, timestamp);
            default -> LibraryCalls.buildCall(ScalarFunction.EXTRACT, Literals.ofString(unit), timestamp);
        };
    }

    /** Returns null unless an operand is a TIME. */
    private static @Nullable Expression subtractTimes(Arguments arguments) {
        List<Expression> operands = arguments.values().subList(1, 3);
        if (operands.stream().noneMatch(operand -> operand.type().isTime())) {
            return null;
        }
        List<Expression> times = Coercions.adaptLiterals("TIMESTAMPDIFF", operands);
        return LibraryCalls.buildCall(
                ScalarFunction.TIMESTAMP_DIFF,
                arguments.getValue(0),
                Coercions.convertTimeToTimestamp(times.getFirst()),
                Coercions.convertTimeToTimestamp(times.getLast()));
    }

    private static Expression buildTimestampAddition(Arguments arguments) {
        Expression interval =
                Arithmetic.applyInterval(ScalarFunction.MULTIPLY, arguments.getValue(1), arguments.getUnitNanos(0));
        return buildSum(arguments.getTimestamp(2), interval);
    }

    private static Expression buildDateFormat(Arguments arguments) {
        Expression time = arguments.getTimestamp(0);
        String format = getNonEmptyConstant(arguments, 1);
        if (format.length() > MAX_FORMAT_LENGTH) {
            throw arguments.createValueError(
                    1, format.substring(0, MAX_FORMAT_LENGTH) + "...", "at most " + MAX_FORMAT_LENGTH + " characters");
        }
        StringBuilder pattern = new StringBuilder();
        for (String token :
                FORMAT_TOKEN.matcher(format).results().map(MatchResult::group).toList()) {
            if (FORMAT_FIELD.matcher(token).matches()) {
                pattern.append(token);
            } else if (token.matches("[A-Za-z]+|'")) {
                throw arguments.createValueError(
                        1, token, "yyyy, MM, dd, HH, mm, ss, one to nine S, punctuation, and text in single quotes");
            } else if (token.startsWith("'")) {
                pattern.append(token);
            } else {
                // The empty optional sections separate these quotes from adjacent ones.
                pattern.append(token.replaceAll("[\\[\\]{}#]+", "[]'$0'[]"));
            }
        }
        return new Call(
                ScalarFunction.DATE_FORMAT, List.of(time, Literals.ofString(pattern.toString())), SqlType.VARCHAR);
    }

    private static String getNonEmptyConstant(Arguments arguments, int index) {
        String text = arguments.getConstant(index, SqlType.VARCHAR);
        if (text.isEmpty()) {
            throw arguments.createValueError(index, text, "at least one character");
        }
        return text;
    }

    private static Expression buildSum(Expression left, Expression right) {
        return Arithmetic.buildBinary(ScalarFunction.ADD, "+", left, right);
    }

    private static Expression buildDifference(Expression left, Expression right) {
        return Arithmetic.buildBinary(ScalarFunction.SUBTRACT, "-", left, right);
    }

    private static Expression callFunction(String name, Expression... arguments) {
        return ScalarFunctions.buildCall(new Arguments(name, List.of(arguments)));
    }
}
