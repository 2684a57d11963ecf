package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Binds the clauses of one SELECT over its bound FROM clause. */
final class SelectBinder {
    private static final int MAX_LIST_LENGTH = 1_000;

    private final BindingContext context;
    private final SqlSelect select;

    private final @Nullable Grouping grouping;
    private final @Nullable DistinctOn distinctOn;
    private Relation input;
    private ExpressionBinder inputBinder;
    private boolean bindsQualify;

    /** These refuse window columns without GROUP BY. They do not apply if the SELECT turns out to rank the rows of the windows. */
    private final List<Runnable> windowColumnChecks = new ArrayList<>();

    SelectBinder(BindingContext context, SqlSelect select, Relation from) {
        distinctOn = context.resolveDistinctOn(select, List.of());
        boolean isDistinct = select.isDistinct() || distinctOn != null;
        boolean canStoreRows = !from.isStored() && context.canStoreRows(from);
        if (isDistinct && !from.isStored() && !canStoreRows) {
            throw context.createUnsupportedError(
                    select, "SELECT DISTINCT would need unbounded state; use GROUP BY within a window");
        }
        this.context = context;
        this.select = select;
        inputBinder = new ExpressionBinder(context, from.scope());
        SqlNode where = select.getWhere();
        input = from.withFilter(
                where == null ? null : context.requireComputable(where, inputBinder.bindCondition(where)));
        SqlNodeList groupBy = select.getGroup();
        if (canStoreRows && (isDistinct || groupsWithoutWindow())) {
            input = context.getComputedTables().storeRows(input, ComputedTables.GROUPING_MESSAGE);
        }
        if (groupBy == null && input.isStored() && AggregateSyntax.isAggregation(select)) {
            groupBy = SqlNodeList.EMPTY;
        }
        if (groupBy != null && GroupingSets.hasExpansion(groupBy)) {
            input = separateColumns(groupBy);
            inputBinder = new ExpressionBinder(context, input.scope());
        }
        grouping = groupBy == null
                ? null
                : new Grouping(context, input, groupBy, GroupingSets.bindClause(context, groupBy, this::bindGroupTerm));
    }

