package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The condition that {@code operand} equals one of {@code values}, which are non-null literals of its exact type. */
public record ValueList(Expression operand, List<Expression> values) {
    /** Recognizes IN and equality. */
    public static Optional<ValueList> matchPredicate(Expression predicate) {
        if (!(predicate instanceof Call call)
                || (call.function() != ScalarFunction.IN && call.function() != ScalarFunction.EQUAL)) {
            return Optional.empty();
        }
        boolean literalFirst =
                call.function() == ScalarFunction.EQUAL && call.arguments().getFirst() instanceof Literal;
        List<Expression> arguments = literalFirst ? call.arguments().reversed() : call.arguments();
        ValueList list = new ValueList(arguments.getFirst(), arguments.subList(1, arguments.size()));
        return list.values.stream().allMatch(list::isOperandValue) ? Optional.of(list) : Optional.empty();
    }

    public Expression toPredicate() {
        return new Call(
                ScalarFunction.IN,
                Stream.concat(Stream.of(operand), values.stream()).toList(),
                SqlType.BOOLEAN);
    }

    private boolean isOperandValue(Expression value) {
        return value instanceof Literal literal
                && literal.text() != null
                && literal.type().equals(operand.type());
    }
}
