package io.bullpen.reference.store;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import java.util.List;
import java.util.Map;

/** Holds the committed records of each topic, by partition index and in offset order. */
public record MemoryRecordStore(Map<String, List<List<CommittedRecord>>> topics) implements RecordStore {
    @Override
    public List<OffsetRange> listOffsets(String topic) {
        return listPartitions(topic).stream()
                .map(records -> new OffsetRange(0, getEndOffset(records)))
                .toList();
    }

    @Override
    public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
        return requests.stream().map(this::fetchPage).toList();
    }

    private Page fetchPage(PartitionFetch request) {
        List<CommittedRecord> records = listPartitions(request.partition().topic())
                .get(request.partition().index());
        return new Page(
                records.stream()
                        .filter(record -> record.offset() >= request.offset())
                        .toList(),
                getEndOffset(records));
    }

    private List<List<CommittedRecord>> listPartitions(String topic) {
        return topics.getOrDefault(topic, List.of());
    }

    private static long getEndOffset(List<CommittedRecord> records) {
        return records.isEmpty() ? 0 : records.getLast().offset() + 1;
    }
}
