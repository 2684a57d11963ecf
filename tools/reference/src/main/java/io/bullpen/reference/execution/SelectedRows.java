package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that a {@link LatestNode} selects, and what each of them contributes to the groups of a {@link ChangesNode}. */
final class SelectedRows {
    private final LatestNode node;
    private final KeyedInput input;
    private final List<RowOperator> operators;
    private final List<ReferenceHistory> tables;
    private final KeyedInput groupInput;
    private final Parallelism parallelism;
    private final @Nullable Predicate<List<@Nullable Object>> keyFilter;
    private final Consumer<List<@Nullable Object>> changeListener;

    private final Map<List<@Nullable Object>, Selection> lastByKey = new HashMap<>();

    /** The rows that have arrived or been replaced since the last snapshot. */
    private final List<Selection> changed = new ArrayList<>();

    /** The selected rows that a change of a table can still affect. */
    private final Set<Selection> joined = new HashSet<>();

    /** For each group, its entries by the number of their row. */
    private final Map<List<@Nullable Object>, SortedMap<Long, List<KeyedInput.Entry>>> entriesByGroup = new HashMap<>();

    private long rowCount;
    /** The number of the first row since the last snapshot. */
    private long firstNewNumber;

    private long previousNanos = Long.MIN_VALUE;

    /** An input row with its key and time. Unless it {@code isNeeded}, it belongs to no group that the key filter selects. */
    record Arrival(KeyedInput.Entry entry, boolean isNeeded) {}

    private record Contribution(List<KeyedInput.Entry> entries, List<RemovedRow> removedRows) {}

    /** A row, with its results at the last snapshot. It can be revised until {@code lastNanos}. */
    private static final class Selection {
        EventRow row;
        long number;
        final long lastNanos;
        boolean replaced;
        /** Is true while {@link #changed} contains it. */
        boolean listed;

        List<KeyedInput.Entry> entries = List.of();
        List<EvaluationError> errors = List.of();

        Selection(EventRow row, long number, long lastNanos) {
            this.row = row;
            this.number = number;
            this.lastNanos = lastNanos;
        }
    }

    /** {@code changeListener} gets the key of each group that gains or loses an entry. */
    SelectedRows(
            ChangesNode changes,
            RowOperators factory,
            KeyedInput groupInput,
            @Nullable Predicate<List<@Nullable Object>> keyFilter,
            Consumer<List<@Nullable Object>> changeListener) {
        parallelism = factory.getParallelism();
        this.groupInput = groupInput;
        this.keyFilter = keyFilter;
        this.changeListener = changeListener;
        node = changes.findLatest().orElseThrow();
        Interpreter interpreter = RowOperators.createInterpreter(node.input());
        input = new KeyedInput(
                interpreter.bindExpressions(node.keys()),
                interpreter.bindExpressions(Stream.ofNullable(node.time()).toList()),
                Parallelism.CALLING_THREAD);
        List<LogicalNode> nodes = new ArrayList<>(changes.listRevisedNodes());
        nodes.add(changes);
        operators = IntStream.range(1, nodes.size())
                .mapToObj(index -> factory.createOperator(nodes.get(index - 1), nodes.get(index), Long.MIN_VALUE))
                .toList();
        tables = changes.listRevisingTables().stream().map(factory::getHistory).toList();
    }

    /** Does the work on {@code rows} that needs no state, in parallel. */
    List<Arrival> evaluateRows(List<EventRow> rows) {
        return parallelism.mapItems(
                rows,
                row -> new Arrival(
                        input.evaluateRow(row),
                        keyFilter == null
                                || !tables.isEmpty()
                                || !computeEntries(row).entries().isEmpty()));
    }

    void addRow(Arrival arrival, RowOutput output) {
        EventRow row = arrival.entry().row();
        EvaluationError error = arrival.entry().error();
        long lastNanos = Long.MAX_VALUE;
        if (error == null && node.time() != null) {
            if (arrival.entry().arguments()[0] instanceof Long timeNanos) {
                lastNanos = Math.min(timeNanos, Long.MAX_VALUE - node.horizonNanos()) + node.horizonNanos();
                error = row.timeNanos() > lastNanos ? EvaluationError.REVISION_TOO_LATE : null;
            } else {
                error = EvaluationError.INVALID_ARGUMENT;
            }
        }
        if (error != null) {
            output.removeRow(row, error);
            return;
        }
        Selection pending = node.time() == null ? lastByKey.get(row.key()) : null;
        if (pending != null && pending.number >= firstNewNumber && arrival.isNeeded()) {
            // No snapshot has selected it.
            pending.row = row;
            pending.number = rowCount++;
            return;
        }
        var selection = new Selection(row, rowCount++, lastNanos);
        Selection previous = arrival.isNeeded() ? lastByKey.put(row.key(), selection) : lastByKey.remove(row.key());
        if (previous != null && row.timeNanos() <= previous.lastNanos) {
            previous.replaced = true;
            markChanged(previous);
        }
        if (arrival.isNeeded()) {
            markChanged(selection);
        }
    }

    private void markChanged(Selection selection) {
        if (!selection.listed) {
            selection.listed = true;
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
            joined.forEach(this::markChanged);
        }
        Iterator<Contribution> contributions = parallelism
                .mapItems(
                        changed.stream()
                                .filter(selection -> !selection.replaced)
                                .toList(),
                        selection ->
                                computeEntries(selection.row.withTime(Math.min(timeNanos - 1, selection.lastNanos))))
                .iterator();
        for (Selection selection : changed) {
            selection.listed = false;
            if (selection.replaced && selection.number >= firstNewNumber) {
                continue;
            }
            removeEntries(selection);
            if (!selection.replaced) {
                addEntries(selection, contributions.next(), timeNanos, output);
            }
            if (selection.replaced || selection.lastNanos < timeNanos) {
                joined.remove(selection);
            } else if (!tables.isEmpty()) {
                joined.add(selection);
            } else if (selection.entries.isEmpty()) {
                // Replacing it changes no group.
                lastByKey.remove(selection.row.key(), selection);
            }
        }
        changed.clear();
        previousNanos = timeNanos;
        firstNewNumber = rowCount;
    }

    boolean hasEntries(List<@Nullable Object> key) {
        return entriesByGroup.containsKey(key);
    }

    /** Passes the entries of a group to {@code visitor}, in event order. */
    void visitEntries(List<@Nullable Object> key, Consumer<KeyedInput.Entry> visitor) {
        entriesByGroup.getOrDefault(key, Collections.emptySortedMap()).values().forEach(list -> list.forEach(visitor));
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

    /** A join takes the version at the time of {@code row}. */
    private Contribution computeEntries(EventRow row) {
        List<EventRow> rows = List.of(row);
        List<RemovedRow> removedRows = new ArrayList<>();
        for (RowOperator operator : operators) {
            var results = new RowOutput(new ArrayList<>(), removedRows);
            operator.processRows(rows, Long.MAX_VALUE, results);
            rows = results.rows();
        }
        List<KeyedInput.Entry> entries = groupInput.evaluateRows(rows, new RowOutput(List.of(), removedRows));
        if (keyFilter != null) {
            entries.removeIf(entry -> !keyFilter.test(entry.row().key()));
        }
        return new Contribution(List.copyOf(entries), removedRows);
    }

    private void addEntries(Selection selection, Contribution contribution, long timeNanos, RowOutput output) {
        List<RemovedRow> removedRows = contribution.removedRows();
        selection.entries = contribution.entries();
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
