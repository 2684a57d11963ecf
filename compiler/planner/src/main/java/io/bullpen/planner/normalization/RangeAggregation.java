package io.bullpen.planner.normalization;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a window's aggregates over the pairs of an interval join, so that the join emits one row per left row, with
 * {@linkplain Join#rangeCalls aggregates of its matches}. For example, the pairs of one left row add {@code SUM(bid) - price * COUNT(bid)} to
 * {@code SUM(bid - price)}. It applies only where that gives the same bits: nothing may round, overflow or report an error per pair.
 */
final class RangeAggregation {
    /** A range has fewer rows, or else its query fails. */
    private static final double MAX_RANGE_ROWS = 1 << 28;

    /** With a longer interval, a search for the few right rows that pass a filter is cheaper than a pass over all in each step. */
    private static final long MAX_FILTERED_RETENTION_NANOS =
            Duration.ofSeconds(5).toNanos();

    private static final Literal ZERO = Literal.of(0L, SqlType.BIGINT);

    private final Join join;

    /** The columns whose values differ among the pairs of a left row. */
    private final Set<ColumnReference> rightColumns = new HashSet<>(Set.of(Join.RIGHT_TIME));

    private final List<Expression> rightConjuncts = new ArrayList<>();
    private final Set<AggregateCall> rangeCalls = new LinkedHashSet<>();

    /** What replaces the join, the operators after it, and each of the window's calls. */
    record Result(Join join, RowPipeline pipeline, List<AggregateCall> calls) {}

    private RangeAggregation(Join join) {
        this.join = join;
        join.inputColumns().getLast().stream()
                .map(NamedExpression::toReference)
                .filter(column -> !join.keys().contains(column))
                .forEach(rightColumns::add);
    }

    /** {@code pipeline} lies between {@code join} and a window with {@code keys} and {@code calls}. */
    static Optional<Result> tryRewrite(
            Join join,
            RowPipeline pipeline,
            List<Expression> keys,
            List<AggregateCall> calls,
            Set<ColumnReference> fallibleColumns) {
        boolean hasLeftRowTimes = join.outer() || join.range().upperNanos() <= 0;
        if (join.range().asOf()
                || !hasLeftRowTimes
                || join.range().getRetentionNanos() == 0
                || join.findFirstRightNanos().isEmpty()
                || !pipeline.fixed().isEmpty()
                || Stream.concat(keys.stream(), QueryNormalizer.listArguments(calls).stream())
                        .anyMatch(expression -> Expressions.canFail(expression, fallibleColumns))) {
            return Optional.empty();
        }
        return Optional.ofNullable(new RangeAggregation(join).rewrite(pipeline, keys, calls));
    }

    private @Nullable Result rewrite(RowPipeline pipeline, List<Expression> keys, List<AggregateCall> calls) {
        List<Expression> conjuncts = new ArrayList<>();
        pipeline.conjuncts().forEach(conjunct -> (isLeft(conjunct) ? conjuncts : rightConjuncts).add(conjunct));
        boolean filtersRightRows = rightConjuncts.stream()
                .anyMatch(conjunct -> !Expressions.collectColumns(conjunct).equals(Set.of(Join.RIGHT_TIME)));
        if (!keys.stream().allMatch(this::isLeft)
                || !pipeline.joins().stream()
                        .allMatch(lookup -> lookup.keys().stream().allMatch(this::isLeft))
                || !rightConjuncts.stream().allMatch(this::isRight)
                || (filtersRightRows && join.range().getRetentionNanos() > MAX_FILTERED_RETENTION_NANOS)) {
            return null;
        }
        List<AggregateCall> rewritten = new ArrayList<>();
        for (AggregateCall call : calls) {
            AggregateCall replacement = rewriteCall(call);
            if (replacement == null) {
                return null;
            }
            rewritten.add(replacement);
        }
        // A left row none of whose pairs passes must not create a group.
        if (!rightConjuncts.isEmpty() || rangeCalls.isEmpty()) {
            conjuncts.add(buildPredicate(ScalarFunction.GREATER, countRows(List.of()), ZERO));
        }
        return new Result(
                join.withRangeCalls(List.copyOf(rangeCalls)),
                new RowPipeline(List.of(), pipeline.joins(), conjuncts),
                rewritten);
    }

    private @Nullable AggregateCall rewriteCall(AggregateCall call) {
        Expression argument = call.argument();
        if (argument == null) {
            return new AggregateCall(call.name(), AggregateFunction.SUM, countRows(List.of()), call.type());
        }
        List<Expression> operands = new ArrayList<>();
        if (!tryListOperands(argument, operands)) {
            return null;
        }
        List<Expression> rightOperands =
                operands.stream().filter(operand -> !isLeft(operand)).toList();
        return switch (call.function()) {
            case COUNT -> new AggregateCall(call.name(), AggregateFunction.SUM, countValues(operands), call.type());
            case SUM, AVG -> {
                if (!canSum(argument)) {
                    yield null;
                }
                Expression sum = sumValues(argument, rightOperands);
                yield call.function() == AggregateFunction.SUM
                        ? new AggregateCall(call.name(), call.function(), sum, call.type())
                        : new AggregateCall(
                                call.name(), AggregateFunction.AVG_OF_SUMS, sum, countRows(rightOperands), call.type());
            }
            case MIN, MAX -> {
                Expression extreme = findExtreme(argument, call.function());
                yield extreme == null ? null : new AggregateCall(call.name(), call.function(), extreme, call.type());
            }
            default -> isLeft(argument) && call.function() == AggregateFunction.COUNT_DISTINCT ? call : null;
        };
    }

    /** Returns true if {@code value} is linear in operands of the right row, and NULL exactly if one of its operands is. */
    private boolean tryListOperands(Expression value, List<Expression> operands) {
        if (isLeft(value) || isRight(value)) {
            return operands.add(value);
        }
        return value instanceof Call call
                && Expressions.isExactArithmetic(call)
                && (call.function() != ScalarFunction.MULTIPLY
                        || call.arguments().stream().anyMatch(this::isLeft))
                && call.arguments().stream().allMatch(argument -> tryListOperands(argument, operands));
    }

    /** Returns true if the sums of {@code value} and of its terms over a range fit in a decimal. */
    private boolean canSum(Expression value) {
        SqlType type = value.type();
        boolean isExact = type.isInteger() || type.kind() == TypeKind.DECIMAL;
        return isExact
                && boundMagnitude(value) * MAX_RANGE_ROWS < Math.pow(10, SqlType.MAX_DECIMAL_PRECISION - type.scale())
                && (isLeft(value)
                        || isRight(value)
                        || ((Call) value).arguments().stream().allMatch(this::canSum));
    }

    /** Returns the sum of {@code value} over the pairs in which no element of {@code rightOperands} is NULL, or NULL if there is none. */
    private Expression sumValues(Expression value, List<Expression> rightOperands) {
        SqlType type =
                SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, value.type().scale());
        if (isLeft(value)) {
            Expression count = countRows(rightOperands);
            Expression product = new Call(ScalarFunction.MULTIPLY, List.of(toDecimal(value), toDecimal(count)), type);
            return new Call(
                    ScalarFunction.CASE,
                    List.of(buildPredicate(ScalarFunction.GREATER, count, ZERO), product, new Literal(null, type)),
                    type);
        }
        if (isRight(value)) {
            List<Expression> others =
                    rightOperands.stream().filter(other -> !other.equals(value)).toList();
            return addRangeCall(AggregateFunction.SUM, value, others, type);
        }
        Call call = (Call) value;
        List<Expression> arguments = call.arguments().stream()
                .map(argument -> call.function() == ScalarFunction.MULTIPLY && isLeft(argument)
                        ? toDecimal(argument)
                        : sumValues(argument, rightOperands))
                .toList();
        return new Call(call.function(), arguments, type);
    }

    private Expression countValues(List<Expression> operands) {
        Expression count =
                countRows(operands.stream().filter(operand -> !isLeft(operand)).toList());
        Expression hasLeftValues = buildPresenceCheck(operands.stream().filter(this::isLeft));
        return hasLeftValues instanceof Literal
                ? count
                : new Call(ScalarFunction.CASE, List.of(hasLeftValues, count, ZERO), SqlType.BIGINT);
    }

    /** Returns the extreme of {@code value} among the pairs of a left row, or null unless it is monotonic in one right operand. */
    private @Nullable Expression findExtreme(Expression value, AggregateFunction function) {
        if (isLeft(value)) {
            return value;
        }
        if (isRight(value)) {
            return value.type().kind() == TypeKind.VARCHAR
                    ? null
                    : addRangeCall(function, value, List.of(), value.type());
        }
        Call call = (Call) value;
        List<Expression> arguments = new ArrayList<>(call.arguments());
        int index = isLeft(arguments.getFirst()) ? 1 : 0;
        if (call.function() == ScalarFunction.MULTIPLY
                || (index == 0 && arguments.size() > 1 && !isLeft(arguments.getLast()))) {
            return null;
        }
        boolean descends =
                call.function() == ScalarFunction.NEGATE || (call.function() == ScalarFunction.SUBTRACT && index == 1);
        AggregateFunction opposite = function == AggregateFunction.MIN ? AggregateFunction.MAX : AggregateFunction.MIN;
        Expression extreme = findExtreme(arguments.get(index), descends ? opposite : function);
        if (extreme == null) {
            return null;
        }
        arguments.set(index, extreme);
        return new Call(call.function(), arguments, call.type());
    }

    private Expression countRows(List<Expression> rightOperands) {
        return addRangeCall(AggregateFunction.COUNT, null, rightOperands, SqlType.BIGINT);
    }

    /** The call omits the rows that fail the filters, or in which one of {@code requiredValues} is NULL. */
    private Expression addRangeCall(
            AggregateFunction function, @Nullable Expression argument, List<Expression> requiredValues, SqlType type) {
        boolean countsValues = argument == null && !requiredValues.isEmpty();
        Expression condition = Expressions.combineConjuncts(Digest.sortCanonically(Stream.concat(
                        rightConjuncts.stream(),
                        Stream.of(buildPresenceCheck(requiredValues.stream().skip(countsValues ? 1 : 0)))
                                .filter(check -> !(check instanceof Literal)))
                .toList()));
        Expression value = countsValues ? requiredValues.getFirst() : argument;
        String name = Digest.createName("range", function, Objects.requireNonNullElse(value, ZERO), condition);
        AggregateCall call = new AggregateCall(name, function, value, condition, type);
        rangeCalls.add(call);
        return call.toReference();
    }

    private boolean isLeft(Expression expression) {
        return Collections.disjoint(Expressions.collectColumns(expression), rightColumns);
    }

    private boolean isRight(Expression expression) {
        return Expressions.collectColumns(expression).stream()
                .allMatch(column -> rightColumns.contains(column) || join.keys().contains(column));
    }

    private static Expression buildPresenceCheck(Stream<Expression> values) {
        return Expressions.combineConjuncts(values.distinct()
                .map(value -> buildPredicate(ScalarFunction.NOT, buildPredicate(ScalarFunction.IS_NULL, value)))
                .toList());
    }

    /** Returns a bound that is tighter than the type's, because each operation adds a digit to that. */
    private static double boundMagnitude(Expression value) {
        SqlType type = value.type();
        double typeBound = switch (type.kind()) {
            case INT -> 0x1p31;
            case BIGINT -> 0x1p63;
            case DECIMAL -> Math.pow(10, type.precision() - type.scale());
            default -> Double.POSITIVE_INFINITY;
        };
        if (value instanceof Literal literal && literal.toValue() instanceof Number number) {
            return Math.abs(number.doubleValue());
        }
        if (!(value instanceof Call call)) {
            return typeBound;
        }
        List<Expression> arguments = call.arguments();
        double bound = switch (call.function()) {
            case ADD, SUBTRACT -> boundMagnitude(arguments.getFirst()) + boundMagnitude(arguments.getLast());
            case MULTIPLY -> boundMagnitude(arguments.getFirst()) * boundMagnitude(arguments.getLast());
            case DIVIDE ->
                arguments.getLast() instanceof Literal
                        ? boundMagnitude(arguments.getFirst()) / boundMagnitude(arguments.getLast())
                        : typeBound;
            case NEGATE, ABS, CAST -> boundMagnitude(arguments.getFirst());
            case CASE ->
                arguments.size() == 3 && arguments.getLast() instanceof Literal otherwise && otherwise.text() == null
                        ? boundMagnitude(arguments.get(1))
                        : typeBound;
            default -> typeBound;
        };
        // The margin covers the rounding of the result and of the doubles.
        return Math.min(typeBound, bound * 1.001 + 1);
    }

    private static Expression toDecimal(Expression value) {
        return value.type().kind() == TypeKind.DECIMAL
                ? value
                : new Call(ScalarFunction.CAST, List.of(value), SqlType.ofDecimal(19, 0));
    }

    private static Expression buildPredicate(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), SqlType.BOOLEAN);
    }
}
