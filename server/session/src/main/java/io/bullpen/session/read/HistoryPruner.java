package io.bullpen.session.read;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.session.value.MemoryCharge;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes rows with evaluation errors from the history of frames, sessions and {@code ASOF} joins, if no selected result would use
 * them. {@link HistorySearch} chooses one generous start for all keys. This moves it past an error for the keys that need no earlier row.
 */
record HistoryPruner(Replay replay) {
    /** Each round replays the range, and removes at least one key from the history before an error. */
    private static final int MAX_ROUND_COUNT = 16;

    private static final int BISECTION_STEP_COUNT = 6;

    /** The keys that need earlier rows may take this fraction of the statement's memory, because the plan holds copies of them. */
    private static final int KEY_MEMORY_DIVISOR = 4;

    /** Returns a plan that has the rows of {@code node} at the {@code required} times, and all errors that could affect them. */
    LogicalNode pruneHistory(LogicalNode node, TimeRange required) throws InterruptedException {
        TimeRange times = required.intersect(TimeAnalysis.boundOutputTimes(node));
        if (times.isEmpty()) {
            return node;
        }
        boolean hasHistory = node instanceof OverNode
                || node instanceof SessionAggregateNode
                || (node instanceof StreamJoinNode join && join.range().asOf());
        LogicalNode pruned = hasHistory && times.firstNanos() != Long.MIN_VALUE ? excludeErrors(node, times) : node;
        List<LogicalNode> inputs = new ArrayList<>();
        for (LogicalNode input : pruned.getInputs()) {
            inputs.add(pruneHistory(input, TimeAnalysis.boundRequiredInputTimes(pruned, inputs.size(), times)));
        }
        return pruned.withInputs(inputs);
    }

    /**
     * Returns a time before which no error affects a row of {@code node} at the {@code required} times, or {@code Long.MIN_VALUE}.
     * For nested frames, {@link #pruneHistory} keeps the inner history of all keys if one key needs the whole outer history. This
     * prunes the history of such keys, and that of all others, in separate plans.
     */
    long findUnusedErrorsEnd(LogicalNode node, TimeRange required) throws InterruptedException {
        TimeRange times = required.intersect(TimeAnalysis.boundOutputTimes(node));
        if (node instanceof FilterNode || node instanceof ProjectNode) {
            return findUnusedErrorsEnd(
                    node.getInputs().getFirst(), TimeAnalysis.boundRequiredInputTimes(node, 0, times));
        }
        if (!(node instanceof OverNode over)
                || times.isEmpty()
                || times.firstNanos() == Long.MIN_VALUE
                || !containsFrames(over.input())) {
            return Long.MIN_VALUE;
        }
        long errorNanos = findLastErrorNanos(over, times);
        List<Expression> conjuncts = errorNanos == Long.MIN_VALUE
                ? List.of()
                : buildKeyConjuncts(over, selectUncertainRows(over, times, errorNanos + 1));
        if (conjuncts.isEmpty()) {
            return Long.MIN_VALUE;
        }
        Expression isUncertain = new Call(
                ScalarFunction.COALESCE,
                List.of(Expressions.combineConjuncts(conjuncts), Literal.of(false, SqlType.BOOLEAN)),
                SqlType.BOOLEAN);
        for (Expression keys :
                List.of(isUncertain, new Call(ScalarFunction.NOT, List.of(isUncertain), SqlType.BOOLEAN))) {
            LogicalNode restricted = KeyPushdown.restrictRows(over, TimeRange.EMPTY, List.of(keys));
            if (findLastErrorNanos(pruneHistory(restricted, times), times) != Long.MIN_VALUE) {
                return Long.MIN_VALUE;
            }
        }
        return times.firstNanos();
    }

    private static boolean containsFrames(LogicalNode node) {
        return node instanceof OverNode || node.getInputs().stream().anyMatch(HistoryPruner::containsFrames);
    }

    private long findLastErrorNanos(LogicalNode node, TimeRange times) throws InterruptedException {
        return replay.findLastErrorNanos(new FilterNode(node, times.toPredicate()), times.firstNanos());
    }

