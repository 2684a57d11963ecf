package io.bullpen.cluster.protocol;

import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.ThreadTotals;
import java.util.List;

/** Where the time of one worker has gone. */
public record WorkerActivity(String workerId, List<ThreadTotals> threads, List<TaskSteps> tasks) {
    /** The steps that {@code task} has committed last. */
    public record TaskSteps(TaskId task, List<StepTiming> steps) {}
}
