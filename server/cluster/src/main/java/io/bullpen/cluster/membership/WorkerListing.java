package io.bullpen.cluster.membership;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.FailedWorker;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.WorkerPerformance;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes {@code members} for users, together with the failed workers that earlier leaders have recorded. */
record WorkerListing(Scheduler clock, Map<String, Member> members) {
    private static final long MAX_ABSENCE_MILLIS = Duration.ofDays(1).toMillis();

    List<ClusterStatus.WorkerStatus> listWorkers(List<FailedWorker> recorded) {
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
                                .map(WorkerListing::describeMember))
                .sorted(Comparator.comparing(ClusterStatus.WorkerStatus::id))
                .toList();
    }

    /** Returns the change that brings the {@code recorded} failures up to date, unless they name the right workers. */
    Optional<CatalogChange> findFailedWorkersChange(List<FailedWorker> recorded) {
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

    /** Returns true if the worker was stopped deliberately, or is no longer expected to return. */
    private static boolean hasLeft(Member member) {
        return member.getDetector().hasFailed()
                && (member.getHeartbeat().draining()
                        || member.getDetector().measureHeartbeatAgeMillis() > MAX_ABSENCE_MILLIS);
    }

    private static ClusterStatus.WorkerStatus describeMember(Member member) {
        NodeMessage.WorkerIdentity worker = member.getIdentity();
        ClusterStatus.State state = member.getState();
        boolean failed = state == ClusterStatus.State.FAILED;
        return new ClusterStatus.WorkerStatus(
                worker.id(),
                worker.address(),
                worker.threadCount(),
                state,
                member.getHeartbeat().warming() && !failed,
                member.getDetector().measureHeartbeatAgeMillis(),
                failed ? List.of() : member.getHeartbeat().tasks(),
                worker.stateMemoryBytes(),
                failed ? WorkerPerformance.UNKNOWN : member.getSpeed().describePerformance(),
                worker.zone());
    }
}