    /** Creates a binder for {@link #bindChanges}. */
    SelectBinder(BindingContext context, SqlSelect select, Relation from, EmitClause clause) {
        this.context = context;
        this.select = select;
        distinctOn = context.resolveDistinctOn(select, List.of());
        SqlNodeList groupBy = Objects.requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY);
        if (from.isStored()) {
            throw clause.createUnsupportedError(
                    "EMIT CHANGES needs a stream; name a table with a WATERMARK first in FROM");
        }
        if (from.window() != null && !from.window().grouped()) {
            throw clause.createUnsupportedError(
                    "a window has one final result; for a bar in progress, select from the stream and GROUP BY FLOOR(time_column TO MINUTE)");
        }
        if (groupBy.isEmpty() && !AggregateSyntax.isAggregation(select)) {
            throw clause.createUnsupportedError(
                    "EMIT CHANGES needs an aggregation; add GROUP BY, or remove the clause");
        }
        if (select.isDistinct()
                || distinctOn != null
                || select.getQualify() != null
                || GroupingSets.hasExpansion(groupBy)) {
            throw clause.createUnsupportedError(
                    "a SELECT with EMIT CHANGES has no DISTINCT, QUALIFY, ROLLUP or CUBE; use one plain GROUP BY per query");
        }
        inputBinder = new ExpressionBinder(context, from.scope());
        input = from.withWindow(null);
        input = input.withFilter(select.getWhere() == null ? null : inputBinder.bindCondition(select.getWhere()));
        grouping = new Grouping(
                context, input, groupBy, GroupingSets.bindClause(context, groupBy, this::bindGroupTerm), clause);
    }

    Relation bindChanges(EmitClause clause) {
        ExpressionBinder groupBinder = inputBinder
                .withAggregates(this::bindAggregate)
                .withOverCalls(call -> {
                    throw context.createUnsupportedError(
                            call, "a SELECT with EMIT CHANGES has no OVER; compute it in a subquery");
                });
        for (SqlNode item : select.getSelectList()) {
            if (context.isSortTerm(item)) {
                throw context.createUnsupportedError(
                        item, "changes can be ordered only by their columns; select this value");
            }
        }
        NameScope result = bindSelectList(groupBinder);
        return Objects.requireNonNull(grouping)
                .buildChanges(clause, result, bindFilter(select.getHaving(), groupBinder));
    }

    /** Gives each field a column, because an omitted key is NULL while an equal expression of other keys is not. */
    private Relation separateColumns(SqlNode clause) {
        WindowColumns window = input.window();
        if (window == null || window.isSession() || window.fillCount() > 0) {
            throw context.createUnsupportedError(
                    clause,
                    "ROLLUP and CUBE need TUMBLE, HOP or CUMULATE without GAP_FILL; write each grouping as a SELECT");
        }
        return window.grouped()
                ? InputProjection.renameColumns(context, input, false, null)
                : InputProjection.renameColumns(context, input.withWindow(null), false, window)
                        .withWindow(window);
    }

    private boolean groupsWithoutWindow() {
        SqlNodeList groupBy = select.getGroup();
        WindowColumns window = input.window();
        if (groupBy == null) {
            return AggregateSyntax.isAggregation(select);
        }
        return window == null
                || GroupingSets.bindClause(context, groupBy, this::bindGroupTerm).listTerms().stream()
                        .noneMatch(window::identifiesWindow);
    }

    /** A name means an input column before it means an alias, and an integer is a 1-based index in the select list. */
    private Expression bindGroupTerm(SqlNode term) {
        SqlNodeList items = select.getSelectList();
        SqlNode resolved = term;
        if (term instanceof SqlNumericLiteral) {
            long ordinal = inputBinder.bindExpression(
                    term, value -> Literals.requireInteger(value, "the GROUP BY index", 1, items.size()));
            resolved = items.get((int) ordinal - 1);
        } else if (term instanceof SqlIdentifier name) {
            resolved = Objects.requireNonNullElse(findAliasedItem(name), term);
        }
        return inputBinder.bindExpression(SqlNodes.unwrapCall(resolved, SqlKind.AS));
    }

    /** Returns the expression of the first select item that is called {@code name}, unless an input column is. */
    private @Nullable SqlNode findAliasedItem(SqlIdentifier name) {
        return !input.scope().findFields(name).isEmpty()
                ? null
                : select.getSelectList().stream()
                        .filter(item -> deriveName(item, 0).equals(name.toString()))
                        .map(item -> SqlNodes.unwrapCall(item, SqlKind.AS))
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable SqlNode findSortItem(SqlIdentifier name) {
        SqlNode item = findAliasedItem(name);
        if (item != null) {
            OrderByBinder.checkAliasesAreUnique(context, name, select.getSelectList());
        }
        return item;
    }

    Relation bindSelect() {
        requireListLength(select.getWindowList().size(), "named windows");
        ExpressionBinder groupBinder = inputBinder
                .withAggregates(this::bindAggregate)
                .withAliases(name -> bindsQualify ? findAliasedItem(name) : null);
        OverBinder overBinder = new OverBinder(
                context,
                buildGroupedRelation(),
                node -> finishExpression(node, groupBinder.bindExpression(node)),
                select.getWindowList());
        ExpressionBinder resultBinder = groupBinder.withOverCalls(overBinder::bindOverCall);

        // Binding these clauses collects the calls, so it precedes building the nodes.
        NameScope result = bindSelectList(resultBinder);
        Expression having = bindFilter(select.getHaving(), groupBinder);
        bindsQualify = true;
        Expression qualify = bindFilter(select.getQualify(), resultBinder);
        bindsQualify = false;
        UnaryOperator<Relation> firstRows = distinctOn == null
                ? UnaryOperator.identity()
                : distinctOn.bindClause(context, term -> bindResultTerm(term, result, resultBinder));
        List<Expression> laterValues = new ArrayList<>(result.collectColumns());
        laterValues.add(Objects.requireNonNullElse(qualify, Literals.TRUE));
        Relation rows = overBinder
                .appendNodes(buildGroupedRelation().withFilter(having), laterValues)
                .withFilter(qualify)
                .withScope(result);
        windowColumnChecks.forEach(Runnable::run);
        return select.isDistinct() ? removeDuplicates(rows) : firstRows.apply(rows);
    }

    /** As in ORDER BY, a name means a result column before it means an input column, and an integer is a 1-based index. */
    private Expression bindResultTerm(SqlNode term, NameScope result, ExpressionBinder binder) {
        if (term instanceof SqlNumericLiteral) {
            long ordinal = binder.bindExpression(
                    term,
                    value -> Literals.requireInteger(
                            value, "the column index", 1, result.fields().size()));
            return result.fields().get((int) ordinal - 1).expression();
        }
        List<NameScope.Field> matches =
                term instanceof SqlIdentifier name && name.isSimple() ? result.findFields(name) : List.of();
        return matches.isEmpty()
                ? finishExpression(term, binder.bindExpression(term))
                : matches.getFirst().expression();
    }

    private Relation removeDuplicates(Relation rows) {
        List<NameScope.Field> fields = rows.scope().fields();
        Grouping byAllColumns = new Grouping(
                context,
                rows,
                select,
                GroupingSets.ofTerms(
                        fields.stream().map(NameScope.Field::expression).toList()));
        return byAllColumns
                .buildRelation()
                .withScope(new NameScope(fields.stream()
                        .map(field -> new NameScope.Field(
                                "", field.name(), byAllColumns.rewriteExpression(select, field.expression())))
                        .toList()));
    }

    private Relation buildGroupedRelation() {
        SqlNode having = select.getHaving();
        if (grouping == null && having != null) {
            throw Grouping.createUnwindowedError(context, having);
        }
        return grouping == null ? input : grouping.buildRelation();
    }

    private Expression bindAggregate(SqlCall call) {
        if (SqlNodes.getFunctionName(call).equals(Grouping.CARRY_FUNCTION)) {
            if (grouping == null
                    || !grouping.fillsGaps()
                    || call.operandCount() != 1
                    || call.getFunctionQuantifier() != null) {
                throw context.createUnsupportedError(
                        call,
                        "LOCF takes one aggregate of windows with GAP_FILL; add GAP_FILL => INTERVAL '1' HOUR to the window function");
            }
            return grouping.carryValue(finishExpression(
                    call, inputBinder.withAggregates(this::bindAggregate).bindExpression(call.<SqlNode>operand(0))));
        }
        if (grouping != null && SqlNodes.getFunctionName(call).equals(GroupingSets.GROUPING_FUNCTION)) {
            return grouping.bindOmissionMask(
                    call,
                    call.getOperandList().stream().map(this::bindGroupTerm).toList());
        }
        AggregateSyntax.of(call).resolveFunction();
        if (grouping == null) {
            throw Grouping.createUnwindowedError(context, call);
        }
        return grouping.bindAggregate(call);
    }

    private NameScope bindSelectList(ExpressionBinder binder) {
        List<NameScope.Field> fields = new ArrayList<>();
        for (SqlNode item : select.getSelectList()) {
            ExpressionBinder itemBinder = context.isSortTerm(item) ? binder.withAliases(this::findSortItem) : binder;
            for (NameScope.Field field : expandItem(item, fields.size(), itemBinder)) {
                fields.add(new NameScope.Field("", field.name(), finishExpression(item, field.expression())));
            }
            requireListLength(fields.size(), "columns");
        }
        return new NameScope(List.copyOf(fields));
    }

    private List<NameScope.Field> expandItem(SqlNode item, int index, ExpressionBinder binder) {
        if (!(item instanceof SqlIdentifier star && star.isStar())) {
            Expression expression = binder.bindExpression(SqlNodes.unwrapCall(item, SqlKind.AS));
            context.recordSelectItem(item, expression);
            return List.of(new NameScope.Field("", deriveName(item, index), expression));
        }
        List<NameScope.Field> fields = input.scope().findFields(star);
        if (fields.isEmpty()) {
            throw input.scope().createUndefinedError(star);
        }
        return fields;
    }

    private static String deriveName(SqlNode item, int index) {
        return switch (item) {
            case SqlIdentifier column -> column.names.getLast();
            case SqlCall call
            when call.getKind() == SqlKind.AS -> call.operand(1).toString();
            default -> "expr_" + index;
        };
    }

    private @Nullable Expression bindFilter(@Nullable SqlNode condition, ExpressionBinder binder) {
        return condition == null ? null : finishExpression(condition, binder.bindCondition(condition));
    }

    /** Expresses {@code expression} over the rows that GROUP BY produces, or over the input if there is none. */
    private Expression finishExpression(SqlNode node, Expression expression) {
        Expression value = context.locateErrors(node, () -> Coercions.requireStorable(expression));
        if (grouping != null) {
            return grouping.rewriteExpression(node, value);
        }
        // An outer query may group, rank or join by the bounds themselves.
        if (input.window() == null || !input.window().isWindowColumn(value)) {
            windowColumnChecks.add(() -> context.requireComputable(node, value));
        }
        return value;
    }

    private static void requireListLength(int length, String elements) {
        if (length > MAX_LIST_LENGTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "SELECT has more than %d %s; split the query".formatted(MAX_LIST_LENGTH, elements));
        }
    }
}
