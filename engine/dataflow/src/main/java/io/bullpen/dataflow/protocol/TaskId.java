package io.bullpen.dataflow.protocol;

/** The identity of a task. */
public record TaskId(int dataflowId, int generation, int index) {
    public TaskId withIndex(int newIndex) {
        return new TaskId(dataflowId, generation, newIndex);
    }

    @Override
    public String toString() {
        return "task %d of dataflow %d, generation %d".formatted(index, dataflowId, generation);
    }
}
