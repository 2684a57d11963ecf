package io.bullpen.sql.binder;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.Window;

/** The columns that a window table function adds. {@code grouped} is true once GROUP BY has given them values. */
record WindowColumns(Window window, ColumnReference start, ColumnReference end, boolean grouped) {
    /** Returns {@code window_time}: the last instant of the window that the type of its bounds can represent. */
    Expression buildTime() {
        return Arithmetic.applyInterval(
                ScalarFunction.SUBTRACT, end, Math.powExact(10L, 9 - end.type().precision()));
    }

    boolean hasConstantSize() {
        return window.timeZone() == null && (window.kind() == Window.Kind.TUMBLE || window.kind() == Window.Kind.HOP);
    }

    boolean isWindowColumn(Expression expression) {
        return ShiftedTime.of(expression).base().equals(start) || identifiesWindow(expression);
    }

    /** Returns true if {@code expression} increases from each window to the next. */
    boolean identifiesWindow(Expression expression) {
        Expression base = ShiftedTime.of(expression).base();
        return base.equals(end) || (base.equals(start) && window.kind() != Window.Kind.CUMULATE);
    }
}
