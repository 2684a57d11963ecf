package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the leader knows about one worker ID. A worker that takes part in a second failure within a short time is excluded,
 * for longer each time, so that it cannot restart the others without end.
 */
final class Member {
    private static final ExponentialBackoff EXCLUSION = new ExponentialBackoff(4000, 6);
    private static final int FAILURE_MEMORY_MILLIS = 30_000;

    /** The workers to or from which a link has failed, and has not carried a probe since. They prolong the exclusion. */
    final Set<Member> unlinkedPeers = new LinkedHashSet<>();

    private final Scheduler clock;
    private final FailureTimeouts timeouts;

    /** The other processes that use this worker's ID, and when each first sent a heartbeat. */
    private final Map<NodeMessage.WorkerIdentity, Long> duplicates = new HashMap<>();

    private NodeMessage.Heartbeat heartbeat;
    private FailureDetector detector;
    private WorkerSpeed speed;
    private int failureCount;
    private long excludedUntilMillis = Long.MIN_VALUE;

    Member(Scheduler clock, FailureTimeouts timeouts, NodeMessage.Heartbeat heartbeat) {
        this.clock = clock;
        this.timeouts = timeouts;
        this.heartbeat = heartbeat;
        detector = new FailureDetector(clock, timeouts);
        speed = new WorkerSpeed(clock);
    }

    /** Returns the one of {@code membersById} whose latest process is {@code worker}. */
    static Optional<Member> findProcess(Map<String, Member> membersById, NodeMessage.WorkerIdentity worker) {
        return Optional.ofNullable(membersById.get(worker.id()))
                .filter(member -> member.getIdentity().equals(worker));
    }

    NodeMessage.Heartbeat getHeartbeat() {
        return heartbeat;
    }

    NodeMessage.WorkerIdentity getIdentity() {
        return heartbeat.worker();
    }

    String getAddress() {
        return heartbeat.worker().address();
    }

    FailureDetector getDetector() {
        return detector;
    }

    WorkerSpeed getSpeed() {
        return speed;
    }

    /**
     * Returns false if {@code next} is from a duplicate. A process keeps its worker ID for as long as it sends heartbeats,
     * unless another process has its address.
     */
    boolean tryAcceptHeartbeat(NodeMessage.Heartbeat next, long catalogVersion, boolean leaderConnectedToLog) {
        if (!detector.isSilent() && !getAddress().equals(next.worker().address())) {
            duplicates.putIfAbsent(next.worker(), clock.getElapsedMillis());
            return false;
        }
        if (!getIdentity().equals(next.worker())) {
            duplicates.clear();
            detector = new FailureDetector(clock, timeouts);
            speed = new WorkerSpeed(clock);
        }
        boolean current = next.catalogVersion() >= catalogVersion && next.connectedToLog();
        detector.onHeartbeat(next, current || next.catalogVersion() > heartbeat.catalogVersion(), leaderConnectedToLog);
        heartbeat = next;
        speed.addSustainedSample(next.cpu());
        if (!isWarmingWithoutRecords()) {
            speed.addSample(next.cpu());
        }
        return true;
    }

    /** A warm-up saturates a small worker. Until records arrive, that delays no result, and says nothing about the machine. */
    boolean isWarmingWithoutRecords() {
        return heartbeat.warming()
                && heartbeat.tasks().stream()
                        .allMatch(task -> task.metrics().getOrDefault(TaskMetric.ACCEPTED_RECORDS, 0L) == 0
                                && task.countUnreadRecords() == 0);
    }

    /** Returns true once if this worker has outlived the start of the process {@code other}, and is not about to exit. */
    boolean pollDuplicate(NodeMessage.WorkerIdentity other) {
        long heartbeatMillis = clock.getElapsedMillis() - detector.measureHeartbeatAgeMillis();
        return !heartbeat.draining()
                && heartbeatMillis - timeouts.computeHeartbeatTimeoutMillis()
                        > duplicates.getOrDefault(other, Long.MAX_VALUE)
                && duplicates.remove(other) != null;
    }

    /** Counts a failure, and at least {@code minFailureCount} if the earlier ones are forgotten. */
    void countFailure(int minFailureCount) {
        long nowMillis = clock.getElapsedMillis();
        // Several dataflows report the same incident at about the same time.
        if (nowMillis >= excludedUntilMillis + timeouts.computeConfirmationMillis()) {
            failureCount = nowMillis > excludedUntilMillis + FAILURE_MEMORY_MILLIS ? minFailureCount : failureCount + 1;
            excludedUntilMillis = nowMillis + EXCLUSION.computeMillis(failureCount - 2);
        }
    }

    long getExcludedUntilMillis() {
        return excludedUntilMillis;
    }

    void endExclusion() {
        excludedUntilMillis = clock.getElapsedMillis();
        unlinkedPeers.clear();
    }

    ClusterStatus.State getState() {
        if (detector.hasFailed()) {
            return ClusterStatus.State.FAILED;
        }
        if (heartbeat.draining()) {
            return ClusterStatus.State.DRAINING;
        }
        if (clock.getElapsedMillis() < excludedUntilMillis || !unlinkedPeers.isEmpty()) {
            return ClusterStatus.State.EXCLUDED;
        }
        return speed.isSlow() ? ClusterStatus.State.SLOW : ClusterStatus.State.ACTIVE;
    }

    /** Returns true if the worker is able to run new tasks, at whatever speed. */
    boolean isAvailable() {
        ClusterStatus.State state = getState();
        return state == ClusterStatus.State.ACTIVE || state == ClusterStatus.State.SLOW;
    }

    /** Returns the slot of a task that has a shard for every thread of this worker. */
    Generation.TaskSlot createSlot() {
        NodeMessage.WorkerIdentity worker = getIdentity();
        return new Generation.TaskSlot(worker.id(), worker.incarnation(), worker.address(), worker.threadCount());
    }
}
