package io.bullpen.dataflow.protocol;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** The metrics that several parts of a task update. Any thread may call it. */
public final class TaskCounters {
    private final AtomicLongArray values = new AtomicLongArray(TaskMetric.values().length);

    public void addAmount(TaskMetric metric, long amount) {
        if (amount != 0) {
            values.addAndGet(metric.ordinal(), amount);
        }
    }

    public void recordMaximum(TaskMetric metric, long value) {
        values.accumulateAndGet(metric.ordinal(), value, Math::max);
    }

    public long getValue(TaskMetric metric) {
        return values.get(metric.ordinal());
    }

    public Map<TaskMetric, Long> copyValues() {
        Map<TaskMetric, Long> copy = new EnumMap<>(TaskMetric.class);
        for (TaskMetric metric : TaskMetric.values()) {
            copy.put(metric, getValue(metric));
        }
        return copy;
    }
}
