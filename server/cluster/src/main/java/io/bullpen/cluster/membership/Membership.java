package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.FailedWorker;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which workers get tasks. A worker that takes part in a second failure within a short time is excluded, for
 * longer each time, so one slow or badly connected worker cannot restart the others without end.
 */
public final class Membership {
    static final int FAILURE_TIMEOUT_MILLIS = 2000;

    /** One false suspicion restarts every task, and both the chance of one and a worker's links grow with the cluster. */
    private static final int FAILURE_TIMEOUT_MILLIS_PER_WORKER = 20;

    /** A worker fails if it cannot read the catalog for this long while the leader can. */
    private static final int CATALOG_TIMEOUT_MILLIS = 4000;

    private static final int CATALOG_TIMEOUT_MILLIS_PER_WORKER = 100;
    private static final int FIRST_EXCLUSION_MILLIS = 4000;
    private static final int MAX_EXCLUSION_DOUBLINGS = 6;
    private static final int FAILURE_MEMORY_MILLIS = 30_000;
    private static final long MAX_ABSENCE_MILLIS = Duration.ofDays(1).toMillis();

    /** Applies to the timeouts while several workers are late. That indicates an overload, which a restart would increase. */
    private static final int CONGESTED_TIMEOUT_FACTOR = 4;

    private static final int CONGESTION_MEMORY_MILLIS = 30_000;

    private final Scheduler clock;
    private final long startMillis;
    private final SortedMap<String, Member> members = new TreeMap<>();
    private long lastJoinMillis;
    private @Nullable Member lastLateMember;
    private long lastLateMillis;
    private long congestionEndMillis = Long.MIN_VALUE;

    private static final class Member {
        NodeMessage.Heartbeat heartbeat;
        long heartbeatMillis;
        long deadlineMillis;
        /** When the worker last had the latest catalog, or a newer one than before. */
        long catalogProgressMillis;

        /** True if the leader's own link to the worker has failed since the last heartbeat. */
        boolean unreachable;
        /** True if the worker no longer hears from a peer, or from the log while the leader does. */
        boolean disconnected;

        /** When the oldest unanswered probe was sent. */
        @Nullable
        Long probeMillis;

        /** The other processes that use this worker's ID, and when each first sent a heartbeat. */
        final Map<NodeMessage.WorkerIdentity, Long> duplicates = new HashMap<>();

        /** The workers to or from which a link has failed, and has not carried a probe since. They prolong the exclusion. */
        final Set<Member> unlinkedPeers = new LinkedHashSet<>();

        int failureCount;
        long excludedUntilMillis = Long.MIN_VALUE;

        Member(NodeMessage.Heartbeat heartbeat) {
            this.heartbeat = heartbeat;
        }

        String getAddress() {
            return heartbeat.worker().address();
        }
    }

    public Membership(Scheduler clock) {
        this.clock = clock;
        startMillis = clock.getElapsedMillis();
        lastJoinMillis = startMillis;
    }

    /** Returns true while a new leader awaits a process at another address that has tasks under the ID of {@code worker}. */
    public boolean isIdReserved(NodeMessage.WorkerIdentity worker, Catalog catalog) {
        return !members.containsKey(worker.id())
                && clock.getElapsedMillis() - startMillis < FAILURE_TIMEOUT_MILLIS
                && catalog.dataflows().values().stream()
                        .flatMap(dataflow -> dataflow.listCopies().stream())
                        .flatMap(copy -> copy.tasks().stream())
                        .anyMatch(slot -> slot.workerId().equals(worker.id())
                                && !slot.address().equals(worker.address()));
    }

