package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link LatestNode} selects, and what each of them contributes to the groups of a {@link ChangesNode}. */
final class SelectedRows {
    private final LatestNode node;
    private final KeyedInput input;
    private final List<RowOperator> operators;
    private final List<ReferenceHistory> tables;
    private final KeyedInput groupInput;
    private final Predicate<List<@Nullable Object>> keyFilter;
    private final Consumer<List<@Nullable Object>> changeListener;

    private final Map<List<@Nullable Object>, Selection> lastByKey = new HashMap<>();

    /** The rows that have arrived or been replaced since the last snapshot. */
    private final List<Selection> changed = new ArrayList<>();

    /** The selected rows that a change of a table can still affect. */
    private final Set<Selection> joined = new HashSet<>();

    /** For each group, its entries by the number of their row. */
    private final Map<List<@Nullable Object>, SortedMap<Long, List<KeyedInput.Entry>>> entriesByGroup = new HashMap<>();

    private long rowCount;
    private long previousNanos = Long.MIN_VALUE;

    /** A row, with its results at the last snapshot. It can be revised until {@code lastNanos}. */
    private static final class Selection {
        final EventRow row;
        final List<@Nullable Object> key;
        final long number;
        final long lastNanos;
        boolean replaced;
        List<KeyedInput.Entry> entries = List.of();
        List<EvaluationError> errors = List.of();

        Selection(EventRow row, List<@Nullable Object> key, long number, long lastNanos) {
            this.row = row;
            this.key = key;
            this.number = number;
            this.lastNanos = lastNanos;
        }
    }

    /** {@code changeListener} gets the key of each group that gains or loses an entry. */
    SelectedRows(
            ChangesNode changes,
            RowOperators factory,
            KeyedInput groupInput,
            Predicate<List<@Nullable Object>> keyFilter,
            Consumer<List<@Nullable Object>> changeListener) {
        this.groupInput = groupInput;
        this.keyFilter = keyFilter;
        this.changeListener = changeListener;
        node = changes.findLatest().orElseThrow();
        Interpreter interpreter = RowOperators.createInterpreter(node.input());
        input = new KeyedInput(
                interpreter.bindExpressions(node.keys()),
                interpreter.bindExpressions(Stream.ofNullable(node.time()).toList()),
                Parallelism.CALLING_THREAD);
        operators = changes.listRevisedNodes().stream()
                .map(revised -> factory.createOperator(revised, Long.MIN_VALUE))
                .toList();
        tables = changes.listRevisingTables().stream().map(factory::getHistory).toList();
    }

    void addRow(EventRow row, RowOutput output) {
        for (KeyedInput.Entry entry : input.evaluateRows(List.of(row), output)) {
            long lastNanos = Long.MAX_VALUE;
            if (node.time() != null) {
                if (!(entry.arguments()[0] instanceof Long timeNanos)) {
                    output.removeRow(row, EvaluationError.INVALID_ARGUMENT);
                    continue;
                }
                lastNanos = Math.min(timeNanos, Long.MAX_VALUE - node.horizonNanos()) + node.horizonNanos();
            }
            if (row.timeNanos() > lastNanos) {
                output.removeRow(row, EvaluationError.REVISION_TOO_LATE);
                continue;
            }
            var selection = new Selection(row, entry.row().key(), rowCount++, lastNanos);
            Selection previous = lastByKey.put(entry.row().key(), selection);
            if (previous != null && row.timeNanos() <= previous.lastNanos) {
                previous.replaced = true;
                changed.add(previous);
            }
            changed.add(selection);
        }
    }

    /** Returns the time of the first change of a joined table at or after {@code timeNanos}, or {@code Long.MAX_VALUE}. */
    long findNextTableChange(long timeNanos) {
        return tables.stream()
                .mapToLong(table -> table.findNextChange(timeNanos))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Brings the entries to the snapshot at {@code timeNanos}, and reports the new errors. */
    void selectRows(long timeNanos, RowOutput output) {
        if (findNextTableChange(previousNanos) < timeNanos) {
            changed.addAll(joined);
        }
        for (Selection selection : new HashSet<>(changed)) {
            removeEntries(selection);
            if (!selection.replaced) {
                addEntries(selection, timeNanos, output);
            }
            if (selection.replaced || selection.lastNanos < timeNanos) {
                joined.remove(selection);
            } else if (!tables.isEmpty()) {
                joined.add(selection);
            } else if (selection.entries.isEmpty()) {
                // Replacing it changes no group. This bounds the memory for a sample of the groups.
                lastByKey.remove(selection.key, selection);
            }
        }
        changed.clear();
        previousNanos = timeNanos;
    }

    /** Returns the entries of a group, in event order. */
    List<KeyedInput.Entry> listEntries(List<@Nullable Object> key) {
        return entriesByGroup.getOrDefault(key, Collections.emptySortedMap()).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private void removeEntries(Selection selection) {
        for (KeyedInput.Entry entry : selection.entries) {
            entriesByGroup.computeIfPresent(entry.row().key(), (_, entries) -> {
                entries.remove(selection.number);
                return entries.isEmpty() ? null : entries;
            });
            changeListener.accept(entry.row().key());
        }
        selection.entries = List.of();
    }

    private void addEntries(Selection selection, long timeNanos, RowOutput output) {
        // A join takes the version at the time of its row.
        List<EventRow> rows = List.of(selection.row.withTime(Math.min(timeNanos - 1, selection.lastNanos)));
        List<RemovedRow> removedRows = new ArrayList<>();
        for (RowOperator operator : operators) {
            var results = new RowOutput(new ArrayList<>(), removedRows);
            operator.processRows(rows, Long.MAX_VALUE, results);
            rows = results.rows();
        }
        selection.entries = groupInput.evaluateRows(rows, new RowOutput(List.of(), removedRows)).stream()
                .filter(entry -> keyFilter.test(entry.row().key()))
                .toList();
        for (KeyedInput.Entry entry : selection.entries) {
            entriesByGroup
                    .computeIfAbsent(entry.row().key(), _ -> new TreeMap<>())
                    .computeIfAbsent(selection.number, _ -> new ArrayList<>())
                    .add(entry);
            changeListener.accept(entry.row().key());
        }
        List<EvaluationError> reported = new ArrayList<>(selection.errors);
        for (RemovedRow removed : removedRows) {
            if (!reported.remove(removed.error())) {
                output.removeRow(removed.row().withTime(timeNanos - 1), removed.error());
            }
        }
        selection.errors = removedRows.stream().map(RemovedRow::error).toList();
    }
}
