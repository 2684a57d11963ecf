package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/** One term of an ordering. */
public record SortKey(
        @Stored("expression") Expression expression,
        @Stored("descending") boolean descending,
        @Stored("nullsFirst") boolean nullsFirst) {
    public SortKey withExpression(Expression newExpression) {
        return new SortKey(newExpression, descending, nullsFirst);
    }

    /** Returns the order of group keys: ascending, with NULL first. */
    public static SortKey ofAscending(Expression expression) {
        return new SortKey(expression, /* descending= */ false, /* nullsFirst= */ true);
    }
}
