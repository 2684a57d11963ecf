package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate function with its modifiers.
 *
 * @param nullTreatment IGNORE_NULLS, RESPECT_NULLS, or null if the call has neither
 * @param withinGroup the terms of {@code WITHIN GROUP (ORDER BY ...)}
 */
record AggregateSyntax(
        SqlCall call,
        @Nullable SqlNode filter,
        @Nullable SqlKind nullTreatment,
        @Nullable SqlNodeList withinGroup) {
    static final Set<String> OVER_ONLY_NAMES = Set.of("LAG", "EMA", "ROW_NUMBER", "RANK", "DENSE_RANK");
    private static final Set<SqlKind> MODIFIERS =
            Set.of(SqlKind.FILTER, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS, SqlKind.WITHIN_GROUP);

    static boolean isAggregate(SqlCall call) {
        String name = SqlNodes.getFunctionName(call);
        return MODIFIERS.contains(call.getKind())
                || OVER_ONLY_NAMES.contains(name)
                || RelativeRanks.NAMES.contains(name)
                || name.equals(GroupingSets.GROUPING_FUNCTION)
                || name.equals(Grouping.CARRY_FUNCTION)
                || AggregateFunction.findFunction(name).isPresent();
    }

    /** Returns true if {@code select} has HAVING or selects an aggregate. It does not recurse, because a chain may be long. */
    static boolean isAggregation(SqlSelect select) {
        List<@Nullable SqlNode> pending = new ArrayList<>(select.getSelectList());
        while (!pending.isEmpty()) {
            switch (pending.removeLast()) {
                case SqlCall call when call.getKind() == SqlKind.OVER -> {}
                case SqlCall call
                when isAggregate(call) -> {
                    return true;
                }
                case SqlCall call -> pending.addAll(call.getOperandList());
                case SqlNodeList list -> pending.addAll(list);
                case null, default -> {}
            }
        }
        return select.getHaving() != null;
    }

    static AggregateSyntax of(SqlCall modifiedCall) {
        SqlCall call = modifiedCall;
        SqlNode filter = null;
        SqlKind nullTreatment = null;
        SqlNodeList withinGroup = null;
        for (; MODIFIERS.contains(call.getKind()); call = call.operand(0)) {
            switch (call.getKind()) {
                case FILTER -> filter = call.operand(1);
                case WITHIN_GROUP -> withinGroup = call.operand(1);
                default -> nullTreatment = call.getKind();
            }
        }
        return new AggregateSyntax(call, filter, nullTreatment, withinGroup);
    }

    String getName() {
        return SqlNodes.getFunctionName(call);
    }

    boolean ignoresNulls() {
        return nullTreatment == SqlKind.IGNORE_NULLS;
    }

    /** Binds the arguments. {@code COUNT(*)} has none. */
    Arguments bindArguments(Function<SqlNode, Expression> binder) {
        if (isDistinct() && !Set.of("COUNT", "MIN", "MAX").contains(getName())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    getName() + " does not support DISTINCT; group by the value in a subquery");
        }
        if ((withinGroup == null ? 0 : withinGroup.size()) != (getName().startsWith("PERCENTILE_") ? 1 : 0)) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "PERCENTILE_CONT(fraction) and PERCENTILE_DISC(fraction) require WITHIN GROUP (ORDER BY value), and no other function takes it");
        }
        boolean isStar =
                call.operandCount() == 1 && call.operand(0) instanceof SqlIdentifier identifier && identifier.isStar();
        if (isStar && ((SqlIdentifier) call.operand(0)).names.size() > 1) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED, "a whole row is not a value; write COUNT(*), or name a column");
        }
        return new Arguments(
                getName(),
                isStar ? List.of() : call.getOperandList().stream().map(binder).toList());
    }

    /**
     * Binds a function that applies to both windows and frames.
     *
     * @param registrar adds an unnamed call to the plan, and returns its column
     */
    Expression bindAggregate(Function<SqlNode, Expression> binder, Function<AggregateCall, Expression> registrar) {
        AggregateFunction function = resolveFunction();
        AggregateDefinition definition = function.getDefinition();
        Arguments arguments = normalizeArguments(bindArguments(binder));
        if (function == AggregateFunction.COUNT && !arguments.hasValue(0)) {
            Expression selected = filter == null ? null : applyFilter(Literals.ofInt(1), binder);
            return registrar.apply(new AggregateCall("", function, selected, SqlType.BIGINT));
        }
        List<Expression> values = withinGroup == null
                ? LibraryCalls.convertArguments(definition.parameters(), arguments)
                : bindPercentile(arguments, SqlNodes.bindSortKey(withinGroup.getFirst(), binder));
        Expression second = values.size() > 1 ? values.get(1) : null;
        if (second != null && !(second instanceof Literal)) {
            // An error in this argument would remove the row even where the first one is NULL.
            second = applyFilter(second, binder);
        }
        Expression result = registrar.apply(new AggregateCall(
                "",
                function,
                applyFilter(values.getFirst(), binder),
                second,
                definition.typeRule().apply(values.getFirst().type())));
        return getName().startsWith("STDDEV") ? LibraryCalls.buildCall(ScalarFunction.SQRT, result) : result;
    }

    /** Converts the arguments of an abbreviation to those of its function. As in Flink SQL, PERCENTILE is a DOUBLE. */
    private static Arguments normalizeArguments(Arguments arguments) {
        return new Arguments(
                arguments.function(),
                switch (arguments.function()) {
                    case "MEDIAN" -> List.of(arguments.requireCount(1).getNumber(0), Literal.of(0.5, SqlType.DOUBLE));
                    case "PERCENTILE" -> List.of(arguments.requireCount(2).getDouble(0), arguments.getValue(1));
                    case "APPROX_PERCENTILE" ->
                        List.of(
                                LibraryCalls.buildCall(
                                        ScalarFunction.ROUND_SIGNIFICAND,
                                        arguments.requireCount(2).getDouble(0)),
                                arguments.getValue(1));
                    case "APPROX_COUNT_DISTINCT" ->
                        List.of(LibraryCalls.buildCall(
                                ScalarFunction.REGISTER_RANK,
                                arguments.requireCount(1).getValue(0)));
                    default -> arguments.values();
                });
    }

    /** Returns the value and the fraction. A discrete percentile is not symmetric, so its sign carries the direction. */
    private List<Expression> bindPercentile(Arguments arguments, SortKey key) {
        boolean continuous = resolveFunction() == AggregateFunction.PERCENTILE_CONT;
        BigDecimal fraction = arguments.requireCount(1).getFraction(0);
        if (key.descending()) {
            fraction = continuous || fraction.signum() == 0 ? BigDecimal.ONE.subtract(fraction) : fraction.negate();
        }
        return List.of(
                continuous
                        ? Coercions.requireNumber(key.expression(), "the ORDER BY value of PERCENTILE_CONT")
                        : Coercions.requireStorable(key.expression()),
                Literal.of(fraction.doubleValue(), SqlType.DOUBLE));
    }

    /** Makes {@code value} NULL in the rows that FILTER excludes, which suits every function that skips NULLs. */
    Expression applyFilter(Expression value, Function<SqlNode, Expression> binder) {
        return filter == null ? value : Conditions.buildGuard(binder.apply(filter), value);
    }

    /** Returns the function, and refuses one that requires OVER or does not exist. */
    AggregateFunction resolveFunction() {
        AggregateFunction function = AggregateFunction.findFunction(getName()).orElse(null);
        if (function == null) {
            String correction = RelativeRanks.NAMES.contains(getName())
                    ? "rank the results of a window, with OVER (PARTITION BY window_end ORDER BY value)"
                    : OVER_ONLY_NAMES.contains(getName())
                            ? "add OVER (PARTITION BY key ORDER BY time_column)"
                            : "use an aggregate, LAG, EMA, RANK, DENSE_RANK or ROW_NUMBER";
            throw new QueryException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function %s is not supported here; %s".formatted(getName(), correction));
        }
        return function == AggregateFunction.COUNT && isDistinct() ? AggregateFunction.COUNT_DISTINCT : function;
    }

    private boolean isDistinct() {
        SqlLiteral quantifier = call.getFunctionQuantifier();
        return quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    }
}