    /** A process keeps its worker ID for as long as it sends heartbeats, unless another process has its address. */
    public void onHeartbeat(NodeMessage.Heartbeat heartbeat, long catalogVersion, boolean leaderConnectedToLog) {
        long nowMillis = clock.getElapsedMillis();
        boolean known = members.containsKey(heartbeat.worker().id());
        Member member = members.computeIfAbsent(heartbeat.worker().id(), _ -> new Member(heartbeat));
        boolean joined = !known || !member.heartbeat.worker().equals(heartbeat.worker());
        boolean silent = nowMillis > member.deadlineMillis;
        if (!silent
                && !member.heartbeat
                        .worker()
                        .address()
                        .equals(heartbeat.worker().address())) {
            member.duplicates.putIfAbsent(heartbeat.worker(), nowMillis);
            return;
        }
        if (joined) {
            lastJoinMillis = nowMillis;
            member.duplicates.clear();
        }
        if (joined || silent) {
            member.probeMillis = null;
        }
        if (!joined && !silent && nowMillis - member.heartbeatMillis > computeNormalTimeoutMillis() / 2) {
            onLateReport(member);
        }
        boolean advanced = heartbeat.catalogVersion() > member.heartbeat.catalogVersion();
        boolean current = heartbeat.catalogVersion() >= catalogVersion && heartbeat.connectedToLog();
        if (joined || advanced || current || heartbeat.throttled() || !leaderConnectedToLog) {
            if (!joined
                    && getState(member) != ClusterStatus.State.FAILED
                    && nowMillis - member.catalogProgressMillis > computeNormalTimeoutMillis() / 2) {
                onLateReport(member);
            }
            member.catalogProgressMillis = nowMillis;
        }
        member.heartbeat = heartbeat;
        member.heartbeatMillis = nowMillis;
        member.unreachable = false;
        member.disconnected = heartbeat.silentPeer()
                || (leaderConnectedToLog && !heartbeat.connectedToLog() && !heartbeat.throttled());
        member.deadlineMillis = nowMillis + computeTimeoutMillis();
        for (NodeMessage.GenerationFailure failure : heartbeat.failures()) {
            streamUnreachable(failure)
                    .forEach(peer ->
                            peer.deadlineMillis = Math.min(peer.deadlineMillis, nowMillis + getConfirmationMillis()));
        }
    }

    /** Late reports that arrive together have a common cause, such as a broker's failover, which has just ended. */
    private void onLateReport(Member member) {
        if (lastLateMember != null
                && !member.equals(lastLateMember)
                && clock.getElapsedMillis() - lastLateMillis > computeNormalTimeoutMillis() / 2) {
            congestionEndMillis = lastLateMillis + CONGESTION_MEMORY_MILLIS;
        }
        lastLateMember = member;
        lastLateMillis = clock.getElapsedMillis();
    }

    private int getTimeoutFactor() {
        return clock.getElapsedMillis() < congestionEndMillis ? CONGESTED_TIMEOUT_FACTOR : 1;
    }

    /** Returns the message that ends {@code worker}, if the owner of its ID has outlived its start and is not about to exit. */
    public Optional<NodeMessage.DuplicateId> pollDuplicate(NodeMessage.WorkerIdentity worker) {
        return Optional.ofNullable(members.get(worker.id()))
                .filter(owner -> !owner.heartbeat.draining()
                        && owner.heartbeatMillis - computeTimeoutMillis()
                                > owner.duplicates.getOrDefault(worker, Long.MAX_VALUE))
                .map(owner -> {
                    owner.duplicates.remove(worker);
                    return new NodeMessage.DuplicateId(
                            worker, owner.heartbeat.worker().address());
                });
    }

    /** Probes each worker that sends heartbeats, and its failed links. A worker fails if it answers no probe. */
    public void probeWorkers(BiConsumer<String, NodeMessage> sender) {
        long nowMillis = clock.getElapsedMillis();
        for (Member member : members.values()) {
            member.unlinkedPeers.removeIf(peer -> getState(peer) == ClusterStatus.State.FAILED);
            if (nowMillis <= member.deadlineMillis) {
                member.probeMillis = Objects.requireNonNullElse(member.probeMillis, nowMillis);
                sender.accept(member.getAddress(), new NodeMessage.Probe());
                member.unlinkedPeers.forEach(peer -> sender.accept(
                        member.getAddress(),
                        new NodeMessage.LinkProbe(member.getAddress(), peer.getAddress(), /* returning= */ false)));
            }
        }
    }

    public void onProbeReply(NodeMessage.WorkerIdentity worker) {
        Member member = members.get(worker.id());
        if (member != null && member.heartbeat.worker().equals(worker)) {
            member.probeMillis = null;
        }
    }

    public void onLinkProbe(NodeMessage.LinkProbe probe) {
        members.values().stream()
                .filter(member -> member.getAddress().equals(probe.address()))
                .forEach(member ->
                        member.unlinkedPeers.removeIf(peer -> peer.getAddress().equals(probe.peerAddress())));
    }

