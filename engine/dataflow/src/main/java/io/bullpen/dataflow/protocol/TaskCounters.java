package io.bullpen.dataflow.protocol;

import java.util.EnumMap;
import java.util.Map;

/** The metrics that several parts of a task update, all on its thread. */
public final class TaskCounters {
    private final Map<TaskMetric, Long> values = new EnumMap<>(TaskMetric.class);

    public void addAmount(TaskMetric metric, long amount) {
        values.merge(metric, amount, Long::sum);
    }

    public void recordMaximum(TaskMetric metric, long value) {
        values.merge(metric, value, Math::max);
    }

    public long getValue(TaskMetric metric) {
        return values.getOrDefault(metric, 0L);
    }

    public Map<TaskMetric, Long> copyValues() {
        return new EnumMap<>(values);
    }
}
