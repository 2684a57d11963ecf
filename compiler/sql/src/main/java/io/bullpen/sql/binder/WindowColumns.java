package io.bullpen.sql.binder;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a window table function adds.
 *
 * @param window for sessions, it has only their gap, as its size
 * @param grouped true once GROUP BY or a ranking has given the columns values
 * @param sessionKeys the PARTITION BY of SESSION, or null for another function
 * @param fillCount the most windows without rows that GROUP BY adds after a result
 * @param inputLagNanos until it is {@code grouped}, how far the time of an input row lies after its event time column, which is
 *     not 0 for the window_time of window results
 */
record WindowColumns(
        Window window,
        ColumnReference start,
        ColumnReference end,
        boolean grouped,
        @Nullable List<Expression> sessionKeys,
        int fillCount,
        long inputLagNanos) {
    WindowColumns(Window window, ColumnReference start, ColumnReference end, boolean grouped) {
        this(window, start, end, grouped, null, 0, 0);
    }

    /** Returns the columns of results that have these windows, and the given bounds. */
    WindowColumns withValues(ColumnReference newStart, ColumnReference newEnd) {
        return new WindowColumns(window, newStart, newEnd, true, sessionKeys, 0, 0);
    }

    boolean isSession() {
        return sessionKeys != null;
    }

    /** Returns {@code window_time}: the last instant of the window that the type of its bounds can represent. */
    Expression buildTime() {
        return Arithmetic.applyInterval(
                ScalarFunction.SUBTRACT, end, Math.powExact(10L, 9 - end.type().precision()));
    }

    boolean hasConstantSize() {
        return !isSession()
                && window.timeZone() == null
                && (window.kind() == Window.Kind.TUMBLE || window.kind() == Window.Kind.HOP);
    }

    /** Sessions with one end can have different starts, so that of a result is an ordinary column. */
    private boolean determinesStart() {
        return !(grouped && isSession());
    }

    boolean isWindowColumn(Expression expression) {
        return isStart(expression) || identifiesWindow(expression);
    }

    /** Returns true if {@code expression} is the window's start, plus any constant. */
    boolean isStart(Expression expression) {
        return ShiftedTime.of(expression).base().equals(start) && determinesStart();
    }

    /** Returns true if {@code expression} increases from each window to the next. */
    boolean identifiesWindow(Expression expression) {
        Expression base = ShiftedTime.of(expression).base();
        return base.equals(end) || (base.equals(start) && window.kind() != Window.Kind.CUMULATE && determinesStart());
    }
}
