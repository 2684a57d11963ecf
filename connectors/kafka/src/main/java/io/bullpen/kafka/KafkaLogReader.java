package io.bullpen.kafka;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.kafka.batch.BatchCursor;
import io.bullpen.kafka.batch.BatchDecompressor;
import io.bullpen.kafka.batch.CommittedBatches;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.FetchClient;
import io.bullpen.kafka.client.FetchClient.PartitionId;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MissingPartitionException;
import io.bullpen.kafka.client.MonotonicTime;
import io.bullpen.kafka.client.PartitionLeader;
import io.bullpen.kafka.client.ReceiveArena;
import io.bullpen.kafka.topic.TopicClient;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Timer;

/** Fetches with one request per leader, and hands out cursors over the response buffers. */
final class KafkaLogReader implements LogReader {
    private static final int MAX_WAIT_MILLIS = BrokerClient.PROBE_DELAY_MILLIS * 2 / 3;
    private static final int MAX_SHARED_WAIT_MILLIS = 50;
    private static final int LEADER_CHECK_MILLIS = 2000;

    private final BrokerSession session;
    private final ReceiveArena arena;
    private final FetchClient client;
    private final BatchDecompressor decompressor = new BatchDecompressor();
    private final Map<PartitionId, ReadPosition> positions = new HashMap<>();

    /** A broker returns a batch above the limit only for the first partition with records, which starves the others. */
    private final Map<LogPartition, Integer> raisedByteLimits = new HashMap<>();

    /**
     * How long each of several brokers may wait. One without records delays the records of the others, so this is zero
     * while records arrive, and grows while none do.
     */
    private int sharedWaitMillis;

    private final Timer leaderCheckTimer = MonotonicTime.INSTANCE.timer(LEADER_CHECK_MILLIS);
    private final Set<Node> brokersWithRecords = new HashSet<>();

    KafkaLogReader(BrokerSession session, ReceiveArena arena) {
        this.session = session;
        this.arena = arena;
        client = new FetchClient(session);
    }

