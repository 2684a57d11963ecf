package io.bullpen.functions.aggregate;

import static io.bullpen.functions.Parameter.Value.ANY;
import static io.bullpen.functions.Parameter.Value.DOUBLE;
import static io.bullpen.functions.Parameter.Value.NUMBER;
import static io.bullpen.functions.aggregate.AggregateDefinition.Trait.COUNTING;
import static io.bullpen.functions.aggregate.AggregateDefinition.Trait.FALLIBLE;
import static io.bullpen.functions.aggregate.AggregateDefinition.Trait.NULLABLE;
import static io.bullpen.functions.aggregate.AggregateDefinition.Trait.RETAINS_VALUES;
import static io.bullpen.functions.aggregate.AggregateDefinition.defineAggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.functions.Parameter;
import java.util.function.Function;

/** The definitions of the aggregate functions. docs/semantics.md has their formulas. */
public final class Aggregates {
    private static final int MIN_MEAN_SCALE = 6;

    /** Every checkpoint of a key that has a new row holds this many values. */
    public static final int MAX_NON_NULL_DISTANCE = 1_000;

    // Functions share a state through the identity of its factory.
    private static final Function<StateContext, ExactMoments> MOMENTS = ExactMoments::new;
    private static final Function<StateContext, PairMoments> PAIR_MOMENTS = PairMoments::new;
    private static final Function<StateContext, RankedValues> SORTED_VALUES = SortedValues::new;

    /** Counts rows if it has no argument. */
    public static final AggregateDefinition COUNT =
            defineCount("COUNT").buildWithState(_ -> new NumericStates.Count(), NumericStates.Count::writeCount);

    public static final AggregateDefinition COUNT_DISTINCT = defineCount()
            .withTraits(COUNTING, RETAINS_VALUES)
            .buildWithState(DistinctCounter::new, DistinctCounter::writeCount);

    /** Takes the result of {@code REGISTER_RANK}. */
    public static final AggregateDefinition APPROX_COUNT_DISTINCT =
            defineCount("APPROX_COUNT_DISTINCT").buildWithState(DistinctSketch::new, DistinctSketch::writeEstimate);

    public static final AggregateDefinition SUM = defineAggregate("SUM")
            .withParameters(NUMBER)
            .withResultType(Aggregates::deriveSumType)
            .withTraits(FALLIBLE)
            .buildWithState(NumericStates.Sum::create, NumericStates.Sum::writeSum);

    public static final AggregateDefinition AVG = defineAggregate("AVG")
            .withParameters(NUMBER)
            .withResultType(Aggregates::deriveMeanType)
            .withTraits(FALLIBLE)
            .buildWithState(NumericStates.Sum::create, NumericStates.Sum::writeAverage);

    /** Is AVG of exact numbers, for rows that each have the sum of several and their count. */
    public static final AggregateDefinition AVG_OF_SUMS = defineAggregate()
            .withParameters(NUMBER, NUMBER)
            .withResultType(Aggregates::deriveMeanType)
            .withTraits(FALLIBLE)
            .buildWithState(NumericStates.SumOfSums::new, NumericStates.Sum::writeAverage);

    public static final AggregateDefinition MIN = defineSelection(defineAggregate("MIN"), RowSelector.LEAST);
    public static final AggregateDefinition MAX = defineSelection(defineAggregate("MAX"), RowSelector.GREATEST);
    public static final AggregateDefinition ARG_MIN =
            defineSelection(defineAggregate("ARG_MIN", "MIN_BY").withParameters(ANY, ANY), RowSelector.LEAST);
    public static final AggregateDefinition ARG_MAX =
            defineSelection(defineAggregate("ARG_MAX", "MAX_BY").withParameters(ANY, ANY), RowSelector.GREATEST);

    /** In a frame, it is the first row's value even if that is NULL. */
    public static final AggregateDefinition FIRST_VALUE =
            defineAggregate("FIRST_VALUE").buildWithState(RunningSelection.FirstRow::new, RowSelector::writeValue);

    public static final AggregateDefinition FIRST_NON_NULL = defineSelection(defineAggregate(), RowSelector.FIRST);

    /** In a frame, it is the current row's value even if that is NULL, and so needs no state. */
    public static final AggregateDefinition LAST_VALUE =
            defineAggregate("LAST_VALUE").buildWithState(RecentValues::new, RecentValues::writeLast);

    public static final AggregateDefinition LAST_NON_NULL =
            defineAggregate().buildWithState(RecentValues::new, RecentValues::writeLast);

    /** Takes a value and a distance. Only IGNORE NULLS needs the state: otherwise the value is the first of a bounded frame. */
    public static final AggregateDefinition LAG = defineAggregate()
            .withParameters(ANY, new Parameter.IntegerLiteral(1, MAX_NON_NULL_DISTANCE))
            .withTraits(NULLABLE)
            .buildWithState(RecentValues::new, RecentValues::writePreceding);

