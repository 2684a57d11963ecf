package io.bullpen.kafka;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Timer;

/** Fetches with one request per leader, and hands out cursors over the response buffers. */
final class KafkaLogReader implements LogReader {
    private static final int MAX_WAIT_MILLIS = BrokerClient.PROBE_DELAY_MILLIS * 2 / 3;
    private static final int MIN_SHARED_WAIT_LIMIT_MILLIS = 50;
    private static final int MAX_SHARED_WAIT_MILLIS = 250;
    private static final int LEADER_CHECK_MILLIS = 2000;

    private final BrokerSession session;
    private final ReceiveArena arena;
    private final FetchClient client;
    private final BatchDecompressor decompressor = new BatchDecompressor();
    private final Map<PartitionId, ReadPosition> positions = new HashMap<>();
    /** The client's count of connections when the fingerprint of each partition was last confirmed. */
    private final Map<PartitionId, Long> confirmedConnectionCounts = new HashMap<>();

    private final FetchLimits limits = new FetchLimits();
    private final ReadReplicas replicas;

    /**
     * How long each of several brokers may wait. One without records delays the records of the others, so this is zero
     * while records arrive, and grows while none do.
     */
    private int sharedWaitMillis;

    private final Timer leaderCheckTimer = MonotonicTime.INSTANCE.timer(LEADER_CHECK_MILLIS);
    private final Set<Node> brokersWithRecords = new HashSet<>();

    KafkaLogReader(BrokerSession session, ReceiveArena arena, ReadReplicas replicas, long maxThrottleMillis) {
        this.replicas = replicas;
        this.session = session;
        this.arena = arena;
        client = new FetchClient(session, maxThrottleMillis);
    }

    void prioritizeFetches() {
        session.getClient().prioritizeFetches();
    }

