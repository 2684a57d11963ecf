package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.StreamJoinNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds the condition of a join of two streams, which it divides into keys, time bounds, filters of one input and a rest. */
final class StreamJoinBinder {
    private final BindingContext context;
    private final SqlJoin join;
    private final boolean asOf;
    private final boolean outer;

    private final TimeBounds bounds;
    private final List<Expression> leftKeys = new ArrayList<>();
    private final List<Expression> rightKeys = new ArrayList<>();
    private final List<Expression> residuals = new ArrayList<>();
    private final List<SqlNode> tolerances = new ArrayList<>();
    private final Input left;
    private final Input right;
    private final @Nullable FullJoin fullJoin;

    /** The window table function of the left input of an ASOF join, which applies to the results. */
    private final @Nullable WindowColumns pendingWindow;

    /** An input as it was bound, and as the condition sees it. */
    private record Input(Relation source, Relation renamed) {
        NameScope scope() {
            return renamed.scope();
        }

        boolean determinesValue(Expression expression) {
            Set<ColumnReference> read = Expressions.collectColumns(expression);
            return !read.isEmpty() && scope().collectColumns().containsAll(read);
        }

        boolean affectsValue(Expression expression) {
            return !Collections.disjoint(scope().collectColumns(), Expressions.collectColumns(expression));
        }

        String describeTime() {
            return scope().findName(renamed.eventTime()).orElse(renamed.window() == null ? "event_time" : "window_end");
        }
    }

    private StreamJoinBinder(BindingContext context, SqlJoin join, Relation leftInput, Supplier<Relation> rightBinder) {
        this.context = context;
        this.join = join;
        asOf = context.isAsOfJoin(join);
        boolean full = join.getJoinType() == JoinType.FULL;
        outer = full || join.getJoinType() == JoinType.LEFT;
        WindowColumns window = leftInput.window();
        pendingWindow = asOf && window != null && !window.grouped() && !window.isSession() ? window : null;
        left = prepareInput(join.getLeft(), pendingWindow == null ? leftInput : leftInput.withWindow(null), full);
        right = prepareInput(join.getRight(), rightBinder.get(), outer);
        bounds = new TimeBounds(
                left.renamed(), pendingWindow == null ? 0 : pendingWindow.inputLagNanos(), right.renamed());
        if (full && !FullJoin.hasEqualWindows(left.renamed(), right.renamed())) {
            throw createFullJoinError();
        }
        fullJoin = full
                ? new FullJoin(
                        context,
                        Objects.requireNonNull(left.renamed().window()),
                        Objects.requireNonNull(right.renamed().window()))
                : null;
    }

    /** An inner join whose own condition does not bound the times also takes bounds, keys and filters from {@code where}. */
    static Relation bindJoin(
            BindingContext context,
            SqlJoin join,
            Relation left,
            Supplier<Relation> rightBinder,
            @Nullable SqlNode where) {
        if (join.isNatural()
                || !Set.of(JoinType.INNER, JoinType.LEFT, JoinType.FULL, JoinType.COMMA, JoinType.CROSS)
                        .contains(join.getJoinType())) {
            throw context.createUnsupportedError(
                    join.getRight(), "this kind of join is not supported; use JOIN or LEFT JOIN, with ON or USING");
        }
        StreamJoinBinder binder = new StreamJoinBinder(context, join, left, rightBinder);
        return context.locateErrors(
                Objects.requireNonNullElse(join.getCondition(), join.getRight()), () -> binder.bindConditions(where));
    }

    private QueryException createFullJoinError() {
        return context.createUnsupportedError(
                join.getRight(),
                "a FULL JOIN needs equal TUMBLE, HOP or CUMULATE windows on both sides, and must equate their window_end; otherwise use JOIN or LEFT JOIN");
    }

    /** A USING column of a FULL JOIN belongs to neither input, so each keeps its own copy under its qualified name. */
    private NameScope mergeUsingColumns(FullJoin full, SqlNodeList names) {
        List<NameScope.Field> merged = new ArrayList<>();
        List<NameScope.Field> others = new ArrayList<>(
                left.scope().appendFields(right.scope().fields()).fields());
        for (SqlNode name : names) {
            NameScope.Field leftField = left.scope().resolveField((SqlIdentifier) name);
            NameScope.Field rightField = right.scope().resolveField((SqlIdentifier) name);
            if (others.contains(leftField)) {
                merged.add(new NameScope.Field(
                        "", leftField.name(), full.mergeColumns(leftField.expression(), rightField.expression())));
            }
            others.replaceAll(field -> field.equals(leftField) || field.equals(rightField)
                    ? new NameScope.Field(field.table(), field.name(), field.expression(), true)
                    : field);
        }
        return new NameScope(merged).appendFields(others);
    }

