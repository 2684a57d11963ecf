package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.functions.Parameter;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks and converts the arguments of a library function as its definition declares. */
final class LibraryCalls {
    private LibraryCalls() {}

    static Expression buildCall(ScalarFunction function, Expression... arguments) {
        return buildCall(function, new Arguments(function.name(), List.of(arguments)));
    }

    static Expression buildCall(ScalarFunction function, Arguments arguments) {
        Call call = Call.ofLibraryFunction(
                function, convertArguments(function.getDefinition().parameters(), arguments));
        // Creating a kernel validates its constants.
        var _ = function.getDefinition().kernelFactory().apply(call.toFunctionCall());
        return call;
    }

    static List<Expression> convertArguments(List<Parameter> parameters, Arguments arguments) {
        int optionalCount = (int) parameters.stream()
                .filter(Parameter.Omissible.class::isInstance)
                .count();
        arguments.requireCount(parameters.size() - optionalCount, parameters.size());
        List<Expression> values = new ArrayList<>(arguments.values());
        while (values.size() < parameters.size()
                && parameters.get(values.size()) instanceof Parameter.Omissible(Parameter _, String defaultText)
                && defaultText != null) {
            values.add(Literals.ofString(defaultText));
        }
        Arguments completed = new Arguments(arguments.function(), values);
        return IntStream.range(0, values.size())
                .mapToObj(index -> convertArgument(completed, index, parameters.get(index)))
                .toList();
    }

    private static Expression convertArgument(Arguments arguments, int index, Parameter parameter) {
        return switch (parameter) {
            case Parameter.Value.ANY -> arguments.getValue(index);
            case Parameter.Value.NUMBER -> arguments.getNumber(index);
            case Parameter.Value.INTEGER -> arguments.getInteger(index);
            case Parameter.Value.DOUBLE -> arguments.getDouble(index);
            case Parameter.Value.STRING -> arguments.getString(index);
            case Parameter.Value.TIMESTAMP -> arguments.getTimestamp(index);
            case Parameter.IntegerLiteral(int minimum, int maximum) ->
                Literals.ofInt(arguments.getIntConstant(index, minimum, maximum));
            case Parameter.Fraction _ -> Literal.of(arguments.getFraction(index).doubleValue(), SqlType.DOUBLE);
            case Parameter.StringLiteral(String sample) -> Literals.ofString(arguments.getWord(index, sample));
            case Parameter.Keyword keyword -> Literals.ofString(arguments.getKeyword(index, keyword.choices()));
            case Parameter.IntervalUnit _ -> Literals.ofInterval(arguments.getUnitNanos(index));
            case Parameter.Omissible omissible -> convertArgument(arguments, index, omissible.parameter());
            case Parameter.Restricted restricted -> {
                Expression argument = convertArgument(arguments, index, restricted.parameter());
                Object constant = argument instanceof Literal literal ? literal.toValue() : null;
                if (constant != null && restricted.isInvalid().test(constant)) {
                    throw arguments.createValueError(index, constant.toString(), restricted.correction());
                }
                yield argument;
            }
        };
    }
}
