package io.bullpen.kafka.topic;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.PartitionLeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Lists a topic's offsets from confirmed leaders. The admin client would accept the answer of a deposed one. */
public record OffsetLister(BrokerSession session, String topic) {
    /** Runs on the session's thread. */
    public List<OffsetRange> listRanges() {
        return session.callWithRetries(() -> listConfirmedRanges(session, loadPartitions()));
    }

    /** Makes one attempt to list the offsets of the loaded {@code partitions}, in their order. */
    public static List<OffsetRange> listConfirmedRanges(BrokerSession session, List<LogPartition> partitions) {
        confirmLeaders(session, partitions);
        return listLoadedRanges(session, partitions);
    }

    /** Lists the partitions that have a leader, on the session's thread. */
    public Map<Integer, OffsetRange> listAvailableRanges() {
        return session.callWithRetries(() -> {
            List<LogPartition> partitions = loadAvailablePartitions();
            List<OffsetRange> ranges = listLoadedRanges(session, partitions);
            return IntStream.range(0, partitions.size())
                    .boxed()
                    .collect(Collectors.toMap(index -> partitions.get(index).index(), ranges::get));
        });
    }

    /** Searches the partitions that have a leader, on the session's thread. */
    public Map<Integer, Long> findAvailableOffsets(long timestampMillis) {
        return session.callWithRetries(() ->
                listOffsets(session, loadAvailablePartitions(), Math.max(0, timestampMillis)).entrySet().stream()
                        .collect(Collectors.toMap(
                                found -> found.getKey().index(), found -> replaceUnknownOffset(found.getValue()))));
    }

    private List<LogPartition> loadAvailablePartitions() {
        List<LogPartition> partitions = loadPartitions().stream()
                .filter(session.getMetadata()::hasLeader)
                .toList();
        // A partition whose leader cannot be confirmed must not delay the others either.
        var _ = session.getMetadata().tryConfirmLeaders(partitions);
        return partitions;
    }

    private static long replaceUnknownOffset(long offset) {
        return offset == ListOffsetsResponse.UNKNOWN_OFFSET ? Long.MAX_VALUE : offset;
    }

    private static List<OffsetRange> listLoadedRanges(BrokerSession session, List<LogPartition> partitions) {
        // The ends are listed last, so that none is below its start.
        var starts = listOffsets(session, partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        var ends = listOffsets(session, partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
        return partitions.stream()
                .map(partition -> new OffsetRange(
                        Objects.requireNonNull(starts.get(partition)), Objects.requireNonNull(ends.get(partition))))
                .toList();
    }

    /** Implements {@link io.bullpen.environment.log.LogService#findOffsets} on the session's thread. */
    public List<Long> findOffsets(List<Long> timestampsMillis) {
        return session.callWithRetries(() -> {
            List<LogPartition> partitions =
                    loadPartitions().stream().limit(timestampsMillis.size()).toList();
            confirmLeaders(session, partitions);
            // Negative timestamps have special meanings in the request.
            var offsets = listOffsets(
                    session,
                    partitions,
                    partition -> Math.max(0, timestampsMillis.get(partition.index())),
                    IsolationLevel.READ_UNCOMMITTED);
            return partitions.stream()
                    .map(partition -> Objects.requireNonNull(offsets.get(partition)))
                    .map(OffsetLister::replaceUnknownOffset)
                    .toList();
        });
    }

    private List<LogPartition> loadPartitions() {
        List<LogPartition> partitions = session.getMetadata().loadPartitions(topic);
        if (partitions.isEmpty()) {
            throw new LogException(
                    LogException.Reason.DATA_MISSING, "topic \"%s\" does not exist".formatted(topic), null);
        }
        return partitions;
    }

    private static void confirmLeaders(BrokerSession session, List<LogPartition> partitions) {
        if (!session.getMetadata().tryConfirmLeaders(partitions)) {
            throw new NotEnoughReplicasException("fewer than half of the replicas answer");
        }
    }

    /** Makes one attempt to find those of the loaded {@code partitions} that have an open transaction. */
    public static List<LogPartition> selectUnstablePartitions(BrokerSession session, List<LogPartition> partitions) {
        var stableEnds = listOffsets(
                session, partitions, _ -> ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
        var ends = listOffsets(session, partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
        return partitions.stream()
                .filter(partition -> !Objects.equals(stableEnds.get(partition), ends.get(partition)))
                .toList();
    }

    /** Asks the loaded leaders of {@code partitions}, all at once, for the offsets at {@code timestamp}. */
    public static Map<LogPartition, Long> listOffsets(
            BrokerSession session, List<LogPartition> partitions, long timestamp) {
        return listOffsets(session, partitions, _ -> timestamp, IsolationLevel.READ_UNCOMMITTED);
    }

    private static Map<LogPartition, Long> listOffsets(
            BrokerSession session,
            List<LogPartition> partitions,
            ToLongFunction<LogPartition> timestamps,
            IsolationLevel isolation) {
        Map<Node, Map<String, ListOffsetsTopic>> requests = new LinkedHashMap<>();
        for (LogPartition partition : partitions) {
            PartitionLeader leader = session.getMetadata().getLeader(partition);
            requests.computeIfAbsent(leader.broker(), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(partition.topic(), name -> new ListOffsetsTopic().setName(name))
                    .partitions()
                    .add(new ListOffsetsPartition()
                            .setPartitionIndex(partition.index())
                            .setCurrentLeaderEpoch(leader.epoch())
                            .setTimestamp(timestamps.applyAsLong(partition)));
        }
        List<BrokerCall> calls = new ArrayList<>();
        requests.forEach((broker, topics) -> calls.add(new BrokerCall(
                broker,
                ListOffsetsRequest.Builder.forConsumer(true, isolation).setTargetTimes(List.copyOf(topics.values())))));
        session.getClient().executeCalls(calls);
        Map<LogPartition, Long> offsets = new HashMap<>();
        for (BrokerCall call : calls) {
            for (var answer : call.getResponse(ListOffsetsResponse.class).topics()) {
                for (var partition : answer.partitions()) {
                    LogErrors.checkReadError(
                            partition.errorCode(),
                            answer.name(),
                            () -> "partition %d of topic \"%s\"".formatted(partition.partitionIndex(), answer.name()));
                    offsets.put(new LogPartition(answer.name(), partition.partitionIndex()), partition.offset());
                }
            }
        }
        return offsets;
    }
}
