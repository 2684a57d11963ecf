package io.bullpen.cluster.source;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Finds the partitions of a stream whose records one dataflow may need for longer than their retention. While steps run and
 * records arrive, the next checkpoint normally passes them.
 */
final class WaitingPartitions {
    private static final int MIN_WAIT_MILLIS = 5000;

    private final Map<Integer, SampledValue> readOffsetsByPartition = new HashMap<>();
    private final SampledValue committedNanos = new SampledValue();
    private List<TaskStatus.PartitionStatus> lastSample = List.of();
    private long sampledMillis;
    private long retentionMillis = -1;
    private List<Integer> laggingPartitions = List.of();

    /** Takes the retention of the source, or -1 for no limit. */
    void setRetention(long newRetentionMillis) {
        retentionMillis = newRetentionMillis;
    }

    /** Returns the partitions to archive. */
    List<Integer> observeStatus(DataflowEntry dataflow, StreamEntry stream, ClusterStatus status, long nowMillis) {
        String table = stream.table().name();
        List<TaskStatus.PartitionStatus> partitions = status.listPartitions(dataflow, table);
        if (lastSample.isEmpty() || (retentionMillis >= 0 && nowMillis - sampledMillis >= retentionMillis / 3)) {
            sampleLag(
                    partitions, dataflow.getInput(table).selectMark(status.findLatestCheckpoint(dataflow)), nowMillis);
        }
        SortedSet<Integer> waiting = new TreeSet<>(laggingPartitions);
        for (TaskStatus.PartitionStatus partition : partitions) {
            long quietMillis = readOffsetsByPartition
                    .computeIfAbsent(partition.partition(), _ -> new SampledValue())
                    .measureAgeMillis(partition.nextOffset(), nowMillis);
            if (quietMillis >= MIN_WAIT_MILLIS && partition.nextOffset() >= partition.endOffset()) {
                waiting.add(partition.partition());
            }
        }
        return committedNanos.measureAgeMillis(status.findCommittedNanos(dataflow), nowMillis) >= MIN_WAIT_MILLIS
                ? IntStream.range(0, stream.partitionCount()).boxed().toList()
                : List.copyOf(waiting);
    }

    /** A partition lags if {@code checkpoint} still needs a record that existed at the previous sample. */
    private void sampleLag(List<TaskStatus.PartitionStatus> partitions, ReplayMark checkpoint, long nowMillis) {
        laggingPartitions = lastSample.stream()
                .filter(partition -> checkpoint.getOffset(partition.partition()) < partition.endOffset())
                .map(TaskStatus.PartitionStatus::partition)
                .toList();
        lastSample = partitions;
        sampledMillis = nowMillis;
    }
}
