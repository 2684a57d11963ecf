package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ReferenceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Binds {@code EXISTS} and {@code IN (SELECT ...)} on reference tables. Each becomes a join that precedes the WHERE clause. */
final class TableSubqueries {
    private final BindingContext context;

    /** Returns new columns for a FROM item, or null unless it is a reference table. */
    private final Function<SqlNode, @Nullable TableColumns> tableResolver;

    private Relation input;

    record TableColumns(ReferenceTable table, NameScope scope) {}

    /** A part of a WHERE clause. It is {@code positive} if only AND and OR enclose it, so that NULL and FALSE have one effect. */
    private record Operand(@Nullable SqlNode node, boolean positive) {}

    /** A subquery with its WHERE clause added to {@code join}. */
    private record Subquery(JoinBinder join, List<Expression> items) {}

    private TableSubqueries(
            BindingContext context, Relation input, Function<SqlNode, @Nullable TableColumns> tableResolver) {
        this.context = context;
        this.input = input;
        this.tableResolver = tableResolver;
    }

    /** Returns {@code input} with the joins for {@code where}, and records the value of each predicate in {@code context}. */
    static Relation joinTables(
            BindingContext context,
            @Nullable SqlNode where,
            Relation input,
            Function<SqlNode, @Nullable TableColumns> tableResolver) {
        TableSubqueries subqueries = new TableSubqueries(context, input, tableResolver);
        for (Operand predicate : listPredicates(where)) {
            SqlCall call = (SqlCall) Objects.requireNonNull(predicate.node());
            context.recordSubquery(
                    call, context.locateErrors(call, () -> subqueries.bindPredicate(call, predicate.positive())));
        }
        return subqueries.input;
    }

    static boolean containsPredicate(SqlNode condition) {
        return !listPredicates(condition).isEmpty();
    }

    /** Does not recurse, because a chain of operators may be long. */
    private static List<Operand> listPredicates(@Nullable SqlNode where) {
        List<Operand> predicates = new ArrayList<>();
        List<Operand> pending = new ArrayList<>(List.of(new Operand(where, true)));
        while (!pending.isEmpty()) {
            Operand operand = pending.removeLast();
            switch (operand.node()) {
                case SqlCall call when call.isA(SqlKind.QUERY) -> {}
                case SqlCall call when isPredicate(call) -> predicates.add(operand);
                case SqlCall call -> {
                    boolean positive =
                            operand.positive() && (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR);
                    call.getOperandList().reversed().forEach(child -> pending.add(new Operand(child, positive)));
                }
                case SqlNodeList list -> list.reversed().forEach(child -> pending.add(new Operand(child, false)));
                case null, default -> {}
            }
        }
        return predicates;
    }

    private static boolean isPredicate(SqlCall call) {
        return call.getKind() == SqlKind.EXISTS
                || ((call.getKind() == SqlKind.IN || call.getKind() == SqlKind.NOT_IN)
                        && !(call.operand(1) instanceof SqlNodeList));
    }

    /** Returns the value of EXISTS or of IN, also for NOT IN. */
    private Expression bindPredicate(SqlCall call, boolean positive) {
        SqlNode query = call.getOperandList().getLast();
        Subquery subquery = bindSubquery(query);
        if (call.getKind() == SqlKind.EXISTS) {
            return addJoin(subquery, query);
        }
        if (subquery.items().size() != 1) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "the subquery has %d columns; select one"
                            .formatted(subquery.items().size()));
        }
        Expression value = new ExpressionBinder(context, input.scope()).bindExpression(call.operand(0));
        subquery.join().addEquality(value, subquery.items().getFirst());
        Expression matched = addJoin(subquery, query);
        if (positive && call.getKind() == SqlKind.IN) {
            return matched;
        }
        if (context.isNullable(subquery.items().getFirst())) {
            throw context.createUnsupportedError(
                    query,
                    "one NULL in this subquery would make NOT IN true for no row; use NOT EXISTS, or select a NOT NULL column");
        }
        if (!context.isNullable(value)) {
            return matched;
        }
        // NULL IN (...) is FALSE if the subquery is empty, and otherwise NULL.
        Subquery unknown = bindSubquery(query);
        unknown.join().addCondition(Conditions.buildIsNull(value));
        return Conditions.buildCase(
                List.of(addJoin(unknown, query)), List.of(new Literal(null, SqlType.BOOLEAN), matched));
    }

    private Expression addJoin(Subquery subquery, SqlNode query) {
        context.countScan(query);
        JoinBinder.Existence existence = subquery.join().bindExistence(query);
        input = existence.input();
        return existence.value();
    }

    private Subquery bindSubquery(SqlNode query) {
        if (!(query instanceof SqlSelect select
                && select.getFrom() != null
                && select.getGroup() == null
                && select.getHaving() == null
                && select.getQualify() == null
                && context.resolveDistinctOn(select, List.of()) == null
                && tableResolver.apply(select.getFrom())
                        instanceof TableColumns(ReferenceTable table, NameScope own))) {
            throw context.createUnsupportedError(
                    query,
                    "this subquery must be SELECT ... FROM one reference table, with at most a WHERE clause; use a join");
        }
        NameScope scope = own.appendFields(listVisibleFields(own));
        List<Expression> items = new ArrayList<>();
        for (SqlNode item : select.getSelectList()) {
            if (item instanceof SqlIdentifier star
                    && star.isStar()
                    && !own.findFields(star).isEmpty()) {
                own.findFields(star).forEach(field -> items.add(field.expression()));
            } else {
                items.add(new ExpressionBinder(context, scope).bindExpression(SqlNodes.unwrapCall(item, SqlKind.AS)));
            }
        }
        JoinBinder join = new JoinBinder(context, input, table, own);
        if (select.getWhere() != null) {
            join.addConjuncts(select.getWhere(), scope);
        }
        return new Subquery(join, items);
    }

    /** Returns the outer fields as a subquery sees them, whose {@code own} names prevail. */
    private List<NameScope.Field> listVisibleFields(NameScope own) {
        return input.scope().fields().stream()
                .filter(outer -> !outer.table().equals(own.fields().getFirst().table()))
                .map(outer -> new NameScope.Field(
                        outer.table(),
                        outer.name(),
                        outer.expression(),
                        outer.hidden()
                                || own.fields().stream()
                                        .anyMatch(field -> field.name().equals(outer.name()))))
                .toList();
    }
}
