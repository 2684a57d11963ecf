package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.yammer.metrics.core.Meter;
import io.bullpen.broker.BrokerSettings;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.kafka.batch.BatchEncoder;
import io.bullpen.kafka.batch.PagePool;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.FetchClient;
import io.bullpen.kafka.producer.BatchSender;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import io.bullpen.kafka.producer.WriterFencer;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends a real broker the markers that a faulty transaction coordinator would, with each version of the protocol. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(shorts = {1, 2})
class TransactionSafetyTest {
    /** The response to the fencer's first {@code DescribeTransactions}. */
    private static final int DESCRIPTION_RESPONSE_NUMBER = 3;

    private static BrokerCluster cluster;

    private final short transactionVersion;
    private final String name = "writer-" + Uuid.randomUuid();
    private final String resultTopic = name + "-results";
    private final List<LogPartition> partitions = cluster.createPartitions(name, 2);
    private final BrokerSession session = cluster.openSession();
    private final TransactionCoordinatorClient coordinator = new TransactionCoordinatorClient(session, name);
    private final BatchEncoder encoder = new BatchEncoder(new PagePool(), CompressionType.LZ4, 1 << 20);
    private ProducerIdentity producer = coordinator.initializeProducer();

    /** The number of epochs by which the sender of a commit marker precedes the current coordinator. */
    private int markerCoordinatorAge;

    TransactionSafetyTest(short transactionVersion) {
        this.transactionVersion = transactionVersion;
    }

    @BeforeParameterizedClassInvocation
    static void startCluster(short transactionVersion, @TempDir Path directory) throws Exception {
        cluster = new BrokerCluster(List.of(BrokerSettings.forLoopback(directory, 1)
                .getFirst()
                .withProperties(Map.of(
                        "authorizer.class.name",
                        DenyingAuthorizer.class.getName(),
                        "transaction.partition.verification.enable",
                        "false",
                        "producer.id.expiration.check.interval.ms",
                        "50"))));
        try (var admin = cluster.openAdmin()) {
            var update = new FeatureUpdate(transactionVersion, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
            admin.updateFeatures(Map.of("transaction.version", update), new UpdateFeaturesOptions())
                    .all()
                    .get();
        }
    }

    @AfterParameterizedClassInvocation
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void closeSession() {
        session.close();
    }

    @Test
    void writesEqualCommitsOnceAndRefusesAFencedWriter() {
        LogWriter writer = cluster.log.openWriter(name).join();
        for (int index = 0; index < 3; index++) {
            writer.commit(encodeForEach("same")).join();
        }
        fenceWriter();
        assertFails(writer.commit(encodeForEach("stale")), Reason.FENCED, name);
        assertValues("same", "same", "same");
    }

    @Test
    void givesAFencedWriterNoUsableEpoch() {
        writeValue("first");
        ProducerIdentity committed = coordinator.commitTransaction(producer);
        fenceWriter();
        assertThatThrownBy(() -> coordinator.addPartitions(coordinator.prepareNextTransaction(committed), partitions))
                .isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void ignoresADelayedMarkerOfThePreviousTransaction() {
        ProducerIdentity committed = commitValue("first");
        writeValue("aborted");
        assertThat(sendCommitMarker(partitions.getFirst(), committed.epoch()))
                .containsExactly(Errors.INVALID_PRODUCER_EPOCH);
        fenceWriter();
        assertValues("first");
    }

    @Test
    void completesATransactionThatAFailedCoordinatorCommittedInOnePartition() {
        commitValue("first");
        splitTransaction(partitions.getFirst());
        cluster.stopBroker(0);
        cluster.startBroker(0);
        fenceWriter();
        assertValues("first", "second", "third");
        fenceWriter();
        assertValues("first", "second", "third");
    }

    @Test
    void completesASplitTransactionThatWasAbortedBeforeTheFencing() {
        splitTransaction(partitions.getLast());
        abortTransaction();
        LogWriter other = cluster.log.openWriter(name + "-other").join();
        other.commit(encodeForEach("other")).join();
        cluster.log.awaitCommits(List.of(name + "-other", "never-used")).join();
        assertFails(cluster.log.awaitCommits(List.of(name)), Reason.UNAVAILABLE, name);

        fenceWriter();

        cluster.log.awaitCommits(List.of(name)).join();
        assertThat(cluster.readValues(partitions.getFirst())).containsExactly("other", "second", "third");
        assertThat(cluster.readValues(partitions.getLast())).containsExactly("second", "third", "other");
    }

    @Test
    void completesASplitTransactionOfWritersThatTakeTurns() {
        LogWriter other = cluster.log.openWriter(name + ".1").join();
        other.commit(encodeForEach("a")).join();
        commitValue("b");
        other.commit(encodeForEach("c")).join();
        splitTransaction(partitions.getLast());
        cluster.stopBroker(0);
        cluster.startBroker(0);

        cluster.log.fenceWriters(List.of(name, name + ".1"), List.of(name)).join();

        assertFails(other.commit(encodeForEach("stale")), Reason.FENCED, name);
        assertValues("a", "b", "c", "second", "third");
    }

    @Test
    void writesAnOmittedMarkerThatPrecedesTheCommitOfAnotherWriter() {
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("first"))));
        writeWithoutMarker(partitions.getLast(), "first");
        commitAndAwaitMarkers();
        cluster.log
                .openWriter(name + ".1")
                .join()
                .commit(encodeForEach("second"))
                .join();

