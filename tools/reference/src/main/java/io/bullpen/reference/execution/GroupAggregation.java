package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Implements {@link WindowAggregateNode} by adding each row to every window that contains it. */
final class GroupAggregation implements RowOperator {
    private final WindowCalendar calendar;
    private final List<AggregateCall> calls;
    private final KeyedInput input;
    private final long queryStartNanos;
    private final Parallelism parallelism;
    private final NavigableSet<WindowCalendar.Bounds> openWindows =
            new TreeSet<>(Comparator.comparingLong(WindowCalendar.Bounds::endNanos));

    /** Open windows with one start have the same rows so far. */
    private final Map<Long, Map<List<@Nullable Object>, GroupContents>> groupsByStart = new HashMap<>();

    GroupAggregation(WindowAggregateNode node, Interpreter interpreter, long queryStartNanos, Parallelism parallelism) {
        this.parallelism = parallelism;
        this.queryStartNanos = queryStartNanos;
        calendar = new WindowCalendar(node.window());
        calls = node.calls();
        input = new KeyedInput(
                interpreter.bindExpressions(RowOperators.listExpressions(node.keys())),
                calls.stream().map(interpreter::bindArgument).toList(),
                parallelism);
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        calendar.groupBySlide(input.evaluateRows(rows, output)).forEach((slideStartNanos, entries) -> {
            emitWindows(slideStartNanos, output);
            parallelism.forEach(openWindows(slideStartNanos), groups -> addEntries(groups, entries));
        });
        emitWindows(watermarkNanos, output);
    }

    /** Returns the groups of the windows that contain {@code timeNanos}, and opens those that are new. */
    private List<Map<List<@Nullable Object>, GroupContents>> openWindows(long timeNanos) {
        List<WindowCalendar.Bounds> windows = calendar.listWindows(timeNanos).stream()
                .filter(window -> window.startNanos() >= queryStartNanos)
                .toList();
        openWindows.addAll(windows);
        return windows.stream()
                .map(WindowCalendar.Bounds::startNanos)
                .distinct()
                .map(this::getGroups)
                .toList();
    }

    private Map<List<@Nullable Object>, GroupContents> getGroups(long startNanos) {
        return groupsByStart.computeIfAbsent(startNanos, _ -> new HashMap<>());
    }

    private void addEntries(Map<List<@Nullable Object>, GroupContents> groups, List<KeyedInput.Entry> entries) {
        for (KeyedInput.Entry entry : entries) {
            groups.computeIfAbsent(entry.row().key(), _ -> new GroupContents(calls))
                    .addEntry(entry);
        }
    }

    private void emitWindows(long limitNanos, RowOutput output) {
        while (!openWindows.isEmpty() && openWindows.first().endNanos() <= limitNanos) {
            WindowCalendar.Bounds window = openWindows.removeFirst();
            getGroups(window.startNanos()).entrySet().stream()
                    .map(group ->
                            group.getValue().computeResult(group.getKey(), window.startNanos(), window.endNanos()))
                    .sorted(EventRow.WINDOW_ORDER)
                    .forEach(output::addRow);
            if (openWindows.isEmpty() || openWindows.first().startNanos() != window.startNanos()) {
                groupsByStart.remove(window.startNanos());
            }
        }
    }
}
