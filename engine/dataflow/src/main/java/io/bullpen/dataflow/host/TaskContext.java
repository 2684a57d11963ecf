package io.bullpen.dataflow.host;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scope;
import java.util.Map;

/** The arguments from which the major parts of one task construct their own parts. */
public record TaskContext(
        TaskId id,
        DataflowEntry dataflow,
        Generation generation,
        TaskLinks links,
        TaskHost host,
        Scope scope,
        PageStore pages,
        Map<TaskMetric, Long> metrics) {

    /** The product of steps per second and the side of the grid, to which a task's message rate is proportional. */
    private static final int MAX_GRID_STEP_RATE = 42;

    private static final int MAX_FETCH_INTERVAL_MILLIS = 40;

    /** Returns the least time between steps. It divides a second evenly, because each whole second starts a step. */
    public int getStepIntervalMillis() {
        int stepsPerSecond = (int) Math.ceil(MAX_GRID_STEP_RATE / Math.sqrt(getTaskCount()));
        return Math.max(getSettings().stepIntervalMillis(), Math.ceilDiv(1000, stepsPerSecond));
    }

    /** Returns the time between fetches at the end of the log. The oldest fetch of any reader delays every result. */
    public int getFetchIntervalMillis() {
        return Math.min(getStepIntervalMillis() / 4, MAX_FETCH_INTERVAL_MILLIS);
    }

    public int getTaskCount() {
        return generation.tasks().size();
    }

    public TaskSettings getSettings() {
        return host.getSettings();
    }

    /** Returns the checkpoint from which this generation starts. */
    public Checkpoint getCheckpoint() {
        return generation.recovery().checkpoint();
    }

    public void addToMetric(TaskMetric metric, long amount) {
        metrics.merge(metric, amount, Long::sum);
    }
}
