package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link ChangesNode}. With LATEST, it takes the input of that node, and aggregates all selected rows of a group again
 * whenever one of them has changed.
 */
final class SnapshotAggregation implements RowOperator {
    private final ChangesNode node;
    private final KeyedInput input;
    private final @Nullable SelectedRows selectedRows;
    private final Evaluator condition;
    private final List<Evaluator> results;

    /** The aggregates of each group, if no row can be revised. */
    private final Map<List<@Nullable Object>, GroupContents> contentsByKey = new HashMap<>();

    private final Set<List<@Nullable Object>> changedKeys = new HashSet<>();
    private final Map<List<@Nullable Object>, List<@Nullable Object>> snapshot = new HashMap<>();
    private final Set<List<@Nullable Object>> failingKeys = new HashSet<>();

    /** The next time at which the snapshot can change. */
    private long nextNanos = Long.MAX_VALUE;

    private boolean awaitsFirstRow;

    /** {@code keyFilter} selects the groups of revised rows to compute, or is null for all. */
    SnapshotAggregation(
            ChangesNode node, RowOperators operators, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        awaitsFirstRow = node.keys().isEmpty();
        this.node = node;
        Interpreter interpreter = RowOperators.createInterpreter(node.input());
        input = new KeyedInput(
                interpreter.bindExpressions(RowOperators.listExpressions(node.keys())),
                node.calls().stream().map(interpreter::bindArgument).toList(),
                Parallelism.CALLING_THREAD);
        selectedRows = node.findLatest().isPresent()
                ? new SelectedRows(node, operators, input, keyFilter, changedKeys::add)
                : null;
        var groupInterpreter = new Interpreter(Stream.concat(
                        node.keys().stream().map(NamedExpression::name),
                        node.calls().stream().map(AggregateCall::name))
                .toList());
        condition = groupInterpreter.bindExpression(node.condition());
        results = groupInterpreter.bindExpressions(RowOperators.listExpressions(node.results()));
    }

    @Override
    public boolean hasState() {
        return true;
    }

    /** Without keys, the result has its row from the first snapshot after the first source row of {@code query}. Precedes {@link #processRows}. */
    void findFirstRow(ReferenceQuery query, Map<String, List<EventRow>> rowsByStream) {
        if (awaitsFirstRow) {
            query.plan().getStreams().stream()
                    .flatMap(stream -> rowsByStream.getOrDefault(stream.name(), List.of()).stream())
                    .filter(row -> row.timeNanos() >= query.startNanos())
                    .forEach(row -> {
                        awaitsFirstRow = false;
                        nextNanos = Math.min(nextNanos, roundUp(row.timeNanos()));
                        changedKeys.add(List.of());
                    });
        }
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        Iterator<SelectedRows.Arrival> arrivals = selectedRows == null
                ? Collections.emptyIterator()
                : selectedRows.evaluateRows(rows).iterator();
        for (EventRow row : rows) {
            takeSnapshots(row.timeNanos(), output);
            nextNanos = Math.min(nextNanos, roundUp(row.timeNanos()));
            if (selectedRows != null) {
                selectedRows.addRow(arrivals.next(), output);
                continue;
            }
            for (KeyedInput.Entry entry : input.evaluateRows(List.of(row), output)) {
                contentsByKey
                        .computeIfAbsent(entry.row().key(), _ -> new GroupContents(node.calls()))
                        .addEntry(entry);
                changedKeys.add(entry.row().key());
            }
        }
        takeSnapshots(watermarkNanos, output);
    }

    /** Returns the first time of a snapshot above {@code timeNanos}. */
    private long roundUp(long timeNanos) {
        return timeNanos > Long.MAX_VALUE - node.intervalNanos()
                ? Long.MAX_VALUE
                : (Math.floorDiv(timeNanos, node.intervalNanos()) + 1) * node.intervalNanos();
    }

    private void takeSnapshots(long limitNanos, RowOutput output) {
        while (nextNanos <= limitNanos && nextNanos != Long.MAX_VALUE) {
            long timeNanos = nextNanos;
            nextNanos = Long.MAX_VALUE;
            if (selectedRows != null) {
                selectedRows.selectRows(timeNanos, output);
                nextNanos = roundUp(selectedRows.findNextTableChange(timeNanos));
            }
            changedKeys.stream().sorted(BoxedValues::compareKeys).forEach(key -> compareGroup(key, timeNanos, output));
            changedKeys.clear();
        }
    }

    private void compareGroup(List<@Nullable Object> key, long timeNanos, RowOutput output) {
        GroupContents contents = contentsByKey.get(key);
        if (contents == null && (key.isEmpty() || (selectedRows != null && selectedRows.hasEntries(key)))) {
            contents = new GroupContents(node.calls());
            if (selectedRows != null) {
                selectedRows.visitEntries(key, contents::addEntry);
            }
        }
        List<@Nullable Object> group = new ArrayList<>(key);
        group.addAll((contents == null ? new GroupContents(node.calls()) : contents).computeValues());
        Object satisfied = contents == null ? (Object) false : condition.evaluateRow(group.toArray());
        List<@Nullable Object> values = Arrays.asList(Evaluator.evaluateAll(results, group.toArray()));
        EvaluationError error = satisfied instanceof EvaluationError failure
                ? failure
                : BoxedValues.isTrue(satisfied) ? RowOperators.findResultError(key, values) : null;
        if (error == null) {
            failingKeys.remove(key);
        } else if (failingKeys.add(key)) {
            output.removeRow(createRow(key, values, timeNanos, false), error);
        }
        if (error == null && BoxedValues.isTrue(satisfied)) {
            if (!values.equals(snapshot.put(key, values))) {
                output.addRow(createRow(key, values, timeNanos, false));
            }
        } else if (snapshot.remove(key) != null) {
            for (int index = 0; index < values.size(); index++) {
                if (!ChangesNode.isKey(node.keys(), node.results().get(index).expression())) {
                    values.set(index, null);
                }
            }
            output.addRow(createRow(key, values, timeNanos, true));
        }
    }

    private static EventRow createRow(
            List<@Nullable Object> key, List<@Nullable Object> values, long timeNanos, boolean deleted) {
        return EventRow.ofWindow(timeNanos, key, values.toArray()).appendValues(new Object[] {timeNanos, deleted});
    }
}
