package io.bullpen.session.status;

import io.bullpen.cluster.control.ClusterStatus.WorkerStatus;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.session.status.DataflowPerformance.PlacedTask;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Names the resource that the steps of a dataflow wait for, from where its tasks have spent the last seconds. */
record BottleneckDiagnosis(DataflowProgress progress) {
    /** A step, a commit or a request that takes this long delays the results noticeably. */
    private static final int SLOW_MILLIS = 1000;

    /** The part of the time that a phase takes if it sets the pace. */
    private static final double LIMITING_SHARE = 0.7;

    private static final double MIN_PAGE_READS_PER_THREAD = 100;
    private static final double MIN_QUERY_SHARE = 0.6;

    /** The ratio of the busiest worker's load to the others' from which more cores would not help. */
    private static final double MIN_SKEW = 1.7;

    /** A backlog shrinks from this much event time per unit of clock time. */
    private static final double MIN_DRAINING_PACE = 1.1;

    /** Returns why output that advances is late, if it is. A backlog that shrinks has no cause that a user could remove. */
    Optional<Problem> explainDelay() {
        DataflowPerformance performance = getPerformance();
        if (!progress.dataflow().primary() || performance.findMaximum(TaskPerformance::pace) >= MIN_DRAINING_PACE) {
            return findSlowWorker();
        }
        return findSlowWorker().or(this::explainSteps).or(this::explainKafka);
    }

    /** Returns why the steps take long, if they do. */
    Optional<Problem> explainSteps() {
        DataflowPerformance performance = getPerformance();
        if (!performance.hasBacklog() && performance.findMaximum(TaskPerformance::stepAgeMillis) < SLOW_MILLIS) {
            return Optional.empty();
        }
        return performance
                .findSlowestTask()
                .filter(task -> task.getPerformance().computingShare() >= LIMITING_SHARE)
                .map(task -> findPaging(task).or(this::findCostlyQuery).orElseGet(() -> explainLoad(task)))
                .or(this::findSlowNetwork);
    }

    /** Names a worker of the dataflow that is slower than the others, which delays the output even if it advances. */
    Optional<Problem> findSlowWorker() {
        return progress.status().listWorkers(progress.dataflow()).stream()
                .filter(worker -> worker.performance().slowness() != null)
                .min(Comparator.comparingDouble(worker -> worker.performance().relativeSpeed()))
                .map(BottleneckDiagnosis::explainSlowness);
    }

    static Problem explainSlowness(WorkerStatus worker) {
        return new Problem("worker %s at %s %s; check its machine and its network"
                .formatted(worker.id(), worker.address(), worker.performance().slowness()));
    }

    /** Returns a clause that names the slowest broker, or an empty text if none is slow. */
    String describeSlowBroker() {
        return getPerformance()
                .findSlowestBroker()
                .filter(broker -> broker.delayMillis() >= SLOW_MILLIS / 4)
                .map(broker -> ", and the broker at %s has taken %d ms for a request"
                        .formatted(broker.address(), broker.delayMillis()))
                .orElse("");
    }

    private Optional<Problem> explainKafka() {
        DataflowPerformance performance = getPerformance();
        String broker = describeSlowBroker();
        long commitMillis = progress.findMaximum(TaskMetric.LAST_COMMIT_MILLIS);
        long delayMillis =
                performance.computeLatency().map(LatencyParts::commitMillis).orElse(0L)
                        - progress.findMaximum(TaskMetric.COMMIT_INTERVAL_MILLIS);
        if (Math.min(commitMillis, delayMillis) >= SLOW_MILLIS
                || performance.findMaximum(TaskPerformance::blockedShare) >= LIMITING_SHARE) {
            return Optional.of(new Problem(
                    "Kafka takes %d ms for a commit of results%s; check the brokers, their disks and their quotas"
                            .formatted(commitMillis, broker)));
        }
        return performance
                .findSlowestBroker()
                .filter(slowest -> slowest.delayMillis() >= SLOW_MILLIS)
                .map(_ -> new Problem(
                        "Kafka answers slowly%s; check that broker and the network to it".formatted(broker)));
    }

    private static Optional<Problem> findPaging(PlacedTask task) {
        double readRate = task.getPerformance().pageReadsPerSecond();
        return Optional.of(task.status().metrics())
                .filter(_ ->
                        readRate >= MIN_PAGE_READS_PER_THREAD * task.status().getThreadCount())
                .map(metrics -> new Problem(
                        "worker %s is paging: it reads %.0f pages per second from disk, and has %d MB of state for %d MB of memory; add memory or workers, or see state_bytes in SHOW QUERIES"
                                .formatted(
                                        task.worker().id(),
                                        readRate,
                                        metrics.getOrDefault(TaskMetric.STATE_BYTES, 0L) >> 20,
                                        metrics.getOrDefault(TaskMetric.STATE_MEMORY_BYTES, 0L) >> 20)));
    }

    private Optional<Problem> findCostlyQuery() {
        // The only query of a dataflow has all of its time, however cheap it is.
        return progress.findCostliestQuery()
                .filter(query -> query.share() < 1)
                .filter(query -> query.share() >= MIN_QUERY_SHARE)
                .map(query -> new Problem(
                        "%s takes %.0f%% of the time of the threads, which cannot keep up; simplify it, or add workers"
                                .formatted(
                                        progress.findVisibleName(query.entry())
                                                .map(name -> "query " + name)
                                                .orElse("one query"),
                                        100 * query.share())));
    }

    private Problem explainLoad(PlacedTask slowest) {
        List<PlacedTask> tasks = getPerformance().listTasks();
        double otherLoad = tasks.stream()
                .filter(task -> !task.worker().id().equals(slowest.worker().id()))
                .mapToDouble(PlacedTask::computeUtilization)
                .average()
                .orElse(1);
        if (slowest.computeUtilization() >= MIN_SKEW * otherLoad) {
            return new Problem(
                    "worker %s is %.0f%% busy and the others %.0f%%, so they wait for it; see SHOW STEPS for whether it has more rows"
                            .formatted(slowest.worker().id(), 100 * slowest.computeUtilization(), 100 * otherLoad));
        }
        return new Problem(
                "the workers have too few cores: the steps wait for their %d threads, which are %.0f%% busy at %.0f records per second, and %d records are unread; add workers"
                        .formatted(
                                tasks.stream()
                                        .mapToInt(task -> task.status().getThreadCount())
                                        .sum(),
                                100 * Math.min(1, slowest.computeUtilization()),
                                getPerformance().computeRecordsPerSecond(),
                                getPerformance().countUnreadRecords()));
    }

    private Optional<Problem> findSlowNetwork() {
        return progress.tasks().stream()
                .map(task -> task.performance().exchangingShare())
                .min(Comparator.naturalOrder())
                .filter(share -> share >= LIMITING_SHARE)
                .map(share -> new Problem(
                        "all workers wait for each other's rows for %.0f%% of the time; check the network between them"
                                .formatted(100 * share)));
    }

    private DataflowPerformance getPerformance() {
        return new DataflowPerformance(progress);
    }
}
