package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.cluster.protocol.LeaderVerifier;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.source.FallbackLeadSearch;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.CpuMeter;
import io.bullpen.environment.CpuSample;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.state.MemoryAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Passes the catalog and the messages of other nodes to the parts of a worker, and sends its heartbeats. It keeps nothing that a restart would need. */
public final class Worker implements AutoCloseable {
    private static final int HEARTBEATS_PER_LOAD_REPORT = 16;
    private static final int THREADS_PER_PROTOCOL_THREAD = 8;

    private final NodeMessage.WorkerIdentity identity;
    private final NodeEnvironment environment;
    private final CpuMeter cpuMeter;
    private final Scope scope;
    private final CatalogLog catalogLog;
    private final LeaderVerifier leaderVerifier;
    private final ProbeResponder probes;
    private final LeaderRequests requests;
    private final PeerMonitor peers;
    private final SuspendedTasks suspended;
    private final ShardMoves moves;
    private final WorkerTaskHost host;
    private final WorkerTasks tasks;
    private final WarmUpQueue warmUps;
    private final FallbackArchiver archiver;
    private final FallbackLeadSearch leadSearch;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean draining;
    private long heartbeatCount;
    private int heartbeatIntervalMillis = NodeEnvironment.computeHeartbeatIntervalMillis(0);

    /**
     * Creates a worker whose tasks share {@code threadCount} threads.
     *
     * @param zone is {@link NodeMessage.WorkerIdentity#zone}
     * @param threadFactory takes the name of a thread
     * @param warmUpLimitMillis the longest time for which a plan runs on synthetic rows; 0 disables that
     */
    public Worker(
            String id,
            String zone,
            NodeEnvironment environment,
            int threadCount,
            Function<String, Scheduler> threadFactory,
            CpuMeter cpuMeter,
            TaskSettings settings,
            long warmUpLimitMillis) {
        long incarnation = environment.scheduler().getEpochMillis();
        identity = new NodeMessage.WorkerIdentity(
                id,
                incarnation,
                environment.transport().getAddress(),
                threadCount,
                settings.getMaxHeapStateBytes() * threadCount,
                zone,
                settings.maxSingleRowTasks());
        this.environment = environment;
        this.cpuMeter = cpuMeter;
        List<Scheduler> protocolThreads = IntStream.range(0, Math.ceilDiv(threadCount, THREADS_PER_PROTOCOL_THREAD))
                .mapToObj(index -> cpuMeter.meterThread(threadFactory.apply("protocol-" + index)))
                .toList();
        var workPools =
                new WorkPools(threadCount, threadFactory.andThen(cpuMeter::meterThread), environment.scheduler());
        scope = new Scope(environment.scheduler(), environment.fatalErrorHandler());
        catalogLog = new CatalogLog(environment.log(), environment.namespace(), scope, this::onCatalog);
        leaderVerifier = new LeaderVerifier(environment, catalogLog, scope);
        probes = new ProbeResponder(identity, environment, leaderVerifier);
        peers = new PeerMonitor(environment);
        suspended = new SuspendedTasks(
                scope, report -> leaderVerifier.sendToLeader(new NodeMessage.Suspension(identity, report)));
        host = new WorkerTaskHost(
                identity, environment, settings, catalogLog, workPools, threadFactory, new HostOwner());
        tasks = new WorkerTasks(identity, host, protocolThreads, workPools, suspended, this::sendHeartbeat);
        moves = new ShardMoves(scope, tasks, suspended, leaderVerifier::sendToLeader);
        requests = new LeaderRequests(
                id,
                environment,
                catalogLog,
                leaderVerifier,
                new HoldExpiry(environment, catalogLog, scope),
                tasks,
                workPools,
                cpuMeter);
        warmUps = new WarmUpQueue(
                identity,
                scope,
                threadFactory.apply("warm-up"),
                warmUpLimitMillis,
                host,
                new LinkWarmer(environment::sendMessage),
                tasks::listStatuses);
        Scheduler archiveThread = threadFactory.apply("archive");
        archiver = new FallbackArchiver(environment, scope, catalogLog::getCatalog, archiveThread);
        leadSearch = new FallbackLeadSearch(
                environment.log(), scope, catalogLog::getCatalog, host::getClusterNanos, archiveThread);
    }

    public MemoryAccount getMemoryAccount() {
        return host.getMemoryAccount();
    }

    /** Must precede {@link #start}. */
    public void setScanner(SourceScanner newScanner) {
        requests.setScanner(newScanner);
    }

    public void start() {
        environment.startTransport(
                this::onMessage, address -> scope.execute(() -> tasks.onLinkFailure(address, catalogLog.getCatalog())));
        scope.execute(() -> {
            scope.addCloseAction(() -> tasks.getTasksById().values().forEach(Task::stop));
            catalogLog.start();
            leaderVerifier.start();
            archiver.start();
            leadSearch.start();
            scheduleHeartbeat();
        });
    }

    /** Makes the task that runs a query move it to a dataflow of its own, as if it had delayed the others. */
    public void isolateQuery(int queryId, String cause) {
        tasks.getTasksById().values().forEach(task -> task.isolateQuery(queryId, cause));
    }

    /** Asks the leader to move this worker's tasks. The future completes when it has; callers add a timeout. */
    public CompletableFuture<Void> drainTasks() {
        scope.execute(() -> {
            draining = true;
            sendHeartbeat();
            checkDrained();
        });
        return drained;
    }

