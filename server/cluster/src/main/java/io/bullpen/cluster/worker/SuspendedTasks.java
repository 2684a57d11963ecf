package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.task.ShardFollower;
import io.bullpen.dataflow.task.ShardHolder;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps the shards of stopped tasks until the next generation is active, and offers them to the leader. It runs on the control thread. */
final class SuspendedTasks {
    private final Scope scope;
    private final Consumer<SuspensionReport> reporter;
    /** The tasks and followers whose generation is being replaced, by dataflow ID. */
    private final Map<Integer, List<ShardHolder>> tasksByDataflow = new TreeMap<>();

    private final Map<ShardHolder, SuspensionReport> reportsByTask = new LinkedHashMap<>();

    /** {@code reporter} sends a report to the leader. */
    SuspendedTasks(Scope scope, Consumer<SuspensionReport> reporter) {
        this.scope = scope;
        this.reporter = reporter;
        scope.addCloseAction(() -> tasksByDataflow.values().forEach(tasks -> tasks.forEach(ShardHolder::stop)));
    }

    /** Reports {@code task} as soon as it stops, which it does before the catalog changes if it fails. */
    void watchTask(ShardHolder task) {
        scope.whenDone(task.getSuspension(), report -> {
            if (!task.isReleased()) {
                reportsByTask.put(task, report);
                reporter.accept(report);
            }
        });
    }

    /** Stops {@code task}, which {@code catalog} no longer assigns. It keeps its shards if it was the last active one. */
    void retireTask(TaskId id, ShardHolder task, Catalog catalog) {
        Generation next = findGeneration(catalog, id.dataflowId());
        boolean resumable = next != null
                && (next.active()
                        ? next.recovery().resumption() != null
                                && task.getSuspension().isDone()
                        : next.getState() instanceof GenerationState.Proposed
                                && next.recovery().generationNumber() == task.getGenerationNumber()
                                && (task instanceof ShardFollower
                                        || next.getWriterNumber(id.index()) == id.generation()));
        if (resumable) {
            task.suspend();
            tasksByDataflow
                    .computeIfAbsent(id.dataflowId(), _ -> new ArrayList<>())
                    .add(task);
        } else {
            task.stop();
        }
    }

    /** Returns those from which a new task of {@code dataflowId} takes the shards that it resumes. */
    List<ShardHolder> listPredecessors(int dataflowId) {
        return tasksByDataflow.getOrDefault(dataflowId, List.of());
    }

    /** Frees the shards that no generation can take any more. The tasks that {@code catalog} assigns must have started. */
    void releaseTasks(Catalog catalog) {
        for (int dataflowId : List.copyOf(tasksByDataflow.keySet())) {
            Generation next = findGeneration(catalog, dataflowId);
            if (next == null || !(next.getState() instanceof GenerationState.Proposed)) {
                Objects.requireNonNull(tasksByDataflow.remove(dataflowId)).forEach(ShardHolder::stop);
            }
        }
    }

    /** Reports again, because a message may be lost. */
    void repeatReports() {
        reportsByTask.keySet().removeIf(ShardHolder::isReleased);
        reportsByTask.values().forEach(reporter);
    }

    private static @Nullable Generation findGeneration(Catalog catalog, int dataflowId) {
        DataflowEntry dataflow = catalog.dataflows().get(dataflowId);
        return dataflow == null ? null : dataflow.generation();
    }
}
