package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.TaskCopy;

/** The identity of one copy of a task. {@code generation} is its {@link TaskCopy#number}. */
public record TaskId(int dataflowId, int generation, int index) {
    public static TaskId of(int dataflowId, TaskCopy copy) {
        return new TaskId(dataflowId, copy.number(), copy.task());
    }

    /** Returns the owner of the task with {@code index} in {@code generation}. */
    public static TaskId ofOwner(int dataflowId, Generation generation, int index) {
        return new TaskId(dataflowId, generation.getTaskNumber(index), index);
    }

    @Override
    public String toString() {
        return "task %d of dataflow %d, generation %d".formatted(index, dataflowId, generation);
    }
}
