package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The slots of a new generation, as the difference from earlier slots. Every worker reads it, so its size depends only on
 * the workers that joined or left. A slot keeps its task index if it can, so its worker keeps its links to its neighbors.
 *
 * @param slotsByTask the slots of the task indexes that are new or have moved
 */
public record SlotChanges(
        @Stored("taskCount") int taskCount,
        @Stored("slotsByTask") Map<Integer, Generation.TaskSlot> slotsByTask) {

    /** Returns the fewest changes to {@code previous} after which exactly the {@code usable} slots have tasks. */
    public static SlotChanges computeChanges(List<Generation.TaskSlot> previous, List<Generation.TaskSlot> usable) {
        SequencedSet<Generation.TaskSlot> unassigned = new LinkedHashSet<>(usable);
        List<Integer> vacantTasks = new ArrayList<>();
        for (int task = 0; task < usable.size(); task++) {
            if (task >= previous.size() || !unassigned.remove(previous.get(task))) {
                vacantTasks.add(task);
            }
        }
        Map<Integer, Generation.TaskSlot> slotsByTask = new TreeMap<>();
        vacantTasks.forEach(task -> slotsByTask.put(task, unassigned.removeFirst()));
        return new SlotChanges(usable.size(), slotsByTask);
    }

    /** Returns the changes to {@code previous} after which the tasks have exactly the slots {@code ordered}. */
    public static SlotChanges computeOrderedChanges(
            List<Generation.TaskSlot> previous, List<Generation.TaskSlot> ordered) {
        Map<Integer, Generation.TaskSlot> slotsByTask = new TreeMap<>();
        for (int task = 0; task < ordered.size(); task++) {
            if (task >= previous.size() || !previous.get(task).equals(ordered.get(task))) {
                slotsByTask.put(task, ordered.get(task));
            }
        }
        return new SlotChanges(ordered.size(), slotsByTask);
    }

    public List<Generation.TaskSlot> applyTo(List<Generation.TaskSlot> previous) {
        return IntStream.range(0, taskCount)
                .mapToObj(task -> Objects.requireNonNullElseGet(slotsByTask.get(task), () -> previous.get(task)))
                .toList();
    }
}
