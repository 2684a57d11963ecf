package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/**
 * An aggregate over a frame that ends at the current row.
 *
 * @param alpha the smoothing factor of EMA, or the routine ID of a Java aggregate; otherwise 0
 */
public record OverCall(
        @Stored("aggregate") AggregateCall aggregate,
        @Stored("frame") Frame frame,
        @Stored("alpha") double alpha) {
    /** Is {@link AggregateCall#getConstant}, but also covers {@code alpha}. */
    public double getConstant() {
        return alpha != 0 ? alpha : aggregate.getConstant();
    }
}