    /** Requires an unbounded frame, and gets its smoothing factor as the constant. */
    public static final AggregateDefinition EMA = defineAggregate()
            .withParameters(DOUBLE)
            .withTraits(FALLIBLE)
            .buildWithState(
                    context -> new NumericStates.ExponentialAverage(_ -> context.constant()),
                    NumericStates.ExponentialAverage::writeAverage);

    /** Requires an unbounded frame. Takes a value and its smoothing factor, which it clamps to the range from 0 to 1. */
    public static final AggregateDefinition VARIABLE_EMA = defineAggregate()
            .withParameters(DOUBLE, DOUBLE)
            .withTraits(FALLIBLE)
            .buildWithState(
                    _ -> new NumericStates.ExponentialAverage(row -> Math.clamp(row.getSecondDouble(), 0, 1)),
                    NumericStates.ExponentialAverage::writeAverage);

    /** Requires an unbounded frame, and gets the ID of its routine as the constant. A routine with one parameter ignores the second argument. */
    public static final AggregateDefinition JAVA_AGGREGATE = defineAggregate()
            .withParameters(DOUBLE, DOUBLE)
            .withTraits(FALLIBLE)
            .buildWithState(JavaState::new, JavaState::writeResult);

    public static final AggregateDefinition VAR_POP = defineStatistic("VAR_POP", "STDDEV_POP")
            .withTraits(FALLIBLE)
            .buildWithState(MOMENTS, (moments, target, row) -> moments.writeVariance(0, target, row));

    public static final AggregateDefinition VAR_SAMP = defineStatistic("VAR_SAMP", "VARIANCE", "STDDEV_SAMP", "STDDEV")
            .buildWithState(MOMENTS, (moments, target, row) -> moments.writeVariance(1, target, row));

    public static final AggregateDefinition COVAR_POP = defineStatistic("COVAR_POP")
            .withParameters(NUMBER, NUMBER)
            .withTraits(FALLIBLE)
            .buildWithState(PAIR_MOMENTS, (moments, target, row) -> moments.writeCovariance(0, target, row));

    public static final AggregateDefinition COVAR_SAMP = defineStatistic("COVAR_SAMP")
            .withParameters(NUMBER, NUMBER)
            .buildWithState(PAIR_MOMENTS, (moments, target, row) -> moments.writeCovariance(1, target, row));

    public static final AggregateDefinition CORR = defineStatistic("CORR")
            .withParameters(NUMBER, NUMBER)
            .buildWithState(PAIR_MOMENTS, PairMoments::writeCorrelation);

    public static final AggregateDefinition REGR_SLOPE = defineStatistic("REGR_SLOPE")
            .withParameters(NUMBER, NUMBER)
            .buildWithState(PAIR_MOMENTS, PairMoments::writeSlope);

    public static final AggregateDefinition PERCENTILE_CONT = defineAggregate("PERCENTILE_CONT", "PERCENTILE", "MEDIAN")
            .withParameters(NUMBER, new Parameter.Fraction())
            .withResultType(Aggregates::deriveMeanType)
            .withTraits(FALLIBLE, RETAINS_VALUES)
            .buildWithConstant(SORTED_VALUES, fraction -> new Percentile(fraction)::writeContinuous);

    public static final AggregateDefinition PERCENTILE_DISC = defineAggregate("PERCENTILE_DISC", "APPROX_PERCENTILE")
            .withParameters(ANY, new Parameter.Fraction())
            .withTraits(RETAINS_VALUES)
            .buildWithConstant(SORTED_VALUES, fraction -> new Percentile(fraction)::writeDiscrete);

    /** Takes the event time, in an unbounded frame. */
    public static final AggregateDefinition RANK =
            defineCount().buildWithState(_ -> new TimeRanks(), TimeRanks::writeRank);

    public static final AggregateDefinition DENSE_RANK =
            defineCount().buildWithState(_ -> new TimeRanks(), TimeRanks::writeDenseRank);

    private Aggregates() {}

    private static AggregateDefinition defineSelection(AggregateDefinition.Builder builder, int direction) {
        return builder.buildWithState(
                context -> context.bounded()
                        ? new MonotonicDeque(context, direction)
                        : new RunningSelection(context, direction),
                RowSelector::writeValue);
    }

    private static AggregateDefinition.Builder defineCount(String... names) {
        return defineAggregate(names).withResultType(_ -> SqlType.BIGINT).withTraits(COUNTING);
    }

    private static AggregateDefinition.Builder defineStatistic(String... names) {
        return defineAggregate(names)
                .withParameters(NUMBER)
                .withResultType(_ -> SqlType.DOUBLE)
                .withTraits(FALLIBLE, NULLABLE);
    }

    private static SqlType deriveSumType(SqlType type) {
        return switch (type.kind()) {
            case DECIMAL -> SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, type.scale());
            case DOUBLE -> type;
            default -> SqlType.BIGINT;
        };
    }

    private static SqlType deriveMeanType(SqlType type) {
        return type.kind() == TypeKind.DOUBLE
                ? type
                : SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, Math.max(MIN_MEAN_SCALE, type.scale()));
    }
}