    @Override
    public void close() {
        scope.execute(scope::close);
    }

    private void onCatalog(Catalog catalog) {
        heartbeatIntervalMillis = NodeEnvironment.computeHeartbeatIntervalMillis(catalog.countAssignedWorkers());
        tasks.updateTasks(catalog);
        moves.onCatalog(catalog);
        tasks.startTasks(catalog);
        // Faster detection of failures costs messages, and is useful only if another copy can take over.
        catalogLog.setFrequentFetches(peers.watchCopies(catalog, identity.id()));
        warmUps.onCatalog(catalog);
        requests.onCatalog(catalog);
        checkDrained();
    }

    private void checkDrained() {
        if (draining && tasks.getTasksById().isEmpty()) {
            drained.complete(null);
        }
    }

    /** Runs on the threads of the transport. */
    private void onMessage(NodeMessage message) {
        switch (message) {
            case NodeMessage.TaskEnvelope envelope -> onTaskMessage(envelope);
            case NodeMessage.CheckpointRequest(TaskId task) ->
                tasks.findTask(task).ifPresent(Task::requestCheckpoint);
            case NodeMessage.MoveRequest(ShardMove move) ->
                scope.execute(() -> moves.onRequest(move, catalogLog.getCatalog()));
            case NodeMessage.HoldRequest request -> scope.execute(() -> requests.onHoldRequest(request));
            case NodeMessage.PeerHeartbeat heartbeat -> scope.execute(() -> peers.onHeartbeat(heartbeat));
            case NodeMessage.ActivityRequest request -> scope.execute(() -> requests.onActivityRequest(request));
            case NodeMessage.ScanRequest request -> scope.execute(() -> requests.onScanRequest(request));
            case NodeMessage.ProfileRequest request -> requests.onProfileRequest(request);
            case NodeMessage.Probe probe -> {
                scope.execute(() -> {
                    reportLeads();
                    leadSearch.onProbe();
                });
                probes.onProbe(probe);
            }
            case NodeMessage.LinkProbe probe -> probes.forwardProbe(probe);
            case NodeMessage.DuplicateId duplicate
            when duplicate.worker().equals(identity) ->
                scope.execute(() -> scope.fail(new IllegalStateException(
                        "the running worker at %s has the ID %s; start this one with another --id"
                                .formatted(duplicate.ownerAddress(), identity.id()))));
            default -> {}
        }
    }

    private void onTaskMessage(NodeMessage.TaskEnvelope envelope) {
        peers.onTaskMessage(envelope.sender());
        if (envelope.incarnation() == identity.incarnation()) {
            // Only a first progress report can precede its receiver, and the sequencer asks for those again.
            tasks.findTask(envelope.receiver())
                    .ifPresentOrElse(
                            task -> task.deliverMessage(envelope.sender(), envelope.message()),
                            () -> moves.deliverMessage(envelope.receiver(), envelope.message()));
        }
    }

    private void reportLeads() {
        leadSearch.listReports().forEach(leaderVerifier::sendToLeader);
    }

    private void scheduleHeartbeat() {
        scope.schedule(heartbeatIntervalMillis, () -> {
            peers.sendHeartbeats();
            sendHeartbeat();
            suspended.repeatReports();
            moves.expireMoves();
            reportLeads();
            if (probes.pollBenchmark()) {
                cpuMeter.requestBenchmark();
            }
            scheduleHeartbeat();
        });
    }

    private void sendHeartbeat() {
        Catalog catalog = catalogLog.getCatalog();
        CpuSample cpu = cpuMeter.takeSample();
        LeaderEntry leader = leaderVerifier.findLeader().orElse(null);
        if (leader != null) {
            environment.sendToLeader(
                    leader,
                    new NodeMessage.Heartbeat(
                            identity,
                            catalog.version(),
                            catalogLog.isConnected(),
                            catalogLog.isThrottled(),
                            peers.listSilentPeers(heartbeatIntervalMillis),
                            peers.findMaxRoundTripMillis(),
                            draining,
                            warmUps.isWarming(),
                            cpu,
                            heartbeatCount++ % HEARTBEATS_PER_LOAD_REPORT == 0
                                    ? tasks.listStatuses()
                                    : tasks.listStatuses().stream()
                                            .map(TaskStatus::withoutLoads)
                                            .toList(),
                            tasks.listFailures(),
                            tasks.getTasksById().values().stream()
                                    .map(Task::sampleCopyStatus)
                                    .toList(),
                            tasks.listFailedLinks()));
        }
    }

    private final class HostOwner implements WorkerTaskHost.Owner {
        @Override
        public void deliverMessage(NodeMessage.TaskEnvelope envelope) {
            onTaskMessage(envelope);
        }

        @Override
        public void sendToLeader(NodeMessage message) {
            leaderVerifier.sendToLeader(message);
        }

        @Override
        public long getClusterNanos() {
            return probes.getClusterNanos();
        }

        @Override
        public void reportStatus() {
            scope.execute(Worker.this::sendHeartbeat);
        }

        @Override
        public void reportFailure(TaskId task, Throwable failure) {
            var report = TaskFailures.describeFailure(
                    task, failure, tasks.findTask(task).map(Task::getStatus).orElse(null));
            scope.execute(() -> tasks.recordFailure(task, report));
        }
    }
}
