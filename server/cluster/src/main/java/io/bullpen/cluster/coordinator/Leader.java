package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.adaptation.SampleCollector;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.cluster.membership.GenerationManager;
import io.bullpen.cluster.membership.Membership;
import io.bullpen.cluster.membership.QueryIsolator;
import io.bullpen.cluster.membership.RecoveryReader;
import io.bullpen.cluster.membership.WorkerProber;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** One term of leadership. */
final class Leader {
    static final int LEASE_RENEWAL_MILLIS = 1000;

    /** Brokers refuse every fetch while other requests exceed a request quota. Workers end a hold after 8 s without a renewal. */
    private static final int THROTTLED_RENEWAL_MILLIS = 5000;

    private static final int TICK_MILLIS = 50;
    private static final int PROBE_INTERVAL_MILLIS = 1000;

    private final NodeEnvironment environment;
    private final long firstHeartbeatDeadlineMillis;
    private final long preparationTimeoutMillis;
    private final Scope term;
    private final CatalogWriter writer;
    private final Membership membership;
    private final WorkerProber prober;
    private final GenerationManager generations;
    private final SampleCollector samples;
    private final WorkerClocks clocks;
    private final UpdateQueue updates;
    private final QueryMeter meter = new QueryMeter();
    private final Map<Long, CompletableFuture<Catalog>> pendingResults = new TreeMap<>();

    /** The addresses whose heartbeats this term has received. Any other one in the catalog may belong to another cluster. */
    private final Set<String> workerAddresses = new HashSet<>();

    /** The catalog version after which a starting node needs a transaction. */
    private long requestedVersion = -1;

    private long lastRenewalMillis;
    private long nextResultId;
    private long lastTickMillis;
    private volatile ClusterStatus status = new ClusterStatus(List.of());

    Leader(
            NodeEnvironment environment,
            Scope term,
            CatalogWriter writer,
            StatisticsStore statistics,
            QueryIsolator isolator,
            long firstHeartbeatTimeoutMillis,
            long preparationTimeoutMillis) {
        this.preparationTimeoutMillis = preparationTimeoutMillis;
        this.environment = environment;
        firstHeartbeatDeadlineMillis = term.getElapsedMillis() + firstHeartbeatTimeoutMillis;
        this.term = term;
        clocks = new WorkerClocks(term);
        this.writer = writer;
        membership = new Membership(term);
        prober = membership.createProber(environment::sendMessage);
        samples = new SampleCollector(writer::getCatalog, statistics, term);
        BiConsumer<String, NodeMessage> sender = (workerAddress, message) -> {
            if (workerAddresses.contains(workerAddress)) {
                environment.sendMessage(workerAddress, message);
            }
        };
        generations = new GenerationManager(
                term,
                membership,
                new RecoveryReader(environment.log(), environment.namespace(), isolator, term),
                sender,
                this::startNextTransaction);
        String address = environment.transport().getAddress();
        updates = new UpdateQueue(
                term,
                writer,
                this::pollGenerationChanges,
                (catalog, hold) -> new HoldProtocol(catalog, hold, address, sender, membership::hasWorkerBehind));
        lastTickMillis = term.getElapsedMillis();
    }

    void start() {
        term.schedulePeriodically(LEASE_RENEWAL_MILLIS, this::renewLease);
        term.schedulePeriodically(PROBE_INTERVAL_MILLIS, prober::probeWorkers);
        samples.start();
        term.schedulePeriodically(TICK_MILLIS, () -> {
            membership.compareSpeeds();
            startNextTransaction();
            ClusterStatus sampled = membership
                    .sampleStatus(writer.getCatalog().failedWorkers())
                    .withCompleteCounts(writer.getCatalog(), status)
                    .withFailures(generations.describeFailures())
                    .withMoves(generations.describeMoves());
            status = sampled.withFigures(
                    term.getEpochMillis(), meter.updateFigures(writer.getCatalog(), sampled, term.getElapsedMillis()));
        });
        term.addCloseAction(
                () -> List.copyOf(pendingResults.values())
                        .forEach(
                                result -> result.completeExceptionally(
                                        new QueryException(
                                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                                "the coordinator lost its leadership, so the statement may or may not have taken effect; reconnect and check with SHOW"))));
    }

    ClusterStatus getStatus() {
        return status;
    }

    boolean hasHeardFromWorker() {
        return !membership.isEmpty();
    }

    WorkerClocks getClocks() {
        return clocks;
    }

    boolean hasStalledPreparation() {
        return generations.measurePreparationMillis() > preparationTimeoutMillis
                && !environment.log().isQuotaExceeded();
    }

    SampleCollector getSamples() {
        return samples;
    }