    private Input prepareInput(SqlNode node, Relation input, boolean nullable) {
        if (input.isStored()) {
            throw context.createUnsupportedError(
                    join.getRight(),
                    "a join reads two streams, or names a reference table on its right side; write FROM stream JOIN reference_table");
        }

        if (context.hasInexactTime(input)) {
            throw context.createUnsupportedError(
                    node,
                    "the branches of this UNION ALL have different windows; join each branch, and unite the results");
        }
        return new Input(
                input,
                InputProjection.renameColumns(context, collectWindowRows(input, List.of()), nullable, pendingWindow));
    }

    /** Makes the rows of a window table function window results, which the tasks of {@code keys} hold until the window ends. */
    private Relation collectWindowRows(Relation input, List<Expression> keys) {
        WindowColumns window = input.window();
        if (window == null || window.grouped()) {
            return input;
        }
        List<Expression> sourceKeys = keys.stream()
                .filter(key -> Expressions.collectColumns(key).stream().noneMatch(window::isWindowColumn))
                .toList();
        return input.rankWithinWindows(
                context,
                RankFunction.ROW_NUMBER,
                sourceKeys,
                List.of(),
                context.createColumn("row_number", SqlType.BIGINT, false));
    }

    private Relation bindConditions(@Nullable SqlNode where) {
        NameScope scope = left.scope().appendFields(right.scope().fields());
        if (join.getCondition() instanceof SqlNodeList names) {
            scope = JoinBinder.bindUsing(left.scope(), right.scope(), names, this::addUsingColumn);
            scope = fullJoin == null ? scope : mergeUsingColumns(fullJoin, names);
        } else if (join.getCondition() != null) {
            bindOn(join.getCondition(), new ExpressionBinder(context, scope));
        }
        if (where != null && !asOf && !outer && !bounds.isSufficient(false)) {
            bindWhere(where, new ExpressionBinder(context, scope));
        }
        return buildRelation(scope, bindRange());
    }

    /** As in DuckDB and ClickHouse, the time in the USING clause of an ASOF join is an upper bound. */
    private void addUsingColumn(Expression leftColumn, Expression rightColumn) {
        boolean isBound = asOf
                && bounds.tryAddBound(
                        Conditions.buildComparison(ScalarFunction.GREATER_OR_EQUAL, leftColumn, rightColumn));
        if (!isBound) {
            addCondition(Conditions.buildComparison(ScalarFunction.EQUAL, leftColumn, rightColumn));
        }
    }

    private void bindOn(SqlNode condition, ExpressionBinder binder) {
        for (SqlNode conjunct : SqlNodes.flattenCalls(condition, SqlKind.AND)) {
            if (SqlNodes.unwrapCall(conjunct, SqlKind.EQUALS) instanceof SqlIdentifier name
                    && name.names.contains(DialectRewriter.TOLERANCE_NAME)) {
                tolerances.add(((SqlCall) conjunct).operand(1));
            } else {
                addCondition(binder.bindCondition(conjunct));
            }
        }
    }

    /** The whole clause is applied after the join in any case. */
    private void bindWhere(SqlNode where, ExpressionBinder binder) {
        for (SqlNode conjunct : SqlNodes.flattenCalls(where, SqlKind.AND)) {
            if (TableSubqueries.containsPredicate(conjunct)) {
                continue;
            }
            try {
                for (Expression term : Expressions.splitConjuncts(binder.bindCondition(conjunct))) {
                    if (!tryAddBoundOrKey(term)
                            && (left.determinesValue(term) || right.determinesValue(term))
                            && !Expressions.canFail(term, Set.of())) {
                        residuals.add(term);
                    }
                }
            } catch (QueryException error) {
                // The column may be one of a later table in FROM.
                if (error.getState() != SqlState.UNDEFINED_COLUMN) {
                    throw error;
                }
            }
        }
    }

