package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.GenerationState;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.MoveProgress;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the next change for each {@link GenerationState} of one dataflow. A transaction proposes a generation, a {@link
 * GenerationPreparer} fences its predecessor, and a second transaction activates it. A takeover does the same for a standby,
 * whose tasks already run.
 */
final class ManagedDataflow {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManagedDataflow.class);
    /** The time in which a standby must report that it has passed the last checkpoint of the fenced generation. */
    private static final int TAKEOVER_TIMEOUT_MILLIS = 1500;

    private final Scope term;
    private final Membership membership;
    private final GenerationPreparer preparer;
    private final Supplier<StandbyPolicy> standbyPolicyFactory;
    private final Runnable preparationListener;
    private final List<Removal> removals = new ArrayList<>();
    private final RestartBackoff backoff = new RestartBackoff();
    private final RestartPolicy policy;
    private final SuspendedGeneration suspended;
    private final ShardMover mover;

    private final ReplicaMonitor replicaMonitor;
    private final FailoverPolicy failover;
    private final ReplicaPolicy replicas;
    private final Promotion promotion;
    private final FirstPlacement firstPlacement;
    private StandbyPolicy standbys;
    private TopicIsolation isolation;
    private List<NodeMessage.GenerationFailure> queryFailures = List.of();
    private boolean removed;
    private int preparedNumber;
    private long preparationStartMillis;
    private long preparedMillis;
    private GenerationPreparer.@Nullable Preparation preparation;

    private record Removal(Predicate<Catalog> condition, CompletableFuture<Catalog> result) {}

    ManagedDataflow(
            Scope term,
            Membership membership,
            GenerationPreparer preparer,
            BiConsumer<String, NodeMessage> sender,
            Runnable preparationListener) {
        this.term = term;
        this.membership = membership;
        this.preparer = preparer;
        this.preparationListener = preparationListener;
        var linkBackoff = new LinkBackoff(term);
        standbyPolicyFactory = () -> new StandbyPolicy(term, membership, preparer, linkBackoff, sender);
        firstPlacement = new FirstPlacement(term);
        suspended = new SuspendedGeneration(term, membership);
        mover = new ShardMover(term, membership, preparer, sender);
        policy = new RestartPolicy(term, membership, backoff);
        replicaMonitor = new ReplicaMonitor(term, membership);
        failover = new FailoverPolicy(term, membership, replicaMonitor);
        replicas = new ReplicaPolicy(term, membership, replicaMonitor, new StartCheckpoint(term, preparer, sender));
        promotion = new Promotion(term, membership, preparer, preparationListener);
        standbys = standbyPolicyFactory.get();
        isolation = new TopicIsolation(term, preparer, preparationListener);
    }

    void onSuspension(NodeMessage.Suspension suspension) {
        suspended.onReport(suspension.worker(), suspension.report());
        if (preparation != null) {
            preparationListener.run();
        }
    }

    void onMoveStatus(NodeMessage.MoveStatus status) {
        mover.onStatus(status);
    }

    MoveProgress describeMove() {
        return mover.describeMove();
    }

    void requestRemoval(Predicate<Catalog> condition, CompletableFuture<Catalog> result) {
        removals.add(new Removal(condition, result));
    }

    /** Returns true once {@link #pollChanges} has returned the removal of the dataflow. */
    boolean isRemoved() {
        return removed;
    }

    void completeRemovals(Catalog catalog) {
        removals.forEach(removal -> removal.result().complete(catalog));
    }

    /** Returns the age of the unfinished preparation of a generation, or 0. */
    long measurePreparationMillis() {
        return preparedNumber > 0 && preparation == null ? term.getElapsedMillis() - preparationStartMillis : 0;
    }

    Optional<String> describeFailures() {
        return backoff.describeFailures();
    }

    /** {@code creatingQueries} is true while more queries are being created for the dataflow's group. */
    List<CatalogChange> pollChanges(
            Catalog catalog,
            DataflowEntry dataflow,
            ClusterStatus status,
            Supplier<SlotAllocator> allocator,
            boolean creatingQueries) {
        for (Removal removal : List.copyOf(removals)) {
            if (!removal.condition().test(catalog)) {
                removals.remove(removal);
                removal.result().complete(catalog);
            }
        }
        Generation generation = dataflow.generation();
        if (!removals.isEmpty() && (generation == null || generation.active())) {
            return proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED);
        }
        if (generation == null) {
            return proposeIf(
                    policy.isStartDue(catalog.listQueries(dataflow.id()).size(), creatingQueries)
                            || (catalog.isolatesQuery(dataflow) && membership.isSettled()),
                    dataflow);
        }
        return switch (generation.getState()) {
            case GenerationState.Stopped _ ->
                proposeIf(
                        backoff.allowsStart(term.getElapsedMillis())
                                && membership.isSettled()
                                && allocator.get().getShardCount() > 0,
                        dataflow);
            case GenerationState.Running _, GenerationState.Isolating _ ->
                isAwaited(generation) ? List.of() : inspectCopies(catalog, dataflow, generation, status, allocator);
            case GenerationState.Proposed _ ->
                pollPreparation(
                        catalog,
                        dataflow,
                        generation,
                        prepared -> isAwaited(generation) || suspended.isAwaited(generation)
                                ? List.of()
                                : activateGeneration(catalog, dataflow, prepared, allocator.get()));
            case GenerationState.TakingOver(Generation successor) ->
                pollPreparation(
                        catalog,
                        dataflow,
                        generation,
                        prepared -> isAwaited(successor)
                                ? List.of()
                                : completeTakeover(catalog, dataflow, successor, prepared, status));
            case GenerationState.Promoting _ ->
                isAwaited(generation.assumePromotion())
                        ? List.of()
                        : inspectPromotion(catalog, dataflow, generation, status);
            case GenerationState.Standby _ ->
                throw new IllegalStateException(
                        "the latest generation of dataflow %d is a standby".formatted(dataflow.id()));
        };
    }

    private boolean isAwaited(Generation copy) {
        return copy.tasks().stream().anyMatch(membership::isAwaited);
    }

    private List<CatalogChange> inspectCopies(
            Catalog catalog,
            DataflowEntry dataflow,
            Generation active,
            ClusterStatus status,
            Supplier<SlotAllocator> allocator) {
        queryFailures = List.of();
        replicaMonitor.onStatus(dataflow, active, status);
        Optional<DataflowChange> takeover = standbys.pollFailover(catalog, dataflow, active, status)
                .or(() -> failover.pollPromotion(catalog, dataflow, active, status));
        if (takeover.isPresent()) {
            return List.of(takeover.get().forDataflow(dataflow.id()));
        }
        Optional<RestartPolicy.Restart> restart = policy.inspectGeneration(dataflow, active);
        if (restart.isPresent()) {
            if (restart.get().resumable()) {
                suspended.allowResumption(catalog, dataflow, mover.findMove(), /* planned= */ false);
            }
            return proposeGeneration(dataflow, restart.get());
        }
        Optional<TopicIsolation.Decision> decision = isolation.pollDecision(catalog, dataflow, active, status);
        if (decision.isPresent()) {
            return switch (decision.get()) {
                case TopicIsolation.Decision.Append(List<CatalogChange> changes) -> changes;
                case TopicIsolation.Decision.Restart(List<NodeMessage.GenerationFailure> refusals) -> {
                    backoff.onFailure(
                            refusals.isEmpty()
                                    ? "a result topic lacks replicas"
                                    : refusals.getFirst().message());
                    yield proposeGeneration(dataflow, new RestartPolicy.Restart(null, refusals));
                }
            };
        }
        if (active.getState() instanceof GenerationState.Isolating) {
            return List.of();
        }
        if (backoff.getFailureCount() > 0 && status.isRunning(dataflow)) {
            boolean checkpointed = status.listTasks(dataflow).stream().anyMatch(task -> task.lastCheckpoint() != null);
            backoff.onRunning(checkpointed, term.getElapsedMillis());
        }
        SlotAllocator slots = allocator.get();
        if (firstPlacement.isMeasuring(dataflow, active, status)) {
            return List.of();
        }
        if (firstPlacement.pollRevision(dataflow, active, status, slots)) {
            return proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED);
        }
        if (mover.appliesTo(catalog, dataflow, active, slots)) {
            if (!mover.pollSwitch(catalog, dataflow, active, status, slots)) {
                return List.of();
            }
            suspended.allowResumption(catalog, dataflow, mover.findMove(), /* planned= */ true);
            return proposeGeneration(dataflow, RestartPolicy.Restart.RESUMABLE);
        }
        return listChanges(
                dataflow,
                replicas.appliesTo(catalog, active, slots)
                        ? replicas.pollChange(catalog, dataflow, active, status, slots)
                        : standbys.pollPlacement(catalog, dataflow, active, status, slots));
    }

    /** An open transaction of another failed owner would keep the positions from being read, so that one joins the promotion. */
    private List<CatalogChange> inspectPromotion(
            Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status) {
        replicaMonitor.onStatus(dataflow, active, status);
        Optional<DataflowChange> extension = failover.pollPromotion(catalog, dataflow, active, status);
        if (extension.isPresent()) {
            return listChanges(dataflow, extension);
        }
        return policy.inspectGeneration(dataflow, active.assumePromotion())
                .map(restart -> proposeGeneration(dataflow, restart))
                .orElseGet(() -> listChanges(dataflow, promotion.pollChange(catalog, dataflow, active, status)));
    }

    private static List<CatalogChange> listChanges(DataflowEntry dataflow, Optional<DataflowChange> change) {
        return change.stream().map(each -> each.forDataflow(dataflow.id())).toList();
    }

    private List<CatalogChange> proposeIf(boolean due, DataflowEntry dataflow) {
        return due ? proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED) : List.of();
    }

    private List<CatalogChange> proposeGeneration(DataflowEntry dataflow, RestartPolicy.Restart restart) {
        queryFailures = restart.queryFailures();
        return addError(dataflow, new DataflowChange.ProposeGeneration(), restart.error());
    }

    /** Passes the finished preparation to {@code activation}, unless the dataflow is removed. A new leader prepares again. */
    private List<CatalogChange> pollPreparation(
            Catalog catalog,
            DataflowEntry dataflow,
            Generation generation,
            Function<GenerationPreparer.Preparation, List<CatalogChange>> activation) {
        if (preparedNumber != generation.number()) {
            standbys = standbyPolicyFactory.get();
            isolation = new TopicIsolation(term, preparer, preparationListener);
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
            DataflowEntry stopped =
                    dataflow.withGeneration(new Generation(generation.number(), true, List.of(), prepared.recovery()));
            return SideOutputOwnership.listRemoval(catalog, stopped, catalog.nextId());
        }
        return activation.apply(prepared);
    }

    /**
     * The catalog, the source and the archive are kept from the last checkpoint on, so a standby that has not passed it
     * is replaced by a restart from there.
     */
    private List<CatalogChange> completeTakeover(
            Catalog catalog,
            DataflowEntry dataflow,
            Generation standby,
            GenerationPreparer.Preparation prepared,
            ClusterStatus status) {
        if (!prepared.queryChanges().apply(catalog).isEmpty()) {
            // A query fails at the last checkpoint, which the standby has passed.
            return proposeGeneration(dataflow, RestartPolicy.Restart.UNCHANGED);
        }
        boolean viable = prepared.error() == null && !membership.hasFailed(dataflow.id(), standby);
        if (viable && status.hasPassed(dataflow, standby, prepared.recovery().checkpoint())) {
            LOGGER.info("Activating standby {} of dataflow {}", standby.number(), dataflow.id());
            return List.of(new DataflowChange.CompleteTakeover(prepared.recovery()).forDataflow(dataflow.id()));
        }
        // The restart waits until a failure is attributed, or it could be given the failed worker.
        return proposeIf(
                policy.inspectGeneration(dataflow, standby).isPresent()
                        || term.getElapsedMillis() >= preparedMillis + TAKEOVER_TIMEOUT_MILLIS,
                dataflow);
    }

    /** During a backoff the generation has no tasks, so the failed writers are fenced and statements need no hold. */
    private List<CatalogChange> activateGeneration(
            Catalog catalog, DataflowEntry dataflow, GenerationPreparer.Preparation prepared, SlotAllocator allocator) {
        List<CatalogChange> changes = new ArrayList<>(prepared.queryChanges().apply(catalog));
        if (!changes.isEmpty()) {
            backoff.reset();
        }
        boolean runs =
                dataflow.error() == null && prepared.error() == null && backoff.allowsStart(term.getElapsedMillis());
        List<Generation.TaskSlot> tasks = runs ? firstPlacement.chooseSlots(allocator) : List.of();
        if (!tasks.isEmpty()) {
            backoff.onStart(term.getElapsedMillis());
        }
        Optional<ResumptionPlanner.Plan> resumed = changes.isEmpty()
                ? suspended.planResumption(catalog, dataflow, prepared.recovery(), tasks)
                : Optional.empty();
        suspended.clearReports();
        mover.endMove();
        LOGGER.info(
                "Activating generation {} of dataflow {} with {} tasks{}",
                preparedNumber,
                dataflow.id(),
                resumed.map(ResumptionPlanner.Plan::tasks).orElse(tasks).size(),
                resumed.map(plan -> ", which keep %d of %d shards"
                                .formatted(
                                        plan.resumption().countResumedShards(),
                                        plan.placement().owners().size()))
                        .orElse(""));
        List<Generation.TaskSlot> assigned = catalog.listAssignedSlots();
        DataflowChange activation = resumed.map(plan -> new DataflowChange.ActivateGeneration(
                        SlotChanges.computeOrderedChanges(assigned, plan.tasks()),
                        prepared.recovery().withResumption(plan.resumption()),
                        plan.placement()))
                .orElseGet(() -> new DataflowChange.ActivateGeneration(
                        SlotChanges.computeChanges(assigned, tasks), prepared.recovery()));
        changes.addAll(addError(dataflow, activation, prepared.error()));
        return changes;
    }

    private static List<CatalogChange> addError(DataflowEntry dataflow, DataflowChange change, @Nullable String error) {
        return Stream.concat(Stream.of(change), Stream.ofNullable(error).map(DataflowChange.SetError::new))
                .map(each -> each.forDataflow(dataflow.id()))
                .toList();
    }
}
