package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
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
 */
record AggregateSyntax(
        SqlCall call, @Nullable SqlNode filter, @Nullable SqlKind nullTreatment) {
    private static final Set<String> OVER_ONLY_NAMES = Set.of("LAG", "EMA", "ROW_NUMBER");
    private static final Set<SqlKind> MODIFIERS = Set.of(SqlKind.FILTER, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS);

    static boolean isAggregate(SqlCall call) {
        String name = SqlNodes.getFunctionName(call);
        return MODIFIERS.contains(call.getKind()) || OVER_ONLY_NAMES.contains(name) || findFunction(name) != null;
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
        for (; MODIFIERS.contains(call.getKind()); call = call.operand(0)) {
            if (call.getKind() == SqlKind.FILTER) {
                filter = call.operand(1);
            } else {
                nullTreatment = call.getKind();
            }
        }
        return new AggregateSyntax(call, filter, nullTreatment);
    }

    private static @Nullable AggregateFunction findFunction(String name) {
        return switch (name) {
            case "COUNT", "SUM", "AVG", "MIN", "MAX", "FIRST_VALUE", "LAST_VALUE" -> AggregateFunction.valueOf(name);
            case "VAR_POP", "STDDEV_POP" -> AggregateFunction.VAR_POP;
            case "VAR_SAMP", "VARIANCE", "STDDEV_SAMP", "STDDEV" -> AggregateFunction.VAR_SAMP;
            default -> null;
        };
    }

    String getName() {
        return SqlNodes.getFunctionName(call);
    }

    /** Binds the arguments. {@code COUNT(*)} has none. */
    Arguments bindArguments(Function<SqlNode, Expression> binder) {
        if (isDistinct() && !Set.of("COUNT", "MIN", "MAX").contains(getName())) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    getName() + " does not support DISTINCT; group by the value in a subquery");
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
        Arguments arguments = bindArguments(binder).requireCount(function == AggregateFunction.COUNT ? 0 : 1, 1);
        Expression value = switch (function) {
            case SUM, AVG, VAR_POP, VAR_SAMP -> arguments.getNumber(0);
            default -> arguments.hasValue(0) ? arguments.getValue(0) : Literals.ofInt(1);
        };
        SqlType type = switch (function) {
            case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
            case SUM -> TypeRules.deriveSumType(value.type());
            case AVG -> TypeRules.deriveAverageType(value.type());
            case VAR_POP, VAR_SAMP -> SqlType.DOUBLE;
            default -> value.type();
        };
        Expression argument = arguments.hasValue(0) || filter != null ? applyFilter(value, binder) : null;
        Expression result = registrar.apply(new AggregateCall("", function, argument, type));
        return getName().startsWith("STDDEV") ? LibraryCalls.buildCall(ScalarFunction.SQRT, result) : result;
    }

    /** Makes {@code value} NULL in the rows that FILTER excludes, which suits every function that skips NULLs. */
    Expression applyFilter(Expression value, Function<SqlNode, Expression> binder) {
        return filter == null ? value : Conditions.buildGuard(binder.apply(filter), value);
    }

    /** Returns the function, and refuses one that requires OVER or does not exist. */
    AggregateFunction resolveFunction() {
        AggregateFunction function = findFunction(getName());
        if (function == null) {
            String correction = OVER_ONLY_NAMES.contains(getName())
                    ? "add OVER (PARTITION BY key ORDER BY time_column)"
                    : "use an aggregate, LAG, EMA or ROW_NUMBER";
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
