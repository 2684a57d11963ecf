package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Interpreter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Implements {@link LogicalNode.WindowAggregate} by adding each row to every window that contains it. */
final class GroupAggregation implements RowOperator {
    private final WindowCalendar calendar;
    private final List<AggregateCall> calls;
    private final KeyedInput input;
    private final long queryStartNanos;
    private final Parallelism parallelism;
    private final NavigableMap<Long, OpenWindow> windowsByEnd = new TreeMap<>();

    private record OpenWindow(long startNanos, long endNanos, Map<List<@Nullable Object>, GroupContents> groups) {}

    GroupAggregation(
            LogicalNode.WindowAggregate node, Interpreter interpreter, long queryStartNanos, Parallelism parallelism) {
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
        // The rows of one slide belong to the same windows, which are independent of each other.
        input.evaluateRows(rows, output).stream()
                .collect(Collectors.groupingBy(
                        entry -> calendar.findSlideStart(entry.row().timeNanos()), TreeMap::new, Collectors.toList()))
                .forEach((slideStartNanos, entries) ->
                        parallelism.forEach(openWindows(slideStartNanos), open -> addEntries(open, entries)));
        while (!windowsByEnd.isEmpty() && windowsByEnd.firstKey() <= watermarkNanos) {
            OpenWindow finished = windowsByEnd.pollFirstEntry().getValue();
            finished.groups().entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(BoxedValues::compareKeys))
                    .forEach(group -> output.addRow(group.getValue()
                            .computeResult(group.getKey(), finished.startNanos(), finished.endNanos())));
        }
    }

    /** Returns the windows that contain {@code time}, and opens those that are new. */
    private List<OpenWindow> openWindows(long time) {
        return calendar.listWindows(time).stream()
                .filter(bounds -> bounds.startNanos() >= queryStartNanos)
                .map(bounds -> windowsByEnd.computeIfAbsent(
                        bounds.endNanos(), end -> new OpenWindow(bounds.startNanos(), end, new HashMap<>())))
                .toList();
    }

    private void addEntries(OpenWindow open, List<KeyedInput.Entry> entries) {
        for (KeyedInput.Entry entry : entries) {
            open.groups()
                    .computeIfAbsent(entry.row().key(), _ -> new GroupContents(calls))
                    .addEntry(entry);
        }
    }
}
