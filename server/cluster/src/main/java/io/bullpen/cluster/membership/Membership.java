package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.FailedWorker;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Passes the workers' messages to their {@link Member}s, and answers which of them can have tasks. */
public final class Membership {
    private final Scheduler clock;
    private final long startMillis;
    private final NavigableMap<String, Member> members = new TreeMap<>();
    private final FailureTimeouts timeouts;
    private final SpeedComparison speeds = new SpeedComparison(members.values());
    private final WorkerListing listing;
    private long lastJoinMillis;

    public Membership(Scheduler clock) {
        this.clock = clock;
        timeouts = new FailureTimeouts(clock, members::size);
        listing = new WorkerListing(clock, members);
        startMillis = clock.getElapsedMillis();
        lastJoinMillis = startMillis;
    }

    /** Returns true while a new leader awaits a process at another address that has tasks under the ID of {@code worker}. */
    public boolean isIdReserved(NodeMessage.WorkerIdentity worker, Catalog catalog) {
        return !members.containsKey(worker.id())
                && clock.getElapsedMillis() - startMillis < FailureTimeouts.MIN_HEARTBEAT_TIMEOUT_MILLIS
                && catalog.dataflows().values().stream()
                        .flatMap(dataflow -> dataflow.listCopies().stream())
                        .flatMap(copy -> copy.tasks().stream())
                        .anyMatch(slot -> slot.workerId().equals(worker.id())
                                && !slot.address().equals(worker.address()));
    }

    public void onHeartbeat(NodeMessage.Heartbeat heartbeat, long catalogVersion, boolean leaderConnectedToLog) {
        boolean joined = Member.findProcess(members, heartbeat.worker()).isEmpty();
        Member member = members.computeIfAbsent(heartbeat.worker().id(), _ -> new Member(clock, timeouts, heartbeat));
        if (!member.tryAcceptHeartbeat(heartbeat, catalogVersion, leaderConnectedToLog)) {
            return;
        }
        if (joined) {
            lastJoinMillis = clock.getElapsedMillis();
        }
        heartbeat.failures().stream()
                .flatMap(failure -> FailureReports.streamUnreachable(members, failure))
                .forEach(peer -> peer.getDetector().requireConfirmation());
        heartbeat
                .failedLinks()
                .forEach(link -> members.values().stream()
                        .filter(peer -> peer.getAddress().equals(link.address()))
                        .forEach(peer -> peer.getDetector().requireConfirmation()));
    }

    /** Returns the message that ends {@code worker}, if the owner of its ID has outlived its start and is not about to exit. */
    public Optional<NodeMessage.DuplicateId> pollDuplicate(NodeMessage.WorkerIdentity worker) {
        return Optional.ofNullable(members.get(worker.id()))
                .filter(owner -> owner.pollDuplicate(worker))
                .map(owner -> new NodeMessage.DuplicateId(worker, owner.getAddress()));
    }

    /** {@code sender} takes the address of a worker and a message. */
    public WorkerProber createProber(BiConsumer<String, NodeMessage> sender) {
        return new WorkerProber(clock, members, speeds, sender);
    }

    public void onLinkFailure(String address) {
        members.values().stream()
                .filter(member -> member.getAddress().equals(address))
                .forEach(member -> member.getDetector().onLinkFailure());
    }

    /** Judges the speed of each worker by its heartbeats since the previous call. */
    public void compareSpeeds() {
        speeds.compareWorkers();
    }

    /** Extends every deadline by a time in which this coordinator itself did not run. */
    public void discountPause(long pauseMillis) {
        members.values().forEach(member -> member.getDetector().discountPause(pauseMillis));
    }

    /** Returns true if a worker that has not failed reports a catalog older than {@code catalogVersion}. */
    public boolean hasWorkerBehind(long catalogVersion) {
        return members.values().stream()
                .anyMatch(member -> !member.getDetector().hasFailed()
                        && member.getHeartbeat().catalogVersion() < catalogVersion);
    }

    /** Returns true if workers have sent heartbeats to this leader, and all of them have stopped. */
    public boolean hasLostAllWorkers() {
        return !members.isEmpty()
                && members.values().stream()
                        .allMatch(member -> member.getDetector().hasFailed());
    }

    public boolean isEmpty() {
        return members.isEmpty();
    }

    public ClusterStatus sampleStatus() {
        return sampleStatus(List.of());
    }

    /** Includes the {@code recorded} failures of earlier terms, once a worker that has returned would have been heard. */
    public ClusterStatus sampleStatus(List<FailedWorker> recorded) {
        return new ClusterStatus(listing.listWorkers(isTermNew() ? List.of() : recorded));
    }

