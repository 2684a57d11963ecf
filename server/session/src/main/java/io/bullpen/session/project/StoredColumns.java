package io.bullpen.session.project;

import io.bullpen.data.ZoneDatabase;
import io.bullpen.functions.StringFunctions;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import java.util.List;
import java.util.stream.IntStream;

/** Compares a stored column with its declaration. The catalog lacks the SQL, which earlier releases translated differently. */
final class StoredColumns {
    private StoredColumns() {}

    /** Returns true if some release translates the SQL of {@code declared} to {@code stored}. */
    static boolean matchesSource(ColumnSource stored, ColumnSource declared) {
        if (stored instanceof ColumnSource.Computed old && declared instanceof ColumnSource.Computed computed) {
            return matchesExpression(old.expression(), computed.expression());
        }
        // Release 0.1.0 also matched the field of a quoted name in any case.
        return stored.equals(declared)
                || (declared instanceof ColumnSource.Field field
                        && field.path().size() == 1
                        && field.path().getFirst() instanceof PathStep.Member member
                        && stored.equals(new ColumnSource.Field(List.of(new PathStep.Member(member.name(), false)))));
    }

    private static boolean matchesExpression(Expression stored, Expression declared) {
        if (!(stored instanceof Call old
                && declared instanceof Call call
                && old.type().equals(call.type()))) {
            return stored.equals(declared);
        }
        List<Expression> arguments = call.arguments();
        if (matchesCall(old, call.function(), arguments)) {
            return true;
        }
        return switch (call.function()) {
            case REGEXP_REPLACE -> matchesCall(old, ScalarFunction.LEGACY_REGEXP_REPLACE, arguments);
            case FROM_UTC_TIMESTAMP ->
                old.function() == call.function()
                        && matchesExpression(old.arguments().getFirst(), arguments.getFirst())
                        && old.arguments().getLast() instanceof Literal literal
                        && literal.toValue() instanceof String zone
                        && arguments.getLast().equals(Literal.of(ZoneDatabase.qualifyId(zone), literal.type()));
            case LOG ->
                old.function() == ScalarFunction.DIVIDE
                        && matchesLogarithm(old.arguments().get(0), arguments.get(1))
                        && matchesLogarithm(old.arguments().get(1), arguments.get(0));
            case LIKE -> old.function() == ScalarFunction.LIKE && matchesIlike(old.arguments(), arguments);
            default -> false;
        };
    }

    private static boolean matchesCall(Expression stored, ScalarFunction function, List<Expression> arguments) {
        return stored instanceof Call call
                && call.function() == function
                && call.arguments().size() == arguments.size()
                && IntStream.range(0, arguments.size())
                        .allMatch(index -> matchesExpression(call.arguments().get(index), arguments.get(index)));
    }

    /** Returns true if {@code stored} is LN of {@code argument}, or the constant to which that folds. */
    private static boolean matchesLogarithm(Expression stored, Expression argument) {
        return matchesCall(stored, ScalarFunction.LN, List.of(argument))
                || (argument instanceof Literal literal
                        && literal.toValue() instanceof Double value
                        && value > 0
                        && stored.equals(Literal.of(StrictMath.log(value), literal.type())));
    }

    /** Release 0.2.0 converted the value and the pattern of ILIKE to lowercase. */
    private static boolean matchesIlike(List<Expression> stored, List<Expression> declared) {
        return declared.getFirst() instanceof Call value
                && value.function() == ScalarFunction.FOLD_CASE
                && matchesCall(stored.getFirst(), ScalarFunction.LOWER, value.arguments())
                && stored.get(1) instanceof Literal literal
                && literal.toValue() instanceof String pattern
                && declared.get(1).equals(Literal.of(StringFunctions.foldCase(pattern), literal.type()))
                && stored.subList(2, stored.size()).equals(declared.subList(2, declared.size()));
    }
}
