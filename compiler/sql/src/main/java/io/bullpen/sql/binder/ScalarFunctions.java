package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.sql.lexer.Intervals;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Resolves scalar functions by name, and expresses them with the primitives of {@link ScalarFunction}. */
final class ScalarFunctions {
    private static final int MAX_ARGUMENT_COUNT = 1_000;
    private static final List<String> EXTRACT_UNITS =
            List.of("YEAR", "QUARTER", "MONTH", "DAY", "DOY", "DOW", "ISODOW", "HOUR", "MINUTE", "SECOND", "EPOCH");
    private static final List<String> TRUNCATE_UNITS =
            List.of("YEAR", "QUARTER", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "MILLISECOND");

    private ScalarFunctions() {}

    static Expression buildCall(Arguments arguments) {
        String name = arguments.function();
        return switch (name) {
            case "COALESCE" ->
                Conditions.buildCoalesce(
                        arguments.requireCount(1, MAX_ARGUMENT_COUNT).values());
            case "LEAST", "GREATEST" ->
                Conditions.buildExtreme(
                        ScalarFunction.valueOf(name),
                        arguments.requireCount(1, MAX_ARGUMENT_COUNT).values());
            case "IFNULL" -> Conditions.buildCoalesce(arguments.requireCount(2).values());
            case "NULLIF" -> buildNullIf(arguments.requireCount(2));
            case "IF" ->
                Conditions.buildCase(
                        arguments.requireCount(3).values().subList(0, 1),
                        arguments.values().subList(1, 3));
            case "ABS", "SIGN", "FLOOR", "CEIL" ->
                buildUnary(
                        ScalarFunction.valueOf(name), arguments.requireCount(1).getNumber(0));
            case "ROUND" -> buildRound(arguments.requireCount(1, 2));
            case "MOD" ->
                Arithmetic.buildBinary(
                        ScalarFunction.MOD, name, arguments.requireCount(2).getValue(0), arguments.getValue(1));
            case "SQRT", "EXP", "LN", "LOG10" ->
                createCall(
                        ScalarFunction.valueOf(name),
                        SqlType.DOUBLE,
                        arguments.requireCount(1).getDouble(0));
            case "LOG" -> buildLogarithm(arguments.requireCount(1, 2));
            case "POWER", "POW" ->
                createCall(
                        ScalarFunction.POWER,
                        SqlType.DOUBLE,
                        arguments.requireCount(2).getDouble(0),
                        arguments.getDouble(1));
            case "LIKE", "ILIKE" -> buildLike(arguments.requireCount(2, 3));
            case "CONCAT", "||" -> buildConcat(arguments.requireCount(1, MAX_ARGUMENT_COUNT));
            case "UPPER", "LOWER" ->
                createCall(
                        ScalarFunction.valueOf(name),
                        SqlType.VARCHAR,
                        arguments.requireCount(1).getString(0));
            case "CHAR_LENGTH", "CHARACTER_LENGTH", "LENGTH" ->
                createCall(
                        ScalarFunction.CHAR_LENGTH,
                        SqlType.INT,
                        arguments.requireCount(1).getString(0));
            case "SUBSTRING", "SUBSTR" -> buildSubstring(arguments.requireCount(2, 3));
            case "LTRIM", "RTRIM", "BTRIM" -> buildTrim(arguments.requireCount(1, 2));
            case "REPLACE" ->
                createCall(
                        ScalarFunction.REPLACE,
                        SqlType.VARCHAR,
                        arguments.requireCount(3).getString(0),
                        arguments.getString(1),
                        arguments.getString(2));
            case "POSITION" ->
                createCall(
                        ScalarFunction.POSITION,
                        SqlType.INT,
                        arguments.requireCount(2).getString(0),
                        arguments.getString(1));
            case "EXTRACT", "DATE_PART" ->
                buildExtract(getUnit(arguments.requireCount(2), EXTRACT_UNITS), arguments.getTimestamp(1));
            case "YEAR", "QUARTER", "MONTH", "HOUR", "MINUTE", "SECOND" ->
                buildExtract(name, arguments.requireCount(1).getTimestamp(0));
            case "DAYOFMONTH" -> buildExtract("DAY", arguments.requireCount(1).getTimestamp(0));
            case "DAYOFYEAR" -> buildExtract("DOY", arguments.requireCount(1).getTimestamp(0));
            case "DATE_TRUNC" -> buildDateTruncation(arguments.requireCount(2));
            case "TIMESTAMPADD" -> buildTimestampAddition(arguments.requireCount(3));
            case "TIMESTAMPDIFF" -> buildTimestampDifference(arguments.requireCount(3));
            default -> DerivedFunctions.buildCall(arguments).orElseThrow(() -> createUndefinedError(name));
        };
    }