    /** Returns the change that brings the {@code recorded} failures up to date, unless they name the right workers. */
    public Optional<CatalogChange> findFailedWorkersChange(List<FailedWorker> recorded) {
        return listing.findFailedWorkersChange(recorded);
    }

    /** Returns the time in which a worker that a peer reports unreachable must send a heartbeat. */
    int getConfirmationMillis() {
        return timeouts.computeConfirmationMillis();
    }

    /** Returns true if no worker has joined recently, so that workers started together share one generation. */
    boolean isSettled() {
        return clock.getElapsedMillis() - lastJoinMillis >= getConfirmationMillis();
    }

    /** Returns true if a new leader may simply not have heard from the worker of {@code slot} yet. */
    boolean isAwaited(Generation.TaskSlot slot) {
        return !members.containsKey(slot.workerId()) && isTermNew();
    }

    /** Returns true if the process that was given {@code slot} has failed or been replaced. */
    boolean isLost(Generation.TaskSlot slot) {
        return !testMember(
                slot,
                member -> member.getIdentity().incarnation() == slot.incarnation()
                        && !member.getDetector().hasFailed());
    }

    /** Returns true if a worker of {@code copy} is lost, or reports that its tasks have stopped. */
    boolean hasFailed(int dataflowId, Generation copy) {
        return copy.tasks().stream().anyMatch(this::isLost)
                || !findFailures(dataflowId, copy).getFailuresByWorker().isEmpty();
    }

    boolean isDraining(Generation.TaskSlot slot) {
        return testMember(slot, member -> member.getHeartbeat().draining());
    }

    /** Is {@link WorkerSpeed#isDegraded} for the worker of {@code slot}. */
    boolean isDegraded(Generation.TaskSlot slot) {
        return testMember(slot, member -> member.getSpeed().isDegraded());
    }

    /** Is {@link WorkerSpeed#isSlow} for the worker of {@code slot}. */
    boolean isSlow(Generation.TaskSlot slot) {
        return testMember(slot, member -> member.getSpeed().isSlow());
    }

    /**
     * Returns true if the worker of {@code slot} may have failed. That is enough for a takeover, which costs little if the
     * worker is healthy.
     *
     * @param assignedWorkerCount determines the interval of the heartbeats
     */
    boolean isUnresponsive(Generation.TaskSlot slot, int assignedWorkerCount) {
        return isLost(slot)
                || testMember(
                        slot,
                        member -> !member.isWarmingWithoutRecords()
                                && member.getDetector().isUnresponsive(assignedWorkerCount));
    }

    /** Returns true if the tasks of {@code generation} exchange rows without relays. */
    boolean isSingleRow(Generation generation) {
        return testMember(
                generation.tasks().getFirst(),
                member -> generation.tasks().size() <= member.getIdentity().maxSingleRowTasks());
    }

    CopyReports getCopyReports() {
        return new CopyReports(members);
    }

    Zones getZones() {
        return new Zones(members);
    }

    SilentLinks findSilentLinks(Generation copy, int assignedWorkerCount) {
        return new SilentLinks(copy.listTaskCopies().stream()
                .filter(task -> !timeouts.isCongested() && !isUnresponsive(task.slot(), assignedWorkerCount))
                .map(task -> Objects.requireNonNull(members.get(task.slot().workerId())))
                .toList());
    }

    FailureReports findFailures(int dataflowId, Generation generation) {
        return new FailureReports(members, dataflowId, generation);
    }

    void countFailure(String workerId) {
        Optional.ofNullable(members.get(workerId)).ifPresent(member -> member.countFailure(1));
    }

    /** Returns the largest slot of each worker that should have tasks. If all are excluded, the one that failed least is used. */
    List<Generation.TaskSlot> listUsableSlots() {
        List<Member> usable = speeds.selectWorkers();
        if (usable.isEmpty()) {
            usable = members.values().stream()
                    .filter(member -> member.getState() == ClusterStatus.State.EXCLUDED)
                    .min(Comparator.comparingLong(Member::getExcludedUntilMillis))
                    .stream()
                    .toList();
            usable.forEach(Member::endExclusion);
        }
        // A copy then fills one zone before it takes another, which leaves the others to its replicas.
        return usable.stream()
                .sorted(Comparator.comparing(member -> member.getIdentity().zone()))
                .map(Member::createSlot)
                .toList();
    }

    private boolean isTermNew() {
        return clock.getElapsedMillis() - startMillis < 2 * FailureTimeouts.MIN_HEARTBEAT_TIMEOUT_MILLIS;
    }

    private boolean testMember(Generation.TaskSlot slot, Predicate<Member> condition) {
        Member member = members.get(slot.workerId());
        return member != null && condition.test(member);
    }
}
