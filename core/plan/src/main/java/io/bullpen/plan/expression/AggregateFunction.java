package io.bullpen.plan.expression;

/** Functions over the rows of a window or a frame. Over no values, counts are 0 and the others are NULL. */
public enum AggregateFunction {
    /** Counts non-null arguments, or rows if there is no argument. */
    COUNT,
    COUNT_DISTINCT,
    SUM,
    AVG,
    MIN,
    MAX,
    /** Skips NULLs in a window. In a frame, it is the first row's value even if that is NULL. */
    FIRST_VALUE,
    /** Skips NULLs in a window. In a frame, it is the current row's value. */
    LAST_VALUE,
    /** Yields the DOUBLE round(n * sum(x^2) - sum(x)^2) / ((double) n * n), with an exact numerator. */
    VAR_POP,
    /** Is {@link #VAR_POP} with the divisor (double) n * (n - 1), and NULL for one value. */
    VAR_SAMP,
    /** In a ROWS frame of N preceding rows, yields the value N rows back, or NULL. */
    LAG,
    /** In an unbounded frame of DOUBLE, yields the first value, then alpha * x + (1 - alpha) * previous. Skips NULLs. */
    EMA
}
