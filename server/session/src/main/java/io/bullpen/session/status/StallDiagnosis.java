package io.bullpen.session.status;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.ValueText;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds why a dataflow whose tasks all report makes no progress. Every cause also stops a watermark, so a silent
 * producer is blamed last, and only for a partition that Kafka has just confirmed to be read to its end.
 */
record StallDiagnosis(DataflowProgress progress) {
    /** Output that waits this long is reported as stalled. */
    private static final long STALL_THRESHOLD_MILLIS = 2_000;

    private static final int MAX_NAMED_PARTITION_COUNT = 10;

    /** Returns the cause and what the user can do, or nothing while the output advances. Busy threads delay Kafka's answers too. */
    Optional<Problem> explainStall() {
        var bottlenecks = new BottleneckDiagnosis(progress);
        return explainWaiting()
                .map(problem -> bottlenecks
                        .findSlowWorker()
                        .or(bottlenecks::explainSteps)
                        .orElse(problem));
    }

    /** Returns true if a partition without records holds the watermark, and Kafka has just confirmed that. */
    boolean isHeldBySilence() {
        return progress.findMaximum(TaskMetric.FETCH_WAIT_MILLIS) < STALL_THRESHOLD_MILLIS / 2
                && progress.listBlockingPartitions().stream().anyMatch(StallDiagnosis::isSilent);
    }

    /** Returns what the tasks wait for, as they see it. */
    private Optional<Problem> explainWaiting() {
        long fetchWaitMillis = progress.findMaximum(TaskMetric.FETCH_WAIT_MILLIS);
        long commitWaitMillis = progress.findMaximum(TaskMetric.COMMIT_WAIT_MILLIS);
        Optional<PartitionStatus> stalled = progress.listBlockingPartitions().stream()
                .filter(partition -> partition.stalledMillis() >= STALL_THRESHOLD_MILLIS)
                .min(Comparator.comparing(StallDiagnosis::isSilent));
        if (fetchWaitMillis >= (stalled.isPresent() ? STALL_THRESHOLD_MILLIS / 2 : STALL_THRESHOLD_MILLIS)) {
            return Optional.of(new Problem(
                    "Kafka has not answered a fetch for %s for %d s%s; check the brokers of its topic, and their quotas"
                            .formatted(
                                    String.join(" or ", progress.dataflow().listTables()),
                                    TimeUnit.MILLISECONDS.toSeconds(fetchWaitMillis),
                                    new BottleneckDiagnosis(progress).describeSlowBroker())));
        }
        if (commitWaitMillis >= STALL_THRESHOLD_MILLIS) {
            return Optional.of(new Problem(
                    "Kafka has not completed a commit of results for %d s%s; check the brokers, their in-sync replicas and their quotas"
                            .formatted(
                                    TimeUnit.MILLISECONDS.toSeconds(commitWaitMillis),
                                    new BottleneckDiagnosis(progress).describeSlowBroker())));
        }
        return stalled.map(partition -> findCause(partition)
                .map(cause -> new Problem(describeStall(List.of(partition), partition) + " " + cause))
                .orElseGet(() -> explainSilence(partition)));
    }

    /** Returns true if {@code partition} has stalled for no other reason than a lack of records. */
    static boolean isSilent(PartitionStatus partition) {
        return partition.stalledMillis() >= STALL_THRESHOLD_MILLIS
                && findCause(partition).isEmpty();
    }

