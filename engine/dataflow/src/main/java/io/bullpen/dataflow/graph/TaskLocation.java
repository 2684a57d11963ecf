package io.bullpen.dataflow.graph;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The position of a graph among the tasks of its dataflow.
 *
 * @param localTasks selects the indexes of the tasks that get this task's messages without their leaving the process
 */
public record TaskLocation(int taskIndex, int taskCount, IntPredicate localTasks) {
    /** Returns the location of a task that is the only one of its process. */
    public static TaskLocation ofSeparateProcess(int taskIndex, int taskCount) {
        return new TaskLocation(taskIndex, taskCount, task -> task == taskIndex);
    }

    public int countLocalTasks() {
        return (int) IntStream.range(0, taskCount)
                .filter(localTasks.or(task -> task == taskIndex))
                .count();
    }
}
