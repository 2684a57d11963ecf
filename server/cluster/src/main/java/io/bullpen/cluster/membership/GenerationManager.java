package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.cluster.control.ClusterStatus;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each dataflow through its generation changes: a transaction proposes the generation, a {@link
 * GenerationPreparer} fences its predecessor, and a second transaction activates it. A takeover does the same for a
 * standby, whose tasks already run.
 *
 * <p>Dataflows change independently, and other transactions go on during a preparation.
 */
public final class GenerationManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(GenerationManager.class);

    /** The time in which a standby must report that it has passed the last checkpoint of the fenced generation. */
    private static final int TAKEOVER_TIMEOUT_MILLIS = 1500;

    private final Scope term;
    private final Membership membership;
    private final GenerationPreparer preparer;
    private final BiConsumer<String, NodeMessage> sender;
    private final Runnable preparationListener;
    private final SortedMap<Integer, ManagedDataflow> dataflows = new TreeMap<>();
    private final Map<QueryGroup, CompletableFuture<?>> creationsByGroup = new HashMap<>();

    private record Removal(Predicate<Catalog> condition, CompletableFuture<Catalog> result) {}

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
        this.sender = sender;
        this.preparationListener = preparationListener;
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
            changes.addAll(managed.pollChanges(catalog, dataflow, status, allocator));
            // A removal replaces stream entries and takes IDs, so the next one needs the resulting catalog.
            if (managed.removed) {
                break;
            }
        }
        return changes;
    }

    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {
        creationsByGroup.put(group, creation);
    }

    /**
     * Fences the writers of a dataflow and removes it, if {@code condition} is true until then. Completes {@code result}
     * with the catalog in either case.
     */
    public void requestRemoval(int dataflowId, Predicate<Catalog> condition, CompletableFuture<Catalog> result) {
        getDataflow(dataflowId).removals.add(new Removal(condition, result));
    }

    /** Returns the age of the oldest unfinished preparation, or 0. */
    public long measurePreparationMillis() {
        return dataflows.values().stream()
                .filter(dataflow -> dataflow.preparedNumber > 0 && dataflow.preparation == null)
                .mapToLong(dataflow -> term.getElapsedMillis() - dataflow.preparationStartMillis)
                .max()
                .orElse(0);
    }

    /** Returns the cause for each dataflow that fails repeatedly, by its ID. */
    public Map<Integer, String> describeFailures() {
        Map<Integer, String> causes = new TreeMap<>();
        dataflows.forEach(
                (id, dataflow) -> dataflow.backoff.describeFailures().ifPresent(cause -> causes.put(id, cause)));
        return causes;
    }

    /** A dataflow that has left the catalog by a merge keeps its storage, because the primary loads its checkpoint. */
    private void forgetDataflow(int id, Catalog catalog) {
        ManagedDataflow dataflow = Objects.requireNonNull(dataflows.remove(id));
        Runnable complete =
                () -> dataflow.removals.forEach(removal -> removal.result().complete(catalog));
        term.whenDone(
                dataflow.removed ? preparer.deleteStorage(id) : CompletableFuture.allOf(),
                _ -> complete.run(),
                _ -> complete.run());
    }

    private ManagedDataflow getDataflow(int id) {
        return dataflows.computeIfAbsent(id, _ -> new ManagedDataflow());
    }

    private final class ManagedDataflow {
        final List<Removal> removals = new ArrayList<>();
        final RestartBackoff backoff = new RestartBackoff();
        boolean removed;
        private final RestartPolicy policy = new RestartPolicy(term, membership, backoff);
        private StandbyPolicy standbys = new StandbyPolicy(term, membership, preparer, sender);
        private List<NodeMessage.GenerationFailure> queryFailures = List.of();
        private int preparedNumber;
        private long preparationStartMillis;
        private long preparedMillis;
        private GenerationPreparer.@Nullable Preparation preparation;

        List<CatalogChange> pollChanges(
                Catalog catalog, DataflowEntry dataflow, ClusterStatus status, Supplier<SlotAllocator> allocator) {
            for (Removal removal : List.copyOf(removals)) {
                if (!removal.condition().test(catalog)) {
                    removals.remove(removal);
                    removal.result().complete(catalog);
                }
            }
            Generation generation = dataflow.generation();
            if (generation != null && !generation.active()) {
                return pollActivation(catalog, dataflow, generation, status, allocator);
            }
            if (!removals.isEmpty()) {
                return proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED);
            }
            if (generation == null) {
                return policy.isStartDue(
                                catalog.listQueries(dataflow.id()).size(),
                                creationsByGroup.containsKey(dataflow.getGroup()))
                        ? proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED)
                        : List.of();
            }
            return generation.tasks().stream().anyMatch(membership::isAwaited)
                    ? List.of()
                    : inspectCopies(catalog, dataflow, generation, status, allocator);
        }

        private List<CatalogChange> inspectCopies(
                Catalog catalog,
                DataflowEntry dataflow,
                Generation active,
                ClusterStatus status,
                Supplier<SlotAllocator> allocator) {
            queryFailures = List.of();
            if (active.tasks().isEmpty()) {
                return backoff.allowsStart(term.getElapsedMillis())
                                && membership.isSettled()
                                && allocator.get().getShardCount() > 0
                        ? proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED)
                        : List.of();
            }
            Optional<DataflowChange> failover = standbys.pollFailover(catalog, dataflow, active, status);
            if (failover.isPresent()) {
                return List.of(failover.get().forDataflow(dataflow.id()));
            }
            Optional<RestartPolicy.Restart> restart = policy.inspectGeneration(dataflow, active);
            if (restart.isPresent()) {
                return proposeGeneration(dataflow, restart.get());
            }
            if (backoff.getFailureCount() > 0 && status.isRunning(dataflow)) {
                boolean checkpointed =
                        status.listTasks(dataflow).stream().anyMatch(task -> task.lastCheckpoint() != null);
                backoff.onRunning(checkpointed, term.getElapsedMillis());
            }
            return standbys.pollPlacement(catalog, dataflow, active, status, allocator.get()).stream()
                    .map(change -> change.forDataflow(dataflow.id()))
                    .toList();
        }

        private List<CatalogChange> proposeGeneration(DataflowEntry dataflow, RestartPolicy.Restart restart) {
            queryFailures = restart.queryFailures();
            return addError(dataflow, new DataflowChange.ProposeGeneration(), restart.error());
        }

        /** A new leader that finds an inactive generation prepares it again. */
        private List<CatalogChange> pollActivation(
                Catalog catalog,
                DataflowEntry dataflow,
                Generation generation,
                ClusterStatus status,
                Supplier<SlotAllocator> allocator) {
            if (preparedNumber != generation.number()) {
                standbys = new StandbyPolicy(term, membership, preparer, sender);
                preparedNumber = generation.number();
                preparation = null;
                preparationStartMillis = term.getElapsedMillis();
                term.whenDone(preparer.prepareGeneration(catalog, dataflow, queryFailures), result -> {
                    if (preparedNumber == generation.number()) {
                        preparation = result;
                        preparedMillis = term.getElapsedMillis();
                        preparationListener.run();
                    }
                });
            }
            GenerationPreparer.Preparation prepared = preparation;
            if (prepared == null) {
                return List.of();
            }
            if (!removals.isEmpty()) {
                removed = true;
                DataflowEntry stopped = dataflow.withGeneration(
                        new Generation(generation.number(), true, List.of(), prepared.recovery()));
                return SideOutputOwnership.listRemoval(catalog, stopped, catalog.nextId());
            }
            Generation successor = generation.standbys().isEmpty()
                    ? generation
                    : generation.standbys().getFirst();
            if (successor.tasks().stream().anyMatch(membership::isAwaited)) {
                return List.of();
            }
            if (!generation.standbys().isEmpty()
                    && !prepared.queryChanges().apply(catalog).isEmpty()) {
                // A query fails at the last checkpoint, which the standby has passed.
                return proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED);
            }
            return generation.standbys().isEmpty()
                    ? activateGeneration(catalog, dataflow, prepared, allocator.get())
                    : completeTakeover(dataflow, successor, prepared, status);
        }

        /**
         * The catalog, the source and the archive are kept from the last checkpoint on, so a standby that has not passed it
         * is replaced by a restart from there.
         */
        private List<CatalogChange> completeTakeover(
                DataflowEntry dataflow,
                Generation standby,
                GenerationPreparer.Preparation prepared,
                ClusterStatus status) {
            boolean viable = prepared.error() == null && !membership.hasFailed(dataflow.id(), standby);

            if (viable
                    && status.hasPassed(dataflow, standby, prepared.recovery().checkpoint())) {
                LOGGER.info("Activating standby {} of dataflow {}", standby.number(), dataflow.id());
                return List.of(new DataflowChange.CompleteTakeover(prepared.recovery()).forDataflow(dataflow.id()));
            }
            // The restart waits until a failure is attributed, or it could be given the failed worker.
            return policy.inspectGeneration(dataflow, standby).isPresent()
                            || term.getElapsedMillis() >= preparedMillis + TAKEOVER_TIMEOUT_MILLIS
                    ? proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED)
                    : List.of();
        }

        /** During a backoff the generation has no tasks, so the failed writers are fenced and statements need no hold. */
        private List<CatalogChange> activateGeneration(
                Catalog catalog,
                DataflowEntry dataflow,
                GenerationPreparer.Preparation prepared,
                SlotAllocator allocator) {
            List<CatalogChange> changes =
                    new ArrayList<>(prepared.queryChanges().apply(catalog));
            if (!changes.isEmpty()) {
                backoff.reset();
            }
            boolean runs = dataflow.error() == null
                    && prepared.error() == null
                    && backoff.allowsStart(term.getElapsedMillis());
            List<Generation.TaskSlot> tasks = runs ? allocator.chooseRestartSlots() : List.of();
            if (!tasks.isEmpty()) {
                backoff.onStart(term.getElapsedMillis());
            }
            LOGGER.info(
                    "Activating generation {} of dataflow {} with {} tasks",
                    preparedNumber,
                    dataflow.id(),
                    tasks.size());
            SlotChanges slots = SlotChanges.computeChanges(catalog.listAssignedSlots(), tasks);
            changes.addAll(addError(
                    dataflow, new DataflowChange.ActivateGeneration(slots, prepared.recovery()), prepared.error()));
            return changes;
        }

        private static List<CatalogChange> addError(
                DataflowEntry dataflow, DataflowChange change, @Nullable String error) {
            return Stream.concat(Stream.of(change), Stream.ofNullable(error).map(DataflowChange.SetError::new))
                    .map(each -> each.forDataflow(dataflow.id()))
                    .toList();
        }
    }
}
