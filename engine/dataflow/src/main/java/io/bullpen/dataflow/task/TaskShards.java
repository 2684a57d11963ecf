package io.bullpen.dataflow.task;

import io.bullpen.data.Position;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.StepJournal;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.step.StepRecorder;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The shards of one task, with what they share. They outlast the task until its successor has taken those that it resumes. */
final class TaskShards {
    private final TaskAssignment task;
    private final StepRecorder recorder;
    private final GraphResources resources;
    private final Map<Integer, ShardActor> actors = new ConcurrentSkipListMap<>();

    /** Takes the shards that the generation resumes from {@code predecessor}, which has been suspended. */
    TaskShards(TaskAssignment task, @Nullable TaskShards predecessor) {
        this.task = task;
        recorder = new StepRecorder(task.getGeneration().recovery());
        for (ShardAssignment shard : task.listShards()) {
            if (predecessor != null && task.getResumption().resumesShard(shard.shard())) {
                Optional.ofNullable(predecessor.actors.remove(shard.shard()))
                        .ifPresent(actor -> actors.put(shard.shard(), actor));
            }
        }
        resources = predecessor == null || actors.isEmpty() ? new GraphResources() : predecessor.resources;
    }

    StepRecorder getRecorder() {
        return recorder;
    }

    GraphResources getResources() {
        return resources;
    }

    List<ShardActor> listActors() {
        return List.copyOf(actors.values());
    }

    /** Returns the actor of {@code shard}, which is new unless the generation resumes it. */
    ShardActor openActor(ShardAssignment shard, TaskHost host, Scheduler timer) {
        if (task.getResumption().resumesShard(shard.shard()) && !actors.containsKey(shard.shard())) {
            throw new IllegalStateException(
                    "%s cannot resume shard %d, which this worker has released".formatted(task.id(), shard.shard()));
        }
        return actors.computeIfAbsent(shard.shard(), _ -> new ShardActor(shard, host, timer, resources));
    }

    /** Follows the end of the task, on its thread. The shards that cannot be resumed are closed. */
    CompletableFuture<SuspensionReport> suspendShards() {
        if (!resources.stoppedQueries().getPendingReasons().isEmpty()) {
            // The state of a stopped query is incomplete.
            closeShards();
        }
        StepJournal journal = recorder.copyJournal();
        Position committed = recorder.getCommitted();
        return Futures.collectAll(listActors().stream().map(this::suspendShard).toList())
                .thenApply(shards -> new SuspensionReport(
                        task.id().dataflowId(),
                        task.id().generation(),
                        journal,
                        committed,
                        shards.stream().flatMap(Optional::stream).toList()));
    }

    void closeShards() {
        List.copyOf(actors.keySet()).forEach(this::closeShard);
    }

    private CompletableFuture<Optional<SuspensionReport.SuspendedShard>> suspendShard(ShardActor actor) {
        return actor.suspend().thenApply(suspended -> {
            if (suspended.isEmpty()) {
                closeShard(actor.getIndex());
            }
            return suspended;
        });
    }

    private void closeShard(int shard) {
        Optional.ofNullable(actors.remove(shard)).ifPresent(ShardActor::close);
    }
}
