package io.bullpen.planner.cost;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Predicts the rows of every node of a plan, and how they are spread over tasks. */
public final class RowEstimator {
    private static final int ASSUMED_KEY_COUNT = 1000;
    private static final double ASSUMED_EQUALITY_SELECTIVITY = 0.1;
    private static final double ASSUMED_RANGE_SELECTIVITY = 1.0 / 3;

    /** A join without a bound is priced as it is after a minute. */
    private static final double MAX_JOIN_SPAN_NANOS = 60e9;

    /** A lower bound extrapolates distinct keys beyond this multiple of the sample only if they stay nearly all new. */
    private static final int TRUSTED_SAMPLE_MULTIPLE = 10;

    private static final int MAX_ROWS_PER_NEW_KEY = 10;

    /** Stands for no rows, and keeps ratios defined. */
    private static final double MIN_SELECTIVITY = 1e-18;

    /** The multiple of a task's fair share above which frequent keys are assumed to be split. */
    private static final double MAX_UNSPLIT_LOAD = 1.4;
    /** The part of a greater excess that remains, as the cost of splitting. */
    private static final double REMAINING_EXCESS = 0.1;

    private final StreamStatistics statistics;
    private final List<Expression> sourceColumns;
    private final int readerCount;
    private final @Nullable Bound bound;
    private final Map<String, RowEstimate> estimatesByNodeId = new HashMap<>();

    /**
     * Replaces the typical values that the choice of a plan assumes.
     *
     * @param upper true if a condition that the sample cannot decide passes all rows, and false if it passes none
     */
    record Bound(boolean upper, Function<StreamTable, StreamStatistics> statisticsByStream) {
        /** Returns the time after which it counts state that no time bounds. A query may have a finite input. */
        long getHorizonNanos() {
            return upper ? TimeUnit.HOURS.toNanos(1) : TimeUnit.SECONDS.toNanos(10);
        }
    }

    public RowEstimator(PhysicalPlan plan, StreamStatistics statistics) {
        this(plan, statistics, null);
    }

    RowEstimator(PhysicalPlan plan, StreamStatistics statistics, @Nullable Bound bound) {
        this.bound = bound;
        this.statistics = statistics;
        StreamTable table = ((PhysicalOperator.Scan) plan.nodes().getFirst().operator()).table();
        SourcePartitioning partitioning = table.partitioning();
        readerCount = partitioning == null || partitioning.partitionCount() == 0
                ? statistics.taskCount()
                : Math.min(statistics.taskCount(), partitioning.partitionCount());
        sourceColumns = table.columns().stream()
                .<Expression>map(column -> new ColumnReference(column.name(), column.type()))
                .toList();
        double readerShare = describeKeys(statistics.sample(), List.of()).busiestReaderShare();
        RowEstimate source = new RowEstimate(1, readerShare, readerShare, true, statistics.sample(), null);
        estimatesByNodeId.put(plan.nodes().getFirst().id(), source);
        plan.nodes().stream()
                .skip(1)
                .forEach(node -> estimatesByNodeId.put(node.id(), estimateOutput(node, getInput(node))));
    }

    public RowEstimate getOutput(PhysicalNode node) {
        return Objects.requireNonNull(estimatesByNodeId.get(node.id()));
    }

    /** The statistics describe the first scan. Any other stream is assumed to have its rate, and is described no further. */
    RowEstimate getInput(PhysicalNode node) {
        List<RowEstimate> inputs = listInputs(node);
        return inputs.size() == 1
                ? inputs.getFirst()
                : new RowEstimate(
                        inputs.isEmpty()
                                ? 1
                                : inputs.stream()
                                        .mapToDouble(RowEstimate::rowsPerEvent)
                                        .sum(),
                        inputs.stream()
                                .mapToDouble(RowEstimate::busiestShare)
                                .max()
                                .orElse(1.0 / statistics.taskCount()),
                        inputs.stream()
                                .mapToDouble(RowEstimate::evenShare)
                                .max()
                                .orElse(1.0 / statistics.taskCount()),
                        inputs.stream().allMatch(RowEstimate::atReaders),
                        RowSample.NONE,
                        null);
    }

