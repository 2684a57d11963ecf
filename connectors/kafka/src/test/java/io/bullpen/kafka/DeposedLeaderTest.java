package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.kafka.client.RetryPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Broker 0 is cut off from the others, and does not know that broker 1 now leads a longer log. Clients start at 0. */
class DeposedLeaderTest {
    private static final LogPartition PARTITION = new LogPartition("positions", 0);
    private static final Uuid TOPIC_ID = new Uuid(7, 7);
    private static final long OUTDATED_END = 10;
    private static final long CURRENT_END = 20;

    private final List<FakeBroker> brokers = new ArrayList<>();
    private final KafkaLogService log;
    private volatile Errors outdatedFetchError = Errors.NONE;
    private volatile Duration outdatedFetchDelay = Duration.ZERO;
    private volatile boolean outdatedBrokerRemoved;
    private volatile boolean outdatedBrokerLacksTopic;

    DeposedLeaderTest() throws IOException {
        for (int leaderId : List.of(0, 1, 1)) {
            brokers.add(new FakeBroker(request -> buildResponse(request, leaderId)));
        }
        log = openService(Duration.ofHours(1), RetryPolicy.DEFAULT);
    }

    @AfterEach
    void closeAll() throws IOException {
        log.close();
        for (FakeBroker broker : brokers) {
            broker.close();
        }
    }

    @Test
    void listsOffsetsOfCurrentLeader() throws IOException {
        brokers.getLast().close();

        assertThat(log.listOffsets(PARTITION.topic()).join())
                .extracting(OffsetRange::end)
                .containsExactly(CURRENT_END);
    }

    @Test
    void listsOffsetsOfATopicThatOneBrokerDoesNotKnowYet() {
        outdatedBrokerLacksTopic = true;

        assertThat(log.listOffsets(PARTITION.topic()).join()).hasSize(1);
    }

    @Test
    void describesATopicThatOneBrokerDoesNotKnowYet() {
        outdatedBrokerLacksTopic = true;

        assertThat(log.awaitTopic(PARTITION.topic()).join()).isPresent();
    }

    @Test
    void leavesLeaderThatReturnsNoRecords() {
        assertThat(fetchEndOffset(OUTDATED_END, 2500)).isEqualTo(CURRENT_END);
    }

    @Test
    void doesNotReportRecordsMissingThatOnlyDeposedLeaderLacks() {
        outdatedFetchError = Errors.OFFSET_OUT_OF_RANGE;

        assertThat(fetchEndOffset(CURRENT_END, 0)).isEqualTo(CURRENT_END);
    }

    @Test
    @Timeout(60)
    void abandonsRequestToBrokerThatTheOthersHaveRemoved() {
        outdatedFetchDelay = Duration.ofMinutes(2);
        outdatedBrokerRemoved = true;

        assertThat(fetchEndOffset(OUTDATED_END, 0)).isEqualTo(CURRENT_END);
    }

    @Test
    void waitsLongerForSlowBrokerThatIsStillAMember() {
        outdatedFetchDelay = Duration.ofMillis(500);
        try (var service = openService(Duration.ofMillis(300), new RetryPolicy(Duration.ofMillis(250), Duration.ZERO));
                LogReader reader = service.openReader()) {
            assertThat(reader.fetch(List.of(new PartitionFetch(PARTITION, null, OUTDATED_END, 1024)), 0)
                            .join())
                    .hasSize(1);
        }
    }

    private KafkaLogService openService(Duration requestTimeout, RetryPolicy retryPolicy) {
        return new KafkaLogService(
                "127.0.0.1:" + brokers.getFirst().getPort(),
                Map.of("request.timeout.ms", Long.toString(requestTimeout.toMillis())),
                retryPolicy);
    }

    private long fetchEndOffset(long offset, int waitMillis) {
        List<PartitionFetch> request = List.of(new PartitionFetch(PARTITION, null, offset, 1024));
        try (LogReader reader = log.openReader()) {
            reader.fetch(request, waitMillis).join();
            return reader.fetch(request, 0).join().getFirst().endOffset();
        }
    }

    private ApiMessage buildResponse(ApiKeys request, int leaderId) {
        long end = leaderId == 0 ? OUTDATED_END : CURRENT_END;
        return switch (request) {
            case METADATA -> buildMetadata(leaderId);
            case DESCRIBE_CONFIGS ->
                new DescribeConfigsResponseData()
                        .setResults(List.of(new DescribeConfigsResponseData.DescribeConfigsResult()));
            case LIST_OFFSETS -> {
                var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(PARTITION.topic());
                topic.partitions().add(new ListOffsetsResponseData.ListOffsetsPartitionResponse().setOffset(end));
                yield new ListOffsetsResponseData().setTopics(List.of(topic));
            }
            case FETCH -> {
                Time.SYSTEM.sleep(leaderId == 0 ? outdatedFetchDelay.toMillis() : 0);
                var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC_ID);
                Errors error = leaderId == 0 ? outdatedFetchError : Errors.NONE;
                topic.partitions()
                        .add(new FetchResponseData.PartitionData()
                                .setHighWatermark(end)
                                .setErrorCode(error.code()));
                yield new FetchResponseData().setResponses(List.of(topic));
            }
            default -> throw new IllegalArgumentException("unexpected request " + request);
        };
    }

    private MetadataResponseData buildMetadata(int leaderId) {
        MetadataResponseData metadata = new MetadataResponseData();
        for (int id = outdatedBrokerRemoved ? leaderId : 0; id < brokers.size(); id++) {
            metadata.brokers()
                    .add(new MetadataResponseData.MetadataResponseBroker()
                            .setNodeId(id)
                            .setHost("127.0.0.1")
                            .setPort(brokers.get(id).getPort()));
        }
        var topic = new MetadataResponseData.MetadataResponseTopic()
                .setName(PARTITION.topic())
                .setTopicId(TOPIC_ID);
        topic.partitions()
                .add(new MetadataResponseData.MetadataResponsePartition()
                        .setLeaderId(leaderId)
                        .setLeaderEpoch(leaderId)
                        .setReplicaNodes(List.of(0, 1, 2)));
        if (outdatedBrokerLacksTopic && leaderId == 0) {
            topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                    .partitions()
                    .clear();
        }
        metadata.topics().add(topic);
        return metadata;
    }
}
