package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Analysis and rewriting of expressions. */
public final class Expressions {
    private Expressions() {}

    /** Returns the columns that {@code expression} reads, in order of first occurrence. */
    public static Set<ColumnReference> collectColumns(Expression expression) {
        return collectColumns(List.of(expression));
    }

    /** Returns the columns that any of {@code expressions} reads, in order of first occurrence. */
    public static Set<ColumnReference> collectColumns(Collection<? extends Expression> expressions) {
        Set<ColumnReference> columns = new LinkedHashSet<>();
        expressions.forEach(expression -> addColumns(expression, columns));
        return columns;
    }

    /** Replaces each outermost subexpression that is a key of {@code replacements}. Replacements are not revisited. */
    public static Expression substitute(
            Expression expression, Map<? extends Expression, ? extends Expression> replacements) {
        Expression replacement = replacements.get(expression);
        if (replacement != null) {
            return replacement;
        }
        return expression instanceof Call call
                ? new Call(call.function(), substituteAll(call.arguments(), replacements), call.type())
                : expression;
    }

    public static List<Expression> substituteAll(
            List<? extends Expression> expressions, Map<? extends Expression, ? extends Expression> replacements) {
        List<Expression> results = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            results.add(substitute(expression, replacements));
        }
        return List.copyOf(results);
    }

    /** Returns the operands of nested ANDs. Filtering by one at a time is equivalent only if none can fail. */
    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof Call call && call.function() == ScalarFunction.AND) {
            return call.arguments().stream()
                    .flatMap(argument -> splitConjuncts(argument).stream())
                    .toList();
        }
        return List.of(predicate);
    }

    /** Returns the AND of {@code conjuncts}, which is TRUE if there are none. */
    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> Literal.of(true, SqlType.BOOLEAN);
            case 1 -> conjuncts.getFirst();
            default -> new Call(ScalarFunction.AND, conjuncts, SqlType.BOOLEAN);
        };
    }

    /** Returns false only if {@code expression} yields no error for any input whose columns hold no error. */
    public static boolean canFail(Expression expression) {
        return canFail(expression, Set.of());
    }

    /** Returns false only if {@code expression} never yields an error, given that {@code fallibleColumns} may hold one. */
    public static boolean canFail(Expression expression, Set<ColumnReference> fallibleColumns) {
        return switch (expression) {
            case Literal _, Lambda _ -> false;
            case Call call
            when call.function() == ScalarFunction.APPLY ->
                canFail(
                        Lambda.getBody(call),
                        collectColumns(Lambda.getBody(call)).stream()
                                .filter(parameter -> canFail(Lambda.getArgument(call, parameter), fallibleColumns))
                                .collect(Collectors.toSet()));
            case ColumnReference column -> fallibleColumns.contains(column);
            case Call call ->
                FailureAnalysis.canRaiseError(call)
                        || call.arguments().stream().anyMatch(argument -> canFail(argument, fallibleColumns));
        };
    }

    /** Returns true if {@code call} adds, subtracts, multiplies, negates or casts decimals, and neither rounds nor fails. */
    public static boolean isExactArithmetic(Call call) {
        List<Integer> scales = call.arguments().stream()
                .map(argument -> argument.type().scale())
                .toList();
        int exactScale = call.function() == ScalarFunction.MULTIPLY
                ? scales.getFirst() + scales.getLast()
                : scales.stream().reduce(0, Math::max);
        return List.of(
                                ScalarFunction.ADD,
                                ScalarFunction.SUBTRACT,
                                ScalarFunction.MULTIPLY,
                                ScalarFunction.NEGATE,
                                ScalarFunction.CAST)
                        .contains(call.function())
                && call.type().kind() == TypeKind.DECIMAL
                && call.arguments().stream()
                        .allMatch(argument ->
                                argument.type().isInteger() || argument.type().kind() == TypeKind.DECIMAL)
                && call.type().scale() >= exactScale
                && !canFail(call);
    }

    /** Returns {@code expression} as SQL-like text for display. It omits most types, so it is not injective. */
    public static String formatExpression(Expression expression) {
        return formatExpression(expression, ColumnReference::name);
    }

    /** Returns {@code expression} as SQL-like text in which {@code columnLabels} names the columns. */
    public static String formatExpression(Expression expression, Function<ColumnReference, String> columnLabels) {
        return new ExpressionFormatter(columnLabels).formatExpression(expression);
    }

    private static void addColumns(Expression expression, Set<ColumnReference> columns) {
        switch (expression) {
            case Literal _, Lambda _ -> {}
            case ColumnReference column -> columns.add(column);
            case Call call -> call.arguments().forEach(argument -> addColumns(argument, columns));
        }
    }
}
