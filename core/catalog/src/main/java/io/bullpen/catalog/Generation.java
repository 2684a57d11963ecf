package io.bullpen.catalog;

import io.bullpen.data.Position;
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
public record Generation(int number, boolean active, List<TaskSlot> tasks, Recovery recovery) {
    /**
     * The thread that runs a task.
     *
     * @param incarnation distinguishes the processes that have had {@code workerId}
     */
    public record TaskSlot(String workerId, long incarnation, String address, int threadIndex) {}

    /**
     * What the predecessors of a generation left.
     *
     * @param generationNumber the generation that starts from here
     * @param outputs how far each output is committed, at least up to the checkpoint
     * @param sideOutputOffsets by source partition, the offset below which side outputs are committed
     * @param readPositions by source partition, the furthest position that a reader has committed
     */
    public record Recovery(
            int generationNumber,
            Checkpoint checkpoint,
            OutputPositions outputs,
            Map<Integer, Long> sideOutputOffsets,
            Map<Integer, ReadPosition> readPositions) {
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
}