        cluster.log.fenceWriters(List.of(name, name + ".1"), List.of(name)).join();

        assertValues("first", "second");
    }

    /** A session allocates the memory of a response after the broker has answered, and before the next request. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6})
    void completesASplitTransactionThatTimesOutDuringTheFencing(int responseNumber) {
        markerCoordinatorAge = 1;
        splitTransaction(partitions.getLast());
        fenceWithInterruption(responseNumber, () -> {
            tryAbortTransaction();
            cluster.readValues(partitions.getFirst());
        });
        assertValues("second", "third");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void completesATransactionThatIsSplitWhileTheFencerIsPaused(int responseNumber) {
        fenceWithInterruption(responseNumber, () -> {
            splitTransaction(partitions.getLast());
            abortTransaction();
            cluster.readValues(partitions.getFirst());
            Utils.sleep(1100);
        });
        assertValues("second", "third");
    }

    /** As in a planned takeover, the writer continues after the fencer has described its transaction. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void readsNoResultPartitionOfAWriterThatContinuesDuringTheFencing(boolean isOpen, boolean isFencerSlow) {
        List<LogPartition> results = cluster.createPartitions(resultTopic, 3);
        Supplier<List<RecordChunk>> chunks = () -> Stream.concat(Stream.of(partitions.getFirst()), results.stream())
                .map(partition -> encodeValues(partition, List.of("row")))
                .toList();
        writeChunks(chunks.get());
        commitAndAwaitMarkers();
        if (isOpen) {
            writeChunks(chunks.get());
        }
        fenceWithInterruption(DESCRIPTION_RESPONSE_NUMBER, () -> {
            if (isOpen) {
                commitAndAwaitMarkers();
            }
            writeChunks(chunks.get());
            if (isFencerSlow) {
                commitAndAwaitMarkers();
                Utils.sleep(1100);
            }
        });
        assertThat(countFetches(resultTopic)).as("fetches of the result topic").isZero();
        assertThat(cluster.readValues(results.getFirst())).hasSize(isOpen || isFencerSlow ? 2 : 1);
        assertThat(countFetches(resultTopic)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void completesATransactionThatIsSplitBetweenTopicsDuringTheFencing(boolean isResultCommitted, boolean isAborted) {
        LogPartition result = cluster.createPartition(resultTopic);
        writeValue("first");
        commitAndAwaitMarkers();
        // The restart increments the coordinator epoch, and would repeat the markers of an incomplete commit with it.
        cluster.stopBroker(0);
        cluster.startBroker(0);
        cluster.log.awaitCommits(List.of(name)).join();
        markerCoordinatorAge = 1;
        fenceWithInterruption(DESCRIPTION_RESPONSE_NUMBER, () -> {
            writeChunks(List.of(
                    encodeValues(partitions.getFirst(), List.of("second")), encodeValues(result, List.of("second"))));
            assertThat(sendCommitMarker(
                            isResultCommitted ? result : partitions.getFirst(),
                            producer.epoch() + transactionVersion - 1))
                    .containsExactly(Errors.NONE);
            if (isAborted) {
                abortTransaction();
                Utils.sleep(1100);
            }
        });
        assertThat(cluster.readValues(partitions.getFirst())).containsExactly("first", "second");
        assertThat(cluster.readValues(result)).containsExactly("second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesASplitTransactionWhoseProducerHasExpired(boolean hasInterruptedRepair) throws Exception {
        commitValue("first");
        splitTransaction(partitions.getLast());
        abortTransaction();
        cluster.readValues(partitions.getFirst());
        if (hasInterruptedRepair) {
            session.runWithRetries(() -> session.callAnyBroker(buildInitRequest(59_999), InitProducerIdResponse.class)
                    .error()
                    .maybeThrow());
        }
        expireProducers();
        fenceWriter();
        assertValues("first", "second", "third");
    }

    @Test
    void fencesAWriterAfterABrokerRestartWithoutARoundTripPerPartition() {
        List<LogPartition> results = cluster.createPartitions(resultTopic, 50);
        commitValue("first");
        writeChunks(Stream.concat(partitions.stream(), results.stream())
                .map(partition -> encodeValues(partition, List.of("aborted")))
                .toList());
        cluster.stopBroker(0);
        cluster.startBroker(0);
        // This returns when the coordinator of the writer has loaded its state.
        coordinator.addPartitions(producer, partitions);
        assertThat(fenceWithInterruption(0, () -> {}))
                .as("round trips of the fencing")
                .isLessThan(results.size());
    }

    /** The writer has no committed batch, so the fencer reads each partition to its start. */
    @Test
    void fencesAnUncheckedWriterWithoutARoundTripPerPartition() {
        List<LogPartition> results = cluster.createPartitions(resultTopic, 100);
        List<RecordChunk> chunks = Stream.concat(partitions.stream(), results.stream())
                .map(partition -> encodeValues(partition, List.of("row")))
                .toList();
        LogWriter predecessor = cluster.log.openWriter(name + "-predecessor").join();
        for (int index = 0; index < 10; index++) {
            predecessor.commit(chunks).join();
        }
        writeChunks(chunks);
        markUnchecked();
        assertThat(fenceWithInterruption(0, () -> {}))
                .as("round trips of the fencing")
                .isLessThan(results.size());
        assertThat(cluster.readValues(results.getLast())).hasSize(10);
    }

    @Test
    void completesASplitTransactionThatExceedsOneFetchResponse() {
        List<LogPartition> results = cluster.createPartitions(resultTopic, 4);
        Random random = new Random(1);
        List<String> values = Stream.generate(() -> new BigInteger(1_200_000, random).toString(16))
                .limit(5)
                .toList();
        List<LogPartition> written =
                Stream.concat(partitions.stream(), results.stream()).toList();
        coordinator.addPartitions(producer, written);
        BatchSender sender = new BatchSender(session, producer);
        for (String value : values) {
            sender.sendBatches(encoder.encodeChunks(written.stream()
                            .map(partition -> encodeValues(partition, List.of(value)))
                            .toList())
                    .getBatches());
        }
        assertThat(sendCommitMarker(results.getLast(), producer.epoch() + transactionVersion - 1))
                .containsExactly(Errors.NONE);
        markUnchecked();
        fenceWithInterruption(0, () -> {});
        assertThat(written).allMatch(partition -> cluster.readValues(partition).equals(values));
    }

    /** A third fencer changes the epoch after both have described it, and each of their attempts takes over a second. */
    @Test
    void completesTwoSlowConcurrentFencings() {
        writeValue("aborted");
        markUnchecked();
        CyclicBarrier described = new CyclicBarrier(2, this::markUnchecked);
        IntFunction<CompletableFuture<Integer>> startFencer = delayMillis -> CompletableFuture.supplyAsync(
                () -> fenceWithListener(responseNumber -> {
                    if (responseNumber == DESCRIPTION_RESPONSE_NUMBER) {
                        assertThatCode(described::await).doesNotThrowAnyException();
                        Utils.sleep(delayMillis);
                    }
                    assertThat(responseNumber).as("round trips of the fencing").isLessThan(250);
                    Utils.sleep(70);
                }),
                Thread::startVirtualThread);
        List.of(startFencer.apply(0), startFencer.apply(700)).forEach(CompletableFuture::join);
        cluster.log.awaitCommits(List.of(name)).join();
        assertValues();
    }

    @Test
    void stopsACanceledFencing() {
        cluster.stopBroker(0);
        var fencing = cluster.log.fenceWriters(List.of(name), List.of(name), WriterIdParser.NONE);
        assertThat(fencing.cancel(false)).isTrue();
        cluster.startBroker(0);
        commitValue("first");
        // This exceeds the backoff of a fencer that still runs.
        Utils.sleep(2000);
        commitValue("second");
        fenceWriter();
        assertValues("first", "second");
    }

    /** Kafka answers for an expired transactional ID as for one that was never used. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesASplitTransactionWhoseIdHasExpired(boolean isResultCommitted) {
        LogPartition result = abortSplitBetweenTopics(isResultCommitted);
        for (int round = 0; round < 2; round++) {
            assertThat(fenceKeyedWriter(name + "-expired")).isEqualTo(FencingResult.COMPLETE);
            assertThat(List.of(partitions.getFirst(), result))
                    .as("records of the split transaction")
                    .map(cluster::readValues)
                    .containsOnly(List.of("second"));
            // A fencer that fails after the repair leaves the ID unchecked.
            InitProducerIdRequest.Builder request = buildInitRequest(59_998);
            request.data.setTransactionalId(name + "-expired");
            session.runWithRetries(() -> session.callAnyBroker(request, InitProducerIdResponse.class)
                    .error()
                    .maybeThrow());
        }
    }

    @ParameterizedTest
    @CsvSource({"false, ''", "true, ''", "false, -expired", "true, -expired"})
    void reportsASplitTransactionWhoseResultsHaveExpired(boolean isResultCommitted, String idSuffix) throws Exception {
        expireRecords(abortSplitBetweenTopics(isResultCommitted));
        assertThat(fenceKeyedWriter(name + idSuffix).unverifiedTopics()).containsExactly(resultTopic);
    }

    @ParameterizedTest
    @CsvSource({"false, ''", "true, ''", "false, -expired", "true, -expired"})
    void reportsNoExpiredResultsWithoutAChangeOfCoordinator(boolean isAborted, String idSuffix) throws Exception {
        LogPartition result = cluster.createPartition(resultTopic);
        writeKeyedRecords(result);
        commitAndAwaitMarkers();
        if (isAborted) {
            writeKeyedRecords(result);
            abortTransaction();
        }
        expireRecords(result);
        assertThat(fenceKeyedWriter(name + idSuffix)).isEqualTo(FencingResult.COMPLETE);
    }

    /** The leader can fail before it has stored the first report. */
    @ParameterizedTest
    @CsvSource({"false, ''", "true, ''", "false, -expired", "true, -expired"})
    void reportsExpiredResultsToEachFencer(boolean isResultCommitted, String idSuffix) throws Exception {
        expireRecords(abortSplitBetweenTopics(isResultCommitted));
        for (int round = 0; round < 3; round++) {
            assertThat(fenceKeyedWriter(name + idSuffix).unverifiedTopics()).containsExactly(resultTopic);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsExpiredResultsAgainAfterARepairOfOtherTopics(int committedIndex) throws Exception {
        LogPartition expired = cluster.createPartition(resultTopic);
        List<LogPartition> retained = List.of(partitions.getFirst(), cluster.createPartition(name + "-retained"));
        writeChunks(Stream.concat(retained.stream(), Stream.of(expired))
                .map(partition -> encodeValues(partition, List.of("second")))
                .toList());
        markerCoordinatorAge = 1;
        assertThat(sendCommitMarker(retained.get(committedIndex), producer.epoch() + transactionVersion - 1))
                .containsExactly(Errors.NONE);
        abortTransaction();
        expireRecords(expired);
        List<String> topics = List.of(name, resultTopic, name + "-retained");
        for (int round = 0; round < 3; round++) {
            assertThat(cluster.log
                            .fenceWriters(List.of(name), topics, WriterIdParser.NONE)
                            .join()
                            .unverifiedTopics())
                    .containsExactly(resultTopic);
            assertThat(retained).map(cluster::readValues).containsOnly(List.of("second"));
        }
    }

    @Test
    void reportsNoExpiredResultsAfterWritingAnOmittedCommitMarker() throws Exception {
        LogPartition result = cluster.createPartition(resultTopic);
        writeChunks(
                List.of(encodeValues(partitions.getFirst(), List.of("first")), encodeValues(result, List.of("first"))));
        writeWithoutMarker(partitions.getLast(), "first");
        coordinator.commitTransaction(producer);
        expireRecords(result);
        assertThat(fenceKeyedWriter(name)).isEqualTo(FencingResult.COMPLETE);
        assertValues("first");
    }

    @Test
    void reportsASplitTransactionWhoseResultsExceededRetentionBytes() throws Exception {
        LogPartition result = abortSplitBetweenTopics(/* isResultCommitted= */ false);
        setConfiguration(ConfigResource.Type.TOPIC, resultTopic, "retention.bytes", "1000000");
        deleteAllRecords(result);
        assertThat(fenceKeyedWriter(name).unverifiedTopics()).containsExactly(resultTopic);
    }

    @Test
    void reportsNoTopicWhoseRetainedRecordsAllPrecedeTheTransaction() throws Exception {
        LogPartition result = cluster.createPartition(resultTopic);
        setConfiguration(ConfigResource.Type.TOPIC, resultTopic, "retention.bytes", "1000000");
        writeChunks(List.of(encodeValues(result, List.of("removed", "retained"))));
        commitAndAwaitMarkers();
        cluster.readValues(result);
        cluster.log.deleteRecords(result, 1).join();
        // This exceeds the clock skew that the fencer allows between brokers.
        Utils.sleep(5100);
        writeValue("aborted");
        abortTransaction();
        assertThat(fenceKeyedWriter(name)).isEqualTo(FencingResult.COMPLETE);
    }

    @Test
    @ExpectedFailure(bug = "K6", message = "records of the split transaction")
    void completesASplitTransactionWhoseResultsHaveExpired() throws Exception {
        LogPartition result = abortSplitBetweenTopics(/* isResultCommitted= */ false);
        expireRecords(result);
        fenceKeyedWriter(name);
        assertThat(cluster.readValues(result))
                .as("records of the split transaction")
                .containsExactly("second");
    }

    /** The topic refuses the abort marker too, and Kafka does not repeat that. */
    @Test
    void namesATopicThatRefusesTimestampsAndFencesItsWriter() throws Exception {
        LogPartition strict = cluster.createPartition(name + "-strict");
        LogWriter writer = cluster.log.openWriter(name).join();
        setConfiguration(ConfigResource.Type.TOPIC, strict.topic(), "message.timestamp.before.max.ms", "0");
        Throwable failure =
                catchThrowable(writer.commit(List.of(
                        encodeValues(partitions.getFirst(), List.of("aborted")),
                        encodeValues(strict, List.of("refused"))))::join);
        cluster.log.fenceWriters(List.of(name), List.of(name, strict.topic())).get(30, TimeUnit.SECONDS);
        assertThat(failure).cause().hasFieldOrPropertyWithValue("topic", strict.topic());
        assertValues();
    }

    @Test
    void repeatsAnInterruptedRepair() {
        splitTransaction(partitions.getLast());
        var repair = session.callWithRetries(() -> {
            var response = session.callAnyBroker(buildInitRequest(59_999), InitProducerIdResponse.class);
            response.error().maybeThrow();
            return response.data();
        });
        producer = new ProducerIdentity(name, repair.producerId(), repair.producerEpoch(), producer.legacyProtocol());
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("second"))));
        fenceWriter();
        assertValues("second", "third");
    }

    @Test
    void leavesATransactionAbortedThatNoPartitionCommitted() {
        commitValue("first");
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("aborted"))));
        abortTransaction();
        fenceWriter();
        assertValues("first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesTheOmittedMarkerOfAFencedWriter(boolean committed) {
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("first"))));
        writeWithoutMarker(partitions.getLast(), "first");
        if (committed) {
            coordinator.commitTransaction(producer);
        }
        fenceWriter();
        assertValues(committed ? new String[] {"first"} : new String[0]);
    }

    @Test
    void abortsATransactionThatHangsInTwoTopics() {
        List<LogPartition> results =
                List.of(cluster.createPartition(resultTopic), cluster.createPartition(name + "-second"));
        writeValue("aborted");
        results.forEach(partition -> writeWithoutMarker(partition, "aborted"));
        cluster.log
                .fenceWriters(List.of(name), List.of(name, resultTopic, name + "-second"))
                .join();
        assertThat(results).map(cluster::readValues).containsOnly(List.of());
    }

    @ParameterizedTest
    @CsvSource({"DESCRIBE, false", "READ, false", "WRITE, false", "READ, true"})
    void abortsATransactionThatHangsInATopicThatDeniedAnEarlierFencing(AclOperation denied, boolean isUnchecked) {
        LogPartition result = cluster.createPartition(resultTopic);
        writeValue("aborted");
        writeWithoutMarker(result, "aborted");
        if (isUnchecked) {
            markUnchecked();
        }
        DenyingAuthorizer.runWithDenial(resultTopic, denied, () -> fenceKeyedWriter(name));
        assertThatThrownBy(() -> writeValue("stale")).isInstanceOf(ProducerFencedException.class);
        fenceKeyedWriter(name);
        assertThat(cluster.readValues(result)).isEmpty();
        assertValues();
    }

    /** The commit of the earlier transaction replaces the coordinator's record of the abort. */
    @Test
    void abortsATransactionThatHangsInADeniedTopicAfterARepairOfItsPredecessor() {
        LogPartition result = cluster.createPartition(resultTopic);
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("first"))));
        writeWithoutMarker(partitions.getLast(), "first");
        commitAndAwaitMarkers();
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("aborted"))));
        writeWithoutMarker(result, "aborted");
        DenyingAuthorizer.runWithDenial(resultTopic, AclOperation.WRITE, () -> fenceKeyedWriter(name));
        assertValues("first");
        fenceKeyedWriter(name);
        assertThat(cluster.readValues(result)).isEmpty();
        assertValues("first");
    }

    @Test
    @ExpectedFailure(bug = "N170a", message = "topics that need another fencing")
    void reportsATransactionThatHangsInADeniedTopic() {
        LogPartition result = cluster.createPartition(resultTopic);
        writeValue("aborted");
        writeWithoutMarker(result, "aborted");
        DenyingAuthorizer.runWithDenial(
                resultTopic,
                AclOperation.WRITE,
                () -> assertThat(fenceKeyedWriter(name).unavailableTopics())
                        .as("topics that need another fencing")
                        .containsExactly(resultTopic));
    }

    @ParameterizedTest
    @CsvSource({"DESCRIBE, false", "READ, false", "WRITE, false", "READ, true"})
    void reportsASplitTransactionInADeniedTopicAndCompletesItLater(AclOperation denied, boolean isResultCommitted) {
        LogPartition result = abortSplitBetweenTopics(isResultCommitted);
        DenyingAuthorizer.runWithDenial(
                resultTopic,
                denied,
                () -> assertThat(fenceKeyedWriter(name).unverifiedTopics()).containsExactly(resultTopic));
        assertThat(fenceKeyedWriter(name)).isEqualTo(FencingResult.COMPLETE);
        assertThat(List.of(partitions.getFirst(), result))
                .map(cluster::readValues)
                .containsOnly(List.of("second"));
    }

    /** The leader that received the first report has failed. */
    @ParameterizedTest
    @EnumSource(
            value = AclOperation.class,
            names = {"DESCRIBE", "READ", "WRITE"})
    void completesASplitTransactionInADeniedTopicAfterTheRepairOfAnotherTopic(AclOperation denied) {
        LogPartition other = cluster.createPartition(name + "-other");
        writeChunks(List.of(encodeValues(other, List.of("second"))));
        LogPartition result = abortSplitBetweenTopics(false);
        List<String> topics = List.of(name, resultTopic, other.topic());
        Supplier<FencingResult> fencing = () -> cluster.log
                .fenceWriters(List.of(name), topics, (_, _) -> Optional.of(name))
                .join();
        DenyingAuthorizer.runWithDenial(
                resultTopic,
                denied,
                () -> assertThat(fencing.get().unverifiedTopics()).containsExactly(resultTopic));

        assertThat(fencing.get()).isEqualTo(FencingResult.COMPLETE);

        assertThat(List.of(partitions.getFirst(), other, result))
                .map(cluster::readValues)
                .containsOnly(List.of("second"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoDeniedTopicWithoutAChangeOfCoordinator(boolean isAborted) {
        LogPartition result = cluster.createPartition(resultTopic);
        writeKeyedRecords(result);
        commitAndAwaitMarkers();
        if (isAborted) {
            writeKeyedRecords(result);
        }
        DenyingAuthorizer.runWithDenial(
                resultTopic,
                AclOperation.DESCRIBE,
                () -> assertThat(fenceKeyedWriter(name)).isEqualTo(FencingResult.COMPLETE));
        assertThatThrownBy(() -> writeValue("stale")).isInstanceOf(ProducerFencedException.class);
    }

    @Test
    void commitsAHangingTransactionThatPrecedesTheAbortedOne() {
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("first"))));
        writeWithoutMarker(partitions.getLast(), "first");
        producer = coordinator.prepareNextTransaction(coordinator.commitTransaction(producer));
        writeChunks(List.of(encodeValues(partitions.getFirst(), List.of("aborted"))));
        fenceWriter();
        assertValues("first");
    }

    @Test
    void repeatsItsLastMarkersAfterABrokerFailure() {
        LogWriter writer = cluster.log.openWriter(name).join();
        writer.commit(List.of(encodeValues(partitions.getFirst(), List.of("first"))))
                .join();
        cluster.readValues(partitions.getFirst());
        cluster.stopBroker(0);
        cluster.startBroker(0);

        writer.commitMarker(partitions.getLast()).join();

        assertThat(cluster.log.listOffsets(name).join().getFirst().end()).isGreaterThan(2);
    }

    @Test
    void changesItsProducerIdWithoutATransactionInTheLastEpochs() {
        Node broker = session.getMetadata().getAnyBroker();
        for (int round = 0; round < 655; round++) {
            session.getClient()
                    .executeCalls(Stream.generate(() -> new BrokerCall(broker, buildInitRequest(60_000)))
                            .limit(50)
                            .toList());
        }
        LogWriter writer = cluster.log.openWriter(name).join();
        String[] values = IntStream.range(0, 30).mapToObj(Integer::toString).toArray(String[]::new);
        for (String value : values) {
            writer.commit(encodeForEach(value)).join();
        }
        assertValues(values);
        session.getMetadata().loadLeaders(partitions);
        assertThat(new FetchClient(session)
                        .fetchUncommitted(partitions.getFirst(), 0, 1 << 20)
                        .batches())
                .map(batch -> (int) batch.producerEpoch())
                .contains(32_760, 0)
                .allMatch(epoch -> epoch < Short.MAX_VALUE - 2);
    }

    @Test
    void namesADeletedTopic() {
        LogWriter writer = cluster.log.openWriter(name).join();
        writer.commit(encodeForEach("first")).join();
        cluster.log.deleteTopic(name).join();
        cluster.awaitMetadata();
        assertThatThrownBy(writer.commit(encodeForEach("second"))::join)
                .cause()
                .hasFieldOrPropertyWithValue("reason", Reason.DATA_MISSING)
                .hasFieldOrPropertyWithValue("topic", name);
    }

    private ProducerIdentity commitValue(String value) {
        writeValue(value);
        ProducerIdentity committed = coordinator.commitTransaction(producer);
        producer = coordinator.prepareNextTransaction(committed);
        return committed;
    }

    private LogPartition abortSplitBetweenTopics(boolean isResultCommitted) {
        LogPartition result = cluster.createPartition(resultTopic);
        writeKeyedRecords(result);
        markerCoordinatorAge = 1;
        assertThat(sendCommitMarker(
                        isResultCommitted ? result : partitions.getFirst(), producer.epoch() + transactionVersion - 1))
                .containsExactly(Errors.NONE);
        abortTransaction();
        List.of(partitions.getFirst(), result).forEach(cluster::readValues);
        return result;
    }

    private void writeKeyedRecords(LogPartition result) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, ByteSlice.ofUtf8("key"), ByteSlice.ofUtf8("second"));
        writeChunks(List.of(
                new RecordChunk(partitions.getFirst(), records.toSlice()), new RecordChunk(result, records.toSlice())));
    }

    private FencingResult fenceKeyedWriter(String transactionalId) {
        return cluster.log
                .fenceWriters(
                        List.of(transactionalId), List.of(name, resultTopic), (_, _) -> Optional.of(transactionalId))
                .join();
    }

    private static void expireRecords(LogPartition partition) throws Exception {
        cluster.readValues(partition);
        setConfiguration(ConfigResource.Type.TOPIC, partition.topic(), "retention.ms", "1");
        deleteAllRecords(partition);
    }

    private static void deleteAllRecords(LogPartition partition) {
        cluster.log
                .deleteRecords(
                        partition,
                        cluster.log
                                .listOffsets(partition.topic())
                                .join()
                                .getFirst()
                                .end())
                .join();
    }

    private void commitAndAwaitMarkers() {
        producer = coordinator.prepareNextTransaction(coordinator.commitTransaction(producer));
        cluster.log.awaitCommits(List.of(name)).join();
    }

    private static long countFetches(String topic) {
        return KafkaYammerMetrics.defaultRegistry().allMetrics().entrySet().stream()
                .filter(metric -> metric.getKey().getMBeanName().endsWith("TotalFetchRequestsPerSec,topic=" + topic))
                .mapToLong(metric -> ((Meter) metric.getValue()).count())
                .sum();
    }

    private void splitTransaction(LogPartition committedPartition) {
        writeChunks(encodeForEach("second"), encodeForEach("third"));
        assertThat(sendCommitMarker(committedPartition, producer.epoch() + transactionVersion - 1))
                .containsExactly(Errors.NONE);
    }

    private void writeValue(String value) {
        writeChunks(encodeForEach(value));
    }

    @SafeVarargs
    private void writeChunks(List<RecordChunk>... rounds) {
        coordinator.addPartitions(
                producer, rounds[0].stream().map(RecordChunk::partition).toList());
        BatchSender sender = new BatchSender(session, producer);
        for (List<RecordChunk> chunks : rounds) {
            sender.sendBatches(encoder.encodeChunks(chunks).getBatches());
        }
    }

    /** The coordinator omits the marker, because it does not know that the transaction includes {@code partition}. */
    private void writeWithoutMarker(LogPartition partition, String value) {
        new BatchSender(session, new ProducerIdentity(name, producer.id(), producer.epoch(), true))
                .sendBatches(encoder.encodeChunks(List.of(encodeValues(partition, List.of(value))))
                        .getBatches());
    }

    private void abortTransaction() {
        assertThat(tryAbortTransaction()).isTrue();
    }

    /** Leaves the coordinator in the same state as a transaction timeout does. */
    private boolean tryAbortTransaction() {
        InitProducerIdRequest.Builder request = buildInitRequest(60_000);
        request.data.setProducerId(producer.id()).setProducerEpoch(Short.MAX_VALUE);
        return session.callAnyBroker(request, InitProducerIdResponse.class).error() == Errors.CONCURRENT_TRANSACTIONS;
    }

    private Set<Errors> sendCommitMarker(LogPartition partition, int epoch) {
        int coordinatorEpoch = session.getMetadata()
                .getLeader(session.getMetadata()
                        .loadPartitions("__transaction_state")
                        .getFirst())
                .epoch();
        var marker = new WriteTxnMarkersRequest.TxnMarkerEntry(
                producer.id(),
                (short) epoch,
                coordinatorEpoch - markerCoordinatorAge,
                TransactionResult.COMMIT,
                List.of(new TopicPartition(partition.topic(), partition.index())),
                transactionVersion);
        return session.callAnyBroker(new WriteTxnMarkersRequest.Builder(List.of(marker)), WriteTxnMarkersResponse.class)
                .errorCounts()
                .keySet();
    }

    private InitProducerIdRequest.Builder buildInitRequest(int timeoutMillis) {
        return new InitProducerIdRequest.Builder(
                new InitProducerIdRequestData().setTransactionalId(name).setTransactionTimeoutMs(timeoutMillis));
    }

    /** Leaves the coordinator in the same state as a fencer that fails before its last request. */
    private void markUnchecked() {
        session.runWithRetries(() -> session.callAnyBroker(buildInitRequest(59_998), InitProducerIdResponse.class)
                .error()
                .maybeThrow());
    }

    private void fenceWriter() {
        cluster.log.fenceWriters(List.of(name), List.of(name, "deleted")).join();
    }

    private List<RecordChunk> encodeForEach(String value) {
        return partitions.stream()
                .map(partition -> encodeValues(partition, List.of(value)))
                .toList();
    }

    private void assertValues(String... expected) {
        partitions.forEach(
                partition -> assertThat(cluster.readValues(partition)).containsExactly(expected));
    }

    /** Runs {@code interruption} after the broker has sent response {@code responseNumber} to the fencer. Returns the response count. */
    private int fenceWithInterruption(int responseNumber, Runnable interruption) {
        return fenceWithListener(number -> {
            if (number == responseNumber) {
                interruption.run();
            }
        });
    }

    private int fenceWithListener(IntConsumer responseNumberListener) {
        AtomicInteger responseCount = new AtomicInteger();
        MemoryPool memory = new SimpleMemoryPool(1 << 30, 1 << 24, false, null) {
            @Override
            public ByteBuffer tryAllocate(int byteCount) {
                responseNumberListener.accept(responseCount.incrementAndGet());
                return super.tryAllocate(byteCount);
            }
        };
        try (BrokerSession fencerSession = cluster.openSession(memory)) {
            new WriterFencer(fencerSession, List.of(name, resultTopic), WriterIdParser.NONE)
                    .fenceWriters(List.of(name));
        }
        return responseCount.get();
    }

    private void expireProducers() throws Exception {
        setConfiguration(ConfigResource.Type.BROKER, "", "producer.id.expiration.ms", "1");
        try (var admin = cluster.openAdmin()) {
            var described = List.of(new TopicPartition(name, 0), new TopicPartition(name, 1));
            while (admin.describeProducers(described).all().get().values().stream()
                    .anyMatch(state -> !state.activeProducers().isEmpty())) {
                Utils.sleep(20);
            }
        } finally {
            setConfiguration(ConfigResource.Type.BROKER, "", "producer.id.expiration.ms", "86400000");
        }
    }

    private static void setConfiguration(ConfigResource.Type type, String resourceName, String key, String value)
            throws Exception {
        try (var admin = cluster.openAdmin()) {
            var change = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(type, resourceName), List.of(change)))
                    .all()
                    .get();
        }
        cluster.awaitMetadata();
    }
}
