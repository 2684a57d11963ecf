package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.ReadPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of a dataflow to workers. {@link #getState} interprets these stored fields.
 *
 * @param number increases with every assignment
 * @param active true once all earlier generations are fenced and {@code recovery} describes what they committed
 * @param tasks by task index; until the generation is active, those of the last active generation
 * @param recovery where {@code tasks} started
 * @param standbys the inactive generations that compute the same rows as this active one. During a takeover, the one
 *     that has {@code number}.
 * @param lastNumber the highest number that any generation of the dataflow has had
 * @param writers those of {@code tasks}
 * @param placement which of {@code tasks} compute each shard
 */
public record Generation(
        @Stored("number") int number,
        @Stored("active") boolean active,
        @Stored("tasks") List<TaskSlot> tasks,
        @Stored("recovery") Recovery recovery,
        @Stored(value = "standbys", defaultJson = "[]") List<Generation> standbys,
        @Stored(value = "lastNumber", defaultJson = "0") int lastNumber,

        @Stored(value = "writers", defaultJson = WriterEpochs.INITIAL_JSON)
        WriterEpochs writers,

        @Stored(value = "placement", defaultJson = ShardPlacement.CONSECUTIVE_JSON)
        ShardPlacement placement) {
    public Generation(int number, boolean active, List<TaskSlot> tasks, Recovery recovery) {
        this(number, active, tasks, recovery, List.of(), number, WriterEpochs.INITIAL, ShardPlacement.CONSECUTIVE);
    }

    public Generation {
        lastNumber = Math.max(lastNumber, number);
    }

    /**
     * The worker that runs a task. In formats 1 to 3, a worker had a task with one shard for each thread.
     *
     * @param incarnation distinguishes the processes that have had {@code workerId}
     * @param shardCount the shards that the task owns
     */
    @JsonIgnoreProperties("threadIndex")
    public record TaskSlot(
            @Stored("workerId") String workerId,
            @Stored("incarnation") long incarnation,
            @Stored("address") String address,
            @Stored(value = "shardCount", defaultJson = "1") int shardCount) {
        public TaskSlot withShardCount(int newShardCount) {
            return new TaskSlot(workerId, incarnation, address, newShardCount);
        }
    }

    /**
     * What the predecessors of a generation left.
     *
     * @param generationNumber the generation that starts from here
     * @param outputs how far each output is committed, at least up to the checkpoint
     * @param sideOutputOffsets by source partition, the offset below which side outputs are committed
     * @param readPositions by source partition, the furthest position that a reader has committed
     * @param rowCounts the records that they and merged dataflows have committed
     * @param positionTopicId the ID of the dataflow's position topic, in which the generation commits. Null before the first
     *     generation, for a standby, and for a generation of formats 1 to 3, which committed in the shared one.
     */
    public record Recovery(
            @Stored("generationNumber") int generationNumber,
            @Stored("checkpoint") Checkpoint checkpoint,
            @Stored("outputs") OutputPositions outputs,
            @Stored("sideOutputOffsets") Map<Integer, Long> sideOutputOffsets,
            @Stored("readPositions") Map<Integer, ReadPosition> readPositions,

            @Stored(value = "rowCounts", defaultJson = RowCounts.ZERO_JSON)
            RowCounts rowCounts,

            @Stored(value = "positionTopicId", defaultJson = "null") @Nullable
            String positionTopicId) {
        public Recovery(
                int generationNumber,
                Checkpoint checkpoint,
                OutputPositions outputs,
                Map<Integer, Long> sideOutputOffsets,
                Map<Integer, ReadPosition> readPositions,
                RowCounts rowCounts) {
            this(generationNumber, checkpoint, outputs, sideOutputOffsets, readPositions, rowCounts, null);
        }

        public Recovery withPositionTopicId(String topicId) {
            return new Recovery(
                    generationNumber, checkpoint, outputs, sideOutputOffsets, readPositions, rowCounts, topicId);
        }

        Recovery withCheckpoint(Checkpoint later) {
            return new Recovery(
                    generationNumber, later, outputs, sideOutputOffsets, readPositions, rowCounts, positionTopicId);
        }

        Recovery withRowCounts(RowCounts counts) {
            return new Recovery(
                    generationNumber, checkpoint, outputs, sideOutputOffsets, readPositions, counts, positionTopicId);
        }

        /** Returns the furthest position that is committed beyond the checkpoint, or {@link Position#BEGINNING}. */
        public Position findReplayEnd() {
            return outputs.positions().stream()
                    .filter(position -> position.isAbove(checkpoint.position()))
                    .reduce(Position.BEGINNING, Position::max);
        }

        /** Returns a time above all committed output and state, or {@code Long.MIN_VALUE} if there is none. */
        public long computeEarliestCutNanos() {
            long stateNanos = checkpoint.taskStates().isEmpty()
                    ? Long.MIN_VALUE
                    : checkpoint.position().roundUpToTime();
            return outputs.positions().stream()
                    .filter(position -> position.isAbove(checkpoint.position()))
                    .mapToLong(Position::roundUpToTime)
                    .reduce(stateNanos, Math::max);
        }
    }

    public GenerationState getState() {
        if (!active) {
            if (recovery.generationNumber() == number) {
                return new GenerationState.Standby();
            }
            return standbys.isEmpty()
                    ? new GenerationState.Proposed()
                    : new GenerationState.TakingOver(standbys.getFirst());
        }
        if (tasks.isEmpty()) {
            return new GenerationState.Stopped();
        }
        return writers.failures().isEmpty()
                ? new GenerationState.Running(standbys)
                : new GenerationState.Isolating(writers.failures());
    }

    /** Returns the generations whose tasks should run: this one if it is active, and the standbys. */
    public List<Generation> listCopies() {
        return active ? Stream.concat(Stream.of(this), standbys.stream()).toList() : standbys;
    }

    public int countShards() {
        return tasks.stream().mapToInt(TaskSlot::shardCount).sum();
    }

    public ShardMap createShardMap() {
        return new ShardMap(tasks, placement);
    }

    public Set<String> listWorkerIds() {
        return tasks.stream().map(TaskSlot::workerId).collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * Returns the generation that follows {@code change}, which must be possible in this one's state.
     *
     * @param assignedSlots the slots to which those of {@code change} are relative
     */
    Generation applyChange(DataflowChange.OfGeneration change, List<TaskSlot> assignedSlots) {
        GenerationState state = getState();
        return switch (change) {
            case DataflowChange.ProposeGeneration _ -> proposeSuccessor();
            case DataflowChange.ActivateGeneration activation
            when state instanceof GenerationState.Proposed ->
                activateTasks(activation.slots().applyTo(assignedSlots), activation.placement(), activation.recovery());
            case DataflowChange.AddStandby addition
            when state instanceof GenerationState.Running ->
                addStandby(addition.slots().applyTo(assignedSlots), addition.checkpoint());
            case DataflowChange.RemoveStandby(int removed)
            when state instanceof GenerationState.Running ->
                new Generation(
                        number,
                        true,
                        tasks,
                        recovery,
                        selectStandbys(other -> other != removed),
                        lastNumber,
                        writers,
                        placement);
            // The other standbys end, because they may be ahead of the one that takes over, and so of its next cut.
            case DataflowChange.ProposeTakeover(int successor)
            when state instanceof GenerationState.Running ->
                new Generation(
                        successor,
                        false,
                        tasks,
                        recovery,
                        selectStandbys(other -> other == successor),
                        lastNumber,
                        writers,
                        placement);
            case DataflowChange.CompleteTakeover(Recovery start)
            when state instanceof GenerationState.TakingOver(Generation successor) ->
                activateTasks(successor.tasks, successor.placement, start);
            // A standby may not have reached the checkpoint at which the queries will fail.
            case DataflowChange.RetireWriters(List<WriteFailure> failures)
            when state instanceof GenerationState.Running || state instanceof GenerationState.Isolating ->
                new Generation(
                        number, true, tasks, recovery, List.of(), lastNumber, writers.startEpoch(failures), placement);
            case DataflowChange.CompleteIsolation(Checkpoint checkpoint)
            when state instanceof GenerationState.Isolating ->
                new Generation(
                        number,
                        true,
                        tasks,
                        recovery.withCheckpoint(checkpoint),
                        List.of(),
                        lastNumber,
                        writers.completeIsolation(),
                        placement);
            default ->
                throw new IllegalStateException("%s is impossible for generation %d, which is %s"
                        .formatted(
                                change.getClass().getSimpleName(),
                                number,
                                state.getClass().getSimpleName()));
        };
    }

    Generation proposeSuccessor() {
        return new Generation(lastNumber + 1, false, tasks, recovery, List.of(), lastNumber + 1, writers, placement);
    }

    Generation withAddedRows(RowCounts added) {
        RowCounts sums = RowCounts.sumCounts(List.of(recovery.rowCounts(), added), _ -> true);
        return new Generation(
                number, active, tasks, recovery.withRowCounts(sums), standbys, lastNumber, writers, placement);
    }

    private Generation addStandby(List<TaskSlot> slots, Checkpoint checkpoint) {
        var start = new Recovery(lastNumber + 1, checkpoint, OutputPositions.NONE, Map.of(), Map.of(), RowCounts.ZERO);
        Generation added = new Generation(lastNumber + 1, false, slots, start);
        List<Generation> all =
                Stream.concat(standbys.stream(), Stream.of(added)).toList();
        return new Generation(number, true, tasks, recovery, all, added.number, writers, placement);
    }

    private List<Generation> selectStandbys(IntPredicate numberFilter) {
        return standbys.stream()
                .filter(standby -> numberFilter.test(standby.number))
                .toList();
    }

    private Generation activateTasks(List<TaskSlot> slots, ShardPlacement shards, Recovery start) {
        return new Generation(number, true, slots, start, List.of(), lastNumber, WriterEpochs.INITIAL, shards);
    }
}
