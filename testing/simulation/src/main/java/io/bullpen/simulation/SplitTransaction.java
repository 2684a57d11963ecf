package io.bullpen.simulation;

import io.bullpen.environment.log.RecordChunk;
import java.util.List;

/** A transaction whose {@code writes} are aborted, except those in {@code committedPartitions}. */
record SplitTransaction(List<Write> writes, List<SimulatedPartition> committedPartitions) {
    record Write(SimulatedPartition partition, long firstOffset, RecordChunk chunk) {}

    /** Commits copies of the aborted writes. Like the repair on Kafka, it sees only the undeleted records of {@code topics}. */
    void repairTopics(List<String> topics, long transactionId, long timestampMillis) {
        List<Write> visible = writes.stream()
                .filter(write -> topics.contains(write.chunk().partition().topic())
                        && write.firstOffset() >= write.partition().getOffsets().start())
                .toList();
        List<Write> aborted = visible.stream()
                .filter(write -> !committedPartitions.contains(write.partition()))
                .toList();
        if (aborted.size() < visible.size()) {
            for (Write write : aborted) {
                write.partition()
                        .appendRecords(
                                transactionId, timestampMillis, write.chunk().records());
                write.partition().appendMarker(transactionId, /* committed= */ true);
            }
        }
    }
}
