package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.table.Definition;
import io.bullpen.sql.lexer.CastTarget;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import io.bullpen.usercode.JavaRoutine;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;

/** Resolves the names in a scalar expression and types it. Aggregates and OVER calls go to the enclosing query. */
final class ExpressionBinder {
    private final BindingContext context;
    private final NameScope scope;
    private final Function<SqlCall, Expression> aggregateBinder;
    private final Function<SqlCall, Expression> overBinder;
    private final Function<SqlIdentifier, @Nullable SqlNode> aliasResolver;

    /** The parser repeats the nodes of {@code CASE x WHEN} for each branch, so nested ones would take exponential time. */
    private final IdentityHashMap<SqlNode, Expression> expressionsByNode = new IdentityHashMap<>();

    private int depth;

    /** Creates a binder for a clause that allows neither aggregates nor OVER calls. */
    ExpressionBinder(BindingContext context, NameScope scope) {
        this(
                context,
                scope,
                _ -> refuseCall("an aggregate", "HAVING"),
                _ -> refuseCall("an OVER call", "QUALIFY"),
                _ -> null);
    }

    private ExpressionBinder(
            BindingContext context,
            NameScope scope,
            Function<SqlCall, Expression> aggregateBinder,
            Function<SqlCall, Expression> overBinder,
            Function<SqlIdentifier, @Nullable SqlNode> aliasResolver) {
        this.context = context;
        this.scope = scope;
        this.aggregateBinder = aggregateBinder;
        this.overBinder = overBinder;
        this.aliasResolver = aliasResolver;
    }

    private static Expression refuseCall(String description, String clause) {
        throw new QueryException(
                SqlState.GROUPING_ERROR,
                "%s is not allowed here; compute it in a subquery, or filter on it with %s"
                        .formatted(description, clause));
    }

    ExpressionBinder withAggregates(Function<SqlCall, Expression> binder) {
        return new ExpressionBinder(context, scope, binder, overBinder, aliasResolver);
    }

    ExpressionBinder withOverCalls(Function<SqlCall, Expression> binder) {
        return new ExpressionBinder(context, scope, aggregateBinder, binder, aliasResolver);
    }

    /** Returns a binder that replaces a name by the expression that {@code resolver} returns for it, if any. */
    ExpressionBinder withAliases(Function<SqlIdentifier, @Nullable SqlNode> resolver) {
        return new ExpressionBinder(context, scope, aggregateBinder, overBinder, resolver);
    }

    Expression bindExpression(SqlNode node) {
        Instant statementTime = context.getStatementTime();
        Literal time = statementTime == null ? null : CurrentTime.tryBind(node, scope, statementTime);
        if (time != null) {
            return time;
        }
        Expression known = expressionsByNode.get(node);
        if (known != null) {
            return known;
        }
        return context.locateErrors(node, () -> {
            depth++;
            ExpressionLimits.requireDepth(depth);
            Expression expression = switch (node) {
                case SqlIdentifier identifier -> bindName(identifier);
                case SqlLiteral literal -> bindLiteral(literal);
                case SqlCall call -> RepeatedTerms.factorExpression(bindCall(call));
                default ->
                    throw context.createError(node, SqlState.SYNTAX_ERROR, "syntax error; expected an expression");
            };
            depth--;
            expressionsByNode.put(node, expression);
            return expression;
        });
    }

    /** Binds {@code node} and applies {@code converter}, whose errors get the node's position. */
    <T> T bindExpression(SqlNode node, Function<Expression, T> converter) {
        return context.locateErrors(node, () -> converter.apply(bindExpression(node)));
    }

    Expression bindCondition(SqlNode node) {
        return bindExpression(node, condition -> Coercions.requireBoolean(condition, "the condition"));
    }

    List<Expression> bindExpressions(List<SqlNode> nodes) {
        List<Expression> expressions = new ArrayList<>();
        for (SqlNode node : nodes) {
            expressions.add(bindExpression(node));
        }
        return expressions;
    }

    private Expression bindName(SqlIdentifier name) {
        SqlNode aliased = aliasResolver.apply(name);
        return aliased == null
                ? scope.resolveField(name).expression()
                : withAliases(_ -> null).bindExpression(aliased);
    }