    private static QueryException createUndefinedError(String name) {
        String correction = switch (name) {
            case "NOW", "PROCTIME", "RAND", "RANDOM", "UUID" ->
                "results depend only on stored input, so use the event-time column or another column";
            case "^" -> "use POWER(x, y)";
            case "TO_CHAR" -> "use DATE_FORMAT(t, 'yyyy-MM-dd HH:mm:ss') or CAST";
            case "LEAD" -> "a frame cannot hold later rows, so use LAG";
            case "RANK", "DENSE_RANK" -> "use ROW_NUMBER";
            case "TUMBLE", "TUMBLE_START", "TUMBLE_END", "HOP", "HOP_START", "HOP_END" ->
                "select from TABLE(TUMBLE(TABLE t, DESCRIPTOR(time_column), size)) and group by window_start, window_end";
            default -> "see the functions in docs/sql.md";
        };
        return new QueryException(
                SqlState.UNDEFINED_FUNCTION, "function %s does not exist; %s".formatted(name, correction));
    }

    private static Expression buildNullIf(Arguments arguments) {
        Expression isEqual =
                Conditions.buildComparison(ScalarFunction.EQUAL, arguments.getValue(0), arguments.getValue(1));
        return Conditions.buildCase(List.of(isEqual), List.of(Literals.NULL, arguments.getValue(0)));
    }

    private static Expression buildUnary(ScalarFunction function, Expression number) {
        SqlType type = number.type();
        // The sign keeps its argument's type, unless that type has no integer digit for it.
        boolean dropsScale =
                function == ScalarFunction.SIGN ? type.scale() == type.precision() : function != ScalarFunction.ABS;
        return createCall(
                function,
                type.kind() == TypeKind.DECIMAL && dropsScale ? SqlType.ofDecimal(type.precision(), 0) : type,
                number);
    }

    private static Expression buildRound(Arguments arguments) {
        Expression number = arguments.getNumber(0);
        int maximum = SqlType.MAX_DECIMAL_PRECISION;
        int digitCount = arguments.hasValue(1) ? arguments.getIntConstant(1, -maximum, maximum) : 0;
        return createCall(
                ScalarFunction.ROUND,
                TypeRules.deriveRoundType(number.type(), digitCount),
                number,
                Literals.ofInt(digitCount));
    }

    private static Expression buildLogarithm(Arguments arguments) {
        Expression first = createCall(ScalarFunction.LN, SqlType.DOUBLE, arguments.getDouble(0));
        if (!arguments.hasValue(1)) {
            return first;
        }
        Expression second = createCall(ScalarFunction.LN, SqlType.DOUBLE, arguments.getDouble(1));
        return createCall(ScalarFunction.DIVIDE, SqlType.DOUBLE, second, first);
    }

    private static Expression buildLike(Arguments arguments) {
        boolean ignoresCase = arguments.function().equals("ILIKE");
        Expression value = arguments.getString(0);
        List<Expression> operands = new ArrayList<>();
        operands.add(ignoresCase ? createCall(ScalarFunction.LOWER, SqlType.VARCHAR, value) : value);
        for (int index = 1; arguments.hasValue(index); index++) {
            String text = arguments.getConstant(index, SqlType.VARCHAR);
            if (index == 2 && text.codePointCount(0, text.length()) != 1) {
                throw arguments.createValueError(index, text, "one escape character");
            }
            if (index == 2 && ignoresCase && Character.isLetter(text.codePointAt(0))) {
                throw arguments.createValueError(index, text, "an escape character that is not a letter");
            }
            operands.add(Literals.ofString(ignoresCase ? text.toLowerCase(Locale.ROOT) : text));
        }
        return new Call(ScalarFunction.LIKE, operands, SqlType.BOOLEAN);
    }

