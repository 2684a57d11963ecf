package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.Merge;
import io.bullpen.cluster.protocol.LeaderVerifier;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.dataflow.task.Task;
import io.bullpen.environment.CpuMeter;
import io.bullpen.environment.WorkQueue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the leader's requests for holds, scans and profiles. It runs on the control thread. */
final class LeaderRequests {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderRequests.class);

    private final String workerId;
    private final NodeEnvironment environment;
    private final CatalogLog catalogLog;
    private final LeaderVerifier leaderVerifier;
    private final HoldExpiry holdExpiry;
    private final WorkerTasks tasks;
    private final WorkPools workPools;
    private final CpuMeter cpuMeter;
    private final Set<NodeMessage.HoldRequest> deferredHolds = new LinkedHashSet<>();
    private SourceScanner scanner = (_, _, _) ->
            CompletableFuture.failedFuture(new UnsupportedOperationException("this worker has no scanner"));

    LeaderRequests(
            String workerId,
            NodeEnvironment environment,
            CatalogLog catalogLog,
            LeaderVerifier leaderVerifier,
            HoldExpiry holdExpiry,
            WorkerTasks tasks,
            WorkPools workPools,
            CpuMeter cpuMeter) {
        this.workerId = workerId;
        this.environment = environment;
        this.catalogLog = catalogLog;
        this.leaderVerifier = leaderVerifier;
        this.holdExpiry = holdExpiry;
        this.tasks = tasks;
        this.workPools = workPools;
        this.cpuMeter = cpuMeter;
    }

    void setScanner(SourceScanner newScanner) {
        scanner = newScanner;
    }

    /** Follows the start of the tasks that {@code catalog} assigns. */
    void onCatalog(Catalog catalog) {
        if (tasks.getTasksById().keySet().stream()
                .anyMatch(task -> task.index() == 0
                        && catalog.listMerges(task.dataflowId()).stream().anyMatch(Merge::isPending))) {
            holdExpiry.watchVersion(catalog.version());
        }
        List<NodeMessage.HoldRequest> holds = List.copyOf(deferredHolds);
        deferredHolds.clear();
        holds.forEach(this::onHoldRequest);
    }

    void onScanRequest(NodeMessage.ScanRequest request) {
        leaderVerifier.findLeader().ifPresent(leader -> startScan(request, leader.address()));
    }

    /** Any thread may call it. */
    void onProfileRequest(NodeMessage.ProfileRequest request) {
        Task task = tasks.getTasksById().get(request.task());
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

    void onActivityRequest(NodeMessage.ActivityRequest request) {
        List<WorkerActivity.TaskSteps> steps = tasks.getTasksById().entrySet().stream()
                .filter(_ -> request.includesSteps())
                .map(task -> new WorkerActivity.TaskSteps(
                        task.getKey(), task.getValue().listSteps()))
                .toList();
        var activity = new WorkerActivity(workerId, cpuMeter.listThreadTotals(), steps);
        leaderVerifier
                .findLeader()
                .ifPresent(leader -> environment.sendMessage(
                        leader.address(), new NodeMessage.ActivityReply(request.requestId(), activity)));
    }

    void onHoldRequest(NodeMessage.HoldRequest request) {
        // Seeing the version first ends the previous hold, so consecutive statements cannot starve the dataflow.
        if (request.catalogVersion() > catalogLog.getCatalog().version()) {
            deferredHolds.add(request);
            return;
        }
        Task task = tasks.getTasksById().get(request.task());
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
}
