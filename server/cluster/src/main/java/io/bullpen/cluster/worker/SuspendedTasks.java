package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.Scope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the shards of stopped tasks until the next generation is active, and offers them to the leader. It runs on the control thread. */
final class SuspendedTasks {
    private final Scope scope;
    private final Consumer<SuspensionReport> reporter;
    /** The tasks whose generation is being replaced, by dataflow ID. */
    private final Map<Integer, Task> tasksByDataflow = new TreeMap<>();

    private final Map<Task, SuspensionReport> reportsByTask = new LinkedHashMap<>();

    /** {@code reporter} sends a report to the leader. */
    SuspendedTasks(Scope scope, Consumer<SuspensionReport> reporter) {
        this.scope = scope;
        this.reporter = reporter;
        scope.addCloseAction(() -> tasksByDataflow.values().forEach(Task::stop));
    }

    /** Reports {@code task} as soon as it stops, which it does before the catalog changes if it fails. */
    void watchTask(Task task) {
        scope.whenDone(task.getSuspension(), report -> {
            if (!task.isReleased()) {
                reportsByTask.put(task, report);
                reporter.accept(report);
            }
        });
    }

    /** Stops {@code task}, which {@code catalog} no longer assigns. It keeps its shards if it was the last active one. */
    void retireTask(TaskId id, Task task, Catalog catalog) {
        Generation next = findGeneration(catalog, id.dataflowId());
        boolean resumable = next != null
                && (next.active()
                        ? next.recovery().resumption() != null
                                && task.getSuspension().isDone()
                        : next.getState() instanceof GenerationState.Proposed
                                && id.index() < next.tasks().size()
                                && next.getWriterNumber(id.index()) == id.generation());
        if (resumable) {
            task.suspend();
            Optional.ofNullable(tasksByDataflow.put(id.dataflowId(), task)).ifPresent(Task::stop);
        } else {
            task.stop();
        }
    }

    /** Returns the task from which a new one of {@code dataflowId} takes the shards that it resumes. */
    @Nullable
    Task findPredecessor(int dataflowId) {
        return tasksByDataflow.get(dataflowId);
    }

    /** Frees the shards that no generation can take any more. The tasks that {@code catalog} assigns must have started. */
    void releaseTasks(Catalog catalog) {
        for (int dataflowId : List.copyOf(tasksByDataflow.keySet())) {
            Generation next = findGeneration(catalog, dataflowId);
            if (next == null || !(next.getState() instanceof GenerationState.Proposed)) {
                Objects.requireNonNull(tasksByDataflow.remove(dataflowId)).stop();
            }
        }
    }

    /** Reports again, because a message may be lost. */
    void repeatReports() {
        reportsByTask.keySet().removeIf(Task::isReleased);
        reportsByTask.values().forEach(reporter);
    }

    private static @Nullable Generation findGeneration(Catalog catalog, int dataflowId) {
        DataflowEntry dataflow = catalog.dataflows().get(dataflowId);
        return dataflow == null ? null : dataflow.generation();
    }
}
