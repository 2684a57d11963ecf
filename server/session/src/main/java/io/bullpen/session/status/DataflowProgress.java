package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.sql.SqlScript;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A dataflow and the reports of the tasks of its latest generation. It caches what all its queries have in common. */
public final class DataflowProgress {
    /** Late or rejected records are reported once they are more than one in this many. */
    private static final int RECORDS_PER_TOLERATED_LOSS = 100;

    private static final int MAX_TAKEOVER_LAG_MILLIS = 2000;
    private static final int MIN_REPORTED_DELAY_MILLIS = 5000;

    private final DataflowEntry dataflow;
    private final List<TaskStatus> tasks;
    private final ClusterStatus status;
    private final int activeWorkerCount;
    private final long copyCount;
    private @Nullable List<PartitionStatus> partitions;
    private @Nullable State state;
    private @Nullable List<String> exclusions;
    private @Nullable List<Problem> problems;
    private @Nullable ReadAccess access;

    /** What a dataflow is doing. */
    public enum State {
        STARTING,
        RECOVERING,
        RUNNING,
        STALLED,
        FAILING,
        FAILED
    }

    public DataflowProgress(DataflowEntry dataflow, List<TaskStatus> tasks, ClusterStatus status) {
        this.dataflow = dataflow;
        this.tasks = tasks;
        this.status = status;
        activeWorkerCount = dataflow.proposeGeneration().listWorkerIds().size();
        copyCount = status.countCurrentCopies(dataflow);
    }

    public static DataflowProgress of(DataflowEntry dataflow, ClusterStatus status) {
        return new DataflowProgress(dataflow, status.listTasks(dataflow), status);
    }

    /** Is {@link #of} for a user, whose causes then name the queries that {@code access} permits. */
    static DataflowProgress forUser(DataflowEntry dataflow, ClusterStatus status, ReadAccess access) {
        DataflowProgress progress = of(dataflow, status);
        progress.access = access;
        return progress;
    }

    public DataflowEntry dataflow() {
        return dataflow;
    }

    public List<TaskStatus> tasks() {
        return tasks;
    }

    public ClusterStatus status() {
        return status;
    }

    public int getActiveWorkerCount() {
        return activeWorkerCount;
    }

    /** Returns {@link ClusterStatus#countCurrentCopies}. */
    public long getCopyCount() {
        return copyCount;
    }

    public State getState() {
        if (state == null) {
            state = computeState();
        }
        return state;
    }

    private State computeState() {
        Generation generation = dataflow.generation();
        if (dataflow.error() != null) {
            return State.FAILED;
        }
        if (status.explainLogOutage().isPresent()) {
            return State.STALLED;
        }
        if (status.failuresByDataflow().containsKey(dataflow.id())) {
            return State.FAILING;
        }
        if (!hasAllReports() && status.getMove(dataflow.id()).switchNanos() != null) {
            return State.RUNNING;
        }
        if (!hasAllReports()) {
            return generation == null || generation.number() <= 1 ? State.STARTING : State.RECOVERING;
        }
        return new StallDiagnosis(this).explainStall().isPresent() ? State.STALLED : State.RUNNING;
    }

    /** Returns what stops or delays the output, and what the user can do. */
    Optional<Problem> findProblem() {
        if (problems == null) {
            problems = computeProblem().stream().toList();
        }
        return problems.stream().findFirst();
    }

    private Optional<Problem> computeProblem() {
        return switch (getState()) {
            case STARTING, RECOVERING ->
                Optional.of(new Problem("waiting for workers to start the tasks; see SHOW WORKERS"));
            case RUNNING -> new BottleneckDiagnosis(this).explainDelay();
            case STALLED -> status.explainLogOutage().map(Problem::new).or(new StallDiagnosis(this)::explainStall);
            case FAILING ->
                Optional.ofNullable(status.failuresByDataflow().get(dataflow.id()))
                        .map(Problem::new);
            case FAILED ->
                Optional.of(new Problem(
                        dataflow.error() + "; to continue with empty state and keep the published results, run",
                        "ALTER TABLE %s RESUME AFTER GAP".formatted(SqlScript.quoteIdentifier(dataflow.table()))));
        };
    }

    /** Returns the age of {@link #getCommittedNanos}, or null if that is unknown. */
    public @Nullable Long computeLatencyMillis() {
        long committedNanos = getCommittedNanos();
        return committedNanos == Long.MIN_VALUE
                ? null
                : Math.max(0, status.epochMillis() - TimeUnit.NANOSECONDS.toMillis(committedNanos));
    }

    /** Returns by how much the latency exceeds the allowed lateness, if the output advances but that is far more than a step and a commit. */
    OptionalLong findDelayMillis(Catalog catalog) {
        Long latencyMillis = computeLatencyMillis();
        if (latencyMillis == null || getState() != State.RUNNING) {
            return OptionalLong.empty();
        }
        long latenessNanos = dataflow.listTables().stream()
                .mapToLong(table -> catalog.getStream(table).table().latenessNanos())
                .max()
                .orElse(0);
        long delayMillis = latencyMillis - TimeUnit.NANOSECONDS.toMillis(latenessNanos);
        return delayMillis >= MIN_REPORTED_DELAY_MILLIS ? OptionalLong.of(delayMillis) : OptionalLong.empty();
    }