    private static Optional<String> findCause(PartitionStatus partition) {
        if (!partition.awaitedSchemaIds().isEmpty()) {
            return Optional.of("and waits for schema %d from the registry; the coordinator's log has the cause"
                    .formatted(partition.awaitedSchemaIds().getFirst()));
        }
        if (partition.boundRequest() != null
                || (partition.leadRequest() != null && partition.leadRequest().increase())) {
            return Optional.of(
                    "at offset %d, which is dated in the future; check the clocks of its producer and of the workers"
                            .formatted(partition.nextOffset()));
        }
        RecordCounts counts = partition.outcomes().sinceAdvance();
        if (counts.accepted() == 0 && counts.getTotal() > 0) {
            return Optional.of("and has had only %d rejected and %d late records since; check its producer"
                    .formatted(counts.rejected(), counts.late()));
        }
        long lag = DataflowProgress.computeLag(partition);
        return lag == 0
                ? Optional.empty()
                : Optional.of("with %d unread records; check SHOW TASKS, the brokers and open producer transactions"
                        .formatted(lag));
    }

    /** Names every silent partition, because the next one would hold the output as soon as {@code blocking} advances. */
    private Problem explainSilence(PartitionStatus blocking) {
        List<PartitionStatus> silent = progress.listPartitions().stream()
                .filter(StallDiagnosis::isSilent)
                .toList();
        String description = describeStall(silent, blocking)
                + (silent.size() == 1 ? " and is read to its end" : " and are read to their ends")
                + "; produce a newer record or a heartbeat";
        long targetNanos = chooseTargetNanos(silent);
        if (targetNanos <= blocking.watermarkNanos()) {
            return new Problem(description);
        }
        String time = ValueText.formatTimestamp(targetNanos);
        return new Problem(
                "%s, or release the results up to %s, after which any earlier record that still arrives is late and reaches no query"
                        .formatted(description, time),
                silent.stream()
                        .map(partition -> "ALTER TABLE %s ADVANCE WATERMARK TO TIMESTAMP '%s'"
                                .formatted(SqlScript.quoteIdentifier(partition.table()), time))
                        .distinct()
                        .collect(Collectors.joining("; ")));
    }

    /**
     * Returns the lowest watermark of the other partitions, to which an advance changes only the {@code silent} ones, or
     * without others the next whole minute. It is never in the future, which would need {@code FORCE}.
     */
    private long chooseTargetNanos(List<PartitionStatus> silent) {
        long minuteNanos = TimeUnit.MINUTES.toNanos(1);
        long newestNanos =
                silent.stream().mapToLong(PartitionStatus::watermarkNanos).max().orElseThrow();
        long targetNanos = progress.listPartitions().stream()
                .filter(partition -> !isSilent(partition))
                .mapToLong(PartitionStatus::watermarkNanos)
                .min()
                .orElse(
                        newestNanos == Long.MIN_VALUE
                                ? newestNanos
                                : (Math.floorDiv(newestNanos, minuteNanos) + 1) * minuteNanos);
        return Math.min(
                targetNanos, TimeUnit.MILLISECONDS.toNanos(progress.status().epochMillis()));
    }

    private static String describeStall(List<PartitionStatus> partitions, PartitionStatus blocking) {
        return "%s %s held the output for %d s"
                .formatted(
                        partitions.stream()
                                .collect(Collectors.groupingBy(
                                        PartitionStatus::table, TreeMap::new, Collectors.toList()))
                                .values()
                                .stream()
                                .map(StallDiagnosis::formatPartitions)
                                .collect(Collectors.joining(" and ")),
                        partitions.size() == 1 ? "has" : "have",
                        TimeUnit.MILLISECONDS.toSeconds(blocking.stalledMillis()));
    }

    /** Names {@code partitions}, which belong to one table. */
    private static String formatPartitions(List<PartitionStatus> partitions) {
        int omittedCount = partitions.size() - MAX_NAMED_PARTITION_COUNT;
        return "%s %s%s of %s"
                .formatted(
                        partitions.size() == 1 ? "partition" : "partitions",
                        partitions.stream()
                                .limit(MAX_NAMED_PARTITION_COUNT)
                                .map(partition -> Integer.toString(partition.partition()))
                                .collect(Collectors.joining(", ")),
                        omittedCount > 0 ? " (and %d more)".formatted(omittedCount) : "",
                        partitions.getFirst().table());
    }
}
