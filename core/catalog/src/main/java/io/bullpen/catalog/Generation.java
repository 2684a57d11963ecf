package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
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
 * @param replication the replicas of {@code tasks}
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
        ShardPlacement placement,

        @Stored(value = "replication", defaultJson = Replication.NONE_JSON)
        Replication replication) {
    public Generation(int number, boolean active, List<TaskSlot> tasks, Recovery recovery) {
        this(
                number,
                active,
                tasks,
                recovery,
                List.of(),
                number,
                WriterEpochs.INITIAL,
                ShardPlacement.CONSECUTIVE,
                Replication.NONE);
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
     * @param resumption null if all shards are restored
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
            String positionTopicId,

            @Stored(value = "resumption", defaultJson = "null") @Nullable
            Resumption resumption) {
        public Recovery(
                int generationNumber,
                Checkpoint checkpoint,
                OutputPositions outputs,
                Map<Integer, Long> sideOutputOffsets,
                Map<Integer, ReadPosition> readPositions,
                RowCounts rowCounts) {
            this(generationNumber, checkpoint, outputs, sideOutputOffsets, readPositions, rowCounts, null, null);
        }

        static Recovery ofStandby(int number, Checkpoint start) {
            return new Recovery(number, start, OutputPositions.NONE, Map.of(), Map.of(), RowCounts.ZERO);
        }

        public Recovery withPositionTopicId(String topicId) {
            return createCopy(checkpoint, rowCounts, topicId, resumption);
        }

        public Recovery withResumption(@Nullable Resumption resumed) {
            return createCopy(checkpoint, rowCounts, positionTopicId, resumed);
        }

        public Resumption computeResumption() {
            return resumption == null ? Resumption.ofCheckpoint(checkpoint.position()) : resumption;
        }

        public Recovery withCheckpoint(Checkpoint later) {
            return createCopy(later, rowCounts, positionTopicId, resumption);
        }

        Recovery withRowCounts(RowCounts counts) {
            return createCopy(checkpoint, counts, positionTopicId, resumption);
        }

        /** Returns the furthest position beyond the checkpoint that is committed or in resumed shards, or {@link Position#BEGINNING}. */
        public Position findReplayEnd() {
            return streamReachedPositions().reduce(Position.BEGINNING, Position::max);
        }

        /** Returns a time above all committed output and state, or {@code Long.MIN_VALUE} if there is none. */
        public long computeEarliestCutNanos() {
            long stateNanos = checkpoint.taskStates().isEmpty()
                    ? Long.MIN_VALUE
                    : checkpoint.position().roundUpToTime();
            return streamReachedPositions().mapToLong(Position::roundUpToTime).reduce(stateNanos, Math::max);
        }

        private Recovery createCopy(
                Checkpoint start, RowCounts counts, @Nullable String topicId, @Nullable Resumption resumed) {
            return new Recovery(
                    generationNumber, start, outputs, sideOutputOffsets, readPositions, counts, topicId, resumed);
        }

        private Stream<Position> streamReachedPositions() {
            return Stream.concat(
                    outputs.positions().stream().filter(position -> position.isAbove(checkpoint.position())),
                    Stream.ofNullable(resumption).map(Resumption::getEnd));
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
        if (!replication.listPromoted().isEmpty()) {
            return new GenerationState.Promoting(replication.listPromoted());
        }
        return writers.failures().isEmpty()
                ? new GenerationState.Running(standbys)
                : new GenerationState.Isolating(writers.failures());
    }

    /** Returns the generations whose tasks should run: this one if it is active, the standbys, and each replica that has started. */
    public List<Generation> listCopies() {
        Stream<Generation> started = replication.replicas().stream()
                .filter(replica -> replica.checkpoint() != null)
                .map(Replication.Replica::toStandby);
        return active
                ? Stream.of(Stream.of(this), standbys.stream(), started)
                        .flatMap(copies -> copies)
                        .toList()
                : standbys;
    }

    /** Returns the {@link TaskCopy#number} in the IDs of the writers of {@code task}. Until this generation is active, those are its predecessor's. */
    public int getWriterNumber(int task) {
        return replication.ownerNumbers().getOrDefault(task, recovery.generationNumber());
    }

    /** Returns the {@link TaskCopy#number} of the owner of {@code task}. */
    public int getTaskNumber(int task) {
        return active ? replication.ownerNumbers().getOrDefault(task, number) : number;
    }

    /** Returns the owner of each task, or the replica that is about to replace it. */
    public List<TaskCopy> listOwners() {
        List<TaskCopy> owners = new ArrayList<>();
        tasks.forEach(slot -> owners.add(new TaskCopy(getTaskNumber(owners.size()), owners.size(), slot)));
        replication.listPromoted().forEach(replica -> owners.set(replica.task(), replica.toCopy()));
        return owners;
    }

    /** Returns {@link #listOwners}, and then the other replicas. */
    public List<TaskCopy> listTaskCopies() {
        return Stream.concat(
                        listOwners().stream(),
                        replication.replicas().stream()
                                .filter(replica -> !replica.promoted())
                                .map(Replication.Replica::toCopy))
                .toList();
    }

    /** Returns this generation if it is active, and its standbys. Their {@link #listTaskCopies} should run. */
    public List<Generation> listRunningGenerations() {
        return active ? Stream.concat(Stream.of(this), standbys.stream()).toList() : standbys;
    }

    /** Returns this generation as {@code replica} starts it: a standby that begins at the replica's checkpoint, and in which it is the owner. */
    public Generation viewFromReplica(Replication.Replica replica) {
        Generation promoted = promoteReplicas(replica::equals, recovery);
        // The replica's rows reach the other writers, so it must drop the same replayed rows as they do.
        var start = new Recovery(
                number,
                replica.toStandby().recovery.checkpoint(),
                recovery.outputs(),
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
        return new Generation(
                number,
                false,
                promoted.tasks,
                start,
                List.of(),
                lastNumber,
                writers,
                placement,
                promoted.replication.withoutReplicas());
    }

    /** Returns this generation as it will be after its pending promotion, but with the same recovery. */
    public Generation assumePromotion() {
        return promoteReplicas(Replication.Replica::promoted, recovery);
    }

    /** Returns this generation as a standby that begins at {@code start}, which ends step {@code startStep}. */
    public Generation viewFromFollower(Checkpoint start, long startStep) {
        var resumption = new Resumption(
                startStep, List.of(new Resumption.StepEnd(start.position(), /* cut= */ true)), startStep, List.of());
        Recovery begin = new Recovery(number, start, recovery.outputs(), Map.of(), Map.of(), RowCounts.ZERO)
                .withResumption(resumption);
        return new Generation(number, false, tasks, begin, List.of(), lastNumber, writers, placement, replication);
    }

    public Generation withRecovery(Recovery start) {
        return new Generation(number, active, tasks, start, standbys, lastNumber, writers, placement, replication);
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
                withCopies(selectStandbys(other -> other != removed), replication, lastNumber);
            // The other standbys end, because they may be ahead of the one that takes over, and so of its next cut.
            case DataflowChange.ProposeTakeover(int successor)
            when state instanceof GenerationState.Running ->
                proposeSuccessor(successor, selectStandbys(other -> other == successor));
            case DataflowChange.CompleteTakeover(Recovery start)
            when state instanceof GenerationState.TakingOver(Generation successor) ->
                activateTasks(successor.tasks, successor.placement, start);
            // A standby may not have reached the checkpoint at which the queries will fail.
            case DataflowChange.RetireWriters(List<WriteFailure> failures)
            when state instanceof GenerationState.Running || state instanceof GenerationState.Isolating ->
                replaceWriters(writers.startEpoch(failures));
            case DataflowChange.CompleteIsolation(Checkpoint checkpoint)
            when state instanceof GenerationState.Running || state instanceof GenerationState.Isolating ->
                replaceWriters(writers.completeIsolation()).withRecovery(recovery.withCheckpoint(checkpoint));
            case DataflowChange.AddReplicas(Map<Integer, TaskSlot> slotsByTask)
            when state instanceof GenerationState.Running ->
                withCopies(
                        standbys,
                        replication.addReplicas(slotsByTask, lastNumber + 1),
                        lastNumber + slotsByTask.size());
            case DataflowChange.StartReplicas(List<Integer> numbers, Checkpoint checkpoint)
            when state instanceof GenerationState.Running ->
                withCopies(standbys, replication.startReplicas(numbers, checkpoint), lastNumber);
            case DataflowChange.RemoveReplicas(List<Integer> numbers)
            when state instanceof GenerationState.Running ->
                withCopies(
                        standbys,
                        replication.removeReplicas(replica -> numbers.contains(replica.number())),
                        lastNumber);
            // A standby may be ahead of a new sequencer.
            case DataflowChange.ProposePromotion(List<Integer> numbers)
            when state instanceof GenerationState.Running || state instanceof GenerationState.Promoting ->
                withCopies(List.of(), replication.proposePromotion(numbers), lastNumber);
            case DataflowChange.CompletePromotion(Recovery committed)
            when state instanceof GenerationState.Promoting ->
                promoteReplicas(Replication.Replica::promoted, committed).withAddedRows(recovery.rowCounts());
            default ->
                throw new IllegalStateException("%s is impossible for generation %d, which is %s"
                        .formatted(
                                change.getClass().getSimpleName(),
                                number,
                                state.getClass().getSimpleName()));
        };
    }

    Generation proposeSuccessor() {
        return proposeSuccessor(lastNumber + 1, List.of());
    }

    private Generation proposeSuccessor(int successorNumber, List<Generation> keptStandbys) {
        return new Generation(
                successorNumber,
                false,
                tasks,
                recovery,
                keptStandbys,
                lastNumber,
                writers,
                placement,
                replication.withoutReplicas());
    }

    /** Also ends the standbys and the replicas. */
    private Generation replaceWriters(WriterEpochs epochs) {
        return new Generation(
                number,
                active,
                tasks,
                recovery,
                List.of(),
                lastNumber,
                epochs,
                placement,
                replication.withoutReplicas());
    }

    Generation withAddedRows(RowCounts added) {
        RowCounts sums = RowCounts.sumCounts(List.of(recovery.rowCounts(), added), _ -> true);
        return withRecovery(recovery.withRowCounts(sums));
    }

    private Generation withCopies(List<Generation> newStandbys, Replication changed, int newLastNumber) {
        return new Generation(number, active, tasks, recovery, newStandbys, newLastNumber, writers, placement, changed);
    }

    private Generation promoteReplicas(Predicate<Replication.Replica> condition, Recovery committed) {
        List<TaskSlot> slots = new ArrayList<>(tasks);
        replication.replicas().stream().filter(condition).forEach(replica -> slots.set(replica.task(), replica.slot()));
        return new Generation(
                number,
                active,
                slots,
                committed,
                standbys,
                lastNumber,
                writers,
                placement,
                replication.promoteReplicas(condition));
    }

    private Generation addStandby(List<TaskSlot> slots, Checkpoint checkpoint) {
        Generation added = new Generation(lastNumber + 1, false, slots, Recovery.ofStandby(lastNumber + 1, checkpoint));
        List<Generation> all =
                Stream.concat(standbys.stream(), Stream.of(added)).toList();
        return withCopies(all, replication, added.number);
    }

    private List<Generation> selectStandbys(IntPredicate numberFilter) {
        return standbys.stream()
                .filter(standby -> numberFilter.test(standby.number))
                .toList();
    }

    private Generation activateTasks(List<TaskSlot> slots, ShardPlacement shards, Recovery start) {
        return new Generation(
                number, true, slots, start, List.of(), lastNumber, WriterEpochs.INITIAL, shards, Replication.NONE);
    }
}
