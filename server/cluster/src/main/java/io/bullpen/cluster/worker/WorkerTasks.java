package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.task.ShardFollower;
import io.bullpen.dataflow.task.ShardHolder;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.Scheduler;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and retires the tasks that the catalog assigns to one worker, and records their failures. It runs on the control thread. */
final class WorkerTasks implements ShardMoves.Host {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerTasks.class);

    private final NodeMessage.WorkerIdentity identity;
    private final TaskHost host;
    private final List<Scheduler> protocolThreads;
    private final WorkPools workPools;
    private final SuspendedTasks suspended;
    /** Task and transport threads read it to deliver messages. */
    private final Map<TaskId, Task> tasks = new ConcurrentHashMap<>();

    private final Map<TaskId, NodeMessage.GenerationFailure> failures = new LinkedHashMap<>();
    private final FailedLinks failedLinks = new FailedLinks();
    private final Runnable failureListener;

    /** {@code failureListener} runs when the leader should learn of a failure at once. */
    WorkerTasks(
            NodeMessage.WorkerIdentity identity,
            TaskHost host,
            List<Scheduler> protocolThreads,
            WorkPools workPools,
            SuspendedTasks suspended,
            Runnable failureListener) {
        this.identity = identity;
        this.host = host;
        this.protocolThreads = protocolThreads;
        this.workPools = workPools;
        this.suspended = suspended;
        this.failureListener = failureListener;
    }

    /** Any thread may read the result. */
    Map<TaskId, Task> getTasksById() {
        return Collections.unmodifiableMap(tasks);
    }

    /** Any thread may call it. */
    Optional<Task> findTask(TaskId id) {
        return Optional.ofNullable(tasks.get(id));
    }

    /** Any thread may call it. */
    List<TaskStatus> listStatuses() {
        return tasks.values().stream()
                .map(Task::getStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    List<NodeMessage.GenerationFailure> listFailures() {
        return List.copyOf(failures.values());
    }

    List<NodeMessage.FailedLink> listFailedLinks() {
        return failedLinks.listLinks();
    }

    /** Passes {@code catalog} to the tasks that it still assigns to this worker, and retires the others. */
    void updateTasks(Catalog catalog) {
        for (Map.Entry<TaskId, Task> entry : List.copyOf(tasks.entrySet())) {
            if (isAssigned(entry.getKey(), catalog)) {
                entry.getValue().deliverCatalog(catalog);
            } else {
                suspended.retireTask(entry.getKey(), entry.getValue(), catalog);
                tasks.remove(entry.getKey());
                workPools.releaseQueue(entry.getKey());
            }
        }
        failures.keySet().retainAll(tasks.keySet());
        stopUnlinkedTasks(catalog);
    }

    /** Follows {@link #updateTasks}. The new tasks take the shards that they resume, and the other retired shards are freed. */
    void startTasks(Catalog catalog) {
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            dataflow.listRunningGenerations().forEach(copy -> startAssignedTasks(dataflow, copy, catalog));
        }
        suspended.releaseTasks(catalog);
    }

    @Override
    public Optional<Task> findOwner(int dataflowId, Generation generation) {
        return generation.listOwners().stream()
                .flatMap(owner -> findTask(TaskId.of(dataflowId, owner)).stream())
                .findFirst();
    }

    @Override
    public ShardFollower createFollower(TaskId id, Catalog catalog, @Nullable ShardHolder neighbor) {
        workPools.assignQueue(id, /* active= */ false, /* primary= */ true);
        return new ShardFollower(id, catalog, host, protocolThreads.get(id.index() % protocolThreads.size()), neighbor);
    }

    @Override
    public void releaseQueue(TaskId id) {
        workPools.releaseQueue(id);
    }

    void onLinkFailure(String address, Catalog catalog) {
        boolean added = false;
        for (TaskId task : tasks.keySet()) {
            added |= failedLinks.addLinks(catalog, task, address);
        }
        stopUnlinkedTasks(catalog);
        if (added && !failedLinks.listLinks().isEmpty()) {
            failureListener.run();
        }
    }

    private void stopUnlinkedTasks(Catalog catalog) {
        for (NodeMessage.FailedLink link : failedLinks.takeFatalLinks(catalog)) {
            TaskId id = link.sender();
            findTask(id).ifPresent(Task::suspend);
            recordFailure(
                    id,
                    new NodeMessage.GenerationFailure(
                            id.dataflowId(),
                            id.generation(),
                            "the link to " + link.address() + " failed",
                            /* permanent= */ false,
                            List.of(link.address())));
        }
    }

    void recordFailure(TaskId task, NodeMessage.GenerationFailure failure) {
        if (!tasks.containsKey(task)) {
            return;
        }
        if (failure.isIndependentOfWorker() || failure.memoryExhausted()) {
            Objects.requireNonNull(tasks.get(task)).stop();
        }
        boolean first = !failures.containsKey(task);
        failures.merge(task, failure, NodeMessage.GenerationFailure::combine);
        if (first) {
            failureListener.run();
        }
    }

    /** The snapshot of an older copy of Kafka can give a generation's number to other workers. */
    private boolean isAssigned(TaskId id, Catalog catalog) {
        return catalog.findTaskCopy(id.dataflowId(), id.generation(), id.index())
                .filter(copy -> isOwnSlot(copy.slot()))
                .isPresent();
    }

    @Override
    public boolean isOwnSlot(Generation.TaskSlot slot) {
        return slot.workerId().equals(identity.id()) && slot.incarnation() == identity.incarnation();
    }

    private void startAssignedTasks(DataflowEntry dataflow, Generation generation, Catalog catalog) {
        for (TaskCopy copy : generation.listTaskCopies()) {
            TaskId id = TaskId.of(dataflow.id(), copy);
            if (isOwnSlot(copy.slot()) && !tasks.containsKey(id)) {
                Generation view = generation
                        .replication()
                        .findReplica(copy.number())
                        .map(generation::viewFromReplica)
                        .orElse(generation);
                LOGGER.info(
                        "Starting {}{}", id, view.active() ? "" : generation.active() ? ", a replica" : ", a standby");
                workPools.assignQueue(id, view.active(), dataflow.primary());
                Task task = new Task(
                        id,
                        dataflow.withGeneration(view),
                        host,
                        protocolThreads.get((id.dataflowId() + id.generation()) % protocolThreads.size()),
                        suspended.listPredecessors(dataflow.id()));
                tasks.put(id, task);
                suspended.watchTask(task);
                task.start(catalog);
            }
        }
    }
}
