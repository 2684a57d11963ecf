package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.MoveProgress;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Has a {@link ManagedDataflow} for each dataflow. They change independently, and other transactions go on during a preparation. */
public final class GenerationManager {

    private final Scope term;
    private final Membership membership;
    private final GenerationPreparer preparer;
    private final Supplier<ManagedDataflow> dataflowFactory;
    private final SortedMap<Integer, ManagedDataflow> dataflows = new TreeMap<>();
    private final Map<QueryGroup, CompletableFuture<?>> creationsByGroup = new HashMap<>();

    /** {@code preparationListener} runs when {@link #pollChanges} has an activation. */
    public GenerationManager(
            Scope term,
            Membership membership,
            GenerationPreparer preparer,
            BiConsumer<String, NodeMessage> sender,
            Runnable preparationListener) {
        this.term = term;
        this.membership = membership;
        this.preparer = preparer;
        dataflowFactory = () -> new ManagedDataflow(term, membership, preparer, sender, preparationListener);
    }

    /** Returns the changes that are due. The caller records them as the transaction that follows {@code catalog}. */
    public List<CatalogChange> pollChanges(Catalog catalog) {
        for (int id : List.copyOf(dataflows.keySet())) {
            if (!catalog.dataflows().containsKey(id)) {
                forgetDataflow(id, catalog);
            }
        }
        creationsByGroup.values().removeIf(CompletableFuture::isDone);
        ClusterStatus status = membership.sampleStatus();
        List<CatalogChange> changes = new ArrayList<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            ManagedDataflow managed = getDataflow(dataflow.id());
            // A dataflow avoids the threads that earlier ones receive in this transaction.
            Supplier<SlotAllocator> allocator = () -> new SlotAllocator(
                    changes.isEmpty() ? catalog : catalog.apply(changes), dataflow, membership.listUsableSlots());
            changes.addAll(managed.pollChanges(
                    catalog, dataflow, status, allocator, creationsByGroup.containsKey(dataflow.getGroup())));
            // A removal replaces stream entries and takes IDs, so the next one needs the resulting catalog.
            if (managed.isRemoved()) {
                break;
            }
        }
        return changes;
    }

    public void onSuspension(NodeMessage.Suspension suspension) {
        ManagedDataflow dataflow = dataflows.get(suspension.report().dataflowId());
        if (dataflow != null) {
            dataflow.onSuspension(suspension);
        }
    }

    public void onMoveStatus(NodeMessage.MoveStatus status) {
        Optional.ofNullable(dataflows.get(status.dataflowId())).ifPresent(dataflow -> dataflow.onMoveStatus(status));
    }

    /** Returns the progress of each dataflow's move, by its ID. */
    public Map<Integer, MoveProgress> describeMoves() {
        Map<Integer, MoveProgress> moves = new TreeMap<>();
        dataflows.forEach((id, dataflow) -> moves.put(id, dataflow.describeMove()));
        return moves;
    }

    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {
        creationsByGroup.put(group, creation);
    }

    /**
     * Fences the writers of a dataflow and removes it, if {@code condition} is true until then. Completes {@code result}
     * with the catalog in either case.
     */
    public void requestRemoval(int dataflowId, Predicate<Catalog> condition, CompletableFuture<Catalog> result) {
        getDataflow(dataflowId).requestRemoval(condition, result);
    }

    /** Returns the age of the oldest unfinished preparation, or 0. */
    public long measurePreparationMillis() {
        return dataflows.values().stream()
                .mapToLong(ManagedDataflow::measurePreparationMillis)
                .max()
                .orElse(0);
    }

    /** Returns the cause for each dataflow that fails repeatedly, by its ID. */
    public Map<Integer, String> describeFailures() {
        Map<Integer, String> causes = new TreeMap<>();
        dataflows.forEach((id, dataflow) -> dataflow.describeFailures().ifPresent(cause -> causes.put(id, cause)));
        return causes;
    }

    /** A dataflow that has left the catalog by a merge keeps its storage, because the primary loads its checkpoint. */
    private void forgetDataflow(int id, Catalog catalog) {
        ManagedDataflow dataflow = Objects.requireNonNull(dataflows.remove(id));
        Runnable complete = () -> dataflow.completeRemovals(catalog);
        term.whenDone(
                dataflow.isRemoved() ? preparer.deleteStorage(id) : CompletableFuture.allOf(),
                _ -> complete.run(),
                _ -> complete.run());
    }

    private ManagedDataflow getDataflow(int id) {
        return dataflows.computeIfAbsent(id, _ -> dataflowFactory.get());
    }
}
