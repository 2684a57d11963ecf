package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.Aggregates;
import java.util.Arrays;
import java.util.Optional;

/** Functions over the rows of a window or a frame. */
public enum AggregateFunction {
    @Stored("COUNT")
    COUNT(Aggregates.COUNT),
    @Stored("COUNT_DISTINCT")
    COUNT_DISTINCT(Aggregates.COUNT_DISTINCT),
    @Stored("SUM")
    SUM(Aggregates.SUM),
    @Stored("AVG")
    AVG(Aggregates.AVG),
    /** Takes a sum and the number of its values. Only the planner creates it. */
    @Stored("AVG_OF_SUMS")
    AVG_OF_SUMS(Aggregates.AVG_OF_SUMS),
    @Stored("MIN")
    MIN(Aggregates.MIN),
    @Stored("MAX")
    MAX(Aggregates.MAX),
    @Stored("FIRST_VALUE")
    FIRST_VALUE(Aggregates.FIRST_VALUE),
    @Stored("LAST_VALUE")
    LAST_VALUE(Aggregates.LAST_VALUE),
    @Stored("VAR_POP")
    VAR_POP(Aggregates.VAR_POP),
    @Stored("VAR_SAMP")
    VAR_SAMP(Aggregates.VAR_SAMP),
    /** In a ROWS frame of N preceding rows, yields the value N rows back, or NULL. Takes no distance. */
    @Stored("LAG")
    LAG(Aggregates.LAG),
    @Stored("EMA")
    EMA(Aggregates.EMA),
    /** EMA with a smoothing factor in each row. */
    @Stored("VARIABLE_EMA")
    VARIABLE_EMA(Aggregates.VARIABLE_EMA),
    @Stored("JAVA_AGGREGATE")
    JAVA_AGGREGATE(Aggregates.JAVA_AGGREGATE),
    /** FIRST_VALUE with IGNORE NULLS, in a frame. */
    @Stored("FIRST_NON_NULL")
    FIRST_NON_NULL(Aggregates.FIRST_NON_NULL),
    /** LAST_VALUE with IGNORE NULLS, in a frame. */
    @Stored("LAST_NON_NULL")
    LAST_NON_NULL(Aggregates.LAST_NON_NULL),
    /** LAG with IGNORE NULLS, in an unbounded ROWS frame. */
    @Stored("LAG_NON_NULL")
    LAG_NON_NULL(Aggregates.LAG),
    @Stored("ARG_MIN")
    ARG_MIN(Aggregates.ARG_MIN),
    @Stored("ARG_MAX")
    ARG_MAX(Aggregates.ARG_MAX),
    @Stored("COVAR_POP")
    COVAR_POP(Aggregates.COVAR_POP),
    @Stored("COVAR_SAMP")
    COVAR_SAMP(Aggregates.COVAR_SAMP),
    @Stored("CORR")
    CORR(Aggregates.CORR),
    @Stored("REGR_SLOPE")
    REGR_SLOPE(Aggregates.REGR_SLOPE),
    @Stored("PERCENTILE_CONT")
    PERCENTILE_CONT(Aggregates.PERCENTILE_CONT),
    @Stored("APPROX_COUNT_DISTINCT")
    APPROX_COUNT_DISTINCT(Aggregates.APPROX_COUNT_DISTINCT),
    @Stored("PERCENTILE_DISC")
    PERCENTILE_DISC(Aggregates.PERCENTILE_DISC),
    @Stored("RANK")
    RANK(Aggregates.RANK),
    @Stored("DENSE_RANK")
    DENSE_RANK(Aggregates.DENSE_RANK);

    @SuppressWarnings("ImmutableEnumChecker") // A definition holds only immutable collections and stateless functions.
    private final AggregateDefinition definition;

    AggregateFunction(AggregateDefinition definition) {
        this.definition = definition;
    }

    /** Returns the function with the upper-case SQL {@code name}. */
    public static Optional<AggregateFunction> findFunction(String name) {
        return Arrays.stream(values())
                .filter(function -> function.definition.names().contains(name))
                .findFirst();
    }

    public AggregateDefinition getDefinition() {
        return definition;
    }

    public boolean hasTrait(AggregateDefinition.Trait trait) {
        return definition.traits().contains(trait);
    }
}
