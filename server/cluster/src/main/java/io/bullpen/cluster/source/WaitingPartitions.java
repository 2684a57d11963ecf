package io.bullpen.cluster.source;

import io.bullpen.catalog.DataflowEntry;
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
 * Finds the partitions of a stream in which the records of one dataflow wait for an unknown time. While steps run and
 * records arrive, the next checkpoint normally passes them.
 */
final class WaitingPartitions {
    private static final int MIN_WAIT_MILLIS = 5000;

    private final Map<Integer, SampledValue> readOffsetsByPartition = new HashMap<>();
    private final SampledValue committedNanos = new SampledValue();

    /** Returns the partitions that wait. */
    List<Integer> observeStatus(DataflowEntry dataflow, StreamEntry stream, ClusterStatus status, long nowMillis) {
        String table = stream.table().name();
        List<TaskStatus.PartitionStatus> partitions = status.listPartitions(dataflow, table);
        SortedSet<Integer> waiting = new TreeSet<>();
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
}
