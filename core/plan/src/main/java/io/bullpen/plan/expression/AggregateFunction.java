package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/** Functions over the rows of a window or a frame. Over no values, counts are 0 and the others are NULL. */
public enum AggregateFunction {
    /** Counts non-null arguments, or rows if there is no argument. */
    @Stored("COUNT")
    COUNT,
    @Stored("COUNT_DISTINCT")
    COUNT_DISTINCT,
    @Stored("SUM")
    SUM,
    @Stored("AVG")
    AVG,
    @Stored("MIN")
    MIN,
    @Stored("MAX")
    MAX,
    /** Skips NULLs in a window. In a frame, it is the first row's value even if that is NULL. */
    @Stored("FIRST_VALUE")
    FIRST_VALUE,
    /** Skips NULLs in a window. In a frame, it is the current row's value. */
    @Stored("LAST_VALUE")
    LAST_VALUE,
    /** Yields the DOUBLE round(n * sum(x^2) - sum(x)^2) / ((double) n * n), with an exact numerator. */
    @Stored("VAR_POP")
    VAR_POP,
    /** Is {@link #VAR_POP} with the divisor (double) n * (n - 1), and NULL for one value. */
    @Stored("VAR_SAMP")
    VAR_SAMP,
    /** In a ROWS frame of N preceding rows, yields the value N rows back, or NULL. */
    @Stored("LAG")
    LAG,
    /** In an unbounded frame of DOUBLE, yields the first value, then alpha * x + (1 - alpha) * previous. Skips NULLs. */
    @Stored("EMA")
    EMA
}
