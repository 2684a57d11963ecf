package io.bullpen.kafka;

import io.bullpen.kafka.client.ClientSession;
import java.util.LinkedHashMap;
import java.util.List;
import io.bullpen.environment.log.LogPartition;
import java.util.Map;
import io.bullpen.kafka.client.MetadataCache;
import java.util.Set;

/**
 * Finds the partitions that a writer has not written since their leader changed.
 *
 * <p>A follower syncs a file before it stores the first batch of a leader epoch, and replicates nothing else from that
 * leader meanwhile. The results of long windows would cause many such syncs in one commit, long after the change. A
 * transaction marker is a batch too, so the writer adds these partitions to its next transactions, a few at a time.
 */
final class LeaderEpochTracker {
    private static final int MAX_PARTITIONS_PER_TRANSACTION = 8;

    private final ClientSession session;
    private final Map<LogPartition, Integer> writtenEpochs = new LinkedHashMap<>();

    LeaderEpochTracker(ClientSession session) {
        this.session = session;
    }

    void recordWrites(Set<LogPartition> partitions) {
        partitions.forEach(partition -> writtenEpochs.put(partition, session.getMetadata().getKnownEpoch(partition)));
    }

    /** Returns the partitions to add to a transaction that has records for {@code writtenPartitions}. */
    List<LogPartition> listOutdated(Set<LogPartition> writtenPartitions) {
        MetadataCache metadata = session.getMetadata();
        // This sends a request only after a failure has invalidated the leaders.
        session.runWithRetries(() -> metadata.loadLeaders(writtenEpochs.keySet()));
        // A marker for a partition without a leader would block the writer.
        writtenEpochs.keySet().removeIf(partition -> !metadata.hasLeader(partition));
        return writtenEpochs.entrySet().stream()
                .filter(written -> written.getValue() < metadata.getKnownEpoch(written.getKey()))
                .map(Map.Entry::getKey)
                .filter(partition -> !writtenPartitions.contains(partition))
                .limit(MAX_PARTITIONS_PER_TRANSACTION)
                .toList();
    }
}
