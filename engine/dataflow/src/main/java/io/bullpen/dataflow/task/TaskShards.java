package io.bullpen.dataflow.task;

import io.bullpen.catalog.Generation;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** The shards of one task, with what they share. They outlast the task until its successor has taken those that it resumes. */
final class TaskShards {
    private final TaskAssignment task;

    private final GraphResources resources;
    private final Map<Integer, ShardActor> actors = new ConcurrentSkipListMap<>();

    private StepRecorder recorder;

    private TaskShards(TaskAssignment task, GraphResources resources) {
        this.task = task;
        this.resources = resources;
        recorder = new StepRecorder(task.getGeneration().recovery());
    }

    /** Takes the shards that the generation resumes from {@code predecessors}, which have been suspended. */
    static TaskShards ofTask(TaskAssignment task, List<ShardHolder> predecessors) {
        Map<Integer, ShardActor> taken = new TreeMap<>();
        GraphResources resources = new GraphResources();
        for (ShardHolder predecessor : predecessors) {
            for (ShardAssignment shard : task.listShards()) {
                ShardActor actor = task.getResumption().resumesShard(shard.shard())
                        ? predecessor.shards.actors.remove(shard.shard())
                        : null;
                if (actor != null) {
                    taken.put(shard.shard(), actor);
                    resources = predecessor.shards.resources;
                }
            }
        }
        var shards = new TaskShards(task, resources);
        shards.actors.putAll(taken);
        return shards;
    }

    static TaskShards ofFollower(TaskAssignment task, GraphResources resources) {
        return new TaskShards(task, resources);
    }

    int getGenerationNumber() {
        return task.getGeneration().number();
    }

    /** Follows the choice of the checkpoint from which a follower starts. */
    void startRecording(Generation.Recovery recovery) {
        recorder = new StepRecorder(recovery);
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
        return addActor(shard, host, timer);
    }

    ShardActor addActor(ShardAssignment shard, TaskHost host, Scheduler timer) {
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
                        getGenerationNumber(),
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