    private static Literal bindLiteral(SqlLiteral literal) {
        if (literal instanceof SqlNumericLiteral number) {
            BigDecimal value = number.getValueAs(BigDecimal.class);
            Literal result = number.isExact() ? Literals.tryCreateExact(value) : Literals.tryCreateDouble(value);
            if (result == null) {
                throw new QueryException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        "number %s is out of range; use at most 38 digits, or a DOUBLE below 1.8e308".formatted(value));
            }
            return result;
        }
        return switch (literal.getTypeName()) {
            case CHAR -> Literals.ofString(literal.getValueAs(String.class));
            case BOOLEAN -> Literal.of(literal.getValue(), SqlType.BOOLEAN);
            case NULL -> Literals.NULL;
            default ->
                throw new QueryException(
                        SqlState.SYNTAX_ERROR, "syntax error at %s; expected an expression".formatted(literal));
        };
    }

    private Expression bindCall(SqlCall call) {
        if (context.getExpander().findFunction(call) instanceof Definition.SqlFunction function) {
            return bindSqlFunction(call, function);
        }
        return switch (call.getKind()) {
            case OVER -> overBinder.apply(call);
            case AND ->
                Conditions.buildConnective(
                        ScalarFunction.AND, bindExpressions(SqlNodes.flattenCalls(call, SqlKind.AND)));
            case OR ->
                Conditions.buildConnective(ScalarFunction.OR, bindExpressions(SqlNodes.flattenCalls(call, SqlKind.OR)));
            case IN -> bindIn(call);
            case NOT_IN -> Conditions.buildNot(bindIn(call));
            case CASE -> bindCase((SqlCase) call);
            case CAST -> bindCast(call);
            case TRIM -> bindTrim(call);
            case SELECT, WITH, ORDER_BY, UNION, EXISTS ->
                Optional.ofNullable(context.findSubqueryValue(call)).orElseThrow(() -> createSubqueryError(call));
            case SCALAR_QUERY, SOME, ALL -> throw createSubqueryError(call);
            case ITEM, DOT ->
                throw context.createUnsupportedError(
                        call,
                        "subscripts are not supported; use UNNEST, or add a column with a path such as PATH '$.bids[0]'");
            case ROW ->
                throw context.createUnsupportedError(
                        call, "row values are not supported; remove the parentheses, or compare each column");
            default -> AggregateSyntax.isAggregate(call) ? aggregateBinder.apply(call) : bindOrdinaryCall(call);
        };
    }

    private Expression bindSqlFunction(SqlCall call, Definition.SqlFunction function) {
        refuseQuantifier(call);
        Arguments arguments = new Arguments(function.name(), bindExpressions(call.getOperandList()))
                .requireCount(function.parameters().size());
        List<NameScope.Field> fields = new ArrayList<>();
        for (Column parameter : function.parameters()) {
            fields.add(new NameScope.Field(
                    function.name(), parameter.name(), arguments.getConverted(fields.size(), parameter.type())));
        }
        JavaRoutine routine = function.routine();
        if (routine != null) {
            if (routine.isAggregate()) {
                throw context.createUnsupportedError(
                        call,
                        "%s is an ordered aggregate; add OVER (PARTITION BY key ORDER BY time_column)"
                                .formatted(function.name()));
            }
            return Call.ofLibraryFunction(
                    ScalarFunction.JAVA_CALL,
                    Stream.concat(
                                    Stream.of(Literal.of(routine.computeId(), SqlType.BIGINT)),
                                    fields.stream().map(NameScope.Field::expression))
                            .toList());
        }
        ExpressionBinder bodyBinder = new ExpressionBinder(context, new NameScope(fields));
        bodyBinder.depth = depth;
        return context.getExpander()
                .expandDefinition(
                        call,
                        function,
                        syntax -> Coercions.requireType(
                                bodyBinder.bindExpression(syntax.parseExpression()),
                                function.resultType(),
                                "the result"));
    }

    private void refuseQuantifier(SqlCall call) {
        if (call.getFunctionQuantifier() != null) {
            throw context.createUnsupportedError(call, "DISTINCT and ALL apply only to aggregates; remove the keyword");
        }
    }

    private Expression bindOrdinaryCall(SqlCall call) {
        refuseQuantifier(call);
        if (SqlNodes.getFunctionName(call).equals("CARDINALITY") && call.operandCount() == 1) {
            return ArrayBinder.resolveLength(context, scope, call.operand(0));
        }
        if (SqlNodes.getFunctionName(call).equals("TRY_CAST")) {
            return bindTryCast(call);
        }
        BitOperators.Operation operation = BitOperators.findOperation(call);
        if (operation != null) {
            return ScalarFunctions.buildCall(
                    new Arguments(operation.function(), bindExpressions(operation.operands())));
        }
        boolean takesUnit = Set.of("TIMESTAMPADD", "TIMESTAMPDIFF").contains(SqlNodes.getFunctionName(call));
        List<Expression> operands = new ArrayList<>();
        for (SqlNode operand : call.getOperandList()) {
            operands.add(
                    switch (operand) {
                        case SqlIntervalQualifier unit ->
                            Literals.ofString(Objects.requireNonNullElse(
                                    unit.timeFrameName, unit.getUnit().name()));
                        case SqlIdentifier unit
                        when takesUnit && operands.isEmpty() -> Literals.ofString(unit.toString());
                        default -> bindExpression(operand);
                    });
        }
        return Operators.buildCall(call, operands);
    }

    private Expression bindIn(SqlCall call) {
        if (!(call.operand(1) instanceof SqlNodeList candidates)) {
            return Optional.ofNullable(context.findSubqueryValue(call))
                    .orElseThrow(() -> createSubqueryError(call.operand(1)));
        }
        return Conditions.buildIn(bindExpression(call.operand(0)), bindExpressions(candidates));
    }

    private QueryException createSubqueryError(SqlNode node) {
        return context.createUnsupportedError(
                node,
                "a subquery is supported only in FROM, and in WHERE as EXISTS or IN of a reference table; use JOIN");
    }

    private Expression bindCase(SqlCase call) {
        List<Expression> conditions = bindExpressions(call.getWhenOperands());
        List<Expression> results = bindExpressions(call.getThenOperands());
        SqlNode otherwise = call.getElseOperand();
        results.add(otherwise == null ? Literals.NULL : bindExpression(otherwise));
        return Conditions.buildCase(conditions, results);
    }

    private Expression bindCast(SqlCall call) {
        SqlDataTypeSpec typeName = call.operand(1);
        return buildCast(bindExpression(call.operand(0)), typeName.getTypeName());
    }

    /** Only a plain cast can fail, and only its own failure becomes NULL. */
    private Expression bindTryCast(SqlCall call) {
        if (call.operandCount() != 2 || !(call.operand(1) instanceof SqlIdentifier typeName)) {
            throw context.createError(call, SqlState.SYNTAX_ERROR, "syntax error; expected TRY_CAST(value AS type)");
        }
        Expression value = bindExpression(call.operand(0));
        Expression cast = buildCast(value, typeName);
        return cast.equals(new Call(ScalarFunction.CAST, List.of(value), cast.type()))
                ? new Call(ScalarFunction.TRY_CAST, List.of(value), cast.type())
                : cast;
    }

    private static Expression buildCast(Expression value, SqlIdentifier typeName) {
        return switch (TypeParser.readCastTarget(new TokenCursor(typeName.names.getFirst(), 0))) {
            case CastTarget.Complete(SqlType type) -> Coercions.castExplicitly(value, type);
            case CastTarget.UnconstrainedDecimal _ -> Coercions.castToExactDecimal(value);
            case CastTarget.BoundedVarchar(int length) ->
                ScalarFunctions.buildCall(new Arguments(
                        "LEFT", List.of(Coercions.castExplicitly(value, SqlType.VARCHAR), Literals.ofInt(length))));
        };
    }

    private Expression bindTrim(SqlCall call) {
        SqlLiteral side = call.operand(0);
        String function = switch (side.getValueAs(SqlTrimFunction.Flag.class)) {
            case LEADING -> "LTRIM";
            case TRAILING -> "RTRIM";
            case BOTH -> "BTRIM";
        };
        return ScalarFunctions.buildCall(
                new Arguments(function, List.of(bindExpression(call.operand(2)), bindExpression(call.operand(1)))));
    }
}