    private void addCondition(Expression condition) {
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (!tryAddBoundOrKey(conjunct)) {
                residuals.add(conjunct);
            }
        }
    }

    private boolean tryAddBoundOrKey(Expression conjunct) {
        return bounds.tryAddBound(conjunct)
                || (conjunct instanceof Call call
                        && call.function() == ScalarFunction.EQUAL
                        && (tryAddKey(call.arguments())
                                || tryAddKey(call.arguments().reversed())));
    }

    private boolean tryAddKey(List<Expression> operands) {
        WindowColumns window = left.renamed().window();
        if (!left.determinesValue(operands.getFirst())
                || !right.determinesValue(operands.getLast())
                || (window != null && window.isWindowColumn(operands.getFirst()))) {
            return false;
        }
        SqlType type = Coercions.deriveCommonType(operands);
        leftKeys.add(convertKey(operands.getFirst(), type));
        rightKeys.add(convertKey(operands.getLast(), type));
        return true;
    }

    /** A value that does not fit the common {@code type} equals none of the other input, so it becomes NULL. */
    private static Expression convertKey(Expression key, SqlType type) {
        return TypeRules.canWiden(key.type(), type)
                ? Coercions.convertValue(key, type)
                : new Call(ScalarFunction.TRY_CAST, List.of(key), type);
    }

    private JoinRange bindRange() {
        if (fullJoin != null
                && (!bounds.isSufficient(false)
                        || bounds.toRange(false).lowerNanos() != 0
                        || bounds.toRange(false).upperNanos() != 0)) {
            throw createFullJoinError();
        }
        boolean requiresBounds = asOf || outer || leftKeys.isEmpty();
        if (requiresBounds && !bounds.isSufficient(asOf)) {
            String message = asOf
                    ? "an ASOF JOIN must compare the event times of its inputs l and r; add l.%1$s >= r.%2$s"
                    : "a LEFT JOIN of streams l and r, or a join without equal keys, must bound their event times; add r.%2$s BETWEEN l.%1$s AND l.%1$s + INTERVAL '5' SECOND,"
                            + " equate their window_end, use ASOF JOIN, or join a reference table";
            throw context.createUnsupportedError(
                    join.getRight(), message.formatted(left.describeTime(), right.describeTime()));
        }
        for (SqlNode tolerance : tolerances) {
            bounds.addTolerance(new ExpressionBinder(context, NameScope.EMPTY)
                    .bindExpression(
                            tolerance, interval -> WindowTableBinder.requireLength(interval, "the tolerance", 0)));
        }
        JoinRange range = bounds.toRange(asOf);
        if (range.lowerNanos() > range.upperNanos()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "no event times satisfy this join; put the lower bound before the upper one");
        }
        return range;
    }

    private Relation buildRelation(NameScope scope, JoinRange range) {
        LogicalNode rightRows = buildInput(right, rightKeys, fullJoin == null ? takeFilters(right) : List.of());
        LogicalNode leftRows = buildInput(left, leftKeys, outer ? List.of() : takeFilters(left));
        if (asOf && residuals.stream().anyMatch(right::affectsValue)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an ASOF JOIN compares its inputs only by equal keys and by their event times; move other conditions to WHERE, which tests the last match alone");
        }
        Expression residual = Expressions.combineConjuncts(residuals);
        var node = new StreamJoinNode(
                leftRows,
                rightRows,
                List.copyOf(leftKeys),
                List.copyOf(rightKeys),
                range,
                outer && !asOf ? residual : Literals.TRUE,
                outer);
        if (fullJoin != null) {
            return fullJoin.buildRelation(node, scope);
        }
        Relation joined = deriveEventTime(range).withNode(node).withScope(scope);
        return outer && !asOf
                ? joined
                : JoinBinder.applyResiduals(
                        joined, residuals, outer, right.scope().collectColumns());
    }

    /** Removes and returns the residual conditions that read only {@code input}. */
    private List<Expression> takeFilters(Input input) {
        List<Expression> filters =
                residuals.stream().filter(input::determinesValue).toList();
        residuals.removeAll(filters);
        return filters;
    }

    private LogicalNode buildInput(Input input, List<Expression> keys, List<Expression> filters) {
        ProjectNode renaming = (ProjectNode) input.renamed().node();
        List<Expression> sourceKeys = Expressions.substituteAll(
                keys,
                renaming.columns().stream()
                        .collect(Collectors.toMap(NamedExpression::toReference, NamedExpression::expression)));
        LogicalNode rows = renaming.withInputs(
                List.of(collectWindowRows(input.source(), sourceKeys).node()));
        return filters.isEmpty() ? rows : new FilterNode(rows, Expressions.combineConjuncts(filters));
    }

    /** Returns a relation that has the event time and the window of the results. */
    private Relation deriveEventTime(JoinRange range) {
        if (range.upperNanos() <= 0) {
            return pendingWindow == null ? left.renamed() : left.renamed().withWindow(pendingWindow);
        }
        if (pendingWindow != null) {
            throw context.createUnsupportedError(
                    join.getLeft(),
                    "this join holds its left rows; name it in WITH, and apply the window to that name");
        }
        if (!asOf && !outer && range.lowerNanos() >= 0) {
            return right.renamed();
        }
        Expression leftTime = TimeBounds.buildRowTime(left.renamed());
        Expression time = asOf || outer
                ? Arithmetic.applyInterval(ScalarFunction.ADD, leftTime, range.upperNanos())
                : Conditions.buildExtreme(
                        ScalarFunction.GREATEST, List.of(leftTime, TimeBounds.buildRowTime(right.renamed())));
        return new Relation(left.renamed().node(), left.scope(), time, null);
    }
}
