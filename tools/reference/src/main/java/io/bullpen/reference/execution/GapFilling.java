package io.bullpen.reference.execution;

import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Implements {@link GapFillNode}. */
final class GapFilling implements RowOperator {
    private final GapFillNode node;
    private final WindowCalendar calendar;
    private final List<Evaluator> carried;
    private final Map<List<@Nullable Object>, Gap> gapsByKey = new HashMap<>();

    /** The {@code remainingCount} windows from {@code window} on, which follow {@code result} unless its key has another. */
    private record Gap(EventRow result, WindowCalendar.Bounds window, int remainingCount) {}

    GapFilling(GapFillNode node, Interpreter interpreter) {
        this.node = node;
        calendar = new WindowCalendar(node.getAggregate().window());
        carried = interpreter.bindExpressions(RowOperators.listExpressions(node.carried()));
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        for (EventRow row : rows) {
            fillKey(row.key(), row.timeNanos(), output);
            EventRow result = row.appendValues(Evaluator.evaluateAll(carried, row.values()));
            output.addRow(result);
            long startNanos =
                    (Long) Objects.requireNonNull(row.values()[row.key().size()]);
            gapsByKey.put(
                    row.key(),
                    new Gap(
                            result,
                            calendar.findNextWindow(new WindowCalendar.Bounds(startNanos, row.timeNanos() + 1)),
                            node.windowCount()));
        }
        List.copyOf(gapsByKey.keySet()).forEach(key -> fillKey(key, watermarkNanos, output));
        output.rows().sort(EventRow.WINDOW_ORDER);
    }

    private void fillKey(List<@Nullable Object> key, long limitNanos, RowOutput output) {
        Gap gap = gapsByKey.remove(key);
        while (gap != null && gap.remainingCount() > 0) {
            WindowCalendar.Bounds window = gap.window();
            if (window.endNanos() > limitNanos) {
                gapsByKey.put(key, gap);
                return;
            }
            @Nullable Object[] values = gap.result().values().clone();
            Arrays.fill(values, key.size(), values.length - carried.size(), null);
            values[key.size()] = window.startNanos();
            values[key.size() + 1] = window.endNanos();
            output.addRow(EventRow.ofWindow(window.endNanos(), key, values));
            gap = new Gap(gap.result(), calendar.findNextWindow(window), gap.remainingCount() - 1);
        }
    }
}
