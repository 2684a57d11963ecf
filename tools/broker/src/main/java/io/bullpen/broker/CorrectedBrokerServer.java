package io.bullpen.broker;

import java.util.Optional;
import kafka.server.BrokerServer;
import kafka.server.SharedServer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.metadata.KRaftMetadataCache;

/**
 * A broker whose transaction coordinator waits for a partition that has no leader. Kafka's own takes that partition for
 * deleted and omits its marker, so the transaction stays open there and blocks its readers forever.
 */
final class CorrectedBrokerServer extends BrokerServer {
    CorrectedBrokerServer(SharedServer shared) {
        super(shared);
    }

    /** Overrides the Scala setter, which {@link #startup} calls with a new and empty cache. */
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
