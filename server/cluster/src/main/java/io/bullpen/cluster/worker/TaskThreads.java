package io.bullpen.cluster.worker;

import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.environment.PriorityScheduler;
import io.bullpen.environment.Scheduler;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns tasks to threads. The tasks of one slot share a thread, on which catch-up dataflows have a lower priority. A
 * standby takes the slot's second thread, so that the operating system preempts it while it restores and catches up.
 */
final class TaskThreads {
    private final List<List<PriorityScheduler>> threadsBySlot;
    private final Map<TaskId, PriorityScheduler> threadsByTask = new ConcurrentHashMap<>();

    /** {@code threadFactory} takes the name of a thread. */
    TaskThreads(int slotCount, Function<String, Scheduler> threadFactory) {
        threadsBySlot = IntStream.range(0, slotCount)
                .mapToObj(slot -> Stream.of(slot, slotCount + slot)
                        .map(number -> new PriorityScheduler(threadFactory.apply("task-" + number)))
                        .toList())
                .toList();
    }

    PriorityScheduler assignThread(TaskId task, Generation generation) {
        List<PriorityScheduler> threads =
                threadsBySlot.get(generation.tasks().get(task.index()).threadIndex());
        Comparator<PriorityScheduler> load =
                Comparator.comparingInt(thread -> Collections.frequency(threadsByTask.values(), thread));
        return threadsByTask.computeIfAbsent(
                task, _ -> generation.active() ? Collections.max(threads, load) : Collections.min(threads, load));
    }

    /** Any thread may call this method. */
    void runInOtherTasks(TaskId task, Runnable action) {
        threadsByTask.forEach((other, thread) -> {
            if (other.index() != task.index() && other.equals(task.withIndex(other.index()))) {
                thread.getBackground().execute(action);
            }
        });
    }

    void releaseThread(TaskId task) {
        threadsByTask.remove(task);
    }
}
