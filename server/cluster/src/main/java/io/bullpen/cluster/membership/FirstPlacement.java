package io.bullpen.cluster.membership;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Scheduler;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a new dataflow with many tasks to the workers that are fastest in their warm-up. Every step waits for the slowest task, and an
 * idle machine does not show its speed. Until the first record, a restart delays nothing. See {@code journal/separate-machines.md}.
 */
final class FirstPlacement {
    private static final Logger LOGGER = LoggerFactory.getLogger(FirstPlacement.class);

    /** The time for which the workers warm up before they are compared. */
    private static final int MEASUREMENT_MILLIS = 15_000;

    private final Scheduler clock;
    private long dueMillis = Long.MAX_VALUE;
    private Phase phase = Phase.MEASURING;

    private enum Phase {
        MEASURING,
        MOVING,
        FINISHED
    }

    FirstPlacement(Scheduler clock) {
        this.clock = clock;
    }

    /** Returns true while no planned move should begin, because {@link #pollRevision} is about to make it. */
    boolean isMeasuring(DataflowEntry dataflow, Generation active, ClusterStatus status) {
        dueMillis = Math.min(dueMillis, clock.getElapsedMillis() + MEASUREMENT_MILLIS);
        return clock.getElapsedMillis() < dueMillis && isFreeToMove(dataflow, active, status);
    }

    /** Returns true if the caller must replace {@code active}: once for faster workers, and whenever it has to move anyway. */
    boolean pollRevision(DataflowEntry dataflow, Generation active, ClusterStatus status, SlotAllocator allocator) {
        if (clock.getElapsedMillis() < dueMillis || !status.isRunning(dataflow)) {
            return false;
        }
        Set<String> workerIds = active.listWorkerIds();
        boolean moves = isFreeToMove(dataflow, active, status)
                && (!allocator.isWellPlaced(active)
                        || (phase == Phase.MEASURING
                                && allocator.chooseFirstSlots().stream()
                                        .anyMatch(slot -> !workerIds.contains(slot.workerId()))));
        if (moves) {
            LOGGER.info("Moving dataflow {} to the fastest workers", dataflow.id());
        }
        phase = moves ? Phase.MOVING : Phase.FINISHED;
        return moves;
    }

    /** Returns the slots of the generation that is being activated. */
    List<Generation.TaskSlot> chooseSlots(SlotAllocator allocator) {
        if (phase != Phase.MOVING) {
            return allocator.chooseRestartSlots();
        }
        phase = Phase.FINISHED;
        return allocator.chooseFirstSlots();
    }

    private static boolean isFreeToMove(DataflowEntry dataflow, Generation active, ClusterStatus status) {
        return dataflow.primary()
                && active.tasks().size() > SpeedComparison.MAX_FEW_TASKS
                && active.recovery().checkpoint().countTasks() == 0
                && status.listTasks(dataflow).stream()
                        .allMatch(task -> task.countUnreadRecords() == 0
                                && task.metrics().getOrDefault(TaskMetric.ACCEPTED_RECORDS, 0L) == 0);
    }
}
