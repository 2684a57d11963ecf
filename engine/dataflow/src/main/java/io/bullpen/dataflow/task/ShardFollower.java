package io.bullpen.dataflow.task;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.ReaderSink;
import io.bullpen.dataflow.step.FollowedSteps;
import io.bullpen.dataflow.step.StepRecorder;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one shard on the worker to which it is about to move. It restores a checkpoint, reads the source itself, and gets the
 * input of its other stages from the owner. No task waits for it, and it writes nothing. Any thread may call its methods.
 */
public final class ShardFollower extends ShardHolder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFollower.class);

    private final TaskId id;
    private final TaskHost host;
    private final DataflowEntry dataflow;
    private final ShardActor actor;
    private final FollowedSteps steps;
    private final CompletableFuture<Throwable> failure;

    private volatile ShardMove.FollowerStatus status;
    private Catalog catalog;
    private boolean restoring;
    private boolean running;

    /** Shares the dictionaries of {@code neighbor}, if this worker has a task or another follower of the generation. */
    public ShardFollower(TaskId id, Catalog catalog, TaskHost host, Scheduler thread, @Nullable ShardHolder neighbor) {
        this(id, catalog, host, thread, neighbor, new CompletableFuture<>());
    }

    private ShardFollower(
            TaskId id,
            Catalog catalog,
            TaskHost host,
            Scheduler thread,
            @Nullable ShardHolder neighbor,
            CompletableFuture<Throwable> failure) {
        super(
                thread,
                TaskShards.ofFollower(
                        new TaskAssignment(
                                id, Objects.requireNonNull(catalog.dataflows().get(id.dataflowId()))),
                        neighbor == null ? new GraphResources() : neighbor.shards.getResources()),
                failure::complete);
        this.id = id;
        this.host = host;
        this.catalog = catalog;
        this.failure = failure;
        dataflow = Objects.requireNonNull(catalog.dataflows().get(id.dataflowId()));
        var assignment = new ShardAssignment(id, dataflow, id.index());
        actor = shards.addActor(assignment, host, thread);
        PageStore inputPages = actor.openInputPages();
        scope.addCloseAction(inputPages::close);
        steps = new FollowedSteps(scope, inputPages, assignment.getShardCount());
        status = new ShardMove.FollowerStatus(id.index(), null, /* current= */ false, /* failed= */ false);
        var _ = failure.thenAccept(cause -> {
            LOGGER.warn("Stopped following shard {} of dataflow {}: {}", id.index(), id.dataflowId(), cause.toString());
            stop();
        });
    }

    public ShardMove.FollowerStatus getStatus() {
        return failure.isDone()
                ? new ShardMove.FollowerStatus(id.index(), null, /* current= */ false, /* failed= */ true)
                : status;
    }

    public void deliverMessage(TaskMessage message) {
        scope.execute(() -> {
            if (message instanceof TaskMessage.StepStart start) {

                steps.onStepStart(start);
            } else if (message instanceof TaskMessage.Bundle bundle) {
                steps.onInput(bundle.step(), bundle.shuffleMessages());
            }
            updateStatus();
        });
    }

    /** Delivers a catalog in which the generation is still active. */
    public void deliverCatalog(Catalog next) {
        scope.execute(() -> {
            Catalog previous = catalog;
            catalog = next;
            if (running) {
                actor.execute(shard -> {
                    checkReaders(shard, previous, next);
                    shard.onCatalog(next);
                });
            }
        });
    }

    /** Restores {@code checkpoint}, unless that has begun. */
    public void startFrom(Checkpoint checkpoint) {
        scope.execute(() -> {
            if (!restoring) {
                steps.skipToCheckpoint(checkpoint.position()).ifPresent(step -> restoreShard(checkpoint, step));
            }
            updateStatus();
        });
    }

    private void updateStatus() {
        status = new ShardMove.FollowerStatus(
                id.index(), steps.getFirstCheckpoint(), steps.isCurrent(), /* failed= */ false);
    }

    /** It restores like a standby, so it has all pages before its first step. It then logs like an owner. */
    private void restoreShard(Checkpoint checkpoint, long checkpointStep) {
        restoring = true;
        Generation view = Objects.requireNonNull(dataflow.generation()).viewFromFollower(checkpoint, checkpointStep);
        TaskId taskId = new TaskId(
                id.dataflowId(), id.generation(), view.createShardMap().getTask(id.index()));
        var links = new TaskLinks(taskId, view, host);
        links.setExportedShards(IntStream.range(0, view.countShards()).boxed().collect(Collectors.toSet()));
        shards.startRecording(view.recovery());
        var parts = new TaskParts(
                host,
                scope,
                links,
                new TaskCounters(),
                new DiscardingSink(),
                () -> false,
                () -> {},
                steps,
                new CheckpointTimer(scope, checkpoint.position()),
                (_, _) -> {});
        scope.whenDone(
                actor.attachToTask(new ShardAssignment(id, dataflow.withGeneration(view), id.index()), scope, null),
                _ -> {
                    running = true;
                    Catalog first = catalog;
                    actor.start(parts, first);
                    actor.execute(shard -> {
                        shard.onCatalog(first);
                        shard.takeOver(view.recovery());
                    });
                    steps.start(new Receiver());
                });
    }

    /** The leader does not hold a follower's readers, so they may have passed a record about which it has just decided. */
    private static void checkReaders(Shard shard, Catalog previous, Catalog next) {
        for (TaskStatus.PartitionStatus reader : shard.listPartitions()) {
            long offset = findFirstChangedOffset(
                    previous.getStream(reader.table()), next.getStream(reader.table()), reader.partition());
            if (offset < reader.nextOffset()) {
                throw new IllegalStateException(
                        "its reader has passed offset %d of partition %d, from which the catalog has changed"
                                .formatted(offset, reader.partition()));
            }
        }
    }

    /** Returns the lowest offset with a new advance, clock lead or arrival bound, or {@code Long.MAX_VALUE}. */
    private static long findFirstChangedOffset(StreamEntry previous, StreamEntry next, int partition) {
        LongStream.Builder offsets = LongStream.builder();
        next.advances().stream()
                .filter(advance ->
                        advance.partition() == partition && !previous.advances().contains(advance))
                .forEach(advance -> offsets.add(advance.offset()));
        for (ClockLead lead : next.listClockLeads()) {
            if (lead.partition() == partition) {
                offsets.add(findFirstNewOffset(
                        lead.offsets(),
                        previous.listClockLeads().stream()
                                .filter(known ->
                                        known.partition() == partition && known.leadNanos() == lead.leadNanos())
                                .map(ClockLead::offsets)));
            }
        }
        for (ArrivalBound bound : next.arrivalBounds()) {
            if (bound.partition() == partition) {
                offsets.add(findFirstNewOffset(
                        bound.offsets(),
                        previous.arrivalBounds().stream()
                                .filter(known -> known.partition() == partition)
                                .map(ArrivalBound::offsets)));
            }
        }
        return offsets.build().min().orElse(Long.MAX_VALUE);
    }

    /** Returns where {@code range} exceeds the {@code known} one in which it starts, or {@code Long.MAX_VALUE} if it does not. */
    private static long findFirstNewOffset(OffsetRange range, Stream<OffsetRange> known) {
        long offset = known.filter(earlier -> earlier.start() <= range.start())
                .mapToLong(OffsetRange::end)
                .reduce(range.start(), Math::max);
        return offset < range.end() ? offset : Long.MAX_VALUE;
    }

    private final class Receiver implements FollowedSteps.Receiver {
        @Override
        public void openStep(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted) {
            if (start.planChange()) {
                throw new IllegalStateException("the plan changes after step " + start.step());
            }
            StepRecorder recorder = shards.getRecorder();
            recorder.onStepStart(start);
            long checkpointStep = recorder.getFirstStep();
            actor.execute(shard -> shard.onStepStart(start.withoutCheckpoint(), outputCommitted, checkpointStep));
        }

        @Override
        public void acceptInput(long step, List<StageMessage> inputs) {
            actor.execute(shard -> shard.onStageInput(step, inputs));
        }
    }

    /** The owner commits the side outputs, and no step uses a record before the owner has stored its leader epoch. */
    private static final class DiscardingSink implements ReaderSink {
        @Override
        public void addSideOutput(SourcePoint source, RecordChunk record) {}

        @Override
        public void setReadPosition(int sourcePartition, ReadPosition readPosition) {}

        @Override
        public CompletableFuture<Void> requireReadPositions() {
            return CompletableFuture.allOf();
        }

        @Override
        public void flush() {}

        @Override
        public boolean isFull() {
            return false;
        }
    }
}