    private static Expression buildConcat(Arguments arguments) {
        return arguments.values().stream()
                .map(value -> Coercions.castExplicitly(value, SqlType.VARCHAR))
                .reduce((prefix, suffix) -> createCall(ScalarFunction.CONCAT, SqlType.VARCHAR, prefix, suffix))
                .orElseThrow();
    }

    private static Expression buildSubstring(Arguments arguments) {
        // Flink SQL and MySQL count a negative start from the end, but standard SQL and PostgreSQL do not.
        if (arguments.getInteger(1) instanceof Literal literal
                && literal.toValue() instanceof Long start
                && start < 0) {
            throw arguments.createValueError(1, start.toString(), "RIGHT(text, n) for the last n characters");
        }
        List<Expression> operands = new ArrayList<>(List.of(arguments.getString(0), arguments.getInteger(1)));
        if (arguments.hasValue(2)) {
            operands.add(arguments.getInteger(2));
        }
        return new Call(ScalarFunction.SUBSTRING, operands, SqlType.VARCHAR);
    }

    private static Expression buildTrim(Arguments arguments) {
        Expression characters = arguments.hasValue(1) ? arguments.getString(1) : Literals.ofString(" ");
        Expression result = arguments.getString(0);
        for (ScalarFunction side : List.of(ScalarFunction.LTRIM, ScalarFunction.RTRIM)) {
            if (arguments.function().equals("BTRIM") || arguments.function().equals(side.name())) {
                result = createCall(side, SqlType.VARCHAR, result, characters);
            }
        }
        return result;
    }

    private static Expression buildExtract(String unit, Expression timestamp) {
        if (unit.equals("DOW")) {
            return Arithmetic.buildBinary(
                    ScalarFunction.MOD, "%", buildExtract("ISODOW", timestamp), Literals.ofInt(7));
        }
        return createCall(ScalarFunction.EXTRACT, SqlType.BIGINT, Literals.ofString(unit), timestamp);
    }

    private static Expression buildDateTruncation(Arguments arguments) {
        Expression timestamp = arguments.getTimestamp(1);
        return createCall(
                ScalarFunction.DATE_TRUNC,
                timestamp.type(),
                Literals.ofString(getUnit(arguments, TRUNCATE_UNITS)),
                timestamp);
    }

    private static Expression buildTimestampAddition(Arguments arguments) {
        Expression interval =
                Arithmetic.applyInterval(ScalarFunction.MULTIPLY, arguments.getValue(1), getUnitNanos(arguments));
        return Arithmetic.buildBinary(ScalarFunction.ADD, "+", arguments.getTimestamp(2), interval);
    }

    private static Expression buildTimestampDifference(Arguments arguments) {
        Literal unit = Literals.ofInterval(getUnitNanos(arguments));
        return createCall(
                ScalarFunction.TIMESTAMP_DIFF,
                SqlType.BIGINT,
                unit,
                arguments.getTimestamp(1),
                arguments.getTimestamp(2));
    }

    private static String getUnit(Arguments arguments, List<String> units) {
        String unit = arguments.getConstant(0, SqlType.VARCHAR).toUpperCase(Locale.ROOT);
        if (!units.contains(unit)) {
            throw arguments.createValueError(0, unit, "one of " + String.join(", ", units));
        }
        return unit;
    }

    private static long getUnitNanos(Arguments arguments) {
        String unit = arguments.getConstant(0, SqlType.VARCHAR);
        Long nanos = Intervals.findUnitNanos(unit);
        if (nanos == null) {
            throw arguments.createValueError(0, unit, "a unit from NANOSECOND to WEEK");
        }
        return nanos;
    }

    static Expression createCall(ScalarFunction function, SqlType type, Expression... operands) {
        return new Call(function, List.of(operands), type);
    }
}