    /** Returns the distinct {@code keys} in {@code spanNanos} of {@code rows}, counting each once per task that has it. */
    double countGroups(RowEstimate rows, List<Expression> keys, long spanNanos) {
        KeyDistribution distribution = describeKeys(rows.sample(), keys);
        double sourceShare =
                rows.groups() == null ? rows.rowsPerEvent() : rows.sample().getSourceShare();
        DoubleUnaryOperator counter = rows.atReaders() ? distribution.readerKeyCount() : distribution.keyCount();
        double rowCount = sourceShare * countEvents(spanNanos);
        double keyCount = counter.applyAsDouble(rowCount);
        // A long tail of rare keys may end anywhere beyond the sample.
        return bound == null || bound.upper() || keyCount > rowCount / MAX_ROWS_PER_NEW_KEY
                ? keyCount
                : counter.applyAsDouble(
                        Math.min(rowCount, (double) TRUSTED_SAMPLE_MULTIPLE * statistics.sampledRowCount()));
    }

    double countEvents(long spanNanos) {
        return statistics.eventsPerSecond() * (double) spanNanos / 1e9;
    }

    List<RowEstimate> listInputs(PhysicalNode node) {
        return node.inputIds().stream()
                .map(id -> Objects.requireNonNull(estimatesByNodeId.get(id)))
                .toList();
    }

    /** Returns the pairs per event that the join of {@code node} examines. */
    double countPairs(PhysicalNode node, PhysicalOperator.Join join) {
        RowEstimate left = listInputs(node).getFirst();
        RowEstimate right = listInputs(node).getLast();
        if (join.range().asOf() || !join.rangeCalls().isEmpty()) {
            return left.rowsPerEvent();
        }
        JoinRange range = join.range();
        long spanNanos = range.getRetentionNanos() == Long.MAX_VALUE
                ? Objects.requireNonNull(bound).getHorizonNanos()
                : range.upperNanos() - range.lowerNanos();
        if (right.groups() != null) {
            return left.rowsPerEvent()
                    * (1 + (double) spanNanos / (double) right.groups().periodNanos());
        }
        double probability =
                Math.sqrt(describeKeys(left.sample(), join.listInputKeys(0)).matchProbability()
                        * describeKeys(right.sample(), join.listInputKeys(1)).matchProbability());
        boolean isUpper = bound != null && bound.upper();
        double rareProbability = isUpper ? 1 / Math.max(1, countGroups(right, join.listInputKeys(1), spanNanos)) : 0;
        return left.rowsPerEvent()
                * Math.max(
                        isUpper ? 1 : 0,
                        right.rowsPerEvent() * countEvents(spanNanos) * Math.max(probability, rareProbability));
    }

    private RowEstimate estimateOutput(PhysicalNode node, RowEstimate input) {
        return switch (node.operator()) {
            case PhysicalOperator.Scan scan
            when bound != null -> {
                StreamStatistics own = bound.statisticsByStream().apply(scan.table());
                yield input.selectRows(own.eventsPerSecond() / statistics.eventsPerSecond(), own.sample());
            }
            case PhysicalOperator.Join join
            when bound != null -> {
                double leftRows = join.outer() ? listInputs(node).getFirst().rowsPerEvent() : 0;
                double pairs = countPairs(node, join)
                        * (join.demands().isEmpty() || bound.upper()
                                ? boundSelectivity(join.condition(), bound)
                                : MIN_SELECTIVITY);
                yield input.selectRows(Math.max(leftRows, pairs) / input.rowsPerEvent(), RowSample.NONE);
            }
            case PhysicalOperator.Filter filter -> applyFilter(filter, input);
            case PhysicalOperator.LookupJoin join -> applySelection(join, input, 1);
            case PhysicalOperator.Exchange exchange -> applyExchange(exchange, input);
            case PhysicalOperator.PaneAggregate pane ->
                applyAggregation(
                        new RowEstimate.Groups(
                                pane.keys().stream()
                                        .map(NamedExpression::expression)
                                        .toList(),
                                pane.paneNanos(),
                                pane.paneNanos()),
                        input,
                        1);
            case PhysicalOperator.WindowMerge merge -> applyMerge(merge.window(), input);
            case SessionGroups sessions ->
                applyAggregation(
                        new RowEstimate.Groups(sessions.keys(), sessions.gapNanos(), sessions.gapNanos()), input, 1);
            case FilledWindows filled -> {
                RowEstimate.Groups groups = Objects.requireNonNull(input.groups());
                long spanNanos = groups.spanNanos() + filled.windowCount() * groups.periodNanos();
                yield applyAggregation(
                        new RowEstimate.Groups(groups.keys(), spanNanos, groups.periodNanos()),
                        input,
                        1.0 + filled.windowCount());
            }
            case TopRows top -> applyTopRows(top, input);
            case LatestRows latest -> {
                RowEstimate changed = applyAggregation(
                        new RowEstimate.Groups(latest.keys(), latest.intervalNanos(), latest.intervalNanos()),
                        input,
                        1);
                // Most changes retract one row and add another.
                yield changed.selectRows(2, changed.sample());
            }
            case RunningGroups groups ->
                applyAggregation(
                        new RowEstimate.Groups(
                                groups.revised()
                                        ? groups.keys()
                                        : Objects.requireNonNull(input.groups()).keys(),
                                groups.intervalNanos(),
                                groups.intervalNanos()),
                        input,
                        1);
            case PhysicalOperator.Join join -> applyJoin(input, estimateJoinRows(node, join));
            case PhysicalOperator.TableJoin _ -> applyJoin(input, input.rowsPerEvent());
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Union _,
                    PhysicalOperator.ErrorFilter _,
                    PhysicalOperator.RankFilter _,
                    PhysicalOperator.TileSort _,
                    PhysicalOperator.Over _,
                    PhysicalOperator.RowNumber _,
                    SessionStarts _,
                    ResultChanges _,
                    PhysicalOperator.Output _ -> input;
        };
    }

