package io.bullpen.broker;

import io.bullpen.broker.wal.WalLogManager;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import kafka.server.BrokerServer;
import kafka.server.SharedServer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.storage.internals.log.LogManager;

/** Replaces parts of Kafka's broker by overriding the Scala setters that {@link #startup} calls with new instances. */
final class CorrectedBrokerServer extends BrokerServer {
    CorrectedBrokerServer(SharedServer shared) {
        super(shared);
    }

    @Override
    public void logManager_$eq(LogManager original) {
        try {
            super.logManager_$eq(WalLogManager.recoverAndReplace(this, original));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the write-ahead log: " + e.getMessage(), e);
        }
    }

    /**
     * Makes the transaction coordinator wait for a partition that has no leader. Kafka's own takes that partition for
     * deleted and omits its marker, so the transaction stays open there and blocks its readers forever.
     */
    @Override
    public void metadataCache_$eq(KRaftMetadataCache emptyCache) {
        super.metadataCache_$eq(
                new KRaftMetadataCache(
                        config().nodeId(), () -> raftManager().client().kraftVersion()) {
                    @Override
                    public Optional<Node> getPartitionLeaderEndpoint(String topic, int index, ListenerName listener) {
                        return super.getPartitionLeaderEndpoint(topic, index, listener)
                                .or(() -> Optional.of(Node.noNode())
                                        .filter(_ -> contains(new TopicPartition(topic, index))));
                    }
                });
    }
}
