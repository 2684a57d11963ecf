package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SavedState;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.StateSource;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.planner.StateReuse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Locates the stored state that the queries of a task have at {@code position}. */
public record StateSources(ShardAssignment task, Catalog catalog, Position position) {
    /** Returns the files from which the state of {@code entry} is saved, or nothing if it passes through operators. */
    Optional<StateSource> findCopySource(QueryEntry entry) {
        if (!entry.transfer().copiedAtEnd() || !position.equals(Position.atTime(entry.endNanos()))) {
            return Optional.empty();
        }
        SavedState saved = entry.transfer().source();
        if (saved != null && saved.checkpoint().position().equals(position)) {
            List<String> savedIds = listSavedNodeIds(entry, saved);
            return createSource(
                    entry, saved.queryId(), saved.checkpoint(), id -> Integer.toString(savedIds.indexOf(id)));
        }
        for (Merge merge : catalog.listMerges(task.id().dataflowId())) {
            if (merge.sourceId() == entry.query().cohort() && merge.timeNanos() == entry.endNanos()) {
                return createSource(
                        entry, merge.sourceId(), Objects.requireNonNull(merge.checkpoint()), UnaryOperator.identity());
            }
        }
        return createSource(entry, task.id().dataflowId(), task.getCheckpoint(), UnaryOperator.identity());
    }

    /** The saved plan in the cohort of {@code successor} gives each saved node the ID that it has in the new plan. */
    List<String> listSavedNodeIds(QueryEntry successor, SavedState saved) {
        QueryEntry predecessor = Objects.requireNonNull(catalog.queries().get(saved.queryId()));
        return StateReuse.listStateIds(predecessor.query().withOperatorsOf(successor.query()));
    }

    /** {@code nameInFiles} takes the ID of a node. */
    private Optional<StateSource> createSource(
            QueryEntry entry, int ownerId, Checkpoint checkpoint, UnaryOperator<String> nameInFiles) {
        return StateReuse.listStateIds(entry.query()).isEmpty()
                        || !checkpoint.position().equals(position)
                ? Optional.empty()
                : Optional.of(locateState(entry, ownerId, checkpoint, nameInFiles));
    }

    /** Returns the state of {@code entry} in a checkpoint of its dataflow. */
    public static StateSource locateState(QueryEntry entry, Checkpoint checkpoint) {
        return locateState(entry, entry.dataflowId(), checkpoint, UnaryOperator.identity());
    }

    private static StateSource locateState(
            QueryEntry entry, int ownerId, Checkpoint checkpoint, UnaryOperator<String> nameInFiles) {
        List<String> nodeIds = StateReuse.listStateIds(entry.query());
        Map<String, String> savedNamesByName = new HashMap<>();
        for (int index = 0; index < nodeIds.size(); index++) {
            savedNamesByName.put(nameInFiles.apply(nodeIds.get(index)), Integer.toString(index));
        }
        return new StateSource(ownerId, checkpoint, savedNamesByName);
    }
}
