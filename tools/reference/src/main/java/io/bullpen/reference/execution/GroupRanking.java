package io.bullpen.reference.execution;

import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.TopNNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Interpreter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link WindowTopNNode}. The results of one window are the rows with one event time. */
final class GroupRanking implements RowOperator {
    private final TopNNode node;
    private final KeyedInput input;

    GroupRanking(TopNNode node, Interpreter interpreter) {
        this.node = node;
        input = new KeyedInput(
                interpreter.bindExpressions(node.keys()),
                node.order().stream()
                        .map(SortKey::expression)
                        .map(interpreter::bindExpression)
                        .toList(),
                Parallelism.CALLING_THREAD);
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        KeyedInput.forEachTime(
                evaluateRows(rows, output),
                entries -> rankEntries(
                        entries, (entry, rank) -> output.addRow(entry.row().appendValues(new Object[] {rank}))));
    }

    List<KeyedInput.Entry> evaluateRows(List<EventRow> rows, RowOutput output) {
        return input.evaluateRows(rows, output);
    }

    /** Passes the {@code entries} of one window that are within the limit to {@code consumer}, by key and rank. */
    void rankEntries(List<KeyedInput.Entry> entries, BiConsumer<KeyedInput.Entry, Long> consumer) {
        Map<List<@Nullable Object>, Long> rowCounts = new HashMap<>();
        KeyedInput.Entry previous = null;
        long rank = 0;
        // The sort is stable, so ties stay in event order.
        for (KeyedInput.Entry entry :
                entries.stream().sorted(this::compareEntries).toList()) {
            long rowNumber = rowCounts.merge(entry.row().key(), 1L, Long::sum);
            if (node.function() == RankFunction.ROW_NUMBER
                    || previous == null
                    || compareEntries(previous, entry) != 0) {
                rank = node.function() == RankFunction.DENSE_RANK && rowNumber > 1 ? rank + 1 : rowNumber;
            }
            previous = entry;
            if (rank <= node.limit()) {
                consumer.accept(entry, rank);
            }
        }
    }

    private int compareEntries(KeyedInput.Entry left, KeyedInput.Entry right) {
        int order = BoxedValues.compareKeys(left.row().key(), right.row().key());
        for (int index = 0; order == 0 && index < node.order().size(); index++) {
            order = createComparator(node.order().get(index))
                    .compare(left.arguments()[index], right.arguments()[index]);
        }
        return order;
    }

    private static Comparator<@Nullable Object> createComparator(SortKey key) {
        Comparator<Object> ascending = BoxedValues::compareValues;
        Comparator<Object> directed = key.descending() ? ascending.reversed() : ascending;
        return key.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed);
    }
}
