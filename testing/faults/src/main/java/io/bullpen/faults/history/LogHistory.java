package io.bullpen.faults.history;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that the consumers received. The reference reads this, and never the brokers' final contents. */
public final class LogHistory implements RecordStore {
    private final Path directory;
    private final Map<String, List<PartitionHistory>> topics = new HashMap<>();

    public LogHistory(Path directory) {
        this.directory = directory;
    }

    public void appendRecord(LogPartition partition, CommittedRecord record, long arrivalMillis) {
        registerPartition(partition).appendRecord(record, arrivalMillis);
    }

    public synchronized List<PartitionHistory> listPartitions(String topic) {
        return List.copyOf(topics.getOrDefault(topic, List.of()));
    }

    @Override
    public List<OffsetRange> listOffsets(String topic) {
        return listPartitions(topic).stream()
                .map(partition -> new OffsetRange(0, partition.getEndOffset()))
                .toList();
    }

    @Override
    public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
        return requests.stream().map(this::fetchPage).toList();
    }

    synchronized PartitionHistory registerPartition(LogPartition partition) {
        List<PartitionHistory> partitions = topics.computeIfAbsent(partition.topic(), _ -> new ArrayList<>());
        while (partitions.size() <= partition.index()) {
            partitions.add(new PartitionHistory(directory.resolve(partition.topic() + "-" + partitions.size())));
        }
        return partitions.get(partition.index());
    }

    private Page fetchPage(PartitionFetch request) {
        List<CommittedRecord> records = registerPartition(request.partition()).readPage(request.offset()).stream()
                .map(PartitionHistory.Observation::record)
                .toList();
        return new Page(
                records,
                records.isEmpty()
                        ? registerPartition(request.partition()).getEndOffset()
                        : records.getLast().offset() + 1);
    }
}
