package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.table.ReferenceTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds the condition of a join to a reference table, which must determine that table's primary key. */
final class JoinBinder {
    private final BindingContext context;
    private final SqlJoin join;
    private final Relation input;
    private final ReferenceTable table;
    private final NameScope tableScope;
    private final Set<ColumnReference> tableColumns;
    private final List<Expression> keyColumns;
    private final Map<Expression, Expression> keysByColumn = new HashMap<>();
    private final List<Expression> residuals = new ArrayList<>();

    /** Creates a binder whose {@code tableScope} has one new column for each column of {@code table}. */
    JoinBinder(BindingContext context, SqlJoin join, Relation input, ReferenceTable table, NameScope tableScope) {
        this.context = context;
        this.join = join;
        this.input = input;
        this.table = table;
        this.tableScope = tableScope;
        tableColumns = tableScope.collectColumns();
        keyColumns = table.primaryKeyIndexes().stream()
                .map(index -> tableScope.fields().get(index).expression())
                .toList();
    }

    Relation bindJoin() {
        SqlNode condition = join.getCondition();
        boolean outer = join.getJoinType() == JoinType.LEFT;
        if (condition == null || join.isNatural() || (!outer && join.getJoinType() != JoinType.INNER)) {
            throw context.createUnsupportedError(
                    join.getRight(), "this kind of join is not supported; use JOIN or LEFT JOIN, with ON or USING");
        }
        NameScope scope = context.locateErrors(
                condition,
                () -> condition instanceof SqlNodeList names
                        ? bindUsing(input.scope(), tableScope, names, this::addEquality)
                        : bindOn(condition));
        if (keysByColumn.size() < keyColumns.size()) {
            String key = table.primaryKeyIndexes().stream()
                    .map(table.columns()::get)
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", "));
            throw context.createUnsupportedError(
                    condition,
                    "the join must look up the primary key of \"%s\"; equate each of (%s) to a value of its type"
                            .formatted(table.name(), key));
        }
        List<Expression> keys = keyColumns.stream().map(keysByColumn::get).toList();
        Stream.concat(keys.stream(), residuals.stream())
                .forEach(expression -> context.requireComputable(condition, expression));
        List<String> columnNames =
                tableColumns.stream().map(ColumnReference::name).toList();
        Relation joined = input.withNode(new LookupJoinNode(input.node(), table, keys, columnNames, outer))
                .withScope(scope);
        return applyResiduals(joined, residuals, outer, tableColumns);
    }

    private NameScope bindOn(SqlNode condition) {
        NameScope scope = input.scope().appendFields(tableScope.fields());
        ExpressionBinder binder = new ExpressionBinder(context, scope);
        for (SqlNode conjunct : SqlNodes.flattenCalls(condition, SqlKind.AND)) {
            if (conjunct instanceof SqlCall call && call.getKind() == SqlKind.EQUALS) {
                addEquality(binder.bindExpression(call.operand(0)), binder.bindExpression(call.operand(1)));
            } else {
                residuals.add(binder.bindCondition(conjunct));
            }
        }
        return scope;
    }

    /** Returns a scope in which the USING columns come first, and their copies on the right are hidden. */
    static NameScope bindUsing(
            NameScope leftScope,
            NameScope rightScope,
            SqlNodeList names,
            BiConsumer<Expression, Expression> equalityConsumer) {
        List<NameScope.Field> common = new ArrayList<>();
        List<NameScope.Field> others =
                new ArrayList<>(leftScope.appendFields(rightScope.fields()).fields());
        for (SqlNode name : names) {
            NameScope.Field left = leftScope.resolveField((SqlIdentifier) name);
            NameScope.Field right = rightScope.resolveField((SqlIdentifier) name);
            if (others.remove(left)) {
                equalityConsumer.accept(left.expression(), right.expression());
                common.add(left);
                others.set(
                        others.indexOf(right),
                        new NameScope.Field(right.table(), right.name(), right.expression(), true));
            }
        }
        return new NameScope(common).appendFields(others);
    }

    private void addEquality(Expression left, Expression right) {
        Expression equality = Conditions.buildComparison(ScalarFunction.EQUAL, left, right);
        if (!tryAddKey(left, right) && !tryAddKey(right, left)) {
            residuals.add(equality);
        }
    }

    private boolean tryAddKey(Expression column, Expression value) {
        if (!keyColumns.contains(column) || !Collections.disjoint(tableColumns, Expressions.collectColumns(value))) {
            return false;
        }
        Expression key = tryConvertKey(value, column.type());
        return key != null && keysByColumn.putIfAbsent(column, key) == null;
    }

    /**
     * Converts {@code value} to the {@code type} of a key column. An exact number that the type cannot represent becomes
     * NULL, which matches no key. Returns null for any other conversion that could round or fail.
     */
    private static @Nullable Expression tryConvertKey(Expression value, SqlType type) {
        if (value instanceof Literal literal) {
            return Literals.tryConvert(literal, type);
        }
        if (TypeRules.canWiden(value.type(), type)) {
            return Coercions.convertValue(value, type);
        }
        if (!TypeRules.isNumeric(type) || value.type().kind() == TypeKind.DOUBLE) {
            return null;
        }
        Expression converted = Coercions.convertValue(value, type);
        List<Expression> conditions = new ArrayList<>(List.of(buildRangeCheck(value, type)));
        if (value.type().scale() > type.scale()) {
            conditions.add(Conditions.buildComparison(ScalarFunction.EQUAL, converted, value));
        }
        return Conditions.buildGuard(Conditions.buildConnective(ScalarFunction.AND, conditions), converted);
    }

    private static Expression buildRangeCheck(Expression value, SqlType type) {
        BigDecimal maximum = switch (type.kind()) {
            case INT -> BigDecimal.valueOf(Integer.MAX_VALUE);
            case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
            default ->
                BigDecimal.TEN.pow(type.precision()).subtract(BigDecimal.ONE).movePointLeft(type.scale());
        };
        BigDecimal minimum = type.isInteger() ? maximum.add(BigDecimal.ONE).negate() : maximum.negate();
        return Conditions.buildBetween(value, Literal.of(minimum, type), Literal.of(maximum, type));
    }

    /** If {@code outer}, a row must match at most once, so that a failed residual only makes {@code rightColumns} NULL. */
    static Relation applyResiduals(
            Relation joined, List<Expression> residuals, boolean outer, Set<ColumnReference> rightColumns) {
        if (residuals.isEmpty()) {
            return joined;
        }
        Expression residual = Expressions.combineConjuncts(residuals);
        if (!outer) {
            return joined.withFilter(residual);
        }
        return joined.withScope(new NameScope(joined.scope().fields().stream()
                .map(field -> Collections.disjoint(rightColumns, Expressions.collectColumns(field.expression()))
                        ? field
                        : new NameScope.Field(
                                field.table(),
                                field.name(),
                                Conditions.buildGuard(residual, field.expression()),
                                field.hidden()))
                .toList()));
    }
}
