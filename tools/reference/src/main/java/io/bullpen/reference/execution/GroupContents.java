package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates of one key in one window. */
final class GroupContents {
    private final RunningAggregate[] aggregates;

    GroupContents(List<AggregateCall> calls) {
        aggregates = new RunningAggregate[calls.size()];
        Arrays.setAll(aggregates, index -> RunningAggregate.createGrowing(calls.get(index), 0));
    }

    void addEntry(KeyedInput.Entry entry) {
        for (int index = 0; index < aggregates.length; index++) {
            Object argument = entry.arguments()[index];
            if (argument != null) {
                aggregates[index].addValue(argument);
            }
        }
    }

    EventRow computeResult(List<@Nullable Object> key, long startNanos, long endNanos) {
        List<@Nullable Object> values = new ArrayList<>(key);
        values.add(startNanos);
        values.add(endNanos);
        values.addAll(computeValues());
        return EventRow.ofWindow(endNanos, key, values.toArray());
    }

    List<@Nullable Object> computeValues() {
        List<@Nullable Object> values = new ArrayList<>();
        for (RunningAggregate aggregate : aggregates) {
            values.add(aggregate.computeResult());
        }
        return values;
    }
}
