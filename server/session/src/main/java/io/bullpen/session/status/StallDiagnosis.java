package io.bullpen.session.status;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds why a dataflow whose tasks all report makes no progress. Every cause also stops a watermark, so a silent
 * producer is blamed last, and only for a partition that Kafka has just confirmed to be read to its end.
 */
record StallDiagnosis(DataflowProgress progress) {
    /** Output that waits this long is reported as stalled. */
    private static final long STALL_THRESHOLD_MILLIS = 2_000;

    /** Returns the cause and what the user can do, or nothing while the output advances. */
    Optional<String> explainStall() {
        long fetchWaitMillis = findMaximum(TaskMetric.FETCH_WAIT_MILLIS);
        long commitWaitMillis = findMaximum(TaskMetric.COMMIT_WAIT_MILLIS);
        Optional<PartitionStatus> stalled = progress.listBlockingPartitions().stream()
                .filter(partition -> partition.stalledMillis() >= STALL_THRESHOLD_MILLIS)
                .findFirst();
        if (fetchWaitMillis >= (stalled.isPresent() ? STALL_THRESHOLD_MILLIS / 2 : STALL_THRESHOLD_MILLIS)) {
            return Optional.of(
                    "Kafka has not answered a fetch for %s for %d s; check the brokers of its topic, and their quotas"
                            .formatted(
                                    String.join(" or ", progress.dataflow().listTables()),
                                    TimeUnit.MILLISECONDS.toSeconds(fetchWaitMillis)));
        }
        if (commitWaitMillis >= STALL_THRESHOLD_MILLIS) {
            return Optional.of(
                    "Kafka has not completed a commit of results for %d s; check the brokers, their in-sync replicas and their quotas"
                            .formatted(TimeUnit.MILLISECONDS.toSeconds(commitWaitMillis)));
        }
        return stalled.map(partition -> describeStall(partition) + " " + explainPartition(partition));
    }

    private String describeStall(PartitionStatus partition) {
        long otherCount = progress.listBlockingPartitions().stream()
                        .filter(other -> other.table().equals(partition.table()))
                        .count()
                - 1;
        return "partition %d%s of %s has held the output for %d s"
                .formatted(
                        partition.partition(),
                        otherCount == 0 ? "" : " (and %d more)".formatted(otherCount),
                        partition.table(),
                        TimeUnit.MILLISECONDS.toSeconds(partition.stalledMillis()));
    }

    private String explainPartition(PartitionStatus partition) {
        if (!partition.awaitedSchemaIds().isEmpty()) {
            return "and waits for schema %d from the registry; the coordinator's log has the cause"
                    .formatted(partition.awaitedSchemaIds().getFirst());
        }
        if (partition.boundRequest() != null) {
            return "at offset %d, which is dated in the future; check the clocks of its producer and of the workers"
                    .formatted(partition.nextOffset());
        }
        RecordCounts counts = partition.outcomes().sinceAdvance();
        if (counts.accepted() == 0 && counts.getTotal() > 0) {
            return "and has had only %d rejected and %d late records since; check its producer"
                    .formatted(counts.rejected(), counts.late());
        }
        long lag = DataflowProgress.computeLag(partition);
        if (lag > 0) {
            return "with %d unread records; check SHOW TASKS, the brokers and open producer transactions"
                    .formatted(lag);
        }
        return "and is read to its end; produce a newer record or a heartbeat, or run ALTER TABLE %s ADVANCE WATERMARK"
                .formatted(partition.table());
    }

    private long findMaximum(TaskMetric metric) {
        return progress.tasks().stream()
                .mapToLong(task -> task.metrics().getOrDefault(metric, 0L))
                .max()
                .orElse(0);
    }
}
