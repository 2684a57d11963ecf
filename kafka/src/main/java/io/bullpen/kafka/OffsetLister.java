package io.bullpen.kafka;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.client.ClientSession;
import io.bullpen.kafka.client.PartitionLeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Lists a topic's offsets from confirmed leaders. The admin client would accept the answer of a deposed one. */
record OffsetLister(ClientSession session, String topic) {
    /** Runs on the session's thread. */
    List<OffsetRange> listRanges() {
        return session.callWithRetries(() -> {
            List<LogPartition> partitions = session.getMetadata().loadPartitions(topic);
            if (partitions.isEmpty()) {
                throw new LogException(
                        LogException.Reason.DATA_MISSING, "topic \"%s\" does not exist".formatted(topic), null);
            }
            if (!session.getMetadata().tryConfirmLeaders(partitions)) {
                throw new NotEnoughReplicasException("fewer than half of the replicas answer");
            }
            // The ends are listed last, so that none is below its start.
            long[] starts = listOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
            long[] ends = listOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
            return partitions.stream()
                    .map(partition -> new OffsetRange(starts[partition.index()], ends[partition.index()]))
                    .toList();
        });
    }

    private long[] listOffsets(List<LogPartition> partitions, long timestamp) {
        Map<Node, ListOffsetsTopic> requests = new LinkedHashMap<>();
        for (LogPartition partition : partitions) {
            PartitionLeader leader = session.getMetadata().getLeader(partition);
            requests.computeIfAbsent(leader.broker(), _ -> new ListOffsetsTopic().setName(topic))
                    .partitions()
                    .add(new ListOffsetsPartition()
                            .setPartitionIndex(partition.index())
                            .setCurrentLeaderEpoch(leader.epoch())
                            .setTimestamp(timestamp));
        }
        long[] offsets = new long[partitions.size()];
        requests.forEach((broker, request) -> {
            var builder = ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                    .setTargetTimes(List.of(request));
            for (var partition : session.getClient()
                    .executeCall(broker, builder, ListOffsetsResponse.class)
                    .topics()
                    .getFirst()
                    .partitions()) {
                Errors.forCode(partition.errorCode()).maybeThrow();
                offsets[partition.partitionIndex()] = partition.offset();
            }
        });
        return offsets;
    }
}