    public void onLinkFailure(String address) {
        members.values()
                .forEach(member -> member.unreachable |=
                        member.heartbeat.worker().address().equals(address));
    }

    /** Returns the time in which a worker that a peer reports unreachable must send a heartbeat. */
    int getConfirmationMillis() {
        return computeSilenceMillis(members.size());
    }

    /** Returns the time after which two heartbeats in a row are missing. */
    private static int computeSilenceMillis(int workerCount) {
        return NodeEnvironment.computeHeartbeatIntervalMillis(workerCount) * 5 / 2;
    }

    /** Extends every deadline by a time in which this coordinator itself did not run. */
    public void discountPause(long pauseMillis) {
        for (Member member : members.values()) {
            member.deadlineMillis += pauseMillis;
            member.heartbeatMillis = Math.min(member.heartbeatMillis + pauseMillis, clock.getElapsedMillis());
            member.catalogProgressMillis += pauseMillis;
            if (member.probeMillis != null) {
                member.probeMillis += pauseMillis;
            }
        }
    }

    /** Returns true if no worker has joined recently, so that workers started together share one generation. */
    boolean isSettled() {
        return clock.getElapsedMillis() - lastJoinMillis >= getConfirmationMillis();
    }

    /** Returns true if a worker that has not failed reports a catalog older than {@code catalogVersion}. */
    public boolean hasWorkerBehind(long catalogVersion) {
        return members.values().stream()
                .anyMatch(member -> getState(member) != ClusterStatus.State.FAILED
                        && member.heartbeat.catalogVersion() < catalogVersion);
    }

