package io.bullpen.dataflow.task;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One task's neighbors in the tree along which progress is combined and announcements spread. Task 0 is the root, and
 * no task exchanges these messages with more than {@code fanOut + 1} others.
 */
record TaskTree(int parent, List<Integer> children) {
    static TaskTree forTask(int task, int taskCount, int fanOut) {
        int firstChild = task * fanOut + 1;
        return new TaskTree(
                Math.floorDiv(task - 1, fanOut),
                IntStream.range(firstChild, Math.min(taskCount, firstChild + fanOut))
                        .boxed()
                        .toList());
    }

    boolean isRoot() {
        return parent < 0;
    }
}