    /** Returns the event time below which all output is committed, or {@code Long.MIN_VALUE} if that is unknown. */
    public long getCommittedNanos() {
        return hasAllReports()
                ? tasks.stream().mapToLong(TaskStatus::committedNanos).min().orElseThrow()
                : Objects.requireNonNullElse(status.getMove(dataflow.id()).switchNanos(), Long.MIN_VALUE);
    }

    /** Returns the committed result rows of a query, including those of earlier generations and merged dataflows. */
    public long countRows(int queryId) {
        return sumCounts(counts -> counts.countResults(queryId));
    }

    /** Returns the rows that evaluation errors have removed from a query, over the same time as {@link #countRows}. */
    public long countErrors(int queryId) {
        return sumCounts(counts -> counts.countErrors(queryId));
    }

    /** Describes the recent source records that reach no query, unless they are few. */
    List<String> describeExcludedRecords() {
        if (exclusions == null) {
            exclusions = dataflow.listTables().stream()
                    .flatMap(table -> computeExclusions(table).stream())
                    .toList();
        }
        return exclusions;
    }

    private List<String> computeExclusions(String table) {
        List<RecentOutcomes> outcomes = listPartitions().stream()
                .filter(partition -> partition.table().equals(table))
                .map(PartitionStatus::outcomes)
                .toList();
        RecordCounts counts =
                outcomes.stream().map(RecentOutcomes::recent).reduce(RecordCounts.ZERO, RecordCounts::plus);
        long toleratedCount = counts.getTotal() / RECORDS_PER_TOLERATED_LOSS;
        List<String> descriptions = new ArrayList<>();
        if (counts.rejected() > toleratedCount) {
            RecentOutcomes worst = Collections.max(
                    outcomes,
                    Comparator.comparingLong(partition -> partition.recent().rejected()));
            descriptions.add(
                    "%d of the last %d records of %s went to its rejected topic, which has the reason of each; a recent one was: %s"
                            .formatted(counts.rejected(), counts.getTotal(), table, worst.lastRejection()));
        }
        if (counts.late() > toleratedCount) {
            descriptions.add("%d of the last %d records of %s went to its late topic"
                    .formatted(counts.late(), counts.getTotal(), table));
        }
        return descriptions;
    }

    public List<PartitionStatus> listPartitions() {
        if (partitions == null) {
            partitions = tasks.stream()
                    .flatMap(task -> task.partitions().stream())
                    .sorted(Comparator.comparing(PartitionStatus::table).thenComparingInt(PartitionStatus::partition))
                    .toList();
        }
        return partitions;
    }

    /** Returns the partitions whose watermark is the dataflow's watermark. */
    public List<PartitionStatus> listBlockingPartitions() {
        long watermarkNanos = listPartitions().stream()
                .mapToLong(PartitionStatus::watermarkNanos)
                .reduce(Long.MAX_VALUE, Math::min);
        return listPartitions().stream()
                .filter(partition -> partition.watermarkNanos() == watermarkNanos)
                .toList();
    }

    long findMaximum(TaskMetric metric) {
        return tasks.stream()
                .mapToLong(task -> task.metrics().getOrDefault(metric, 0L))
                .max()
                .orElse(0);
    }

    Optional<DataflowPerformance.QueryShare> findCostliestQuery() {
        return Optional.ofNullable(access)
                .flatMap(user -> new DataflowPerformance(this).findCostliestQuery(user.getCatalog()));
    }

    Optional<String> findVisibleName(QueryEntry entry) {
        return Optional.of(entry.query().name()).filter(name -> access != null && access.canDescribe(name));
    }

    public static long computeLag(PartitionStatus partition) {
        return Math.max(0, partition.endOffset() - partition.nextOffset());
    }

    private boolean hasAllReports() {
        Generation generation = dataflow.generation();
        if (generation != null && !generation.active()) {
            // A takeover does not interrupt the output while its standby is close behind.
            return generation.standbys().stream()
                    .anyMatch(standby ->
                            status.findStandbyStatus(dataflow, standby).lagMillis() <= MAX_TAKEOVER_LAG_MILLIS);
        }
        return generation != null
                && !tasks.isEmpty()
                && tasks.size() >= generation.tasks().size();
    }

    private long sumCounts(ToLongFunction<RowCounts> selector) {
        long reportedCount = ClusterStatus.listRowCounts(dataflow, tasks).stream()
                .mapToLong(selector)
                .sum();
        long earlierCount = status.lastCompleteCounts().getOrDefault(dataflow.id(), List.of()).stream()
                .mapToLong(selector)
                .sum();
        return Math.max(reportedCount, earlierCount);
    }
}