    /** Returns true if workers have sent heartbeats to this leader, and all of them have stopped. */
    public boolean hasLostAllWorkers() {
        return !members.isEmpty() && streamMembers(ClusterStatus.State.FAILED).count() == members.size();
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    /** Returns true if a new leader may simply not have heard from the worker of {@code slot} yet. */
    boolean isAwaited(Generation.TaskSlot slot) {
        return !members.containsKey(slot.workerId()) && isTermNew();
    }

    private boolean isTermNew() {
        return clock.getElapsedMillis() - startMillis < 2 * FAILURE_TIMEOUT_MILLIS;
    }

    /** Returns true if the process that was given {@code slot} has failed or been replaced. */
    boolean isLost(Generation.TaskSlot slot) {
        Member member = members.get(slot.workerId());
        return member == null
                || member.heartbeat.worker().incarnation() != slot.incarnation()
                || getState(member) == ClusterStatus.State.FAILED;
    }

    /** Returns true if a worker of {@code copy} is lost, or reports that its tasks have stopped. */
    boolean hasFailed(int dataflowId, Generation copy) {
        return copy.tasks().stream().anyMatch(this::isLost)
                || !findFailures(dataflowId, copy.number()).isEmpty();
    }

    boolean isDraining(Generation.TaskSlot slot) {
        Member member = members.get(slot.workerId());
        return member != null && member.heartbeat.draining();
    }

    /**
     * Returns true if the worker of {@code slot} may have failed. That is enough for a takeover, which costs little if the
     * worker is healthy.
     *
     * @param assignedWorkerCount determines the interval of the heartbeats
     */
    boolean isSuspected(Generation.TaskSlot slot, int assignedWorkerCount) {
        Member member = members.get(slot.workerId());
        return member == null
                || isLost(slot)
                || member.unreachable
                || (getTimeoutFactor() == 1
                        && (member.disconnected
                                || clock.getElapsedMillis() - member.heartbeatMillis
                                        > computeSilenceMillis(assignedWorkerCount)));
    }

    /** Returns the failures that workers report for a generation, by worker ID. */
    SortedMap<String, NodeMessage.GenerationFailure> findFailures(int dataflowId, int generation) {
        SortedMap<String, NodeMessage.GenerationFailure> failures = new TreeMap<>();
        members.forEach((id, member) -> member.heartbeat.failures().stream()
                .filter(failure -> failure.dataflowId() == dataflowId && failure.generation() == generation)
                .forEach(failure -> failures.put(id, failure)));
        return failures;
    }

    /** Returns the worker that most reports involve, as the reporter or as an unreachable peer. */
    String findMostInvolved(SortedMap<String, NodeMessage.GenerationFailure> failures) {
        SortedMap<String, Integer> counts = new TreeMap<>();
        failures.forEach((reporter, failure) -> {
            counts.merge(reporter, Math.max(1, failure.unreachableAddresses().size()), Integer::sum);
            streamUnreachable(failure)
                    .forEach(peer -> counts.merge(peer.heartbeat.worker().id(), 1, Integer::sum));
        });
        // The two ends of one link tie, so earlier broken links count too.
        members.values().stream()
                .flatMap(member -> member.unlinkedPeers.stream())
                .forEach(peer -> counts.computeIfPresent(peer.heartbeat.worker().id(), (_, count) -> count + 2));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** Returns true if a worker that {@code failures} report as unreachable still sends heartbeats. */
    boolean hasBrokenLink(SortedMap<String, NodeMessage.GenerationFailure> failures) {
        return failures.values().stream()
                .flatMap(this::streamUnreachable)
                .anyMatch(peer -> getState(peer) == ClusterStatus.State.ACTIVE);
    }

    void countFailure(String workerId) {
        countFailure(workerId, 1);
    }

    /**
     * Excludes the worker at once and until its links in {@code failures} work, because a generation on the same workers
     * would wait for the same link to time out.
     */
    void countLinkFailure(String workerId, SortedMap<String, NodeMessage.GenerationFailure> failures) {
        countFailure(workerId, 2);
        Member member = Objects.requireNonNull(members.get(workerId));
        for (Member peer : members.values()) {
            if (peer.unlinkedPeers.remove(member)) {
                member.unlinkedPeers.add(peer);
            }
        }
        failures.forEach((reporter, failure) -> {
            if (reporter.equals(workerId)) {
                streamUnreachable(failure).forEach(member.unlinkedPeers::add);
            } else if (failure.unreachableAddresses().contains(member.getAddress())) {
                member.unlinkedPeers.add(Objects.requireNonNull(members.get(reporter)));
            }
        });
    }

    private void countFailure(String workerId, int minFailureCount) {
        Member member = members.get(workerId);
        long nowMillis = clock.getElapsedMillis();
        // Several dataflows report the same incident at about the same time.
        if (member == null || nowMillis < member.excludedUntilMillis + getConfirmationMillis()) {
            return;
        }
        member.failureCount = nowMillis > member.excludedUntilMillis + FAILURE_MEMORY_MILLIS
                ? minFailureCount
                : member.failureCount + 1;
        int doublings = Math.min(member.failureCount - 2, MAX_EXCLUSION_DOUBLINGS);
        member.excludedUntilMillis = nowMillis + (doublings < 0 ? 0 : (long) FIRST_EXCLUSION_MILLIS << doublings);
    }

    /** Returns one slot per thread of each active worker. If all are excluded, the one that failed least is used. */
    List<Generation.TaskSlot> listUsableSlots() {
        List<Member> usable = streamMembers(ClusterStatus.State.ACTIVE).toList();
        if (usable.isEmpty()) {
            usable =
                    streamMembers(ClusterStatus.State.EXCLUDED)
                            .min(Comparator.comparingLong(member -> member.excludedUntilMillis))
                            .stream()
                            .toList();
            for (Member member : usable) {
                member.excludedUntilMillis = clock.getElapsedMillis();
                member.unlinkedPeers.clear();
            }
        }
        return usable.stream()
                .map(member -> member.heartbeat.worker())
                .flatMap(worker -> IntStream.range(0, worker.threadCount())
                        .mapToObj(thread ->
                                new Generation.TaskSlot(worker.id(), worker.incarnation(), worker.address(), thread)))
                .toList();
    }

    public ClusterStatus sampleStatus() {
        return sampleStatus(List.of());
    }

    /** Includes the {@code recorded} failures of earlier terms, once a worker that has returned would have been heard. */
    public ClusterStatus sampleStatus(List<FailedWorker> recorded) {
        return new ClusterStatus(listWorkers(isTermNew() ? List.of() : recorded));
    }

    /** Returns the change that brings the {@code recorded} failures up to date, unless they name the right workers. */
    public Optional<CatalogChange> findFailedWorkersChange(List<FailedWorker> recorded) {
        List<FailedWorker> failed = listWorkers(recorded).stream()
                .filter(worker -> worker.state() == ClusterStatus.State.FAILED)
                .map(worker -> new FailedWorker(
                        worker.id(),
                        worker.address(),
                        worker.threadCount(),
                        clock.getEpochMillis() - worker.heartbeatAgeMillis()))
                .toList();
        return failed.stream()
                        .map(FailedWorker::id)
                        .toList()
                        .equals(recorded.stream().map(FailedWorker::id).toList())
                ? Optional.empty()
                : Optional.of(new CatalogChange.SetFailedWorkers(failed));
    }

    private List<ClusterStatus.WorkerStatus> listWorkers(List<FailedWorker> recorded) {
        Stream<ClusterStatus.WorkerStatus> absent = recorded.stream()
                .filter(worker -> !members.containsKey(worker.id()))
                .map(worker -> new ClusterStatus.WorkerStatus(
                        worker.id(),
                        worker.address(),
                        worker.threadCount(),
                        ClusterStatus.State.FAILED,
                        /* warming= */ false,
                        Math.max(0, clock.getEpochMillis() - worker.heartbeatEpochMillis()),
                        List.of()))
                .filter(worker -> worker.heartbeatAgeMillis() <= MAX_ABSENCE_MILLIS);
        return Stream.concat(
                        absent,
                        members.values().stream()
                                .filter(member -> !hasLeft(member))
                                .map(this::describeMember))
                .sorted(Comparator.comparing(ClusterStatus.WorkerStatus::id))
                .toList();
    }

    /** Returns true if the worker was stopped deliberately, or is no longer expected to return. */
    private boolean hasLeft(Member member) {
        return getState(member) == ClusterStatus.State.FAILED
                && (member.heartbeat.draining()
                        || clock.getElapsedMillis() - member.heartbeatMillis > MAX_ABSENCE_MILLIS);
    }

    private ClusterStatus.WorkerStatus describeMember(Member member) {
        NodeMessage.WorkerIdentity worker = member.heartbeat.worker();
        ClusterStatus.State state = getState(member);
        List<TaskStatus> tasks = state == ClusterStatus.State.FAILED ? List.of() : member.heartbeat.tasks();
        long ageMillis = clock.getElapsedMillis() - member.heartbeatMillis;
        return new ClusterStatus.WorkerStatus(
                worker.id(),
                worker.address(),
                worker.threadCount(),
                state,
                member.heartbeat.warming() && state != ClusterStatus.State.FAILED,
                ageMillis,
                tasks,
                worker.stateMemoryBytes());
    }

    private ClusterStatus.State getState(Member member) {
        long nowMillis = clock.getElapsedMillis();
        long catalogTimeoutMillis =
                Math.max(CATALOG_TIMEOUT_MILLIS, members.size() * CATALOG_TIMEOUT_MILLIS_PER_WORKER);
        if (nowMillis > member.deadlineMillis
                || nowMillis > member.catalogProgressMillis + getTimeoutFactor() * catalogTimeoutMillis
                || (member.probeMillis != null && nowMillis > member.probeMillis + 3 * computeTimeoutMillis())) {
            return ClusterStatus.State.FAILED;
        }
        if (member.heartbeat.draining()) {
            return ClusterStatus.State.DRAINING;
        }
        return nowMillis < member.excludedUntilMillis || !member.unlinkedPeers.isEmpty()
                ? ClusterStatus.State.EXCLUDED
                : ClusterStatus.State.ACTIVE;
    }

    private long computeTimeoutMillis() {
        return getTimeoutFactor() * computeNormalTimeoutMillis();
    }

    private long computeNormalTimeoutMillis() {
        return Math.max(FAILURE_TIMEOUT_MILLIS, members.size() * FAILURE_TIMEOUT_MILLIS_PER_WORKER);
    }

    private Stream<Member> streamMembers(ClusterStatus.State state) {
        return members.values().stream().filter(member -> getState(member) == state);
    }

    private Stream<Member> streamUnreachable(NodeMessage.GenerationFailure failure) {
        return members.values().stream()
                .filter(member -> failure.unreachableAddresses()
                        .contains(member.heartbeat.worker().address()));
    }
}
