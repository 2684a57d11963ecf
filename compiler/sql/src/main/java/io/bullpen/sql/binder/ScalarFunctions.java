package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.List;

/** Resolves the name of a scalar function to an operator, a derived function or a library function, in that order. */
final class ScalarFunctions {
    static final int MAX_ARGUMENT_COUNT = 1_000;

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
            case "MOD" ->
                Arithmetic.buildBinary(
                        ScalarFunction.MOD, name, arguments.requireCount(2).getValue(0), arguments.getValue(1));
            default ->
                DerivedFunctions.buildCall(arguments)
                        .or(() -> ScalarFunction.findLibraryFunction(name)
                                .map(function -> LibraryCalls.buildCall(function, arguments)))
                        .orElseThrow(() -> createUndefinedError(name));
        };
    }

    static QueryException createUndefinedError(String name) {
        String correction = switch (name) {
            case "NOW", "PROCTIME", "RAND", "RANDOM", "UUID" ->
                "results depend only on stored input, so use the event-time column or another column";
            case "^" -> "use POWER(x, y)";
            case "TO_CHAR" -> "use DATE_FORMAT(t, 'yyyy-MM-dd HH:mm:ss') or CAST";
            case "LEAD" -> "a frame cannot hold later rows, so use LAG";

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
        Expression value = Coercions.adaptLiterals("NULLIF", arguments.values()).getFirst();
        return Conditions.buildCase(List.of(isEqual), List.of(Literals.NULL, value));
    }
}
