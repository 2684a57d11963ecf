package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.kafka.client.RetryPolicy;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker that fails its first reads, and lacks a version of a request. */
class BrokerErrorTest {
    private static final LogPartition PARTITION = new LogPartition("trades", 0);
    private static final Uuid TOPIC_ID = new Uuid(7, 7);
    private static final long END_OFFSET = 10;

    private final AtomicInteger remainingErrorCount = new AtomicInteger();
    private final FakeBroker broker = new FakeBroker(this::buildResponse, Map.of(ApiKeys.ADD_PARTITIONS_TO_TXN, 3));
    private final KafkaLogService log =
            new KafkaLogService("127.0.0.1:" + broker.getPort(), Map.of(), RetryPolicy.DEFAULT);

    BrokerErrorTest() throws IOException {}

    @AfterEach
    void closeAll() throws IOException {
        log.close();
        broker.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void retriesAFetchAfterUnknownServerErrors(int errorCount) {
        remainingErrorCount.set(errorCount);

        try (LogReader reader = log.openReader()) {
            assertThat(reader.fetch(List.of(new PartitionFetch(PARTITION, null, 0, 1024)), 0)
                            .join())
                    .extracting(FetchedRecords::endOffset)
                    .containsExactly(END_OFFSET);
        }
    }

    @Test
    void retriesAnOffsetLookupAfterUnknownServerErrors() {
        remainingErrorCount.set(3);

        assertThat(log.listOffsets(PARTITION.topic()).join())
                .extracting(OffsetRange::end)
                .containsExactly(END_OFFSET);
    }

    @Test
    void namesTheRequestVersionThatTheBrokerLacks() {
        assertFails(
                log.openWriter("writer"), LogException.Reason.REFUSED, "version 4 of the request AddPartitionsToTxn");
    }

    private short takeErrorCode() {
        return (remainingErrorCount.getAndDecrement() > 0 ? Errors.UNKNOWN_SERVER_ERROR : Errors.NONE).code();
    }

    private ApiMessage buildResponse(ApiKeys request) {
        return switch (request) {
            case METADATA -> buildMetadata();
            case FIND_COORDINATOR ->
                new FindCoordinatorResponseData()
                        .setCoordinators(List.of(new FindCoordinatorResponseData.Coordinator()
                                .setKey("writer")
                                .setHost("127.0.0.1")
                                .setPort(broker.getPort())));
            case INIT_PRODUCER_ID -> new InitProducerIdResponseData();
            case LIST_OFFSETS -> {
                var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(PARTITION.topic());
                topic.partitions()
                        .add(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                                .setOffset(END_OFFSET)
                                .setErrorCode(takeErrorCode()));
                yield new ListOffsetsResponseData().setTopics(List.of(topic));
            }
            case FETCH -> {
                var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(TOPIC_ID);
                topic.partitions()
                        .add(new FetchResponseData.PartitionData()
                                .setHighWatermark(END_OFFSET)
                                .setErrorCode(takeErrorCode()));
                yield new FetchResponseData().setResponses(List.of(topic));
            }
            default -> throw new IllegalArgumentException("unexpected request " + request);
        };
    }

    private MetadataResponseData buildMetadata() {
        MetadataResponseData metadata = new MetadataResponseData();
        metadata.brokers()
                .add(new MetadataResponseData.MetadataResponseBroker()
                        .setHost("127.0.0.1")
                        .setPort(broker.getPort()));
        var topic = new MetadataResponseData.MetadataResponseTopic()
                .setName(PARTITION.topic())
                .setTopicId(TOPIC_ID);
        topic.partitions()
                .add(new MetadataResponseData.MetadataResponsePartition()
                        .setLeaderEpoch(0)
                        .setReplicaNodes(List.of(0)));
        metadata.topics().add(topic);
        return metadata;
    }
}
