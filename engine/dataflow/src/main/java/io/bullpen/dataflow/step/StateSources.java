package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SavedState;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.StateSource;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.StateReuse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Locates the stored state that the queries of a task have at {@code position}. */
public record StateSources(ShardAssignment task, Catalog catalog, Position position) {
    /** Returns the files from which the state of {@code entry} is saved, or nothing if it passes through operators. */
    Optional<StateSource> findCopySource(QueryEntry entry) {
        if (!entry.transfer().copiedAtEnd() || !position.equals(Position.atTime(entry.endNanos()))) {
            return Optional.empty();
        }
        SavedState saved = entry.transfer().source();
        if (saved != null && saved.checkpoint().position().equals(position)) {
            List<String> savedIds = StateReuse.listStatefulNodes(findSavedQuery(entry, saved)).stream()
                    .map(PhysicalNode::id)
                    .toList();
            return createSource(
                    entry,
                    saved.queryId(),
                    saved.checkpoint(),
                    node -> List.of(Integer.toString(savedIds.indexOf(node.id()))));
        }
        for (Merge merge : catalog.listMerges(task.id().dataflowId())) {
            if (merge.sourceId() == entry.query().cohort() && merge.timeNanos() == entry.endNanos()) {
                return createSource(
                        entry,
                        merge.sourceId(),
                        Objects.requireNonNull(merge.checkpoint()),
                        StateSources::listCheckpointNames);
            }
        }
        return createSource(entry, task.id().dataflowId(), task.getCheckpoint(), StateSources::listCheckpointNames);
    }

    List<String> listSavedNodeIds(QueryEntry successor, SavedState saved) {
        return StateReuse.listStateIds(findSavedQuery(successor, saved));
    }

    /** The saved plan in the cohort of {@code successor} gives each saved node the ID that it has in the new plan. */
    private StandingQuery findSavedQuery(QueryEntry successor, SavedState saved) {
        QueryEntry predecessor = Objects.requireNonNull(catalog.queries().get(saved.queryId()));
        return predecessor.query().withOperatorsOf(successor.query());
    }

    /** Formats 1 to 3 stored the state of each OVER operator under the ID of its node. */
    private static List<String> listCheckpointNames(PhysicalNode node) {
        return List.of(node.id(), ((PhysicalOperator.Stateful) node.operator()).getStateId(node.id()));
    }

    private Optional<StateSource> createSource(
            QueryEntry entry, int ownerId, Checkpoint checkpoint, Function<PhysicalNode, List<String>> namesInFiles) {
        return StateReuse.listStateIds(entry.query()).isEmpty()
                        || !checkpoint.position().equals(position)
                ? Optional.empty()
                : Optional.of(locateState(entry, ownerId, checkpoint, namesInFiles));
    }

    /** Returns the state of {@code entry} in a checkpoint of its dataflow. */
    public static StateSource locateState(QueryEntry entry, Checkpoint checkpoint) {
        return locateState(entry, entry.dataflowId(), checkpoint, StateSources::listCheckpointNames);
    }

    private static StateSource locateState(
            QueryEntry entry, int ownerId, Checkpoint checkpoint, Function<PhysicalNode, List<String>> namesInFiles) {
        List<PhysicalNode> nodes = StateReuse.listStatefulNodes(entry.query());
        Map<String, String> savedNamesByName = new HashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            for (String name : namesInFiles.apply(nodes.get(index))) {
                savedNamesByName.put(name, Integer.toString(index));
            }
        }
        return new StateSource(ownerId, checkpoint, savedNamesByName);
    }
}
