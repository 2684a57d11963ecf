package io.bullpen.planner.cost;

import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.GroupExpiry;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds what the choice among plans ignores to the {@link CostModel}: the pairs of joins, the values that aggregates keep, and state. journal/admission.md has the measurements. */
public final class ResourceEstimator {

    /** A pair that is tested, and one that the join skips because an inequality excludes its block of rows. */
    private static final double TESTED_PAIR_NANOS = 2;

    private static final double SKIPPED_PAIR_NANOS = 0.2;

    /** Adding and removing one value of an aggregate such as a median. */
    private static final double VALUE_NANOS = 150;

    /** The cost model prices operators on large batches. At a low rate, a worker also spends this multiple on steps, commits and checkpoints. */
    private static final double MAX_OVERHEAD_FACTOR = 8;

    private static final double ORDERED_VALUE_BYTES = 48;
    private static final double KEY_BYTES = 100;
    private static final double PARTIAL_BYTES = 16;
    private static final double FIELD_BYTES = 8;
    private static final double VALUE_BYTES = 16;

    private final RowEstimator rows;
    private final CostModel costs;
    private final PhysicalPlan plan;
    private final double eventsPerSecond;
    private final boolean isUpper;
    private final long horizonNanos;

    private ResourceEstimator(PhysicalPlan plan, StreamStatistics statistics, RowEstimator.Bound bound) {
        this.plan = plan;
        isUpper = bound.upper();
        horizonNanos = bound.getHorizonNanos();
        eventsPerSecond = statistics.eventsPerSecond();
        rows = new RowEstimator(plan, statistics, bound);
        costs = new CostModel(plan, statistics, rows);
    }

    /** Estimates {@code plan}, which has one query. Returns nothing if the rate of one of its streams is unknown. */
    public static Optional<ResourceEstimate> estimatePlan(
            PhysicalPlan plan, Function<StreamTable, StreamStatistics> statisticsByStream) {
        List<PhysicalNode> scans = plan.nodes().stream()
                .filter(node -> node.operator() instanceof PhysicalOperator.Scan)
                .toList();
        List<StreamStatistics> statistics = scans.stream()
                .map(node -> statisticsByStream.apply(((PhysicalOperator.Scan) node.operator()).table()))
                .toList();
        if (!statistics.stream().allMatch(StreamStatistics::hasSampledRate)) {
            return Optional.empty();
        }
        var low = new ResourceEstimator(
                plan, statistics.getFirst(), new RowEstimator.Bound(/* upper= */ false, statisticsByStream));
        var high = new ResourceEstimator(
                plan, statistics.getFirst(), new RowEstimator.Bound(/* upper= */ true, statisticsByStream));
        return Optional.of(new ResourceEstimate(
                statistics.stream()
                        .mapToDouble(StreamStatistics::eventsPerSecond)
                        .sum(),
                low.computeFigures(),
                high.computeFigures(),
                low.sumCores(scans)));
    }

    private ResourceEstimate.Figures computeFigures() {
        return new ResourceEstimate.Figures(
                sumCores(plan.nodes()) * (isUpper ? MAX_OVERHEAD_FACTOR : 1),
                plan.nodes().stream().mapToDouble(this::estimateStateBytes).sum(),
                rows.getOutput(plan.nodes().getLast()).rowsPerEvent() * eventsPerSecond);
    }

    private double sumCores(List<PhysicalNode> nodes) {
        return nodes.stream()
                        .mapToDouble(node -> costs.estimateTotalNanos(node) + estimateAddedNanos(node))
                        .sum()
                * eventsPerSecond
                / 1e9;
    }

    private double estimateAddedNanos(PhysicalNode node) {
        return switch (node.operator()) {
            case PhysicalOperator.Join join ->
                rows.countPairs(node, join) * (isUpper ? TESTED_PAIR_NANOS : SKIPPED_PAIR_NANOS);
            case PhysicalOperator.Over over ->
                rows.getInput(node).rowsPerEvent()
                        * VALUE_NANOS
                        * countValueCalls(over.calls().stream()
                                .map(started -> started.call().aggregate())
                                .toList());
            case PhysicalOperator.WindowMerge merge ->
                rows.getInput(node).sample().getSourceShare() * VALUE_NANOS * countValueCalls(merge.calls());
            default -> 0;
        };
    }

