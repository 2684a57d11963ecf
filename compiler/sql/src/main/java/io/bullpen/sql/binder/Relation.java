package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.WindowTopNNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A bound FROM item or query.
 *
 * @param scope its columns, as expressions over the output of {@code node}
 * @param eventTime null for stored rows
 * @param window the latest window table function, if there is one
 */
record Relation(
        LogicalNode node,
        NameScope scope,
        @Nullable Expression eventTime,
        @Nullable WindowColumns window) {
    boolean isStored() {
        return eventTime == null;
    }

    LogicalPlan buildPlan(BindingContext context) {
        List<NamedExpression> expressions = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        scope.assignUniqueNames().forEach((name, expression) -> {
            expressions.add(new NamedExpression(name, expression));
            columns.add(new Column(name, expression.type(), context.isNullable(expression)));
        });
        return new LogicalPlan(new ProjectNode(node, List.copyOf(expressions)), List.copyOf(columns));
    }

    Relation withNode(LogicalNode newNode) {
        return new Relation(newNode, scope, eventTime, window);
    }

    Relation withScope(NameScope newScope) {
        return new Relation(node, newScope, eventTime, window);
    }

    Relation withWindow(@Nullable WindowColumns newWindow) {
        return new Relation(node, scope, eventTime, newWindow);
    }

    Relation withFilter(@Nullable Expression predicate) {
        return predicate == null ? this : withNode(RankLimits.buildFilter(node, predicate));
    }

    /** Appends {@code rank}, without a limit. The rows of a window table function thereby become window results. */
    Relation rankWithinWindows(
            BindingContext context,
            RankFunction function,
            List<Expression> keys,
            List<SortKey> order,
            ColumnReference rank) {
        if (window == null || window.grouped()) {
            return withNode(new WindowTopNNode(node, keys, order, Integer.MAX_VALUE, rank, function));
        }
        if (window.isSession() || window.fillCount() > 0) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "SESSION and GAP_FILL apply only to an aggregation; add GROUP BY window_start, window_end");
        }
        context.markComputable(window);
        List<ColumnReference> columns = scope.collectColumns().stream()
                .filter(column -> !window.isWindowColumn(column))
                .toList();
        return new Relation(
                new RowTopNNode(
                        node,
                        window.window(),
                        keys,
                        order,
                        Integer.MAX_VALUE,
                        columns,
                        window.start(),
                        window.end(),
                        rank,
                        function),
                scope,
                window.buildTime(),
                window.withValues(window.start(), window.end()));
    }

    /** Returns how long joins have held the rows after {@code time}, or null unless that is or was their event time. */
    @Nullable
    Long findDelayNanos(Expression time) {
        Long nanos = eventTime == null ? null : ShiftedTime.findDistance(time, eventTime);
        return nanos != null && nanos >= 0 && nanos <= node.getDelayNanos() ? nanos : null;
    }

    /** Tells the user what to write where the event time is required. */
    String describeEventTime() {
        if (eventTime == null) {
            return "select from a stream, because stored rows have no event time";
        }
        Optional<String> name = scope.findName(eventTime);
        if (name.isPresent()) {
            return "use \"" + name.get() + '"';
        }
        if (window != null && window.grouped()) {
            return "select and use window_time";
        }
        if (eventTime instanceof Call call && call.function() == ScalarFunction.GREATEST) {
            return "select GREATEST(left event time, right event time) and use it, or keep the left event time with a LEFT JOIN";
        }
        return "select the stream's WATERMARK column and use it"
                + (node.getDelayNanos() == 0
                        ? ""
                        : "; before UNION ALL, add to it the interval for which a join holds its rows");
    }
}
