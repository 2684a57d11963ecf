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
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Timer;

/** Sends fetch requests, and repeats those that a quota has refused. It belongs to the session's thread. */
public final class FetchClient {
    /** A broker returns at least one batch, whatever the limit is. */
    private static final int MIN_RESPONSE_BYTES = 1 << 10;

    private static final int SMALL_RESPONSE_BYTES = 16 << 10;
    private static final int PAUSE_MILLIS = 250;
    private static final int MAX_BACKOFF_MILLIS = 10_000;
    private static final int REFUSAL_MEMORY_MILLIS = 30_000;

    /** An earlier backoff would leave the quota to the readers that were refused least. */
    private static final int MAX_REFUSALS_WITHOUT_BACKOFF = 20;

    private final BrokerSession session;
    private final long maxThrottleMillis;

    /**
     * A broker refuses a whole response that exceeds the rest of a quota, so readers of small responses starve the others.
     * This limit therefore falls to its minimum at a refusal, and doubles with each answer.
     */
    private long maxResponseBytes = Integer.MAX_VALUE;

    private final Timer refusalMemory = MonotonicTime.INSTANCE.timer(0);
    private boolean lastResponseSmall;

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
        maxResponseBytes = Math.min(2 * maxResponseBytes, Integer.MAX_VALUE);
        for (int refusalCount = 0; !pending.isEmpty(); refusalCount++) {
            if (refusalCount > 0) {
                onRefusal(refusalCount);
            }
            pending.values()
                    .forEach(request -> request.setMaxBytes((int) Math.min(request.maxBytes(), maxResponseBytes)));
            // The client delays a request until the throttle time of its connection has passed.
            session.callEachBroker(pending, FetchRequest.SimpleBuilder::new, FetchResponse.class)
                    .forEach((broker, response) -> {
                        response.error().maybeThrow();
                        if (response.throttleTimeMs() == 0
                                || !response.data().responses().isEmpty()) {
                            pending.remove(broker);
                            collectAnswers(response, answers);
                        }
                    });
        }
        lastResponseSmall =
                answers.values().stream().mapToLong(FetchResponse::recordsSize).sum()
                        < Math.min(maxResponseBytes, SMALL_RESPONSE_BYTES);
        return answers;
    }

    /** Returns at least the batch at {@code offset}, including markers and aborted batches, or throws. */
    public Records fetchUncommitted(LogPartition partition, long offset, int maxBytes) {
        PartitionLeader leader = session.getMetadata().getLeader(partition);
        FetchRequestData request = new FetchRequestData();
        addPartition(request, partition, leader).setFetchOffset(offset).setPartitionMaxBytes(maxBytes);
        PartitionData answer = Objects.requireNonNull(fetchPartitions(Map.of(leader.broker(), request))
                .get(new PartitionId(leader.topicId(), partition.index())));
        LogErrors.checkTopicError(answer.errorCode(), partition.topic());
        if (FetchResponse.recordsSize(answer) == 0) {
            throw Errors.OFFSET_NOT_AVAILABLE.exception("offset %d of %s is not readable".formatted(offset, partition));
        }
        return FetchResponse.recordsOrFail(answer);
    }

    private void onRefusal(int refusalCount) {
        if (session.getClient().getThrottle().getTotalMillis() > maxThrottleMillis) {
            throw new LogException(
                    LogException.Reason.UNAVAILABLE,
                    "a Kafka quota delays reading by more than %d ms; raise consumer_byte_rate or request_percentage, or try again later"
                            .formatted(maxThrottleMillis),
                    null);
        }
        // Under a request quota, few large responses get the furthest.
        maxResponseBytes = session.getClient().isFetchQuotaExceeded() ? MIN_RESPONSE_BYTES : Integer.MAX_VALUE;
        refusalMemory.updateAndReset(REFUSAL_MEMORY_MILLIS);
        if (refusalCount > MAX_REFUSALS_WITHOUT_BACKOFF) {
            // Refused requests count towards a request quota, whose delay is at most a second however high the rate is.
            int backoffMillis = (refusalCount - MAX_REFUSALS_WITHOUT_BACKOFF) * PAUSE_MILLIS;
            session.getClient().extendThrottle(ApiKeys.FETCH, Math.min(backoffMillis, MAX_BACKOFF_MILLIS));
        }
    }

    private static void collectAnswers(FetchResponse response, Map<PartitionId, PartitionData> answers) {
        for (var topic : response.data().responses()) {
            if (topic.topicId().equals(Uuid.ZERO_UUID)) {
                throw new LogException(
                        LogException.Reason.REFUSED,
                        "the broker does not fetch by topic ID; use Kafka 3.1 or later",
                        null);
            }
            topic.partitions()
                    .forEach(answer -> answers.put(new PartitionId(topic.topicId(), answer.partitionIndex()), answer));
        }
    }
}
