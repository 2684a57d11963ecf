package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.TaskCopy;
import io.bullpen.cluster.protocol.LeaderVerifier;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.cluster.source.FallbackLeadSearch;
import io.bullpen.dataflow.host.PlanCache;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.UploadQueue;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.task.ShardFollower;
import io.bullpen.dataflow.task.ShardHolder;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.CpuMeter;
import io.bullpen.environment.CpuSample;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogService;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.statistics.SampleReport;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks that the catalog assigns to this process. It keeps nothing that a restart would need. */
public final class Worker implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
    private static final int HEARTBEATS_PER_LOAD_REPORT = 16;
    private static final int THREADS_PER_PROTOCOL_THREAD = 8;

    /** They last until after the next probe. */
    private static final int BENCHMARKS_PER_REQUEST = 7;

    private final NodeMessage.WorkerIdentity identity;
    private final NodeEnvironment environment;
    private final CpuMeter cpuMeter;
    private final List<Scheduler> protocolThreads;
    private final WorkPools workPools;
    private final Scope scope;
    private final CatalogLog catalogLog;
    private final LeaderVerifier leaderVerifier;
    private final HoldExpiry holdExpiry;
    private final PeerMonitor peers;
    private final SuspendedTasks suspended;
    private final ShardMoves moves;
    private final MemoryAccount memory;
    private final TaskHost host;
    private final WarmUpQueue warmUps;
    private final FallbackArchiver archiver;
    private final FallbackLeadSearch leadSearch;
    /** Written by the control thread, and read by task and transport threads to deliver messages. */
    private final Map<TaskId, Task> tasks = new ConcurrentHashMap<>();

    private final Map<TaskId, NodeMessage.GenerationFailure> failures = new LinkedHashMap<>();

    private final FailedLinks failedLinks = new FailedLinks();
    private final Set<NodeMessage.HoldRequest> deferredHolds = new LinkedHashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final AtomicInteger dueBenchmarkCount = new AtomicInteger();

    /** The leader's wall-clock time at its last probe, minus this process's monotonic time. */
    private volatile long leaderClockOffsetMillis = Long.MIN_VALUE / 2;

    private SourceScanner scanner = (_, _, _) ->
            CompletableFuture.failedFuture(new UnsupportedOperationException("this worker has no scanner"));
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
        protocolThreads = IntStream.range(0, Math.ceilDiv(threadCount, THREADS_PER_PROTOCOL_THREAD))
                .mapToObj(index -> cpuMeter.meterThread(threadFactory.apply("protocol-" + index)))
                .toList();
        workPools = new WorkPools(threadCount, threadFactory.andThen(cpuMeter::meterThread), environment.scheduler());
        scope = new Scope(environment.scheduler(), environment.fatalErrorHandler());
        catalogLog = new CatalogLog(environment.log(), environment.namespace(), scope, this::onCatalog);
        leaderVerifier = new LeaderVerifier(environment, catalogLog, scope);
        holdExpiry = new HoldExpiry(environment, catalogLog, scope);
        peers = new PeerMonitor(environment);
        suspended = new SuspendedTasks(
                scope,
                report -> leaderVerifier
                        .findLeader()
                        .ifPresent(leader ->
                                environment.sendToLeader(leader, new NodeMessage.Suspension(identity, report))));
        moves = new ShardMoves(scope, new MoveHost(), suspended);
        memory = new MemoryAccount(settings.maxMemoryBytes(), settings.maxPageBytes(), threadCount);
        host = new Host(settings, threadFactory);
        warmUps = new WarmUpQueue(
                identity,
                scope,
                threadFactory.apply("warm-up"),
                warmUpLimitMillis,
                host,
                new LinkWarmer(environment::sendMessage),
                this::listStatuses);
        Scheduler archiveThread = threadFactory.apply("archive");
        archiver = new FallbackArchiver(environment, scope, catalogLog::getCatalog, archiveThread);
        leadSearch = new FallbackLeadSearch(
                environment.log(), scope, catalogLog::getCatalog, host::getClusterNanos, archiveThread);
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    /** Must precede {@link #start}. */
    public void setScanner(SourceScanner newScanner) {
        scanner = newScanner;
    }

    public void start() {
        environment.startTransport(this::onMessage, address -> scope.execute(() -> onLinkFailure(address)));
        scope.execute(() -> {
            scope.addCloseAction(() -> tasks.values().forEach(Task::stop));
            catalogLog.start();
            leaderVerifier.start();
            archiver.start();
            leadSearch.start();
            scheduleHeartbeat();
        });
    }

    /** Makes the task that runs a query move it to a dataflow of its own, as if it had delayed the others. */
    public void isolateQuery(int queryId, String cause) {
        tasks.values().forEach(task -> task.isolateQuery(queryId, cause));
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
        for (Map.Entry<TaskId, Task> entry : List.copyOf(tasks.entrySet())) {
            if (isAssigned(entry.getKey(), catalog)) {
                entry.getValue().deliverCatalog(catalog);
            } else {
                suspended.retireTask(entry.getKey(), entry.getValue(), catalog);
                tasks.remove(entry.getKey());
                workPools.releaseQueue(entry.getKey());
            }
        }
        failures.keySet().retainAll(tasks.keySet());
        stopUnlinkedTasks(catalog);
        moves.onCatalog(catalog);
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            dataflow.listRunningGenerations().forEach(copy -> startAssignedTasks(dataflow, copy, catalog));
        }
        suspended.releaseTasks(catalog);
        if (tasks.keySet().stream()
                .anyMatch(task -> task.index() == 0
                        && catalog.listMerges(task.dataflowId()).stream().anyMatch(Merge::isPending))) {
            holdExpiry.watchVersion(catalog.version());
        }
        watchReplicatedCopies(catalog);
        warmUps.onCatalog(catalog);
        List<NodeMessage.HoldRequest> holds = List.copyOf(deferredHolds);
        deferredHolds.clear();
        holds.forEach(this::onHoldRequest);
        checkDrained();
    }

    /** The snapshot of an older copy of Kafka can give a generation's number to other workers. */
    private boolean isAssigned(TaskId id, Catalog catalog) {
        return catalog.findTaskCopy(id.dataflowId(), id.generation(), id.index())
                .filter(copy -> isOwnSlot(copy.slot()))
                .isPresent();
    }

    private boolean isOwnSlot(Generation.TaskSlot slot) {
        return slot.workerId().equals(identity.id()) && slot.incarnation() == identity.incarnation();
    }

    private void startAssignedTasks(DataflowEntry dataflow, Generation generation, Catalog catalog) {
        for (TaskCopy copy : generation.listTaskCopies()) {
            TaskId id = TaskId.of(dataflow.id(), copy);
            if (isOwnSlot(copy.slot()) && !tasks.containsKey(id)) {
                Generation view = generation
                        .replication()
                        .findReplica(copy.number())
                        .map(generation::viewFromReplica)
                        .orElse(generation);
                LOGGER.info(
                        "Starting {}{}", id, view.active() ? "" : generation.active() ? ", a replica" : ", a standby");
                workPools.assignQueue(id, view.active(), dataflow.primary());
                Task task = new Task(
                        id,
                        dataflow.withGeneration(view),
                        host,
                        protocolThreads.get((id.dataflowId() + id.generation()) % protocolThreads.size()),
                        suspended.listPredecessors(dataflow.id()));
                tasks.put(id, task);
                suspended.watchTask(task);
                task.start(catalog);
            }
        }
    }

    /** Faster detection of failures costs messages, and is useful only if a standby can take over. */
    private void watchReplicatedCopies(Catalog catalog) {
        List<Generation> copies = catalog.dataflows().values().stream()
                .map(DataflowEntry::listCopies)
                .filter(all -> all.size() > 1)
                .flatMap(List::stream)
                .filter(copy -> copy.listWorkerIds().contains(identity.id()))
                .toList();
        catalogLog.setFrequentFetches(!copies.isEmpty());
        peers.watchCopies(copies);
        peers.watchTasks(catalog);
    }

    private void checkDrained() {
        if (draining && tasks.isEmpty()) {
            drained.complete(null);
        }
    }

    private void onMessage(NodeMessage message) {
        if (message
                instanceof
                NodeMessage.TaskEnvelope(TaskId receiver, long incarnation, TaskId sender, TaskMessage content)) {
            peers.onTaskMessage(sender);
            // Only a first progress report can precede its receiver, and the sequencer asks for those again.
            Task task = tasks.get(receiver);
            if (task != null && incarnation == identity.incarnation()) {
                task.deliverMessage(sender, content);
            } else if (incarnation == identity.incarnation()) {
                moves.deliverMessage(receiver, content);
            }
        } else if (message instanceof NodeMessage.CheckpointRequest(TaskId task)) {
            Optional.ofNullable(tasks.get(task)).ifPresent(Task::requestCheckpoint);
        } else if (message instanceof NodeMessage.MoveRequest(ShardMove move)) {
            scope.execute(() -> moves.onRequest(move, catalogLog.getCatalog()));
        } else if (message instanceof NodeMessage.HoldRequest request) {
            scope.execute(() -> onHoldRequest(request));
        } else if (message instanceof NodeMessage.PeerHeartbeat heartbeat) {
            scope.execute(() -> peers.onHeartbeat(heartbeat));
        } else if (message instanceof NodeMessage.ActivityRequest request) {
            scope.execute(() -> reportActivity(request));
        } else if (message instanceof NodeMessage.ScanRequest request) {
            scope.execute(() -> leaderVerifier.findLeader().ifPresent(leader -> startScan(request, leader.address())));
        } else if (message instanceof NodeMessage.ProfileRequest request) {
            onProfileRequest(request);
        } else if (message instanceof NodeMessage.Probe(long probeMillis, long epochMillis, boolean benchmark)) {
            leaderClockOffsetMillis = epochMillis - scope.getElapsedMillis();
            scope.execute(() -> {
                reportLeads();
                leadSearch.onProbe();
            });
            if (benchmark) {
                dueBenchmarkCount.set(BENCHMARKS_PER_REQUEST);
            }
            leaderVerifier
                    .findLeader()
                    .ifPresent(leader -> environment.sendToLeader(
                            leader, new NodeMessage.ProbeReply(identity, probeMillis, scope.getEpochMillis())));
        } else if (message instanceof NodeMessage.LinkProbe probe) {
            forwardProbe(probe);
        } else if (message instanceof NodeMessage.DuplicateId duplicate
                && duplicate.worker().equals(identity)) {
            scope.execute(() -> scope.fail(
                    new IllegalStateException("the running worker at %s has the ID %s; start this one with another --id"
                            .formatted(duplicate.ownerAddress(), identity.id()))));
        }
    }

    private void reportLeads() {
        leaderVerifier
                .findLeader()
                .ifPresent(
                        leader -> leadSearch.listReports().forEach(report -> environment.sendToLeader(leader, report)));
    }

    private void forwardProbe(NodeMessage.LinkProbe probe) {
        if (probe.returning()) {
            leaderVerifier.findLeader().ifPresent(leader -> environment.sendToLeader(leader, probe));
        } else if (probe.address().equals(identity.address())) {
            environment.sendMessage(probe.peerAddress(), probe);
        } else {
            environment.sendMessage(
                    probe.address(),
                    new NodeMessage.LinkProbe(probe.address(), probe.peerAddress(), /* returning= */ true));
        }
    }

    private void onProfileRequest(NodeMessage.ProfileRequest request) {
        Task task = tasks.get(request.task());
        LeaderEntry leader = catalogLog.getCatalog().leader();
        if (task != null && leader != null && leader.address().equals(request.replyAddress())) {
            task.profileQuery(
                    request.queryId(),
                    profiles -> environment.sendMessage(
                            request.replyAddress(), new NodeMessage.ProfileReply(request.requestId(), profiles)));
        }
    }

    private void startScan(NodeMessage.ScanRequest request, String leaderAddress) {
        WorkQueue queue = workPools.getScanQueue();
        Catalog known = catalogLog.getCatalog();
        var _ = (known.version() >= request.catalogVersion()
                        ? CompletableFuture.completedFuture(known)
                        : catalogLog.readToEnd())
                .thenCompose(catalog -> scanner.scanRecords(request.body(), catalog, queue))
                .whenComplete((reply, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("A scan for a statement has failed: {}", failure.toString());
                    }
                    environment.sendMessage(leaderAddress, new NodeMessage.ScanReply(request.requestId(), reply));
                });
    }

    private void reportActivity(NodeMessage.ActivityRequest request) {
        List<WorkerActivity.TaskSteps> steps = tasks.entrySet().stream()
                .filter(_ -> request.includesSteps())
                .map(task -> new WorkerActivity.TaskSteps(
                        task.getKey(), task.getValue().listSteps()))
                .toList();
        var activity = new WorkerActivity(identity.id(), cpuMeter.listThreadTotals(), steps);
        leaderVerifier
                .findLeader()
                .ifPresent(leader -> environment.sendMessage(
                        leader.address(), new NodeMessage.ActivityReply(request.requestId(), activity)));
    }

    private void onHoldRequest(NodeMessage.HoldRequest request) {
        // Seeing the version first ends the previous hold, so consecutive statements cannot starve the dataflow.
        if (request.catalogVersion() > catalogLog.getCatalog().version()) {
            deferredHolds.add(request);
            return;
        }
        Task task = tasks.get(request.task());
        if (task != null) {
            if (request.task().index() == 0) {
                holdExpiry.watchVersion(request.catalogVersion());
            }
            task.hold(
                    request.catalogVersion(),
                    request.includeReader(),
                    (cutNanos, partitions) -> environment.sendMessage(
                            request.replyAddress(),
                            new NodeMessage.HoldReply(request.task(), request.catalogVersion(), cutNanos, partitions)));
        }
    }

    private void onLinkFailure(String address) {
        Catalog catalog = catalogLog.getCatalog();
        boolean added = false;
        for (TaskId task : tasks.keySet()) {
            added |= failedLinks.addLinks(catalog, task, address);
        }
        stopUnlinkedTasks(catalog);
        if (added && !failedLinks.listLinks().isEmpty()) {
            sendHeartbeat();
        }
    }

    private void stopUnlinkedTasks(Catalog catalog) {
        for (NodeMessage.FailedLink link : failedLinks.takeFatalLinks(catalog)) {
            TaskId id = link.sender();
            Optional.ofNullable(tasks.get(id)).ifPresent(Task::suspend);
            recordFailure(
                    id,
                    new NodeMessage.GenerationFailure(
                            id.dataflowId(),
                            id.generation(),
                            "the link to " + link.address() + " failed",
                            /* permanent= */ false,
                            List.of(link.address())));
        }
    }

    private void recordFailure(TaskId task, NodeMessage.GenerationFailure failure) {
        if (!tasks.containsKey(task)) {
            return;
        }
        if (failure.isIndependentOfWorker() || failure.memoryExhausted()) {
            Objects.requireNonNull(tasks.get(task)).stop();
        }
        boolean first = !failures.containsKey(task);
        failures.merge(task, failure, NodeMessage.GenerationFailure::combine);
        if (first) {
            sendHeartbeat();
        }
    }

    private void scheduleHeartbeat() {
        scope.schedule(heartbeatIntervalMillis, () -> {
            peers.sendHeartbeats();
            sendHeartbeat();
            suspended.repeatReports();
            moves.expireMoves();
            reportLeads();
            if (dueBenchmarkCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
                cpuMeter.requestBenchmark();
            }
            scheduleHeartbeat();
        });
    }

    private List<TaskStatus> listStatuses() {
        return tasks.values().stream()
                .map(Task::getStatus)
                .filter(Objects::nonNull)
                .toList();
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
                            peers.hasSilentPeer(heartbeatIntervalMillis),
                            peers.findMaxRoundTripMillis(),
                            draining,
                            warmUps.isWarming(),
                            cpu,
                            heartbeatCount++ % HEARTBEATS_PER_LOAD_REPORT == 0
                                    ? listStatuses()
                                    : listStatuses().stream()
                                            .map(TaskStatus::withoutLoads)
                                            .toList(),
                            List.copyOf(failures.values()),
                            tasks.values().stream().map(Task::sampleCopyStatus).toList(),
                            failedLinks.listLinks()));
        }
    }

    private final class MoveHost implements ShardMoves.Host {
        @Override
        public boolean isOwnSlot(Generation.TaskSlot slot) {
            return Worker.this.isOwnSlot(slot);
        }

        @Override
        public Optional<Task> findOwner(int dataflowId, Generation generation) {
            return generation.listOwners().stream()
                    .flatMap(owner -> Stream.ofNullable(tasks.get(TaskId.of(dataflowId, owner))))
                    .findFirst();
        }

        @Override
        public ShardFollower createFollower(TaskId id, Catalog catalog, @Nullable ShardHolder neighbor) {
            workPools.assignQueue(id, /* active= */ false, /* primary= */ true);
            return new ShardFollower(
                    id, catalog, host, protocolThreads.get(id.index() % protocolThreads.size()), neighbor);
        }

        @Override
        public void releaseQueue(TaskId id) {
            workPools.releaseQueue(id);
        }

        @Override
        public void sendToLeader(NodeMessage message) {
            leaderVerifier.findLeader().ifPresent(leader -> environment.sendToLeader(leader, message));
        }
    }

    private final class Host implements TaskHost {
        private static final int THREADS_PER_UPLOAD_THREAD = 4;

        /** A disk or a broker needs several reads in flight, during which these threads use no core. */
        private static final int TRANSFER_THREADS_PER_THREAD = 2;

        private final List<UploadQueue> uploadQueues;
        private final TaskSettings settings;
        private final PlanCache planCache = new PlanCache(catalogLog::getCatalog);

        private final Executor transferExecutor;
        private final DiskAccount disk;

        Host(TaskSettings settings, Function<String, Scheduler> threadFactory) {
            this.settings = settings;

            List<Scheduler> transferThreads = IntStream.range(0, TRANSFER_THREADS_PER_THREAD * identity.threadCount())
                    .mapToObj(index -> threadFactory.apply("transfer-" + index))
                    .toList();
            AtomicInteger transferCount = new AtomicInteger();
            transferExecutor = transfer -> transferThreads
                    .get(Math.floorMod(transferCount.getAndIncrement(), transferThreads.size()))
                    .execute(transfer);
            disk = new DiskAccount(settings.spillDirectory(), identity.threadCount(), transferExecutor);
            uploadQueues = IntStream.range(0, Math.ceilDiv(identity.threadCount(), THREADS_PER_UPLOAD_THREAD))
                    .mapToObj(index -> new UploadQueue(threadFactory.apply("upload-" + index)))
                    .toList();
        }

        @Override
        public PageStore openPageStore() {
            return new PageStore(memory, disk);
        }

        @Override
        public LogService getLog() {
            return environment.log();
        }

        @Override
        public Namespace getNamespace() {
            return environment.namespace();
        }

        @Override
        public @Nullable BlobStore getBlobStore() {
            return environment.blobs();
        }

        @Override
        public Executor getTransferExecutor() {
            return transferExecutor;
        }

        @Override
        public UploadQueue getUploadQueue(int shard) {
            return uploadQueues.get(shard % uploadQueues.size());
        }

        @Override
        public TaskSettings getSettings() {
            return settings;
        }

        @Override
        public long getClusterNanos() {
            return Math.max(
                    scope.getEpochNanos(),
                    TimeUnit.MILLISECONDS.toNanos(leaderClockOffsetMillis + scope.getElapsedMillis()));
        }

        @Override
        public PlanCache getPlanCache() {
            return planCache;
        }

        @Override
        public WorkQueue getWorkQueue(TaskId task) {
            return workPools.getQueue(task);
        }

        @Override
        public CompletableFuture<Catalog> readLatestCatalog() {
            return catalogLog.readToEnd();
        }

        @Override
        public void sendMessage(Generation.TaskSlot slot, TaskId receiver, TaskId sender, TaskMessage message) {
            NodeMessage envelope = new NodeMessage.TaskEnvelope(receiver, slot.incarnation(), sender, message);
            if (slot.address().equals(identity.address())) {
                onMessage(envelope);
            } else {
                environment.sendMessage(slot.address(), envelope);
            }
        }

        @Override
        public void reportSample(TaskId task, String table, SampleReport report) {
            LeaderEntry leader = leaderVerifier.findLeader().orElse(null);
            if (leader != null) {
                environment.sendToLeader(
                        leader, new NodeMessage.ReaderSample(task.dataflowId(), task.generation(), table, report));
            }
        }

        @Override
        public void reportStatus() {
            scope.execute(Worker.this::sendHeartbeat);
        }

        @Override
        public void reportFailure(TaskId task, Throwable failure) {
            Task failed = tasks.get(task);
            var report = TaskFailures.describeFailure(task, failure, failed == null ? null : failed.getStatus());
            scope.execute(() -> recordFailure(task, report));
        }
    }
}