    private static RowEstimate applyJoin(RowEstimate input, double rowsPerEvent) {
        return new RowEstimate(
                rowsPerEvent, input.busiestShare(), input.evenShare(), input.atReaders(), RowSample.NONE, null);
    }

    /** The matches of a left row grow with the rate, so the pairs grow with its square. */
    private double estimateJoinRows(PhysicalNode node, PhysicalOperator.Join join) {
        List<RowEstimate> inputs = listInputs(node);
        double leftRows = inputs.getFirst().rowsPerEvent()
                * (join.demands().isEmpty()
                        ? 1
                        : Math.min(
                                1,
                                join.demands().stream()
                                        .mapToDouble(RowEstimator::assumeSelectivity)
                                        .sum()));
        JoinRange range = join.range();
        if (range.asOf() || !join.rangeCalls().isEmpty() || range.getRetentionNanos() == 0) {
            return leftRows;
        }
        double collisionProbability = IntStream.range(0, inputs.size())
                .mapToObj(index -> inputs.get(index).sample().describeKeys(join.listInputKeys(index)))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseGet(() -> describeKeys(RowSample.NONE, join.keys()))
                .estimateCollisionProbability();
        long spanNanos =
                (long) Math.min((double) range.upperNanos() - (double) range.lowerNanos(), MAX_JOIN_SPAN_NANOS);
        boolean testsEqualities = !join.outer() && !(join.condition() instanceof Literal);
        double matchCount = inputs.getLast().rowsPerEvent()
                * countEvents(spanNanos)
                * collisionProbability
                / (testsEqualities ? ASSUMED_KEY_COUNT : 1);
        return leftRows * (join.outer() ? Math.max(1, matchCount) : matchCount);
    }

