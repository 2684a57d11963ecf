package io.bullpen.catalog;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One of the streams of a dataflow. The points and offsets of a dataflow, and of its queries, are keyed by a
 * <em>partition ID</em>, which for the first stream is the partition itself:
 *
 * <pre>
 * | index of the stream: 16 bits | partition: 16 bits |
 * </pre>
 */
public record DataflowInput(int index, String table) {
    private static final int PARTITION_BITS = 16;

    /** Returns the inputs of the dataflows that can run {@code plan}. */
    public static List<DataflowInput> listInputs(LogicalPlan plan) {
        return listInputs(plan.getStreams().stream().map(StreamTable::name).toList());
    }

    static List<DataflowInput> listInputs(List<String> tables) {
        return IntStream.range(0, tables.size())
                .mapToObj(index -> new DataflowInput(index, tables.get(index)))
                .toList();
    }

    public int toPartitionId(int partition) {
        return (index << PARTITION_BITS) | partition;
    }

    /** Returns {@code points} of this stream with partition IDs. */
    public List<SourcePoint> qualifyPoints(List<SourcePoint> points) {
        return points.stream()
                .map(point -> point.withPartition(toPartitionId(point.partition())))
                .toList();
    }

    /** Returns this stream's part of a dataflow's {@code points}, with partitions instead of their IDs. */
    public List<SourcePoint> selectPoints(List<SourcePoint> points) {
        return points.stream()
                .filter(point -> hasPartitionId(point.partition()))
                .map(point -> point.withPartition(point.partition() - toPartitionId(0)))
                .toList();
    }

    public ReplayMark selectMark(ReplayMark mark) {
        return new ReplayMark(mark.dataflowId(), mark.timeNanos(), selectPoints(mark.points()));
    }

    /** Returns the values of this stream, by partition. */
    public <V> Map<Integer, V> selectValues(Map<Integer, V> valuesByPartitionId) {
        Map<Integer, V> values = new TreeMap<>();
        valuesByPartitionId.forEach((id, value) -> {
            if (hasPartitionId(id)) {
                values.put(id - toPartitionId(0), value);
            }
        });
        return values;
    }

    private boolean hasPartitionId(int id) {
        return id >>> PARTITION_BITS == index;
    }
}
