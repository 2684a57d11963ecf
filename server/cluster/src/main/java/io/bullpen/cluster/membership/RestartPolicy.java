package io.bullpen.cluster.membership;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a dataflow starts, and when one of its generations has failed and why. */
final class RestartPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartPolicy.class);

    /** A new dataflow waits this long after its last new query, so that queries created together share one pass. */
    private static final int START_DELAY_MILLIS = 1000;

    /** It waits up to this long while more queries are being created. */
    private static final int MAX_START_DELAY_MILLIS = 30_000;

    /** Beyond this many failures in a row, excluding workers has not helped, and only restarts the other dataflows. */
    private static final int MAX_ATTRIBUTED_FAILURES = 4;

    /** Exhausted memory first counts against the worker, whose disk may have failed, and then against the largest query. */
    private static final int MAX_WORKER_EXHAUSTIONS = 2;

    private final Scheduler clock;
    private final Membership membership;

    private final RestartBackoff backoff;
    private final SampledValue queryCount = new SampledValue();
    private final SampledValue failedGeneration = new SampledValue();

    /**
     * The reason for a new generation.
     *
     * @param error why the dataflow stops for good, or null
     * @param queryFailures the reports whose causes may be single queries
     * @param resumable true if the shards that remain on their workers are intact
     */
    record Restart(@Nullable String error, List<NodeMessage.GenerationFailure> queryFailures, boolean resumable) {
        static final Restart UNCHANGED = new Restart(null, List.of());
        static final Restart RESUMABLE = new Restart(null, List.of(), /* resumable= */ true);

        Restart(@Nullable String error, List<NodeMessage.GenerationFailure> queryFailures) {
            this(error, queryFailures, /* resumable= */ false);
        }
    }

    RestartPolicy(Scheduler clock, Membership membership, RestartBackoff backoff) {
        this.clock = clock;
        this.membership = membership;

        this.backoff = backoff;
    }

    /** Returns true if a dataflow without a generation should get its first. */
    boolean isStartDue(int currentQueryCount, boolean creatingQueries) {
        long ageMillis = queryCount.measureAgeMillis(currentQueryCount, clock.getElapsedMillis());
        return ageMillis > (creatingQueries ? MAX_START_DELAY_MILLIS : START_DELAY_MILLIS) && membership.isSettled();
    }

    /** Inspects a running {@code generation}. The caller must replace it if there is a result, which counts its failure. */
    Optional<Restart> inspectGeneration(DataflowEntry dataflow, Generation generation) {

        List<String> lostWorkers = generation.tasks().stream()
                .filter(membership::isLost)
                .map(Generation.TaskSlot::workerId)
                .distinct()
                .toList();
        if (!lostWorkers.isEmpty()) {
            LOGGER.warn(
                    "Generation {} of dataflow {} lost workers: {}", generation.number(), dataflow.id(), lostWorkers);
            lostWorkers.forEach(membership::countFailure);
            backoff.onFailure("worker %s exited or stopped answering".formatted(lostWorkers.getFirst()));
            return Optional.of(chooseWorkerRestart(membership.findFailures(dataflow.id(), generation)));
        }
        FailureReports reports = membership.findFailures(dataflow.id(), generation);
        SortedMap<String, NodeMessage.GenerationFailure> failures = reports.getFailuresByWorker();
        if (!failures.isEmpty()) {
            // The wait collects the reports of the other workers, and shows whether an unreachable one is alive.
            long ageMillis = failedGeneration.measureAgeMillis(generation.number(), clock.getElapsedMillis());
            return ageMillis > membership.getConfirmationMillis()
                            || failures.values().stream().anyMatch(failure -> failure.topic() != null)
                    ? Optional.of(attributeFailures(dataflow, reports))
                    : Optional.empty();
        }
        return Optional.empty();
    }

    private Restart attributeFailures(DataflowEntry dataflow, FailureReports reports) {
        SortedMap<String, NodeMessage.GenerationFailure> failures = reports.getFailuresByWorker();
        LOGGER.warn("Dataflow {} failed: {}", dataflow.id(), failures);
        List<NodeMessage.GenerationFailure> independent = failures.values().stream()
                .filter(failure -> failure.isIndependentOfWorker()
                        || (!failure.queryIds().isEmpty() && backoff.getFailureCount() >= MAX_WORKER_EXHAUSTIONS))
                .toList();
        if (independent.isEmpty()) {
            countWorkerFailure(reports);
            return chooseWorkerRestart(reports);
        }
        backoff.onFailure(independent.getFirst().message());
        for (NodeMessage.GenerationFailure failure : independent) {
            if (failure.permanent()) {
                return new Restart(failure.message(), List.of());
            }
        }
        // A replay has other batches, so an operator gets a second attempt.
        return new Restart(
                null,
                independent.stream()
                        .filter(failure -> failure.topic() != null || backoff.getFailureCount() > 1)
                        .toList());
    }

    /** A cause that persists may be in the state of the shards, so only the first failures in a row keep it. */
    private Restart chooseWorkerRestart(FailureReports reports) {
        boolean intact = reports.getFailuresByWorker().values().stream()
                .noneMatch(failure -> failure.isIndependentOfWorker() || failure.memoryExhausted());
        return intact && backoff.getFailureCount() <= MAX_ATTRIBUTED_FAILURES ? Restart.RESUMABLE : Restart.UNCHANGED;
    }

    private void countWorkerFailure(FailureReports reports) {
        SortedMap<String, NodeMessage.GenerationFailure> failures = reports.getFailuresByWorker();
        String workerId = reports.findMostInvolved();
        backoff.onFailure(failures.getOrDefault(workerId, failures.firstEntry().getValue())
                .message());
        if (reports.hasBrokenLink()) {
            reports.countLinkFailure(workerId);
        } else if (backoff.getFailureCount() <= MAX_ATTRIBUTED_FAILURES) {
            membership.countFailure(workerId);
        }
    }
}
