package io.bullpen.plan.logical;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.SaturatingMath;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.table.StreamTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** Bounds how far back in event time the rows lie on which a result depends. */
public final class RequiredHistory {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    /** The longest interval whose times DATE_TRUNC maps to one value. */
    private static final Map<String, Duration> DURATIONS_BY_UNIT = Map.of(
            "YEAR", Duration.ofDays(366),
            "QUARTER", Duration.ofDays(92),
            "MONTH", Duration.ofDays(31),
            "DAY", Duration.ofDays(1),
            "HOUR", Duration.ofHours(1),
            "MINUTE", Duration.ofMinutes(1),
            "SECOND", Duration.ofSeconds(1),
            "MILLISECOND", Duration.ofMillis(1));

    private RequiredHistory() {}

    /** Returns the bound in nanoseconds, or {@link #UNBOUNDED}. */
    public static long computeNanos(LogicalPlan plan) {
        return LongStream.concat(
                        plan.getTimeRequirements().windows().stream()
                                .map(WindowGrid::new)
                                .mapToLong(WindowGrid::computeMaxLengthNanos),
                        plan.listNodes().stream().mapToLong(RequiredHistory::boundFrames))
                .reduce(0, SaturatingMath::addSaturated);
    }

    /** Bounds the time from the first row of a key of {@code over} to its last. */
    public static long boundKeyLifetime(OverNode over) {
        return over.keys().stream()
                .mapToLong(key -> boundSpan(key, over.input()))
                .reduce(UNBOUNDED, Math::min);
    }

    /** Returns the longest interval that DATE_TRUNC with {@code unit} maps to one value, if it is known. */
    public static Optional<Duration> findUnitDuration(Expression unit) {
        return Optional.ofNullable(
                unit instanceof Literal literal ? DURATIONS_BY_UNIT.get(String.valueOf(literal.text())) : null);
    }

    /** A key may be rare, so only a key such as {@code FLOOR(event_time TO DAY)} bounds a ROWS frame. */
    public static long boundFrames(LogicalNode node) {
        return switch (node) {
            case OverNode over -> {
                long frameNanos = over.calls().stream()
                        .map(OverCall::frame)
                        .mapToLong(frame -> frame.unit() == Frame.Unit.RANGE ? frame.preceding() : UNBOUNDED)
                        .reduce(0, Math::max);
                yield Math.min(frameNanos, boundKeyLifetime(over));
            }
            case SessionAggregateNode _ -> UNBOUNDED;
            case GapFillNode fill -> fill.getTimeRequirements().idleNanos();
            case StreamJoinNode join -> join.range().getRetentionNanos();
            case ScanNode _,
                    UnionNode _,
                    FilterNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    WindowAggregateNode _,
                    RowTopNNode _,
                    WindowTopNNode _ -> 0;
        };
    }

    /** Bounds the difference between the event times of rows of {@code input} with equal values of {@code key}. */
    private static long boundSpan(Expression key, LogicalNode input) {
        if (key instanceof ColumnReference column) {
            return boundColumnSpan(column.name(), input);
        }
        if (!(key instanceof Call(ScalarFunction function, List<Expression> arguments, var _))) {
            return UNBOUNDED;
        }
        if (function == ScalarFunction.DATE_TRUNC) {
            return findUnitDuration(arguments.getFirst())
                    .map(unit -> addSaturated(unit.toNanos(), boundSpan(arguments.getLast(), input)))
                    .orElse(UNBOUNDED);
        }
        boolean shifted = (function == ScalarFunction.ADD || function == ScalarFunction.SUBTRACT)
                && arguments.getLast() instanceof Literal interval
                && interval.text() != null;
        return shifted ? boundSpan(arguments.getFirst(), input) : UNBOUNDED;
    }

    private static long boundColumnSpan(String name, LogicalNode node) {
        return switch (node) {
            case ScanNode(StreamTable table) ->
                table.columns().get(table.timeColumnIndex()).name().equals(name) ? 0 : UNBOUNDED;
            case ProjectNode project ->
                project.columns().stream()
                        .filter(column -> column.name().equals(name))
                        .mapToLong(column -> boundSpan(column.expression(), project.input()))
                        .findFirst()
                        .orElse(UNBOUNDED);
            case WindowAggregateNode aggregate ->
                aggregate.windowStart().name().equals(name)
                                || aggregate.windowEnd().name().equals(name)
                        ? new WindowGrid(aggregate.window()).computeMaxLengthNanos()
                        : UNBOUNDED;
            case SessionAggregateNode sessions -> sessions.windowEnd().name().equals(name) ? 0 : UNBOUNDED;
            case RowTopNNode topN ->
                addSaturated(
                        new WindowGrid(topN.window()).computeMaxLengthNanos(),
                        topN.windowStart().name().equals(name)
                                        || topN.windowEnd().name().equals(name)
                                ? 0
                                : boundColumnSpan(name, topN.input()));
            case UnionNode _, StreamJoinNode _ -> UNBOUNDED;
            case FilterNode _, LookupJoinNode _, OverNode _, GapFillNode _, WindowTopNNode _ ->
                boundColumnSpan(name, node.getInputs().getFirst());
        };
    }
}
