package io.bullpen.reference.store;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A read position in each partition of a topic. */
public final class TopicCursor {
    private static final int FETCH_BYTES = 128 << 10;

    private final RecordStore store;
    private final String topic;
    private final long[] nextOffsets;

    /** Starts each partition at the start of its range in {@code ranges}. */
    public TopicCursor(RecordStore store, String topic, List<OffsetRange> ranges) {
        this.store = store;
        this.topic = topic;
        nextOffsets = ranges.stream().mapToLong(OffsetRange::start).toArray();
    }

    public List<Integer> listPartitions(IntPredicate filter) {
        return IntStream.range(0, nextOffsets.length).filter(filter).boxed().toList();
    }

    /** Returns the partitions that are not read to the end of their range in {@code ranges}. */
    public List<Integer> listUnfinishedPartitions(List<OffsetRange> ranges) {
        return listPartitions(index -> isUnfinished(index, ranges));
    }

    public long getNextOffset(int partition) {
        return nextOffsets[partition];
    }

    public void seekPartition(int partition, long offset) {
        nextOffsets[partition] = offset;
    }

    public boolean isUnfinished(int partition, List<OffsetRange> ranges) {
        return partition < ranges.size()
                && nextOffsets[partition] < ranges.get(partition).end();
    }

    /**
     * Passes the next records of each of {@code partitions} to {@code visitor}, and returns true if any position
     * advanced. Calls may be concurrent if their partitions differ.
     */
    public boolean fetchRecords(
            List<Integer> partitions, int maxWaitMillis, BiConsumer<Integer, RecordCursor> visitor) {
        List<PartitionFetch> requests = partitions.stream()
                .map(index -> new PartitionFetch(new LogPartition(topic, index), null, nextOffsets[index], FETCH_BYTES))
                .toList();
        List<Long> offsets = requests.isEmpty()
                ? List.of()
                : store.visitPages(
                        requests, maxWaitMillis, (partition, records) -> visitor.accept(partition.index(), records));
        boolean advanced = false;
        for (int index = 0; index < offsets.size(); index++) {
            int partition = partitions.get(index);
            advanced |= offsets.get(index) > nextOffsets[partition];
            nextOffsets[partition] = offsets.get(index);
        }
        return advanced;
    }
}
