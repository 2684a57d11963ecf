package io.bullpen.kafka.producer;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.FetchClient;
import io.bullpen.kafka.topic.OffsetLister;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Reads producer IDs from the log, because a coordinator forgets them after {@code transactional.id.expiration.ms}. */
record ProducerIdFinder(BrokerSession session, WriterIdParser parser) {
    /**
     * Makes one attempt to find the producer ID of each writer's last record in {@code topic}, even an aborted one. It skips
     * the producers of {@code statuses}, which have not expired.
     */
    Map<String, Long> findProducerIds(String topic, List<TransactionStatus> statuses) {
        List<Long> currentIds =
                statuses.stream().map(TransactionStatus::producerId).toList();
        List<LogPartition> partitions = session.getMetadata().loadPartitions(topic);
        List<OffsetRange> ranges = OffsetLister.listConfirmedRanges(session, partitions);
        FetchClient client = new FetchClient(session);
        Map<String, Long> producerIdsByWriter = new HashMap<>();
        for (int index = 0; index < partitions.size(); index++) {
            long offset = ranges.get(index).start();
            while (offset < ranges.get(index).end()) {
                for (RecordBatch batch : client.fetchUncommitted(
                                partitions.get(index), offset, ProducerTail.FETCH_BYTES)
                        .batches()) {
                    offset = batch.nextOffset();
                    if (!batch.isControlBatch() && !currentIds.contains(batch.producerId())) {
                        addWriters(batch, producerIdsByWriter);
                    }
                }
            }
        }
        return producerIdsByWriter;
    }

    private void addWriters(RecordBatch batch, Map<String, Long> producerIdsByWriter) {
        for (var record : batch) {
            if (record.hasKey() && record.hasValue()) {
                parser.parseWriterId(
                                ByteSlice.of(Utils.toArray(record.key())), ByteSlice.of(Utils.toArray(record.value())))
                        .ifPresent(id -> producerIdsByWriter.put(id, batch.producerId()));
            }
        }
    }
}
