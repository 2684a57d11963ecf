package io.bullpen.reference.store;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The committed records of all topics. Any thread may call it. */
public interface RecordStore {
    /** Returns the offsets of each partition of {@code topic}, or an empty list if the topic does not exist. */
    List<OffsetRange> listOffsets(String topic);

    /** Returns the ID of {@code topic}, unless it does not exist or this store has no IDs. */
    default Optional<String> findTopicId(String topic) {
        return Optional.empty();
    }

    /** Returns one page per request, after waiting up to {@code maxWaitMillis} for a record. */
    List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis);

    /** Is {@link #fetchPages} without copying the records. Returns the next offset of each request. */
    default List<Long> visitPages(
            List<PartitionFetch> requests, int maxWaitMillis, BiConsumer<LogPartition, RecordCursor> visitor) {
        List<Page> pages = fetchPages(requests, maxWaitMillis);
        for (int index = 0; index < pages.size(); index++) {
            visitor.accept(
                    requests.get(index).partition(),
                    new PageCursor(pages.get(index).records()));
        }
        return pages.stream().map(Page::nextOffset).toList();
    }

    /** Visits the records of {@code range} in order. It waits for the open transactions in the range to end. */
    default void scanRange(LogPartition partition, OffsetRange range, Consumer<CommittedRecord> visitor) {
        int fetchBytes = 1 << 20;
        int maxWaitMillis = 100;
        long offset = range.start();
        while (offset < range.end()) {
            Page page = fetchPages(List.of(new PartitionFetch(partition, null, offset, fetchBytes)), maxWaitMillis)
                    .getFirst();
            page.records().stream()
                    .filter(record -> range.contains(record.offset()))
                    .forEach(visitor);
            offset = page.nextOffset();
        }
    }

    /** Visits the stored records of {@code topic}, one partition after another. */
    default void scanTopic(String topic, Consumer<CommittedRecord> visitor) {
        List<OffsetRange> ranges = listOffsets(topic);
        for (int index = 0; index < ranges.size(); index++) {
            scanRange(new LogPartition(topic, index), ranges.get(index), visitor);
        }
    }

    /** The records from a requested offset to {@code nextOffset}, exclusive. */
    record Page(List<CommittedRecord> records, long nextOffset) {}
}
