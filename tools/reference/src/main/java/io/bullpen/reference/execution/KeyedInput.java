package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Evaluates the keys and arguments of a keyed node, and removes the rows that have an error in any of them. */
record KeyedInput(List<Evaluator> keys, List<Evaluator> arguments, Parallelism parallelism) {
    /** A row that carries the node's key, the values of the arguments, and the error among them. */
    record Entry(
            EventRow row,
            @Nullable Object[] arguments,
            @Nullable EvaluationError error) {}

    static KeyedInput ofKeys(LogicalNode input, List<Expression> keys) {
        return new KeyedInput(
                RowOperators.createInterpreter(input).bindExpressions(keys), List.of(), Parallelism.CALLING_THREAD);
    }

    List<Entry> evaluateRows(List<EventRow> rows, RowOutput output) {
        List<Entry> entries = new ArrayList<>(rows.size());
        for (Entry entry : parallelism.mapItems(rows, this::evaluateRow)) {
            if (entry.error() == null) {
                entries.add(entry);
            } else {
                output.removeRow(entry.row(), entry.error());
            }
        }
        return entries;
    }

    Entry evaluateRow(EventRow row) {
        @Nullable Object[] keyValues = Evaluator.evaluateAll(keys, row.values());
        @Nullable Object[] argumentValues = Evaluator.evaluateAll(arguments, row.values());
        EvaluationError error =
                BoxedValues.mergeError(BoxedValues.findError(keyValues), BoxedValues.findError(argumentValues));
        return new Entry(error == null ? row.withKey(Arrays.asList(keyValues)) : row, argumentValues, error);
    }

    /** Calls {@code action} with each run of {@code entries} that have one event time. */
    static void forEachTime(List<Entry> entries, Consumer<List<Entry>> action) {
        int start = 0;
        for (int end = 1; end <= entries.size(); end++) {
            if (end == entries.size()
                    || entries.get(end).row().timeNanos()
                            != entries.get(start).row().timeNanos()) {
                action.accept(entries.subList(start, end));
                start = end;
            }
        }
    }
}