    @Override
    public CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis) {
        List<PartitionFetch> fetches = List.copyOf(requests);
        return session.submitOperation("fetch records", () -> awaitRecords(fetches, maxWaitMillis));
    }

    @Override
    public void close() {
        session.close();
    }

    private List<FetchedRecords> awaitRecords(List<PartitionFetch> fetches, int maxWaitMillis) {
        Timer timer = MonotonicTime.INSTANCE.timer(maxWaitMillis);
        if (fetches.isEmpty()) {
            timer.sleep(maxWaitMillis);
            return List.of();
        }
        while (true) {
            List<FetchedRecords> results = session.callWithRetries(() -> fetchOnce(fetches, (int) timer.remainingMs()));
            boolean advanced = IntStream.range(0, fetches.size())
                    .anyMatch(index ->
                            results.get(index).nextOffset() > fetches.get(index).offset());
            sharedWaitMillis = advanced ? 0 : Math.min(2 * sharedWaitMillis + 5, MAX_SHARED_WAIT_MILLIS);
            timer.update();
            if (advanced || timer.isExpired()) {
                return results;
            }
        }
    }

    private List<FetchedRecords> fetchOnce(List<PartitionFetch> fetches, int maxWaitMillis) {
        arena.releaseAll();
        loadLeaders(fetches);
        Map<Node, FetchRequestData> requests = new LinkedHashMap<>();
        for (PartitionFetch fetch : fetches) {
            PartitionLeader leader = findLeader(fetch);
            addPartition(requests.computeIfAbsent(leader.broker(), _ -> new FetchRequestData()), fetch, leader);
        }
        int waitMillis = Math.min(maxWaitMillis, requests.size() == 1 ? MAX_WAIT_MILLIS : sharedWaitMillis);
        requests.values()
                .forEach(request -> request.setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                        .setMinBytes(1)
                        .setMaxWaitMs(waitMillis));
        Map<PartitionId, PartitionData> responses = client.fetchPartitions(requests);
        return fetches.stream().map(fetch -> readPartition(fetch, responses)).toList();
    }

    /** A deposed leader looks like an idle one, so a leader that returns no records is confirmed periodically. */
    private void loadLeaders(List<PartitionFetch> fetches) {
        List<LogPartition> partitions =
                fetches.stream().map(PartitionFetch::partition).toList();
        session.getMetadata().loadLeaders(partitions);
        leaderCheckTimer.update();
        if (leaderCheckTimer.isExpired()) {
            if (!fetches.stream()
                    .allMatch(fetch ->
                            brokersWithRecords.contains(findLeader(fetch).broker()))) {
                session.getMetadata().tryConfirmLeaders(partitions);
            }
            brokersWithRecords.clear();
            leaderCheckTimer.updateAndReset(LEADER_CHECK_MILLIS);
        }
    }

    private PartitionLeader findLeader(PartitionFetch fetch) {
        PartitionLeader leader;
        try {
            leader = session.getMetadata().getLeader(fetch.partition());
        } catch (MissingPartitionException _) {
            throw new MissingPartitionException(
                    fetch.partition().topic(), describeFetch(fetch) + " is missing: the partition does not exist");
        }
        if (fetch.topicId() != null && !fetch.topicId().equals(leader.topicId().toString())) {
            throw new MissingPartitionException(
                    fetch.partition().topic(),
                    "%s is missing: the topic was created again, with ID %s instead of %s"
                            .formatted(describeFetch(fetch), leader.topicId(), fetch.topicId()));
        }
        return leader;
    }

    private void addPartition(FetchRequestData request, PartitionFetch fetch, PartitionLeader leader) {
        FetchPartition partition = FetchClient.addPartition(request, fetch.partition(), leader)
                .setFetchOffset(fetch.offset())
                .setPartitionMaxBytes(getByteLimit(fetch));
        ReadPosition position = positions.get(
                new PartitionId(leader.topicId(), fetch.partition().index()));
        // With the epoch, the broker detects that the log below the offset was replaced.
        partition.setLastFetchedEpoch(
                position != null && position.offset() == fetch.offset()
                        ? position.leaderEpoch()
                        : fetch.lastLeaderEpoch());
    }

    private int getByteLimit(PartitionFetch fetch) {
        return Math.max(fetch.maxBytes(), raisedByteLimits.getOrDefault(fetch.partition(), 0));
    }

    private FetchedRecords readPartition(PartitionFetch fetch, Map<PartitionId, PartitionData> responses) {
        PartitionId id = new PartitionId(
                session.getMetadata().getLeader(fetch.partition()).topicId(),
                fetch.partition().index());
        PartitionData response = Objects.requireNonNull(responses.get(id), "the fetch response omits a partition");
        checkResponse(fetch, response);
        CommittedBatches committed = CommittedBatches.parseResponse(response, fetch.offset());
        if (committed.hasGap() && fetch.requiresAllRecords()) {
            checkNotCompacted(fetch);
        }
        if (committed.nextOffset() > fetch.offset()) {
            brokersWithRecords.add(findLeader(fetch).broker());
            positions.put(id, new ReadPosition(committed.nextOffset(), committed.lastLeaderEpoch()));
        } else if (response.lastStableOffset() > fetch.offset()) {
            raisedByteLimits.put(fetch.partition(), Math.clamp(2L * getByteLimit(fetch), 1, Integer.MAX_VALUE));
        }
        if (committed.batches().size() > 2) {
            raisedByteLimits.remove(fetch.partition());
        }
        return new FetchedRecords(
                new BatchCursor(committed.batches(), fetch.offset(), decompressor),
                committed.nextOffset(),
                response.highWatermark(),
                committed.lastLeaderEpoch());
    }

    /** The gaps in a topic that is no longer compacted are the same for every reader. */
    private void checkNotCompacted(PartitionFetch fetch) {
        String topic = fetch.partition().topic();
        if (new TopicClient(session, topic)
                .describeTopic()
                .filter(TopicDescription::compacted)
                .isPresent()) {
            throw new LogException(
                    Reason.DATA_MISSING,
                    topic,
                    "compaction has removed records at or after " + describeFetch(fetch)
                            + "; set cleanup.policy=delete on the topic",
                    null);
        }
    }

    private void checkResponse(PartitionFetch fetch, PartitionData response) {
        Errors error = Errors.forCode(response.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE || FetchResponse.isDivergingEpoch(response)) {
            PartitionLeader leader = findLeader(fetch);
            if (!session.getMetadata().tryConfirmLeaders(List.of(fetch.partition()))
                    || findLeader(fetch).epoch() != leader.epoch()) {
                throw new NotLeaderOrFollowerException(
                        describeFetch(fetch) + " is unknown to a broker that may no longer lead");
            }
            throw new LogException(
                    Reason.DATA_MISSING,
                    fetch.partition().topic(),
                    describeFetch(fetch) + " is missing: retention, deletion or truncation removed it",
                    null);
        }
        if (error != Errors.NONE) {
            throw LogErrors.createTopicError(
                    error, fetch.partition().topic(), describeFetch(fetch) + ": " + error.message());
        }
    }

    private static String describeFetch(PartitionFetch fetch) {
        return "offset %d in partition %d of topic \"%s\""
                .formatted(
                        fetch.offset(),
                        fetch.partition().index(),
                        fetch.partition().topic());
    }
}
