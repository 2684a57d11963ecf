package io.bullpen.kafka.client;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Timer;
import org.jspecify.annotations.Nullable;

/** Sends fetch requests, and repeats those that a quota has refused. It belongs to the session's thread. */
public final class FetchClient {
    /** A broker returns at least one batch, whatever the limit is. Below this size, headers take much of a quota. */
    private static final int MIN_RESPONSE_BYTES = 4 << 10;

    private static final int SMALL_RESPONSE_BYTES = 16 << 10;
    private static final int PAUSE_MILLIS = 250;

    private static final int MAX_REPETITION_COUNT = 20;
    private static final int REPETITION_DELAY_MILLIS = 25;

    private static final int REFUSAL_MEMORY_MILLIS = 30_000;

    /** A reader gets no record until the whole response has arrived, which takes long on a saturated network. */
    private static final int MAX_TRANSFER_MILLIS = 3000;

    /** Bounds the loss of throughput if a delay does not depend on the size. */
    private static final int MIN_SLOW_RESPONSE_BYTES = 256 << 10;

    private final BrokerSession session;
    private final long maxThrottleMillis;

    /**
     * A broker refuses a whole response that exceeds the rest of a quota, so readers of small responses starve the others.
     * This limit therefore falls to its minimum at a refusal, and doubles with each answer.
     */
    private long maxResponseBytes = Integer.MAX_VALUE;

    private final Timer refusalMemory = MonotonicTime.INSTANCE.timer(0);
    private boolean lastResponseSmall;
    private boolean atEndOfLog;

    /** A partition as fetch responses name it. */
    public record PartitionId(Uuid topicId, int index) {}

    public FetchClient(BrokerSession session) {
        this(session, Long.MAX_VALUE);
    }

    /** A refused fetch fails once quotas have delayed {@code session} by more than {@code maxThrottleMillis} in all. */
    public FetchClient(BrokerSession session, long maxThrottleMillis) {
        this.session = session;
        this.maxThrottleMillis = maxThrottleMillis;
    }

    /** Appends {@code partition} to {@code request}, and returns its entry. */
    public static FetchPartition addPartition(
            FetchRequestData request, LogPartition partition, PartitionLeader leader) {
        List<FetchTopic> topics = request.topics();
        if (topics.isEmpty() || !topics.getLast().topicId().equals(leader.topicId())) {
            topics.add(new FetchTopic().setTopic(partition.topic()).setTopicId(leader.topicId()));
        }
        var entry = new FetchPartition().setPartition(partition.index()).setCurrentLeaderEpoch(leader.epoch());
        topics.getLast().partitions().add(entry);
        return entry;
    }

    /** Returns an answer for each requested partition. */
    public Map<PartitionId, PartitionData> fetchPartitions(Map<Node, FetchRequestData> requests) {
        Map<PartitionId, PartitionData> answers = new HashMap<>();
        Map<Node, FetchRequestData> pending = new LinkedHashMap<>(requests);
        refusalMemory.update();
        if (lastResponseSmall && refusalMemory.notExpired()) {
            // The headers of frequent small responses would use the quota of the readers that are behind.
            MonotonicTime.INSTANCE.sleep(PAUSE_MILLIS);
        }
        // A small response can also be the end of a segment, after which a priority reader must continue at once.
        if (atEndOfLog && !session.getClient().hasFetchPriority()) {
            session.getClient().awaitRequestQuota();
        }
        long startMillis = getUnthrottledMillis();
        while (!pending.isEmpty()) {
            // The client delays a request until the throttle time of its connection has passed.
            session.callEachBroker(pending, this::buildRequest, FetchResponse.class)
                    .forEach((broker, response) -> {
                        checkResponse(response);
                        if (response.throttleTimeMs() == 0
                                || !response.data().responses().isEmpty()) {
                            pending.remove(broker);
                            collectAnswers(response, answers);
                        }
                    });
            if (!pending.isEmpty()) {
                onRefusal();
            }
        }
        repeatFailedPartitions(requests, answers);
        maxResponseBytes = Math.min(2 * maxResponseBytes, Integer.MAX_VALUE);
        limitTransferTime(
                answers.values().stream().mapToLong(FetchResponse::recordsSize).sum() / Math.max(1, requests.size()),
                getUnthrottledMillis() - startMillis);
        int partitionMaxBytes = requests.values().stream()
                .flatMap(request -> request.topics().stream())
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(FetchPartition::partitionMaxBytes)
                .min()
                .orElse(0);
        atEndOfLog =
                answers.values().stream().allMatch(answer -> FetchResponse.recordsSize(answer) < partitionMaxBytes / 2);
        lastResponseSmall =
                answers.values().stream().mapToLong(FetchResponse::recordsSize).sum()
                        < Math.min(maxResponseBytes, SMALL_RESPONSE_BYTES);
        return answers;
    }

    /** Returns at least the batch at {@code offset}, including markers and aborted batches, or throws. */
    public Records fetchUncommitted(LogPartition partition, long offset, int maxBytes) {
        return Objects.requireNonNull(
                fetchUncommitted(Map.of(partition, offset), maxBytes).get(partition));
    }

