package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.adaptation.LatencyMonitor;
import io.bullpen.cluster.adaptation.ParallelismAdapter;
import io.bullpen.cluster.adaptation.PlanAdapter;
import io.bullpen.cluster.adaptation.PlanCostCache;
import io.bullpen.cluster.adaptation.SampleCollector;
import io.bullpen.cluster.adaptation.StrategyAdapter;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.LeaderVerifier;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.cluster.source.ArrivalRecorder;
import io.bullpen.cluster.source.FutureRecordMonitor;
import io.bullpen.cluster.source.IdleMonitor;
import io.bullpen.cluster.source.LeadAdvancer;
import io.bullpen.cluster.source.MarkRecorder;
import io.bullpen.cluster.source.SchemaRecorder;
import io.bullpen.cluster.source.SideOutputMover;
import io.bullpen.cluster.source.SourceArchiver;
import io.bullpen.cluster.source.TopicMonitor;
import io.bullpen.cluster.storage.CatalogCompactor;
import io.bullpen.cluster.storage.StalledWriterFencer;
import io.bullpen.cluster.storage.StorageCollector;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator node. As a standby it follows the catalog and watches the lease topic, and it takes over when that
 * topic stops growing. Safety does not depend on this timing: the log fences every leader but the last.
 */
public final class Coordinator implements ClusterControl, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
    private static final int RETRY_MILLIS = 500;
    private static final ExponentialBackoff FIRST_HEARTBEAT_TIMEOUT = new ExponentialBackoff(4000, 4);

    /** Exceeds the failover of a bundled broker. A successor starts the preparation again, so it must grow to any duration. */
    private static final ExponentialBackoff PREPARATION_TIMEOUT = new ExponentialBackoff(10_000, 32);

    private final LeaderEntry identity;
    private final NodeEnvironment environment;
    private final QuerySupervisor supervisor;
    private final Executor planningThread;
    private final Scope scope;
    private final CatalogLog catalogLog;
    private final LeaderVerifier leaderVerifier;
    private final StatisticsStore statistics = new StatisticsStore();
    private final RecentOffsets recentOffsets = new RecentOffsets();
    private final WorkerRequests requests;
    private final ScanRequests scans;
    private final PauseDetector pauses;
    private final LeaseMonitor lease = new LeaseMonitor();
    private volatile @Nullable Leader leader;
    private @Nullable Scope term;
    private @Nullable FutureRecordMonitor futureRecords;

    /** The consecutive terms without a heartbeat. If no worker runs, each change of the leader only closes SQL sessions. */
    private int silentTermCount;

    /** The consecutive terms that ended during a slow preparation, which may take as long on every coordinator. */
    private int stalledTermCount;

    /**
     * Creates a standby.
     *
     * @param sqlAddress the {@code host:port} to which standbys forward SQL clients while this node leads
     * @param planningThread compares plans and archives records, which on the control thread would delay holds and lease renewals
     */
    public Coordinator(
            String id,
            String sqlAddress,
            NodeEnvironment environment,
            QuerySupervisor supervisor,
            Executor planningThread) {
        this.supervisor = supervisor;
        this.planningThread = planningThread;
        identity = new LeaderEntry(
                id,
                environment.transport().getAddress(),
                sqlAddress,
                environment.scheduler().getEpochMillis());
        this.environment = environment;
        scope = new Scope(environment.scheduler(), environment.fatalErrorHandler());
        catalogLog = new CatalogLog(environment.log(), environment.namespace(), scope, this::onCatalog);
        leaderVerifier = new LeaderVerifier(environment, catalogLog, scope);
        pauses = new PauseDetector(scope);
        requests = new WorkerRequests(environment, scope);
        scans = new ScanRequests(environment, scope);
    }

    public void start() {
        environment.startTransport(
                message -> scope.execute(() -> onMessage(message)),
                address -> scope.execute(() -> onLinkFailure(address)));
        scope.execute(() -> {
            scope.addCloseAction(() -> Optional.ofNullable(term).ifPresent(Scope::close));
            pauses.start();
            createTopics();
        });
    }

    @Override
    public Catalog getCatalog() {
        return catalogLog.getCatalog();
    }

    @Override
    public CompletableFuture<Catalog> readLatestCatalog() {
        return catalogLog.readToEnd();
    }

    @Override
    public boolean hasLoadedCatalog() {
        return isLeader() || leaderVerifier.hasLoadedCatalog();
    }

    @Override
    public boolean isLeader() {
        return leader != null;
    }

    @Override
    public Optional<LeaderEntry> findVerifiedLeader() {
        // The catalog names this node shortly before its term begins, and after it ends.
        return leaderVerifier.findLeader().filter(recorded -> isLeader() || !recorded.isSameNode(identity));
    }

    @Override
    public ClusterStatus getStatus() {
        Leader current = leader;
        ClusterStatus status = current == null ? new ClusterStatus(List.of()) : current.getStatus();
        long silenceMillis = catalogLog.getSilenceMillis();
        return status.withLogSilence(silenceMillis, pauses.measurePauseMillis(silenceMillis));
    }

    @Override
    public RecentOffsets getRecentOffsets() {
        return recentOffsets;
    }

    @Override
    public OptionalLong findWorkerClockNanos() {
        Leader current = leader;
        return current == null ? OptionalLong.empty() : current.getClocks().findMedianNanos();
    }

    @Override
    public StatisticsStore getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId) {
        return CompletableFuture.completedFuture(dataflow)
                .thenComposeAsync(_ -> requests.requestProfiles(dataflow, queryId), scope);
    }

    @Override
    public CompletableFuture<List<WorkerActivity>> readActivity(boolean includesSteps) {
        return CompletableFuture.completedFuture(getStatus())
                .thenComposeAsync(status -> requests.requestActivity(status, includesSteps), scope);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> scanOnWorker(byte[] request) {
        return CompletableFuture.completedFuture(getStatus())
                .thenComposeAsync(
                        status -> scans.sendRequest(status, getCatalog().version(), request), scope);
    }

    @Override
    public CompletableFuture<Catalog> updateCatalog(Hold hold, Update update) {
        return callLeader(current -> current.updateCatalog(hold, update));
    }

    @Override
    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {
        scope.execute(
                () -> Optional.ofNullable(leader).ifPresent(current -> current.deferNewDataflows(group, creation)));
    }

    @Override
    public CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        return callLeader(current -> current.removeDataflow(dataflowId, condition));
    }

    @Override
    public void close() {
        scope.execute(scope::close);
    }

    private CompletableFuture<Catalog> callLeader(Function<Leader, CompletableFuture<Catalog>> call) {
        Supplier<Leader> requireLeader = () -> Optional.ofNullable(leader)
                .orElseThrow(() -> new QueryException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "coordinator " + identity.nodeId() + " is not the leader; reconnect and try again"));
        return CompletableFuture.completedFuture(call).thenComposeAsync(_ -> call.apply(requireLeader.get()), scope);
    }

    private void onMessage(NodeMessage message) {
        Leader current = leader;
        if (message instanceof NodeMessage.ProfileReply reply) {
            requests.onReply(reply);
        } else if (message instanceof NodeMessage.ActivityReply reply) {
            requests.onReply(reply);
        } else if (message instanceof NodeMessage.ScanReply reply) {
            scans.completeRequest(reply.requestId(), reply.body());
        } else if (message instanceof NodeMessage.LeaseExtension(String leaderToken)) {
            Optional.ofNullable(getCatalog().leader())
                    .filter(recorded -> recorded.formatToken().equals(leaderToken))
                    .ifPresent(_ -> lease.resetTimeout());
        } else if (current != null && message instanceof NodeMessage.HoldReply) {
            current.onMessage(message);
        } else if (current != null
                && message instanceof NodeMessage.LeaderEnvelope envelope
                && envelope.leaderToken().equals(identity.formatToken())) {
            if (envelope.message() instanceof NodeMessage.FoundLeads report) {
                Objects.requireNonNull(futureRecords).onFoundLeads(report);
            } else {
                current.onMessage(envelope.message());
            }
        }
    }

    private void onLinkFailure(String address) {
        lease.onLinkFailure(address);
        scans.onLinkFailure(address);
        Optional.ofNullable(leader).ifPresent(current -> current.onLinkFailure(address));
    }

    /** An idle leader writes nothing, so only the catalog tells it about its successor. */
    private void onCatalog(Catalog catalog) {
        if (leader != null && !identity.equals(catalog.leader())) {
            Objects.requireNonNull(term)
                    .fail(new LogException(LogException.Reason.FENCED, "another coordinator leads", null));
        }
    }

    private void createTopics() {
        scope.whenDone(
                SystemTopics.createClusterTopics(environment.log(), environment.namespace()),
                _ -> {
                    catalogLog.start();
                    leaderVerifier.start();
                    pollLease();
                },
                failure -> retryLater(failure, this::createTopics));
    }

    private void pollLease() {
        String leaseTopic = environment.namespace().getLeasePartition().topic();
        scope.whenDone(
                environment.log().listOffsets(leaseTopic),
                offsets -> {
                    long offset = offsets.getFirst().end();
                    lease.onLeaseOffset(offset);
                    LeaderEntry recorded = getCatalog().leader();
                    boolean vacant = recorded == null ? offset == 0 : recorded.isSameNode(identity);
                    if (vacant || lease.hasExpired(recorded)) {
                        startTerm();
                    } else {
                        if (recorded != null) {
                            environment.sendToLeader(
                                    recorded, new NodeMessage.LeaseInquiry(identity.address(), scope.getEpochMillis()));
                        }
                        scope.schedule(
                                lease.isRenewed()
                                        ? environment.log().getPollDelayMillis(LeaseMonitor.POLL_MILLIS)
                                        : LeaseMonitor.POLL_MILLIS,
                                this::pollLease);
                    }
                },
                failure -> retryLater(failure, this::pollLease));
    }

    private void startTerm() {
        Scope newTerm = new Scope(environment.scheduler(), failure -> retryLater(failure, this::pollLease));
        term = newTerm;
        newTerm.addCloseAction(() -> leader = null);
        CompletableFuture<LogWriter> opened = catalogLog.openWriter(environment.namespace());
        newTerm.whenDone(newTerm.adoptResource(opened, LogWriter::close), logWriter -> {
            CatalogWriter writer = new CatalogWriter(newTerm, catalogLog, logWriter, environment.namespace());
            writer.renewLease();
            newTerm.whenDone(
                    catalogLog.readToEnd().thenComposeAsync(_ -> writer.appendChanges(List.of(identity)), newTerm),
                    catalog -> {
                        LOGGER.info(
                                "Coordinator {} leads from catalog version {}", identity.nodeId(), catalog.version());
                        Leader elected = new Leader(
                                environment,
                                newTerm,
                                writer,
                                statistics,
                                supervisor,
                                FIRST_HEARTBEAT_TIMEOUT.computeMillis(silentTermCount),
                                PREPARATION_TIMEOUT.computeMillis(stalledTermCount));
                        newTerm.addCloseAction(() -> {
                            silentTermCount = elected.hasHeardFromWorker() ? 0 : silentTermCount + 1;
                            stalledTermCount = elected.hasStalledPreparation() ? stalledTermCount + 1 : 0;
                        });
                        elected.start();
                        leader = elected;
                        startMonitors(newTerm, writer, elected.getSamples());
                    });
        });
    }

    private void startMonitors(Scope newTerm, CatalogWriter writer, SampleCollector samples) {
        LatencyMonitor latency = new LatencyMonitor(this, newTerm);
        latency.start();
        PlanCostCache costs = new PlanCostCache(this, newTerm, planningThread);
        new PlanAdapter(this, environment.log(), samples, latency, costs, newTerm).start();
        new ParallelismAdapter(this, costs, newTerm).start();
        new StrategyAdapter(this, newTerm, planningThread).start();
        new TopicMonitor(this, environment.log(), newTerm).start();
        new IdleMonitor(this, environment.log(), newTerm).start();
        new LeadAdvancer(this, environment.log(), newTerm).start();
        new SideOutputMover(this, environment.log(), newTerm).start();
        new SourceArchiver(this, environment, newTerm, planningThread).start();
        new ArrivalRecorder(this, environment.log(), newTerm).start();
        futureRecords =
                new FutureRecordMonitor(this, environment.log(), environment.namespace(), newTerm, planningThread);
        futureRecords.start();
        new SchemaRecorder(this, environment.log().getRegistryTransport(), newTerm).start();
        new MarkRecorder(this, environment.log(), newTerm).start();
        supervisor.startDuties(this, latency, newTerm);
        new CatalogCompactor(this, catalogLog, newTerm).start();
        new StalledWriterFencer(this, environment.log(), environment.namespace(), newTerm).start();
        new StorageCollector(environment, writer, this::getStatus, newTerm).start();
    }

    /** Also retries a refusal, which after the checks at start-up is usually a failure of an authentication service. */
    private void retryLater(Throwable failure, Runnable action) {
        if (!(failure instanceof LogException)) {
            scope.fail(failure);
            return;
        }
        LOGGER.warn("Coordinator {} is a standby: {}", identity.nodeId(), failure.getMessage());
        lease.resetTimeout();
        scope.schedule(RETRY_MILLIS, action);
    }
}
