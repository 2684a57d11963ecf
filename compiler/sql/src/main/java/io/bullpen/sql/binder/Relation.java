package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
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

    Relation withNode(LogicalNode newNode) {
        return new Relation(newNode, scope, eventTime, window);
    }

    Relation withScope(NameScope newScope) {
        return new Relation(node, newScope, eventTime, window);
    }

    Relation withFilter(@Nullable Expression predicate) {
        return predicate == null ? this : withNode(RankLimits.buildFilter(node, predicate));
    }

    /** Tells the user what to write where the event time is required. */
    String describeEventTime() {
        if (eventTime == null) {
            return "select from a stream, because stored rows have no event time";
        }
        return scope.findName(eventTime)
                .map(name -> "use \"" + name + '"')
                .orElse(
                        window != null && window.grouped()
                                ? "select and use window_time"
                                : "select the stream's WATERMARK column and use it");
    }
}
