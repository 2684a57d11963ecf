package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TableJoinNode.Kind;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds a condition on a reference table. That is a lookup if it determines the table's primary key, and otherwise a search. */
final class JoinBinder {
    private final BindingContext context;
    private final Relation input;
    private final ReferenceTable table;
    private final NameScope tableScope;
    private final List<Expression> columns;
    private final Set<ColumnReference> tableColumns;
    private final List<Term> terms = new ArrayList<>();
    private final Map<Expression, Expression> keysByColumn = new HashMap<>();
    private final List<Expression> residuals = new ArrayList<>();

    /** A conjunct of the condition. An equality has its {@code operands} before their conversion to one type. */
    private record Term(Expression condition, List<Expression> operands) {}

    /** {@code input} with the {@code value} of EXISTS among the columns of its node. */
    record Existence(Relation input, Expression value) {}

    /** Creates a binder whose {@code tableScope} has one new column for each column of {@code table}. */
    JoinBinder(BindingContext context, Relation input, ReferenceTable table, NameScope tableScope) {
        this.context = context;
        this.input = input;
        this.table = table;
        this.tableScope = tableScope;
        columns = tableScope.fields().stream().map(NameScope.Field::expression).toList();
        tableColumns = tableScope.collectColumns();
    }

    Relation bindJoin(SqlJoin join) {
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
                        : addConjuncts(condition, input.scope().appendFields(tableScope.fields())));
        if (!determinesPrimaryKey(condition)) {
            return input.withNode(buildSearch(condition, outer ? Kind.LEFT : Kind.INNER))
                    .withScope(scope);
        }
        return applyResiduals(input.withNode(buildLookup(outer)).withScope(scope), residuals, outer, tableColumns);
    }

    /** Tests whether a row of the table satisfies the terms that have been added. Errors get the position of {@code subquery}. */
    Existence bindExistence(SqlNode subquery) {
        if (!determinesPrimaryKey(subquery)) {
            TableJoinNode search = buildSearch(subquery, Kind.EXISTS);
            return new Existence(input.withNode(search), search.getMatchedColumn());
        }
        List<Expression> conditions = new ArrayList<>(List.of(Conditions.buildNot(
                Conditions.buildIsNull(columns.get(table.primaryKeyIndexes().getFirst())))));
        if (!residuals.isEmpty()) {
            conditions.add(Conditions.buildIsTrue(Expressions.combineConjuncts(residuals)));
        }
        return new Existence(
                input.withNode(buildLookup(true)), Conditions.buildConnective(ScalarFunction.AND, conditions));
    }

    /** Adds the terms of {@code condition}, and returns {@code scope}, in which it is bound. */
    NameScope addConjuncts(SqlNode condition, NameScope scope) {
        ExpressionBinder binder = new ExpressionBinder(context, scope);
        for (SqlNode conjunct : SqlNodes.flattenCalls(condition, SqlKind.AND)) {
            if (conjunct instanceof SqlCall call && call.getKind() == SqlKind.EQUALS) {
                addEquality(binder.bindExpression(call.operand(0)), binder.bindExpression(call.operand(1)));
            } else {
                addCondition(binder.bindCondition(conjunct));
            }
        }
        return scope;
    }

    void addCondition(Expression condition) {
        terms.add(new Term(condition, List.of()));
    }

    void addEquality(Expression left, Expression right) {
        terms.add(new Term(Conditions.buildComparison(ScalarFunction.EQUAL, left, right), List.of(left, right)));
    }

    /** Divides the terms into keys and residuals. Only the primary key has keys, unless the terms do not determine it. */
    private boolean determinesPrimaryKey(SqlNode condition) {
        List<Expression> primaryKey =
                table.primaryKeyIndexes().stream().map(columns::get).toList();
        divideTerms(primaryKey);
        boolean isDetermined = keysByColumn.size() == primaryKey.size();
        if (!isDetermined) {
            divideTerms(columns);
        }
        Stream.concat(keysByColumn.values().stream(), residuals.stream())
                .forEach(expression -> context.requireComputable(condition, expression));
        return isDetermined;
    }

    private void divideTerms(List<Expression> keyColumns) {
        keysByColumn.clear();
        residuals.clear();
        for (Term term : terms) {
            List<Expression> operands = term.operands();
            if (operands.isEmpty()
                    || !(tryAddKey(keyColumns, operands.getFirst(), operands.getLast())
                            || tryAddKey(keyColumns, operands.getLast(), operands.getFirst()))) {
                residuals.add(term.condition());
            }
        }
    }

    private LookupJoinNode buildLookup(boolean outer) {
        return new LookupJoinNode(input.node(), table, listKeys(table.primaryKeyIndexes()), listColumnNames(), outer);
    }

    private TableJoinNode buildSearch(SqlNode condition, Kind kind) {
        if (input.isStored()) {
            String key = table.primaryKeyIndexes().stream()
                    .map(table.columns()::get)
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", "));
            throw context.createUnsupportedError(
                    condition,
                    "stored rows must look up the primary key of \"%s\" here; equate each of (%s) to a value of its type"
                            .formatted(table.name(), key));
        }
        List<Integer> keyColumns = IntStream.range(0, columns.size())
                .filter(index -> keysByColumn.containsKey(columns.get(index)))
                .boxed()
                .toList();
        return new TableJoinNode(
                input.node(),
                table,
                keyColumns,
                listKeys(keyColumns),
                listColumnNames(),
                residuals.isEmpty() ? Literal.of(true, SqlType.BOOLEAN) : Expressions.combineConjuncts(residuals),
                kind,
                context.createColumn("matched", SqlType.BOOLEAN, false).name());
    }

    private List<Expression> listKeys(List<Integer> columnIndexes) {
        return columnIndexes.stream().map(columns::get).map(keysByColumn::get).toList();
    }

    private List<String> listColumnNames() {
        return tableColumns.stream().map(ColumnReference::name).toList();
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

    private boolean tryAddKey(List<Expression> keyColumns, Expression column, Expression value) {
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
