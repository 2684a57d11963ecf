package io.bullpen.plan.expression;

/**
 * An aggregate over a frame that ends at the current row.
 *
 * @param alpha the smoothing factor of EMA; otherwise 0
 */
public record OverCall(AggregateCall aggregate, Frame frame, double alpha) {}