    private RowEstimate applyFilter(PhysicalOperator.Filter filter, RowEstimate input) {
        RowEstimate rows = input;
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            rows = applySelection(
                    new PhysicalOperator.Filter(conjunct),
                    rows,
                    bound == null ? assumeSelectivity(conjunct) : boundSelectivity(conjunct, bound));
        }
        return rows;
    }

    /** An aggregate is one row however frequent its key is, so a condition on aggregates is weighed by distinct keys. */
    private RowEstimate applySelection(PhysicalOperator operator, RowEstimate input, double assumedSelectivity) {
        RowSample selected = input.sample().applyOperator(operator).orElse(null);
        if (selected == null) {
            return input.selectRows(assumedSelectivity, input.sample());
        }
        RowEstimate.Groups groups = input.groups();
        double selectivity = groups == null
                ? selected.getSourceShare() / input.sample().getSourceShare()
                : countGroups(input.selectRows(1, selected), groups.keys(), groups.spanNanos())
                        / countGroups(input, groups.keys(), groups.spanNanos());
        return input.selectRows(Math.min(1, selectivity), selected);
    }

    private RowEstimate applyExchange(PhysicalOperator.Exchange exchange, RowEstimate input) {
        Routing routing = exchange.routing();
        if (exchange.slicing() != null) {
            return input.moveRows(1.0 / statistics.taskCount(), 1.0 / statistics.taskCount());
        }
        if (routing == null) {
            // Rows stay in their readers, except those of split keys.
            return input.atReaders() && input.groups() == null
                    ? new RowEstimate(
                            input.rowsPerEvent(),
                            reduceBySplitting(input.busiestShare(), readerCount),
                            input.evenShare(),
                            true,
                            input.sample(),
                            null)
                    : input;
        }
        KeyDistribution distribution = describeKeys(input.sample(), routing.keys());
        double evenShare = 1.0 / Math.min(statistics.taskCount(), routing.getMaxParallelism());
        if (input.groups() != null) {
            // A frequent key has no more aggregates than any other key that occurs in every task.
            double keyCount = distribution
                    .keyCount()
                    .applyAsDouble(input.sample().getSourceShare()
                            * countEvents(input.groups().spanNanos()));
            return input.moveRows(Math.max(evenShare, 1 / Math.max(1, keyCount)), evenShare);
        }
        double share = distribution.busiestOwnerShare();
        if (routing instanceof Routing.ByHash hash && hash.keyGroupCount() < KeyGroups.COUNT) {
            // The excess of the frequent keys is not split, and adds to the larger even share.
            return input.moveRows(Math.min(1, share - 1.0 / statistics.taskCount() + evenShare), evenShare);
        }
        // A greater imbalance lasts only until a plan version splits the frequent keys.
        boolean splittable = !routing.keys().isEmpty() && sourceColumns.containsAll(routing.keys());
        return input.moveRows(splittable ? reduceBySplitting(share, statistics.taskCount()) : share, evenShare);
    }

    private static double reduceBySplitting(double busiestShare, int taskCount) {
        return busiestShare - (1 - REMAINING_EXCESS) * Math.max(0, busiestShare - MAX_UNSPLIT_LOAD / taskCount);
    }

    private RowEstimate applyMerge(Window window, RowEstimate partials) {
        List<Expression> keys = Objects.requireNonNull(partials.groups()).keys();
        return applyAggregation(
                new RowEstimate.Groups(keys, window.sizeNanos(), window.slideNanos()),
                partials,
                (double) window.sizeNanos() / (double) window.slideNanos());
    }

    private RowEstimate applyTopRows(TopRows top, RowEstimate input) {
        Window window = top.window();
        double windowsPerRow = (double) window.sizeNanos() / (double) window.slideNanos();
        RowEstimate groups = applyAggregation(
                new RowEstimate.Groups(top.keys(), window.sizeNanos(), window.slideNanos()),
                input,
                windowsPerRow / top.limit());
        return groups.selectRows(top.limit(), groups.sample());
    }

    private RowEstimate applyAggregation(RowEstimate.Groups groups, RowEstimate input, double maxOutputsPerInput) {
        double groupCount = countGroups(input, groups.keys(), groups.spanNanos());
        double rowsPerEvent = groupCount / countEvents(groups.periodNanos());
        return new RowEstimate(
                Math.min(rowsPerEvent, input.rowsPerEvent() * maxOutputsPerInput),
                input.weighByGroups(groupCount).busiestShare(),
                input.evenShare(),
                input.atReaders(),
                input.sample(),
                groups);
    }

    private KeyDistribution describeKeys(RowSample sample, List<Expression> keys) {
        return sample.describeKeys(keys)
                .orElseGet(() ->
                        KeyDistribution.createUniform(keys.isEmpty() ? 1 : ASSUMED_KEY_COUNT, statistics.taskCount()));
    }

    private static double boundSelectivity(Expression predicate, Bound bound) {
        return bound.upper() || predicate instanceof Literal || assumeSelectivity(predicate) == 1 ? 1 : MIN_SELECTIVITY;
    }

    private static double assumeSelectivity(Expression predicate) {
        if (!(predicate instanceof Call call)) {
            return ASSUMED_RANGE_SELECTIVITY;
        }
        var operands = call.arguments().stream().mapToDouble(RowEstimator::assumeSelectivity);
        return switch (call.function()) {
            case AND -> operands.reduce(1, (left, right) -> left * right);
            case OR -> operands.reduce(0, (left, right) -> left + right - left * right);
            case NOT -> 1 - operands.sum();
            case EQUAL, IN, LIKE, IS_NULL -> ASSUMED_EQUALITY_SELECTIVITY;
            case NOT_EQUAL -> 1 - ASSUMED_EQUALITY_SELECTIVITY;
            // A stream soon passes a lower bound on time, such as the start of a query.
            case GREATER_OR_EQUAL ->
                call.arguments().getLast().type().kind() == TypeKind.TIMESTAMP ? 1 : ASSUMED_RANGE_SELECTIVITY;
            default -> ASSUMED_RANGE_SELECTIVITY;
        };
    }
}