    private LogicalNode excludeErrors(LogicalNode node, TimeRange times) throws InterruptedException {
        LogicalNode pruned = node;
        long previousNanos = Long.MAX_VALUE;
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            long errorNanos = findLastErrorNanos(pruned, times);
            if (errorNanos == Long.MIN_VALUE || errorNanos >= previousNanos) {
                break;
            }
            pruned = restrictHistory(pruned, times, errorNanos + 1);
            // The error record does not tell whether it is for an input row, or for a source row within an input's
            // window.
            long unaffectedNanos = findUnaffectedNanos(node.getInputs().getLast(), errorNanos, times.firstNanos());
            if (unaffectedNanos == times.firstNanos()) {
                pruned = shortenHistory(pruned, times, errorNanos + 1);
            }
            if (unaffectedNanos > errorNanos + 1) {
                pruned = restrictHistory(pruned, times, unaffectedNanos);
            }
            previousNanos = errorNanos;
        }
        return pruned;
    }

    /** Returns the first time, at most {@code maxNanos}, from which {@code input} needs no source row up to {@code errorNanos}. */
    private static long findUnaffectedNanos(LogicalNode input, long errorNanos, long maxNanos) {
        long lowNanos = errorNanos + 1;
        long highNanos = maxNanos;
        while (lowNanos < highNanos) {
            long middleNanos = lowNanos + ((highNanos - lowNanos) >>> 1);
            var laterRows =
                    new FilterNode(input, TimeRange.startingAt(middleNanos).toPredicate());
            if (TimeAnalysis.boundSourceTimes(laterRows).values().stream()
                    .allMatch(source -> source.firstNanos() > errorNanos)) {
                highNanos = middleNanos;
            } else {
                lowNanos = middleNanos + 1;
            }
        }
        return highNanos;
    }

    /** Starts the history of all keys as long after {@code minNanos} as possible, which leaves room for the input's own history. */
    private LogicalNode shortenHistory(LogicalNode node, TimeRange times, long minNanos) throws InterruptedException {
        LogicalNode shortened = node;
        long lowNanos = minNanos;
        for (int step = 1; step <= BISECTION_STEP_COUNT; step++) {
            long startNanos = lowNanos + ((times.firstNanos() - minNanos) >>> step);
            if (coversMinHistory(node, times, startNanos)
                    && !replay.hasRows(selectUncertainRows(node, times, startNanos), null)) {
                lowNanos = startNanos;
                shortened = startHistoryAt(node, startNanos);
            }
        }
        return shortened;
    }

    /** Keeps the history before {@code startNanos} only for keys whose results at {@code times} can depend on it. */
    private LogicalNode restrictHistory(LogicalNode node, TimeRange times, long startNanos)
            throws InterruptedException {
        if (!coversMinHistory(node, times, startNanos) && !(node instanceof OverNode)) {
            // The removed row could be a selected session by itself.
            return node;
        }
        LogicalNode uncertain = selectUncertainRows(node, times, startNanos);
        return replay.hasRows(uncertain, null)
                ? replaceHistory(
                        node,
                        KeyPushdown.restrictRows(
                                node.getInputs().getLast(),
                                TimeRange.startingAt(startNanos),
                                buildKeyConjuncts(node, uncertain)))
                : startHistoryAt(node, startNanos);
    }

    private static boolean coversMinHistory(LogicalNode node, TimeRange times, long startNanos) {
        return startNanos
                <= times.minus(new TimeRange(0, HistorySearch.computeMinHistoryNanos(node)))
                        .firstNanos();
    }

    private static LogicalNode selectUncertainRows(LogicalNode node, TimeRange times, long startNanos) {
        LogicalNode limited = startHistoryAt(node, startNanos);
        return new FilterNode(
                coversMinHistory(node, times, startNanos)
                        ? HistorySearch.selectUncertainRows(limited, startNanos)
                        : limited,
                times.toPredicate());
    }

    private static LogicalNode startHistoryAt(LogicalNode node, long startNanos) {
        return replaceHistory(
                node,
                new FilterNode(
                        node.getInputs().getLast(),
                        TimeRange.startingAt(startNanos).toPredicate()));
    }

    /** Returns conditions on the last input of {@code node} that the keys of all {@code results} satisfy. */
    private List<Expression> buildKeyConjuncts(LogicalNode node, LogicalNode results) throws InterruptedException {
        List<Expression> keys = KeyPushdown.listKeys(node);
        Set<List<@Nullable Object>> keyValues = new LinkedHashSet<>();
        long byteCount = 0;
        try (var rows = replay.runPlan(results, keys, null, _ -> {})) {
            for (var batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
                for (List<@Nullable Object> row : batch) {
                    byteCount += keyValues.add(row.subList(0, keys.size())) ? MemoryCharge.estimateBytes(row) : 0;
                    if (byteCount > replay.getMaxBytes() / KEY_MEMORY_DIVISOR) {
                        return List.of();
                    }
                }
            }
        }
        List<Expression> inputKeys = node.getInputRequirements().getLast().groupKeys();
        List<Integer> columnIndexes = IntStream.range(0, keys.size())
                .filter(index -> keys.get(index).type().kind() != TypeKind.DOUBLE
                        && keys.get(index).type().equals(inputKeys.get(index).type()))
                .boxed()
                .toList();
        return new KeyMembership(inputKeys, columnIndexes).buildConjuncts(keyValues);
    }

    private static LogicalNode replaceHistory(LogicalNode node, LogicalNode history) {
        List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
        inputs.set(inputs.size() - 1, history);
        return node.withInputs(inputs);
    }
}