    /** Requests {@code maxBytes} from each leader. Omits the partitions without a batch, and throws if none has one. */
    public Map<LogPartition, Records> fetchUncommitted(Map<LogPartition, Long> offsetsByPartition, int maxBytes) {
        Map<Node, FetchRequestData> requests = new LinkedHashMap<>();
        Map<LogPartition, PartitionId> idsByPartition = new LinkedHashMap<>();
        offsetsByPartition.forEach((partition, offset) -> {
            PartitionLeader leader = session.getMetadata().getLeader(partition);
            FetchRequestData request =
                    requests.computeIfAbsent(leader.broker(), _ -> new FetchRequestData().setMaxBytes(maxBytes));
            addPartition(request, partition, leader).setFetchOffset(offset).setPartitionMaxBytes(maxBytes);
            idsByPartition.put(partition, new PartitionId(leader.topicId(), partition.index()));
        });
        Map<PartitionId, PartitionData> answers = fetchPartitions(requests);
        Map<LogPartition, Records> recordsByPartition = new HashMap<>();
        idsByPartition.forEach((partition, id) -> {
            PartitionData answer = Objects.requireNonNull(answers.get(id));
            if (answer.errorCode() != Errors.OFFSET_OUT_OF_RANGE.code()) {
                LogErrors.checkReadError(answer.errorCode(), partition.topic(), partition::toString);
            }
            Records records = FetchResponse.recordsOrFail(answer);
            if (records.batches().iterator().hasNext()) {
                recordsByPartition.put(partition, records);
            }
        });
        // A deletion of old records can overtake the caller, whose next attempt lists the offsets again.
        if (recordsByPartition.isEmpty()) {
            var first = offsetsByPartition.entrySet().iterator().next();
            throw Errors.OFFSET_NOT_AVAILABLE.exception(
                    "offset %d of %s is not readable".formatted(first.getValue(), first.getKey()));
        }
        return recordsByPartition;
    }

    /**
     * A broker fails the partitions that exceed its queue of reads from tiered storage. Repeating the whole request could
     * fail others every time, so only those are repeated. The errors that remain are the caller's.
     */
    private void repeatFailedPartitions(Map<Node, FetchRequestData> requests, Map<PartitionId, PartitionData> answers) {
        for (int attempt = 0;
                attempt < MAX_REPETITION_COUNT && answers.values().stream().anyMatch(FetchClient::hasServerError);
                attempt++) {
            Map<Node, FetchRequestData> repeated = new LinkedHashMap<>();
            requests.forEach((broker, request) -> {
                FetchRequestData failed = request.duplicate().setMaxWaitMs(0);
                failed.topics()
                        .forEach(topic -> topic.partitions()
                                .removeIf(partition -> !hasServerError(
                                        answers.get(new PartitionId(topic.topicId(), partition.partition())))));
                failed.topics().removeIf(topic -> topic.partitions().isEmpty());
                if (!failed.topics().isEmpty()) {
                    repeated.put(broker, failed);
                }
            });
            MonotonicTime.INSTANCE.sleep(REPETITION_DELAY_MILLIS);
            session.callEachBroker(repeated, this::buildRequest, FetchResponse.class)
                    .values()
                    .forEach(response -> collectAnswers(response, answers));
        }
    }

    private static boolean hasServerError(@Nullable PartitionData answer) {
        return answer != null && answer.errorCode() == Errors.UNKNOWN_SERVER_ERROR.code();
    }

    /** As for Kafka's consumer, an unknown server error of the whole response can be retried. */
    private static void checkResponse(FetchResponse response) {
        if (response.error() == Errors.UNKNOWN_SERVER_ERROR) {
            throw Errors.KAFKA_STORAGE_ERROR.exception(response.error().message());
        }
        response.error().maybeThrow();
    }

    private void limitTransferTime(long responseBytes, long durationMillis) {
        if (durationMillis > MAX_TRANSFER_MILLIS / 4 && !session.getClient().isRequestQuotaExceeded()) {
            maxResponseBytes = Math.min(
                    maxResponseBytes,
                    Math.max(MIN_SLOW_RESPONSE_BYTES, responseBytes * MAX_TRANSFER_MILLIS / durationMillis));
        }
    }

    private long getUnthrottledMillis() {
        return MonotonicTime.INSTANCE.hiResClockMs()
                - session.getClient().getThrottle().getTotalMillis();
    }

    private FetchRequest.SimpleBuilder buildRequest(FetchRequestData request) {
        return new FetchRequest.SimpleBuilder(
                request.maxBytes() > maxResponseBytes
                        ? request.duplicate().setMaxBytes((int) maxResponseBytes)
                        : request);
    }

    private void onRefusal() {
        if (session.getClient().getThrottle().getTotalMillis() > maxThrottleMillis) {
            throw new LogException(
                    LogException.Reason.UNAVAILABLE,
                    "a Kafka quota delays reading by more than %d ms; raise consumer_byte_rate or request_percentage, or try again later"
                            .formatted(maxThrottleMillis),
                    null);
        }
        if (session.getClient().isFetchQuotaExceeded()) {
            maxResponseBytes = MIN_RESPONSE_BYTES;
            refusalMemory.updateAndReset(REFUSAL_MEMORY_MILLIS);
        } else {
            // Under a request quota, few large responses transfer the most.
            maxResponseBytes = Integer.MAX_VALUE;
            session.getClient().awaitRequestQuota();
        }
    }

    private static void collectAnswers(FetchResponse response, Map<PartitionId, PartitionData> answers) {
        for (var topic : response.data().responses()) {
            if (topic.topicId().equals(Uuid.ZERO_UUID)) {
                throw new LogException(
                        LogException.Reason.REFUSED,
                        "a broker lacks version 13 of the request Fetch, which names topics by ID; Apache Kafka has it from 3.1 on, and a Kafka-compatible broker without it is not supported",
                        null);
            }
            topic.partitions()
                    .forEach(answer -> answers.put(new PartitionId(topic.topicId(), answer.partitionIndex()), answer));
        }
    }
}
