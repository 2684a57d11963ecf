package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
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

/** The functions that are abbreviations for others. They need no kernel in the engine and no case in the reference. */
final class DerivedFunctions {
    private static final int MAX_PADDED_LENGTH = 1_000;
    private static final int MAX_FORMAT_LENGTH = 100;
    private static final int MAX_CONCATENATED_COUNT = 50;

    /** Each skipped part doubles the size of the expression. */
    private static final int MAX_PART_INDEX = 8;

    /** The text of a TIMESTAMP(9), with the pattern letter of each digit. */
    private static final String TIMESTAMP_LAYOUT = "yyyy-MM-dd HH:mm:ss.SSSSSSSSS";

    private static final Pattern FORMAT_TOKEN = Pattern.compile("([A-Za-z])\\1*+|'(?:[^']|'')*+'|'|[^A-Za-z']+");
    private static final Pattern FORMAT_FIELD = Pattern.compile("yyyy|MM|dd|HH|mm|ss|S{1,9}");
    private static final Literal ZERO = Literals.ofInt(0);
    private static final Literal ONE = Literals.ofInt(1);

    private DerivedFunctions() {}

    static Optional<Expression> buildCall(Arguments arguments) {
        return Optional.ofNullable(
                switch (arguments.function()) {
                    case "PI" -> {
                        arguments.requireCount(0);
                        yield Literal.of(Math.PI, SqlType.DOUBLE);
                    }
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
                    case "SPLIT_PART" -> buildPart(arguments.requireCount(3));
                    case "CONCAT_WS" -> buildSeparatedConcat(arguments.requireCount(2, MAX_CONCATENATED_COUNT));
                    case "DAYOFWEEK" ->
                        buildSum(
                                callFunction(
                                        "EXTRACT",
                                        Literals.ofString("DOW"),
                                        arguments.requireCount(1).getTimestamp(0)),
                                ONE);
                    case "DATE_FORMAT" -> buildDateFormat(arguments.requireCount(2));
                    default -> null;
                });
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

    private static Expression buildPart(Arguments arguments) {
        Literal delimiter = Literals.ofString(getNonEmptyConstant(arguments, 1));
        // The appended delimiter ends the last part. After that part, the rest is empty and the position is 0.
        Expression rest = callFunction("CONCAT", arguments.getString(0), delimiter);
        for (int index = arguments.getIntConstant(2, 1, MAX_PART_INDEX); index > 1; index--) {
            rest = callFunction(
                    "SUBSTRING",
                    rest,
                    buildSum(callFunction("POSITION", delimiter, rest), callFunction("LENGTH", delimiter)));
        }
        Expression length = buildDifference(callFunction("POSITION", delimiter, rest), ONE);
        return callFunction("LEFT", rest, callFunction("GREATEST", length, ZERO));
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

    private static Expression buildDateFormat(Arguments arguments) {
        Expression text = Coercions.castExplicitly(
                Coercions.castExplicitly(arguments.getTimestamp(0), SqlType.ofTimestamp(9)), SqlType.VARCHAR);
        String format = getNonEmptyConstant(arguments, 1);
        if (format.length() > MAX_FORMAT_LENGTH) {
            throw arguments.createValueError(
                    1, format.substring(0, MAX_FORMAT_LENGTH) + "...", "at most " + MAX_FORMAT_LENGTH + " characters");
        }
        List<Expression> parts = new ArrayList<>();
        for (String token :
                FORMAT_TOKEN.matcher(format).results().map(MatchResult::group).toList()) {
            if (FORMAT_FIELD.matcher(token).matches()) {
                Literal start = Literals.ofInt(TIMESTAMP_LAYOUT.indexOf(token) + 1);
                parts.add(callFunction("SUBSTRING", text, start, Literals.ofInt(token.length())));
            } else if (token.matches("[A-Za-z]+|'")) {
                throw arguments.createValueError(
                        1, token, "yyyy, MM, dd, HH, mm, ss, one to nine S, punctuation, and text in single quotes");
            } else if (token.startsWith("'")) {
                String quoted = token.equals("''") ? token : token.substring(1, token.length() - 1);
                parts.add(Literals.ofString(quoted.replace("''", "'")));
            } else {
                parts.add(Literals.ofString(token));
            }
        }
        return callFunction("CONCAT", parts.toArray(Expression[]::new));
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
