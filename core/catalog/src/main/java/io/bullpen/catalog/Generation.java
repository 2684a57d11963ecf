package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.ReadPosition;
import java.util.List;
import java.util.Map;

/**
 * One assignment of a dataflow to workers.
 *
 * @param number increases with every assignment
 * @param active true once all earlier generations are fenced and {@code recovery} describes what they committed
 * @param tasks by task index; until the generation is active, those of the last active generation
 * @param recovery where {@code tasks} started
 */
public record Generation(
        @Stored("number") int number,
        @Stored("active") boolean active,
        @Stored("tasks") List<TaskSlot> tasks,
        @Stored("recovery") Recovery recovery) {
    /**
     * The thread that runs a task.
     *
     * @param incarnation distinguishes the processes that have had {@code workerId}
     */
    public record TaskSlot(
            @Stored("workerId") String workerId,
            @Stored("incarnation") long incarnation,
            @Stored("address") String address,
            @Stored("threadIndex") int threadIndex) {}

    /**
     * What the predecessors of a generation left.
     *
     * @param generationNumber the generation that starts from here
     * @param outputs how far each output is committed, at least up to the checkpoint
     * @param sideOutputOffsets by source partition, the offset below which side outputs are committed
     * @param readPositions by source partition, the furthest position that a reader has committed
     * @param rowCounts the records that they and merged dataflows have committed
     */
    public record Recovery(
            @Stored("generationNumber") int generationNumber,
            @Stored("checkpoint") Checkpoint checkpoint,
            @Stored("outputs") OutputPositions outputs,
            @Stored("sideOutputOffsets") Map<Integer, Long> sideOutputOffsets,
            @Stored("readPositions") Map<Integer, ReadPosition> readPositions,

            @Stored(value = "rowCounts", defaultJson = RowCounts.ZERO_JSON)
            RowCounts rowCounts) {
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
                        sums));
    }
}
