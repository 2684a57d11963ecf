package io.bullpen.benchmark;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Hashing;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.store.TopicCursor;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A checksum of a result topic that depends on the order of each key's rows, but not on their partition or on other keys. */
record OutputChecksum(long rowCount, long hash) {
    private static final int FETCH_WAIT_MILLIS = 100;

    static OutputChecksum computeChecksum(RecordStore store, String topic) {
        List<OffsetRange> ranges = store.listOffsets(topic);
        TopicCursor cursor = new TopicCursor(store, topic, ranges);
        return IntStream.range(0, ranges.size())
                .parallel()
                .mapToObj(partition -> readPartition(cursor, partition, ranges))
                .reduce(
                        new OutputChecksum(0, 0),
                        (left, right) -> new OutputChecksum(left.rowCount + right.rowCount, left.hash + right.hash));
    }

    private static OutputChecksum readPartition(TopicCursor cursor, int partition, List<OffsetRange> ranges) {
        Long2LongOpenHashMap hashesByKey = new Long2LongOpenHashMap();
        long[] rowCount = {0};
        while (cursor.isUnfinished(partition, ranges)) {
            cursor.fetchRecords(List.of(partition), FETCH_WAIT_MILLIS, (_, records) -> {
                for (; records.advance(); rowCount[0]++) {
                    long key = hashSlice(records.getKey());
                    hashesByKey.put(
                            key, Hashing.mixWord(hashesByKey.getOrDefault(key, key) + hashSlice(records.getValue())));
                }
            });
        }
        return new OutputChecksum(rowCount[0], hashesByKey.values().longStream().sum());
    }

    private static long hashSlice(@Nullable ByteSlice slice) {
        return slice == null ? 0 : Hashing.hashBytes(slice.array(), slice.offset(), slice.length());
    }
}
