package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds expressions to rows with {@code columnNames}, and defines how NULLs and errors propagate. */
public record Interpreter(List<String> columnNames) {
    public List<Evaluator> bindExpressions(List<Expression> expressions) {
        return expressions.stream().map(this::bindExpression).toList();
    }

    public Evaluator bindExpression(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> bindColumn(column.name());
            case Literal literal -> {
                Object value = literal.toValue();
                yield _ -> value;
            }
            case Call call -> call.function() == ScalarFunction.APPLY ? bindApplication(call) : bindCall(call);
            case Lambda _ -> throw new IllegalArgumentException("a lambda has no value outside APPLY");
        };
    }

    /** Binds the argument of {@code call}. That of {@code COUNT(*)} is a constant that is not NULL, and two become a list unless one is NULL or an error. */
    public Evaluator bindArgument(AggregateCall call) {
        List<Evaluator> inputs = bindExpressions(call.listInputs());
        return switch (inputs.size()) {
            case 0 -> _ -> true;
            case 1 -> inputs.getFirst();
            default -> row -> applyStrictly(List::of, Evaluator.evaluateAll(inputs, row));
        };
    }

    private Evaluator bindColumn(String name) {
        int index = columnNames.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("column \"%s\" is not among %s".formatted(name, columnNames));
        }
        return row -> row[index];
    }

    private Evaluator bindApplication(Call call) {
        List<ColumnReference> parameters = List.copyOf(Expressions.collectColumns(Lambda.getBody(call)));
        List<Evaluator> arguments = bindExpressions(parameters.stream()
                .map(parameter -> Lambda.getArgument(call, parameter))
                .toList());
        Evaluator body = new Interpreter(
                        parameters.stream().map(ColumnReference::name).toList())
                .bindExpression(Lambda.getBody(call));
        return row -> body.evaluateRow(Evaluator.evaluateAll(arguments, row));
    }

    private Evaluator bindCall(Call call) {
        List<Evaluator> arguments = bindExpressions(call.arguments());
        return switch (call.function()) {
            case AND -> row -> evaluateConnective(false, arguments, row);
            case OR -> row -> evaluateConnective(true, arguments, row);
            case IS_NULL -> row -> evaluateIsNull(arguments.getFirst().evaluateRow(row));
            case CASE -> row -> evaluateCase(arguments, row);
            case TRY_CAST -> row -> evaluateTryCast(call, arguments.getFirst().evaluateRow(row));
            case COALESCE -> row -> evaluateCoalesce(arguments, row);
            // The other arguments are literals, which the function has already collected.
            case IN -> bindStrictCall(call, List.of(arguments.getFirst()));
            default -> bindStrictCall(call, arguments);
        };
    }

    private static Evaluator bindStrictCall(Call call, List<Evaluator> arguments) {
        Function<Object[], Object> function = StrictFunctions.resolveFunction(call);
        if (arguments.size() == 2 && call.arguments().getLast() instanceof Literal literal && literal.text() != null) {
            // Most of the time of a run goes to comparisons with a constant, which needs no check.
            Evaluator operand = arguments.getFirst();
            Object constant = literal.toValue();
            return row -> {
                Object value = operand.evaluateRow(row);
                return (value == null || value instanceof EvaluationError)
                        ? value
                        : function.apply(new Object[] {value, constant});
            };
        }
        return row -> applyStrictly(function, Evaluator.evaluateAll(arguments, row));
    }

    private static @Nullable Object applyStrictly(Function<Object[], Object> function, @Nullable Object[] values) {
        for (Object value : values) {
            if (value == null || value instanceof EvaluationError) {
                return BoxedValues.findError(values);
            }
        }
        return function.apply(values);
    }

    private static @Nullable Object evaluateConnective(
            Boolean prevailing, List<Evaluator> arguments, @Nullable Object[] row) {
        EvaluationError error = null;
        boolean allKnown = true;
        for (Evaluator argument : arguments) {
            Object value = argument.evaluateRow(row);
            if (prevailing.equals(value)) {
                return prevailing;
            }
            error = BoxedValues.mergeError(error, value);
            allKnown &= value instanceof Boolean;
        }
        return allKnown ? (Object) !prevailing : error;
    }

    private static @Nullable Object evaluateTryCast(Call call, @Nullable Object value) {
        if (value == null || value instanceof EvaluationError) {
            return value;
        }
        Object converted =
                ValueCasts.castValue(value, call.arguments().getFirst().type(), call.type());
        return converted instanceof EvaluationError ? null : converted;
    }

    private static Object evaluateIsNull(@Nullable Object value) {
        return value instanceof EvaluationError error ? error : (Object) (value == null);
    }

    private static @Nullable Object evaluateCase(List<Evaluator> arguments, @Nullable Object[] row) {
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            Object condition = arguments.get(index).evaluateRow(row);
            if (condition instanceof EvaluationError) {
                return condition;
            }
            if (BoxedValues.isTrue(condition)) {
                return arguments.get(index + 1).evaluateRow(row);
            }
        }
        return arguments.getLast().evaluateRow(row);
    }

    private static @Nullable Object evaluateCoalesce(List<Evaluator> arguments, @Nullable Object[] row) {
        for (Evaluator argument : arguments) {
            Object value = argument.evaluateRow(row);
            if (value != null) {
                return value;
            }
        }
        return null;
    }
}
