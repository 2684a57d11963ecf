package io.bullpen.plan.expression;

/** One term of an ordering. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {}
