package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.ReadPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of a dataflow to workers.
 *
 * @param number increases with every assignment
 * @param active true once all earlier generations are fenced and {@code recovery} describes what they committed
 * @param tasks by task index; until the generation is active, those of the last active generation
 * @param recovery where {@code tasks} started
 * @param standbys the inactive generations that compute the same rows as this active one. During a takeover, the one
 *     that has {@code number}.
 * @param lastNumber the highest number that any generation of the dataflow has had
 */
public record Generation(
        @Stored("number") int number,
        @Stored("active") boolean active,
        @Stored("tasks") List<TaskSlot> tasks,
        @Stored("recovery") Recovery recovery,
        @Stored(value = "standbys", defaultJson = "[]") List<Generation> standbys,
        @Stored(value = "lastNumber", defaultJson = "0") int lastNumber) {
    public Generation(int number, boolean active, List<TaskSlot> tasks, Recovery recovery) {
        this(number, active, tasks, recovery, List.of(), number);
    }

    public Generation {
        lastNumber = Math.max(lastNumber, number);
    }

    /**
     * The worker that runs a task. In formats 1 to 3, a worker had a task with one shard for each thread.
     *
     * @param incarnation distinguishes the processes that have had {@code workerId}
     * @param shardCount the shards that the task computes, which follow those of the preceding task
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

    /** Returns the generations whose tasks should run: this one if it is active, and the standbys. */
    public List<Generation> listCopies() {
        return active ? Stream.concat(Stream.of(this), standbys.stream()).toList() : standbys;
    }

    public int countShards() {
        return tasks.stream().mapToInt(TaskSlot::shardCount).sum();
    }

    public ShardMap createShardMap() {
        return new ShardMap(tasks);
    }

    public Set<String> listWorkerIds() {
        return tasks.stream().map(TaskSlot::workerId).collect(Collectors.toCollection(TreeSet::new));
    }

    Generation withStandby(List<TaskSlot> slots, Checkpoint checkpoint) {
        var start = new Recovery(lastNumber + 1, checkpoint, OutputPositions.NONE, Map.of(), Map.of(), RowCounts.ZERO);
        Generation added = new Generation(lastNumber + 1, false, slots, start);
        List<Generation> all =
                Stream.concat(standbys.stream(), Stream.of(added)).toList();
        return new Generation(number, active, tasks, recovery, all, added.number);
    }

    Generation withoutStandby(int standbyNumber) {
        List<Generation> others = standbys.stream()
                .filter(standby -> standby.number != standbyNumber)
                .toList();
        return new Generation(number, active, tasks, recovery, others, lastNumber);
    }

    /** The other standbys end, because they may be ahead of the one that takes over, and so of its next cut. */
    Generation proposeTakeover(int standbyNumber) {
        List<Generation> successor = standbys.stream()
                .filter(standby -> standby.number == standbyNumber)
                .toList();
        return new Generation(standbyNumber, false, tasks, recovery, successor, lastNumber);
    }

    Generation activateTasks(List<TaskSlot> slots, Recovery start) {
        return new Generation(number, true, slots, start, List.of(), lastNumber);
    }

    Generation withAddedRows(RowCounts added) {
        RowCounts sums = RowCounts.sumCounts(List.of(recovery.rowCounts(), added), _ -> true);
        return new Generation(
                number,
                active,
                tasks,
                new Recovery(
                        recovery.generationNumber(),
                        recovery.checkpoint(),
                        recovery.outputs(),
                        recovery.sideOutputOffsets(),
                        recovery.readPositions(),
                        sums,
                        recovery.positionTopicId()),
                standbys,
                lastNumber);
    }
}
