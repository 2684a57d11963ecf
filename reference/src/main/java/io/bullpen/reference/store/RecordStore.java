package io.bullpen.reference.store;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import java.util.List;

/** The committed records of all topics. Any thread may call it. */
public interface RecordStore {
    /** Returns the offsets of each partition of {@code topic}, or an empty list if the topic does not exist. */
    List<OffsetRange> listOffsets(String topic);

    /** Returns one page per request, after waiting up to {@code maxWaitMillis} for a record. */
    List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis);

    /** The records from a requested offset to {@code nextOffset}, exclusive. */
    record Page(List<CommittedRecord> records, long nextOffset) {}
}