    private double estimateStateBytes(PhysicalNode node) {
        return switch (node.operator()) {
            case PhysicalOperator.Over over -> estimateFrameBytes(over, rows.getInput(node));
            case PhysicalOperator.WindowMerge merge ->
                estimateWindowBytes(merge, rows.getInput(node), rows.getOutput(node));
            case PhysicalOperator.Join join -> estimateJoinBytes(join, rows.listInputs(node));
            case LatestRows latest ->
                rows.countGroups(
                                rows.getInput(node),
                                latest.keys(),
                                latest.time() == null ? horizonNanos : latest.horizonNanos())
                        * (KEY_BYTES + FIELD_BYTES * latest.columns().size());
            case RunningGroups groups -> estimateGroupBytes(node, groups);
            case ResultChanges changes ->
                countLiveGroups(node, changes.expiry())
                        * (KEY_BYTES + FIELD_BYTES * changes.values().size());
            case PhysicalOperator.WholeKey keyed -> {
                RowEstimate.Groups groups = rows.getOutput(node).groups();
                double rowsPerKey = keyed instanceof TopRows top ? top.limit() : 1;
                yield rows.countGroups(
                                rows.getInput(node), keyed.keys(), groups == null ? horizonNanos : groups.spanNanos())
                        * (KEY_BYTES
                                + rowsPerKey
                                        * PARTIAL_BYTES
                                        * keyed.listStateParts().size());
            }
            default -> 0;
        };
    }

    /** Values are counted only where no retraction bounds them by the keys of LATEST. */
    private double estimateGroupBytes(PhysicalNode node, RunningGroups groups) {
        double valueCount = groups.revised()
                ? 0
                : rows.getInput(node).sample().getSourceShare() * rows.countEvents(getLifetimeNanos(groups.expiry()));
        return countLiveGroups(node, groups.expiry())
                        * (KEY_BYTES + PARTIAL_BYTES * groups.calls().size())
                + (isUpper ? valueCount * VALUE_BYTES * countValueCalls(groups.calls()) : 0);
    }

    /** Returns the groups of a changing result that {@code node} holds. */
    private double countLiveGroups(PhysicalNode node, @Nullable GroupExpiry expiry) {
        RowEstimate output = rows.getOutput(node);
        RowEstimate.Groups groups = output.groups();
        // A result without keys can follow a union, which has no groups.
        return groups == null ? 1 : rows.countGroups(output, groups.keys(), getLifetimeNanos(expiry));
    }

    private long getLifetimeNanos(@Nullable GroupExpiry expiry) {
        return expiry == null ? horizonNanos : Math.max(1, expiry.delayNanos());
    }

    private double estimateFrameBytes(PhysicalOperator.Over over, RowEstimate input) {
        long longestNanos = over.getLongestFrameNanos();
        long keySpanNanos =
                Math.min(over.keyTimeoutNanos(), longestNanos == Long.MAX_VALUE ? horizonNanos : longestNanos);
        double keyCount = rows.countGroups(input, over.keys(), keySpanNanos);
        double byteCount = keyCount * (KEY_BYTES + PARTIAL_BYTES * over.calls().size());
        for (PhysicalOperator.StartedCall started : over.calls()) {
            Frame frame = started.call().frame();
            AggregateCall call = started.call().aggregate();
            if (frame.preceding() == Frame.UNBOUNDED) {
                continue;
            }
            double rowCount = frame.unit() == Frame.Unit.RANGE
                    ? countRows(input, frame.preceding())
                    : Math.min(keyCount * (double) frame.preceding(), countRows(input, keySpanNanos));
            byteCount += rowCount
                    * (FIELD_BYTES * call.listInputs().size()
                            + ORDERED_VALUE_BYTES * countValueCalls(List.of(call))
                            + (frame.unit() == Frame.Unit.RANGE ? FIELD_BYTES : 0));
        }
        return byteCount;
    }

    private double estimateWindowBytes(PhysicalOperator.WindowMerge merge, RowEstimate partials, RowEstimate results) {
        long sizeNanos = merge.window().sizeNanos();
        double sourceRowCount = partials.sample().getSourceShare() * rows.countEvents(sizeNanos);
        return countRows(results, merge.window().slideNanos()) * KEY_BYTES
                + countRows(partials, sizeNanos) * PARTIAL_BYTES * merge.calls().size()
                + sourceRowCount * VALUE_BYTES * countValueCalls(merge.calls());
    }

    private double estimateJoinBytes(PhysicalOperator.Join join, List<RowEstimate> inputs) {
        JoinRange range = join.range();
        long rightNanos = range.asOf() ? range.getDelayNanos() : range.getRetentionNanos();
        long leftNanos = range.getDelayNanos();
        return rows.countGroups(
                                inputs.getLast(),
                                join.listInputKeys(1),
                                Math.min(range.getRetentionNanos(), horizonNanos))
                        * KEY_BYTES
                + countRows(inputs.getFirst(), leftNanos)
                        * FIELD_BYTES
                        * join.inputColumns().getFirst().size()
                + countRows(inputs.getLast(), rightNanos)
                        * FIELD_BYTES
                        * join.inputColumns().getLast().size();
    }

    private double countRows(RowEstimate estimate, long spanNanos) {
        return estimate.rowsPerEvent() * rows.countEvents(spanNanos == Long.MAX_VALUE ? horizonNanos : spanNanos);
    }

    private static long countValueCalls(List<AggregateCall> calls) {
        return calls.stream()
                .filter(call -> call.function().hasTrait(AggregateDefinition.Trait.RETAINS_VALUES))
                .count();
    }
}
