package io.bullpen.functions.aggregate;

import io.bullpen.data.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first argument of the row whose last argument is least or greatest. Among rows that tie, it selects the
 * least first argument, so that the result is independent of their order.
 */
abstract class RowSelector extends AggregateState {
    static final int LEAST = -1;
    static final int GREATEST = 1;

    /** The direction in which no row supersedes an earlier one. */
    static final int FIRST = 0;

    final ArgumentDomain values;

    /** Null if there is one argument. */
    final @Nullable ArgumentDomain keys;

    private final byte direction;

    RowSelector(StateContext context, int direction) {
        this.direction = (byte) direction;
        values = context.domains().getFirst();
        keys = context.domains().size() > 1 ? context.domains().get(1) : null;
    }

    abstract void writeValue(Vector target, int row);

    /** Returns true if {@code row} is selected rather than the earlier row with the given words. */
    final boolean supersedesRow(ArgumentRow row, long high, long low, long keyHigh, long keyLow) {
        if (keys == null) {
            return direction != FIRST && direction * values.compareValues(row.high, row.low, high, low) > 0;
        }
        int order = direction * keys.compareValues(row.secondHigh, row.secondLow, keyHigh, keyLow);
        return order > 0 || (order == 0 && values.compareValues(row.high, row.low, high, low) < 0);
    }
}