    void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Heartbeat heartbeat) {
            if (membership.isIdReserved(heartbeat.worker(), writer.getCatalog())) {
                return;
            }
            workerAddresses.add(heartbeat.worker().address());
            membership.onHeartbeat(heartbeat, writer.getCatalog().version(), writer.isConnected());
            heartbeat.tasks().forEach(meter::onReport);
            membership
                    .pollDuplicate(heartbeat.worker())
                    .ifPresent(refusal ->
                            environment.sendMessage(heartbeat.worker().address(), refusal));
        } else if (message instanceof NodeMessage.Suspension suspension) {
            generations.onSuspension(suspension);
        } else if (message instanceof NodeMessage.MoveStatus move) {
            generations.onMoveStatus(move);
        } else if (message instanceof NodeMessage.ProbeReply reply) {
            prober.onProbeReply(reply);
            clocks.onReply(reply);
        } else if (message instanceof NodeMessage.LinkProbe probe) {
            prober.onLinkProbe(probe);
        } else if (message instanceof NodeMessage.LeaseInquiry inquiry) {
            clocks.onInquiry(inquiry);
            if (canExtendLease()) {
                String token =
                        Objects.requireNonNull(writer.getCatalog().leader()).formatToken();
                environment.sendMessage(inquiry.replyAddress(), new NodeMessage.LeaseExtension(token));
            }
        } else if (message instanceof NodeMessage.HoldReply reply) {
            updates.onHoldReply(reply);
        } else if (message instanceof NodeMessage.ReaderSample sample) {
            samples.onSample(sample);
        } else if (message instanceof NodeMessage.TransactionRequest request) {
            requestedVersion = Math.max(requestedVersion, request.catalogVersion());
        }
    }

    void onLinkFailure(String address) {
        membership.onLinkFailure(address);
    }

    CompletableFuture<Catalog> updateCatalog(ClusterControl.Hold hold, ClusterControl.Update update) {
        CompletableFuture<Catalog> result = createResult();
        updates.addUpdate(hold, update, result);
        return result;
    }

    void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {
        generations.deferNewDataflows(group, creation);
    }

    CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        CompletableFuture<Catalog> result = createResult();
        generations.requestRemoval(dataflowId, condition, result);
        term.execute(this::startNextTransaction);
        return result;
    }

    /** Returns a future that fails if the term ends first. */
    private CompletableFuture<Catalog> createResult() {
        CompletableFuture<Catalog> result = new CompletableFuture<>();
        long id = nextResultId++;
        pendingResults.put(id, result);
        var _ = result.whenComplete((_, _) -> pendingResults.remove(id));
        return result;
    }

    /**
     * A leader that hears from no worker may itself be cut off from them, and one that cannot prepare a generation from a
     * broker. It lets its lease expire, and leads on unless a standby takes over.
     */
    private void renewLease() {
        boolean lacksWorkers = membership.isEmpty()
                && term.getElapsedMillis() > firstHeartbeatDeadlineMillis
                && !writer.getCatalog().dataflows().isEmpty();
        boolean due = !environment.log().isRequestQuotaExceeded()
                || term.getElapsedMillis() - lastRenewalMillis >= THROTTLED_RENEWAL_MILLIS;
        if (due
                && !lacksWorkers
                && !membership.hasLostAllWorkers()
                && !hasStalledPreparation()
                && !writer.isRenewing()) {
            lastRenewalMillis = term.getElapsedMillis();
            writer.renewLease();
        }
    }

    /** Returns true if this leader can write, although its renewal saves a quota or has waited for another slow commit. */
    private boolean canExtendLease() {
        return (environment.log().isRequestQuotaExceeded()
                        && term.getElapsedMillis() - lastRenewalMillis < 2 * THROTTLED_RENEWAL_MILLIS)
                || (writer.isRenewing()
                        && term.getElapsedMillis() - lastRenewalMillis > LeaseMonitor.POLL_MILLIS
                        && writer.hasCommittedWithin(2 * LeaseMonitor.POLL_MILLIS));
    }

    private void startNextTransaction() {
        updates.startNext();
    }

    private List<CatalogChange> pollGenerationChanges(Catalog catalog) {
        long nowMillis = term.getElapsedMillis();
        membership.discountPause(Math.max(0, nowMillis - lastTickMillis - 2 * TICK_MILLIS));
        lastTickMillis = nowMillis;
        List<CatalogChange> changes = new ArrayList<>(generations.pollChanges(catalog));
        membership.findFailedWorkersChange(catalog.failedWorkers()).ifPresent(changes::add);
        // Recording the leader again makes a transaction that changes only the version.
        return changes.isEmpty() && requestedVersion == catalog.version()
                ? List.of(Objects.requireNonNull(catalog.leader()))
                : changes;
    }
}
