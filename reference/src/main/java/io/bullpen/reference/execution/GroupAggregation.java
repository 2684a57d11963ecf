package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Implements {@link LogicalNode.WindowAggregate} by adding each row to every window that contains it. */
final class GroupAggregation implements RowOperator {
    private final Window window;
    private final List<AggregateCall> calls;
    private final KeyedInput input;
    private final long queryStartNanos;
    private final NavigableMap<Long, OpenWindow> windowsByEnd = new TreeMap<>();

    private record OpenWindow(long startNanos, long endNanos, Map<List<@Nullable Object>, RunningAggregate[]> groups) {}

    GroupAggregation(LogicalNode.WindowAggregate node, Interpreter interpreter, long queryStartNanos) {
        this.queryStartNanos = queryStartNanos;
        window = node.window();
        calls = node.calls();
        input = new KeyedInput(
                interpreter.bindExpressions(RowOperators.listExpressions(node.keys())),
                calls.stream().map(interpreter::bindArgument).toList());
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        input.evaluateRows(rows, output).forEach(this::assignWindows);
        while (!windowsByEnd.isEmpty() && windowsByEnd.firstKey() <= watermarkNanos) {
            OpenWindow finished = windowsByEnd.pollFirstEntry().getValue();
            finished.groups().entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(BoxedValues::compareKeys))
                    .forEach(group -> output.addRow(computeResult(finished, group.getKey(), group.getValue())));
        }
    }

    private void assignWindows(KeyedInput.Entry entry) {
        long time = entry.row().timeNanos();
        long size = window.sizeNanos();
        long slide = window.slideNanos();
        if (window.kind() == Window.Kind.CUMULATE) {
            long start = alignDown(time, size);
            for (long end = start + size; end > time; end -= slide) {
                addToWindow(entry, start, end);
            }
        } else {
            for (long start = alignDown(time, slide); start + size > time; start -= slide) {
                addToWindow(entry, start, start + size);
            }
        }
    }

    private long alignDown(long timeNanos, long periodNanos) {
        return timeNanos - Math.floorMod(timeNanos - window.offsetNanos(), periodNanos);
    }

    private void addToWindow(KeyedInput.Entry entry, long startNanos, long endNanos) {
        if (startNanos < queryStartNanos) {
            return;
        }
        RunningAggregate[] aggregates = windowsByEnd
                .computeIfAbsent(endNanos, _ -> new OpenWindow(startNanos, endNanos, new HashMap<>()))
                .groups()
                .computeIfAbsent(entry.row().key(), _ -> createAggregates());
        for (int index = 0; index < aggregates.length; index++) {
            Object argument = entry.arguments()[index];
            if (argument != null) {
                aggregates[index].addValue(argument);
            }
        }
    }

    private RunningAggregate[] createAggregates() {
        RunningAggregate[] aggregates = new RunningAggregate[calls.size()];
        Arrays.setAll(aggregates, index -> RunningAggregate.createGrowing(calls.get(index), 0));
        return aggregates;
    }

    private static EventRow computeResult(
            OpenWindow window, List<@Nullable Object> key, RunningAggregate[] aggregates) {
        List<@Nullable Object> values = new ArrayList<>(key);
        values.add(window.startNanos());
        values.add(window.endNanos());
        for (RunningAggregate aggregate : aggregates) {
            values.add(aggregate.computeResult());
        }
        return EventRow.ofWindow(window.endNanos(), key, values.toArray());
    }
}
