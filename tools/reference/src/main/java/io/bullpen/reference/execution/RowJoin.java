package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Implements {@link StreamJoinNode} by looking up the right rows of each left row. */
final class RowJoin implements RowSource {
    private final StreamJoinNode node;
    private final JoinRange range;
    private final RowSource left;
    private final RowSource right;
    private final KeyedInput leftKeys;
    private final KeyedInput rightKeys;
    private final Evaluator condition;
    private final @Nullable Object[] nulls;

    /** The left rows that may have further results, in event order. */
    private final Deque<LeftRow> leftRows = new ArrayDeque<>();

    private final Map<List<@Nullable Object>, Deque<LeftRow>> leftRowsByKey = new HashMap<>();
    private final Map<List<@Nullable Object>, NavigableMap<Long, List<EventRow>>> rightRowsByKeyAndTime =
            new HashMap<>();

    /** The right rows in event order, until {@link #discardRightRows} has passed them. */
    private final Deque<EventRow> recentRightRows = new ArrayDeque<>();

    private long previousWatermarkNanos = Long.MIN_VALUE;
    private long leftRowCount;

    /** {@code index} is the row's position in the order of the left input. */
    private record LeftRow(long index, EventRow row) {}

    RowJoin(StreamJoinNode node, RowSource left, RowSource right) {
        this.node = node;
        this.left = left;
        this.right = right;
        range = node.range();
        leftKeys = KeyedInput.ofKeys(node.left(), node.leftKeys());
        rightKeys = KeyedInput.ofKeys(node.right(), node.rightKeys());
        condition = RowOperators.createInterpreter(node).bindExpression(node.condition());
        nulls = new Object[(int) RowOperators.streamColumnNames(node.right()).count()];
    }

    @Override
    public RowOutput produceRows(Map<String, List<EventRow>> rowsByStream, long watermarkNanos) {
        RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>());
        NavigableSet<LeftRow> affectedRows = new TreeSet<>(Comparator.comparingLong(LeftRow::index));
        for (EventRow row : evaluateKeys(leftKeys, left.produceRows(rowsByStream, watermarkNanos), output)) {
            LeftRow added = new LeftRow(leftRowCount++, row);
            leftRows.add(added);
            leftRowsByKey.computeIfAbsent(row.key(), _ -> new ArrayDeque<>()).add(added);
            affectedRows.add(added);
        }
        Set<List<@Nullable Object>> newRightKeys = new HashSet<>();
        for (EventRow row : evaluateKeys(rightKeys, right.produceRows(rowsByStream, watermarkNanos), output)) {
            if (!row.key().contains(null)) {
                rightRowsByKeyAndTime
                        .computeIfAbsent(row.key(), _ -> new TreeMap<>())
                        .computeIfAbsent(row.timeNanos(), _ -> new ArrayList<>())
                        .add(row);
                recentRightRows.add(row);
                newRightKeys.add(row.key());
            }
        }
        boolean emitsPairsAtOnce = !range.asOf() && !node.outer();
        if (emitsPairsAtOnce) {
            newRightKeys.stream()
                    .map(leftRowsByKey::get)
                    .filter(Objects::nonNull)
                    .forEach(affectedRows::addAll);
            affectedRows.forEach(affected -> addNewPairs(affected.row(), output));
        }
        while (!leftRows.isEmpty()
                && shiftTime(leftRows.getFirst().row().timeNanos(), range.getDelayNanos()) < watermarkNanos) {
            EventRow complete = leftRows.removeFirst().row();
            leftRowsByKey.computeIfPresent(complete.key(), (_, rows) -> {
                rows.removeFirst();
                return rows.isEmpty() ? null : rows;
            });
            if (!emitsPairsAtOnce) {
                addAllResults(complete, output);
            }
        }
        discardRightRows(shiftTime(watermarkNanos, -range.getDelayNanos()));
        previousWatermarkNanos = watermarkNanos;
        output.sortByTime();
        return output;
    }

    private static List<EventRow> evaluateKeys(KeyedInput keys, RowOutput input, RowOutput output) {
        output.removedRows().addAll(input.removedRows());
        return keys.evaluateRows(input.rows(), output).stream()
                .map(KeyedInput.Entry::row)
                .toList();
    }

    private void addNewPairs(EventRow row, RowOutput output) {
        long firstNanos = row.timeNanos() < previousWatermarkNanos ? previousWatermarkNanos : Long.MIN_VALUE;
        for (EventRow match : findMatches(row, firstNanos)) {
            output.addRow(createResult(row, match.values(), Math.max(row.timeNanos(), match.timeNanos())));
        }
    }

    private void addAllResults(EventRow row, RowOutput output) {
        long timeNanos = row.timeNanos() + range.getDelayNanos();
        boolean matched = false;
        for (EventRow match : findMatches(row, Long.MIN_VALUE)) {
            EventRow pair = createResult(row, match.values(), timeNanos);
            Object satisfied = condition.evaluateRow(pair.values());
            if (satisfied instanceof EvaluationError error) {
                output.removeRow(pair, error);
                matched = true;
            } else if (BoxedValues.isTrue(satisfied)) {
                output.addRow(pair);
                matched = true;
            }
        }
        if (node.outer() && !matched) {
            output.addRow(createResult(row, nulls, timeNanos));
        }
    }

    /** Returns the right rows from {@code firstNanos} on that have the key of {@code row} and lie in its range. */
    private List<EventRow> findMatches(EventRow row, long firstNanos) {
        NavigableMap<Long, List<EventRow>> rowsByTime = rightRowsByKeyAndTime.get(row.key());
        long fromNanos = Math.max(firstNanos, getEarliestMatchNanos(row.timeNanos()));
        long toNanos = shiftTime(row.timeNanos(), range.upperNanos());
        if (rowsByTime == null || fromNanos > toNanos) {
            return List.of();
        }
        NavigableMap<Long, List<EventRow>> matches = rowsByTime.subMap(fromNanos, true, toNanos, true);
        return range.asOf() && !matches.isEmpty()
                ? List.of(matches.lastEntry().getValue().getLast())
                : matches.values().stream().flatMap(List::stream).toList();
    }

    /** Discards right rows that no left row from {@code leftNanos} on can match. An ASOF join keeps the last ones of each key. */
    private void discardRightRows(long leftNanos) {
        long endNanos = range.asOf() ? shiftTime(leftNanos, range.upperNanos()) : getEarliestMatchNanos(leftNanos);
        while (!recentRightRows.isEmpty() && recentRightRows.getFirst().timeNanos() < endNanos) {
            EventRow passed = recentRightRows.removeFirst();
            rightRowsByKeyAndTime.computeIfPresent(passed.key(), (_, rowsByTime) -> {
                rowsByTime.headMap(passed.timeNanos(), !range.asOf()).clear();
                return rowsByTime.isEmpty() ? null : rowsByTime;
            });
        }
    }

    private long getEarliestMatchNanos(long leftNanos) {
        return range.lowerNanos() == JoinRange.UNBOUNDED ? Long.MIN_VALUE : shiftTime(leftNanos, range.lowerNanos());
    }

    private static long shiftTime(long timeNanos, long shiftNanos) {
        try {
            return Math.addExact(timeNanos, shiftNanos);
        } catch (ArithmeticException _) {
            return shiftNanos < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
    }

    private EventRow createResult(EventRow row, @Nullable Object[] rightValues, long timeNanos) {
        EventRow result = new EventRow(timeNanos, row.table(), row.partition(), row.offset(), row.key(), row.values())
                .appendValues(rightValues);
        return range.asOf() ? result : result.withoutSource();
    }
}