    @Override
    public CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis) {
        List<PartitionFetch> fetches = List.copyOf(requests);
        return session.submitOperation("fetch records", () -> awaitRecords(fetches, maxWaitMillis));
    }

    @Override
    public CompletableFuture<Integer> countPartitions(String topic) {
        return session.submitOperation(
                "count partitions",
                () -> session.callWithRetries(
                        () -> session.getMetadata().loadPartitions(topic).size()));
    }

    @Override
    public boolean isThrottled() {
        return session.getClient().getThrottle().isThrottled();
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
            sharedWaitMillis = advanced
                    ? 0
                    : Math.min(
                            2 * sharedWaitMillis + 5,
                            Math.clamp(maxWaitMillis / 2, MIN_SHARED_WAIT_LIMIT_MILLIS, MAX_SHARED_WAIT_MILLIS));
            timer.update();
            if (advanced || timer.isExpired()) {
                return results;
            }
        }
    }

    private List<FetchedRecords> fetchOnce(List<PartitionFetch> fetches, int maxWaitMillis) {
        try {
            loadLeaders(fetches);
            long connectionCount = session.getClient().getConnectionCount();
            confirmFingerprints(fetches);
            Map<PartitionId, PartitionData> responses = sendToReplicas(fetches, maxWaitMillis);
            // A request replaces a connection that was lost while idle without any failure.
            Map<PartitionId, PartitionData> answers =
                    session.getClient().getConnectionCount() > connectionCount && confirmFingerprints(fetches)
                            ? sendToReplicas(fetches, 0)
                            : responses;
            return fetches.stream().map(fetch -> readPartition(fetch, answers)).toList();
        } catch (RetriableException e) {
            replicas.onFailure();
            throw e;
        }
    }

    /**
     * Compares the batch before each of {@code fetches} with the one that was read, because a broker that is restored from a backup
     * reuses its leader epochs. Returns true if it has sent a request, which invalidates earlier responses.
     */
    private boolean confirmFingerprints(List<PartitionFetch> fetches) {
        long connectionCount = session.getClient().getConnectionCount();
        List<PartitionFetch> pending = new ArrayList<>(fetches);
        // A probe names a position of another reader, so it is always compared.
        pending.removeIf(fetch -> fetch.lastFingerprint() == ReadPosition.UNKNOWN_FINGERPRINT
                || (fetch.requiresAllRecords()
                        && confirmedConnectionCounts.getOrDefault(findPartitionId(fetch), -1L) == connectionCount));
        boolean sendsRequests = !pending.isEmpty();
        // A response has only one batch that exceeds its requested size.
        for (boolean advanced = true; advanced && !pending.isEmpty(); ) {
            Map<PartitionId, PartitionData> responses = sendToReplicas(
                    pending.stream().map(PartitionFetch::createLastBatchFetch).toList(), 0);
            List<PartitionFetch> confirmed = pending.stream()
                    .filter(fetch -> tryConfirmFingerprint(fetch, responses))
                    .toList();
            confirmed.forEach(fetch -> confirmedConnectionCounts.put(findPartitionId(fetch), connectionCount));
            advanced = pending.removeAll(confirmed);
        }
        return sendsRequests;
    }

    /** Returns false if the batch was omitted. If it is out of range, {@code fetch} itself tells retention from a truncation. */
    private boolean tryConfirmFingerprint(PartitionFetch fetch, Map<PartitionId, PartitionData> responses) {
        PartitionData response = getResponse(fetch, responses);
        if (response.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            return true;
        }
        PartitionFetch request = fetch.createLastBatchFetch();
        checkResponse(request, response);
        CommittedBatches committed = CommittedBatches.parseResponse(response, request.offset());
        fetch.checkLastBatch(toRecords(request, response, committed));
        return committed.nextOffset() > request.offset();
    }

    private Map<PartitionId, PartitionData> sendToReplicas(List<PartitionFetch> fetches, int maxWaitMillis) {
        Map<PartitionId, PartitionData> responses = sendRequests(fetches, maxWaitMillis);
        return tryFollowReferrals(fetches, responses) ? sendRequests(fetches, maxWaitMillis) : responses;
    }

    private Map<PartitionId, PartitionData> sendRequests(List<PartitionFetch> fetches, int maxWaitMillis) {
        arena.releaseAll();
        String rack = replicas.chooseRack(fetches);
        Map<Node, List<PartitionFetch>> fetchesByBroker = limits.sortFetches(fetches).stream()
                .collect(Collectors.groupingBy(fetch -> replicas.findFollower(fetch.partition())
                        .orElse(findLeader(fetch).broker())));
        int waitMillis = Math.min(maxWaitMillis, fetchesByBroker.size() == 1 ? MAX_WAIT_MILLIS : sharedWaitMillis);
        IsolationLevel isolation = fetches.stream().allMatch(PartitionFetch::includesUncommitted)
                ? IsolationLevel.READ_UNCOMMITTED
                : IsolationLevel.READ_COMMITTED;
        Map<Node, FetchRequestData> requests = new LinkedHashMap<>();
        fetchesByBroker.forEach((broker, group) -> {
            FetchRequestData request = new FetchRequestData()
                    .setIsolationLevel(isolation.id())
                    .setRackId(rack)
                    .setMinBytes(1)
                    .setMaxBytes(FetchLimits.computeResponseBytes(group))
                    .setMaxWaitMs(waitMillis);
            group.forEach(fetch -> addPartition(request, fetch, findLeader(fetch)));
            requests.put(broker, request);
        });
        return client.fetchPartitions(requests);
    }

    /** Returns true if a leader has named a follower instead of returning records. */
    private boolean tryFollowReferrals(List<PartitionFetch> fetches, Map<PartitionId, PartitionData> responses) {
        boolean referred = false;
        for (PartitionFetch fetch : fetches) {
            PartitionData response = responses.get(findPartitionId(fetch));
            if (response != null && FetchResponse.isPreferredReplica(response)) {
                replicas.setFollower(
                        fetch.partition(), session.getMetadata().getBroker(response.preferredReadReplica()));
                referred = true;
            }
        }
        return referred;
    }

    private PartitionId findPartitionId(PartitionFetch fetch) {
        return new PartitionId(findLeader(fetch).topicId(), fetch.partition().index());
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
            replicas.clearFollowers();
            leaderCheckTimer.updateAndReset(
                    session.getClient().isRequestQuotaExceeded()
                            ? LogService.THROTTLED_POLL_DELAY_MILLIS
                            : LEADER_CHECK_MILLIS);
        }
    }

    private PartitionLeader findLeader(PartitionFetch fetch) {
        PartitionLeader leader;
        try {
            leader = session.getMetadata().getLeader(fetch.partition());
        } catch (MissingPartitionException _) {
            throw new MissingPartitionException(
                    fetch.partition().topic(), fetch.describeOffset() + " is missing: the partition does not exist");
        }
        if (fetch.topicId() != null && !fetch.topicId().equals(leader.topicId().toString())) {
            throw new MissingPartitionException(
                    fetch.partition().topic(),
                    "%s is missing: the topic was created again, with ID %s instead of %s"
                            .formatted(fetch.describeOffset(), leader.topicId(), fetch.topicId()));
        }
        return leader;
    }

    private void addPartition(FetchRequestData request, PartitionFetch fetch, PartitionLeader leader) {
        FetchPartition partition = FetchClient.addPartition(request, fetch.partition(), leader)
                .setFetchOffset(fetch.offset())
                .setPartitionMaxBytes(limits.getPartitionBytes(fetch));
        ReadPosition position = positions.get(findPartitionId(fetch));
        // With the epoch, the broker detects that the log below the offset was replaced.
        partition.setLastFetchedEpoch(
                position != null && position.offset() == fetch.offset()
                        ? position.leaderEpoch()
                        : fetch.lastLeaderEpoch());
    }

    private FetchedRecords readPartition(PartitionFetch fetch, Map<PartitionId, PartitionData> responses) {
        PartitionId id = findPartitionId(fetch);
        PartitionData response = getResponse(fetch, responses);
        checkResponse(fetch, response);
        CommittedBatches committed = CommittedBatches.parseResponse(response, fetch.offset());
        FetchedRecords fetched = toRecords(fetch, response, committed);
        fetch.checkComplete(fetched);
        if (committed.nextOffset() > fetch.offset()) {
            limits.onRecords(fetch, committed.batches().size());
            brokersWithRecords.add(findLeader(fetch).broker());
            confirmedConnectionCounts.putIfAbsent(id, session.getClient().getConnectionCount());
            positions.put(id, new ReadPosition(committed.nextOffset(), committed.lastLeaderEpoch()));
        } else if ((fetch.includesUncommitted() ? response.highWatermark() : response.lastStableOffset())
                > fetch.offset()) {
            limits.onOmission(fetch);
        }
        return fetched;
    }

    private PartitionData getResponse(PartitionFetch fetch, Map<PartitionId, PartitionData> responses) {
        return Objects.requireNonNull(responses.get(findPartitionId(fetch)), "the fetch response omits a partition");
    }

    private FetchedRecords toRecords(PartitionFetch fetch, PartitionData response, CommittedBatches committed) {
        return new FetchedRecords(
                new BatchCursor(committed.batches(), fetch.offset(), decompressor),
                committed.nextOffset(),
                Math.max(response.highWatermark(), fetch.offset()),
                committed.lastLeaderEpoch(),
                committed.headers());
    }

    private void checkResponse(PartitionFetch fetch, PartitionData response) {
        Errors error = Errors.forCode(response.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE || FetchResponse.isDivergingEpoch(response)) {
            PartitionLeader leader = findLeader(fetch);
            if (replicas.findFollower(fetch.partition()).isPresent()
                    || !session.getMetadata().tryConfirmLeaders(List.of(fetch.partition()))
                    || findLeader(fetch).epoch() != leader.epoch()) {
                throw new NotLeaderOrFollowerException(
                        fetch.describeOffset() + " is unknown to a broker that may not be the leader");
            }
            throw new LogException(
                    Reason.DATA_MISSING,
                    fetch.partition().topic(),
                    fetch.describeOffset() + " is missing: retention, deletion or truncation removed it",
                    null);
        }
        LogErrors.checkReadError(response.errorCode(), fetch.partition().topic(), fetch::describeOffset);
    }
}
