package io.bullpen.sql.binder;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.UnionNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Builds a FULL JOIN of the results of equal windows, as a left join and the right rows that it leaves unmatched. */
final class FullJoin {
    private final BindingContext context;
    private final WindowColumns leftWindow;
    private final WindowColumns rightWindow;
    private final WindowColumns window;

    FullJoin(BindingContext context, WindowColumns leftWindow, WindowColumns rightWindow) {
        this.context = context;
        this.leftWindow = leftWindow;
        this.rightWindow = rightWindow;
        window = leftWindow.withValues(
                context.createColumn("window_start", leftWindow.start().type(), false),
                context.createColumn("window_end", leftWindow.end().type(), false));
    }

    /** Returns true if each result of {@code left} and {@code right} has the time of its window, and those windows are the same. */
    static boolean hasEqualWindows(Relation left, Relation right) {
        WindowColumns leftWindow = left.window();
        WindowColumns rightWindow = right.window();
        return leftWindow != null
                && rightWindow != null
                && !leftWindow.isSession()
                && !rightWindow.isSession()
                && leftWindow.window().equals(rightWindow.window())
                && leftWindow.end().type().equals(rightWindow.end().type());
    }

    /** Returns the value of a USING column, which is that of either input. */
    Expression mergeColumns(Expression left, Expression right) {
        Expression bound = replaceBounds(left, leftWindow);
        return leftWindow.isWindowColumn(left) && bound.equals(replaceBounds(right, rightWindow))
                ? bound
                : Conditions.buildCoalesce(List.of(left, right));
    }

    Relation buildRelation(StreamJoinNode leftJoin, NameScope scope) {
        var rightJoin = new StreamJoinNode(
                leftJoin.right(),
                leftJoin.left(),
                leftJoin.rightKeys(),
                leftJoin.leftKeys(),
                leftJoin.range(),
                leftJoin.condition(),
                /* outer= */ true);
        leftJoin.getInputs().forEach(context::countScans);
        List<LogicalNode> branches = List.of(
                projectColumns(leftJoin, leftWindow, scope),
                projectColumns(
                        new FilterNode(rightJoin, Conditions.buildIsNull(leftWindow.end())), rightWindow, scope));
        return new Relation(new UnionNode(branches), scope, window.buildTime(), window);
    }

    private Expression replaceBounds(Expression value, WindowColumns input) {
        return Expressions.substitute(value, Map.of(input.start(), window.start(), input.end(), window.end()));
    }

    private LogicalNode projectColumns(LogicalNode rows, WindowColumns preserved, NameScope scope) {
        SequencedMap<ColumnReference, Expression> values = new LinkedHashMap<>();
        scope.collectColumns().forEach(column -> values.put(column, column));
        values.put(window.start(), preserved.start());
        values.put(window.end(), preserved.end());
        return new ProjectNode(
                rows,
                values.entrySet().stream()
                        .map(entry -> new NamedExpression(entry.getKey().name(), entry.getValue()))
                        .toList());
    }
}
