package io.bullpen.plan.logical;

import io.bullpen.data.SaturatingMath;
import io.bullpen.data.TypeKind;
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
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Bounds how far back in event time the rows lie on which a result depends. */
public final class RequiredHistory {
    public static final long UNBOUNDED = Long.MAX_VALUE;

    private static final long MAX_ZONE_OFFSET_NANOS = TimeUnit.SECONDS.toNanos(ZoneOffset.MAX.getTotalSeconds());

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

    /** Bounds the event time of a row minus a value of that row. */
    private record Age(Duration min, Duration max) {
        static final Age ZERO = new Age(Duration.ZERO, Duration.ZERO);
        static final Age UNKNOWN = ZERO.extendMax(UNBOUNDED);
        static final Age WINDOW_END = ZERO.addNanos(-1);

        Age addNanos(long nanos) {
            return new Age(min.plusNanos(nanos), max.plusNanos(nanos));
        }

        Age extendMax(long nanos) {
            return new Age(min, max.plusNanos(nanos));
        }

        Age uniteWith(Age other) {
            return new Age(Collections.min(List.of(min, other.min)), Collections.max(List.of(max, other.max)));
        }

        /** Bounds the difference between the event times of rows with equal values. The conversion saturates. */
        long getSpanNanos() {
            return TimeUnit.NANOSECONDS.convert(max.minus(min));
        }
    }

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
                .mapToLong(key -> boundAge(key, over.input()).getSpanNanos())
                .reduce(UNBOUNDED, Math::min);
    }

    /** Bounds the event time at which a row of {@code input} can be added or revised, minus the value of {@code key} in that row. */
    public static OptionalLong boundKeyAge(Expression key, LogicalNode input) {
        long nanos = TimeUnit.NANOSECONDS.convert(boundAge(key, input).max());
        return Math.abs((double) nanos) < UNBOUNDED / 2.0 ? OptionalLong.of(nanos) : OptionalLong.empty();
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
            case SessionAggregateNode _, LatestNode _, ChangesNode _ -> UNBOUNDED;
            case GapFillNode fill -> fill.getTimeRequirements().idleNanos();
            case StreamJoinNode join -> join.range().getRetentionNanos();
            case ScanNode _,
                    UnionNode _,
                    FilterNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    WindowAggregateNode _,
                    RowTopNNode _,
                    WindowTopNNode _ -> 0;
        };
    }

    private static Age boundAge(Expression key, LogicalNode input) {
        if (key instanceof ColumnReference column) {
            return boundColumnAge(column.name(), input);
        }
        if (!(key instanceof Call(ScalarFunction function, List<Expression> arguments, var _))) {
            return Age.UNKNOWN;
        }
        return switch (function) {
            case DATE_TRUNC ->
                findUnitDuration(arguments.getFirst())
                        .map(unit -> boundAge(arguments.getLast(), input).extendMax(unit.toNanos()))
                        .orElse(Age.UNKNOWN);
            case ADD, SUBTRACT ->
                arguments.getLast() instanceof Literal interval && interval.toValue() instanceof Long nanos
                        ? boundAge(arguments.getFirst(), input)
                                .addNanos(function == ScalarFunction.ADD ? -nanos : nanos)
                        : Age.UNKNOWN;
            case CAST ->
                key.type().kind() == TypeKind.TIMESTAMP
                        ? boundAge(arguments.getFirst(), input)
                                .extendMax(key.type().getResolutionNanos())
                        : Age.UNKNOWN;
            case FROM_UTC_TIMESTAMP ->
                boundAge(arguments.getFirst(), input)
                        .addNanos(-MAX_ZONE_OFFSET_NANOS)
                        .extendMax(2 * MAX_ZONE_OFFSET_NANOS);
            default -> Age.UNKNOWN;
        };
    }

    private static Age boundColumnAge(String name, LogicalNode node) {
        return switch (node) {
            case ScanNode(StreamTable table) ->
                table.columns().get(table.timeColumnIndex()).name().equals(name) ? Age.ZERO : Age.UNKNOWN;
            case ProjectNode project ->
                project.columns().stream()
                        .filter(column -> column.name().equals(name))
                        .map(column -> boundAge(column.expression(), project.input()))
                        .findFirst()
                        .orElse(Age.UNKNOWN);
            case WindowAggregateNode aggregate ->
                aggregate.windowStart().name().equals(name)
                                || aggregate.windowEnd().name().equals(name)
                        ? Age.WINDOW_END.extendMax(new WindowGrid(aggregate.window()).computeMaxLengthNanos())
                        : Age.UNKNOWN;
            case SessionAggregateNode sessions ->
                sessions.windowEnd().name().equals(name) ? Age.WINDOW_END : Age.UNKNOWN;
            case RowTopNNode topN -> {
                boolean isBound = topN.windowStart().name().equals(name)
                        || topN.windowEnd().name().equals(name);
                Age age = isBound ? Age.WINDOW_END : boundColumnAge(name, topN.input());
                yield age.extendMax(new WindowGrid(topN.window()).computeMaxLengthNanos());
            }
            case UnionNode union ->
                union.inputs().stream()
                        .map(input -> boundColumnAge(name, input))
                        .reduce(Age::uniteWith)
                        .orElseThrow();
            case StreamJoinNode join -> boundJoinedAge(name, join);
            // The time of a row can lie in its future, so only the upper bound holds.
            case LatestNode latest ->
                latest.time() instanceof ColumnReference time && time.name().equals(name)
                        ? Age.ZERO.addNanos(-UNBOUNDED).uniteWith(Age.ZERO.extendMax(latest.horizonNanos()))
                        : Age.UNKNOWN;
            case ChangesNode _ -> Age.UNKNOWN;
            case FilterNode _, LookupJoinNode _, TableJoinNode _, OverNode _, GapFillNode _, WindowTopNNode _ ->
                boundColumnAge(name, node.getInputs().getFirst());
        };
    }

    /** A right column of an outer join can be NULL at any time. */
    private static Age boundJoinedAge(String name, StreamJoinNode join) {
        Age left = boundColumnAge(name, join.left()).extendMax(join.range().getDelayNanos());
        return join.outer() || left.getSpanNanos() != UNBOUNDED
                ? left
                : boundColumnAge(name, join.right()).extendMax(join.range().getRetentionNanos());
    }
}
