package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerHealth;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.RetryPolicy;
import io.bullpen.kafka.producer.TransactionCoordinatorClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Broker 0 is a transaction coordinator that is cut off and still names itself, while the others name broker 1. */
class DeposedCoordinatorTest {
    private final List<FakeBroker> brokers = new ArrayList<>();
    private final List<BrokerSession> sessions = new ArrayList<>();
    private volatile boolean deposed;

    DeposedCoordinatorTest() throws IOException {
        for (int brokerId : List.of(0, 1, 2)) {
            brokers.add(new FakeBroker(request -> buildResponse(request, brokerId)));
        }
    }

    @AfterEach
    void closeAll() throws IOException {
        sessions.forEach(BrokerSession::close);
        for (FakeBroker broker : brokers) {
            broker.close();
        }
    }

    @Test
    void commitsAtTheSuccessorOfACoordinatorThatStaysBusy() {
        // Each writer sends its lookups to a random broker.
        var writers = Stream.generate(this::openWriter).limit(15).toList();
        assertThat(commitTransactions(writers)).containsOnly(0L);

        deposed = true;

        assertThat(commitTransactions(writers)).containsOnly(1L);
    }

    /** Returns the ID of the broker that accepted each commit. */
    private static List<Long> commitTransactions(List<Supplier<CompletableFuture<ProducerIdentity>>> writers) {
        var commits = writers.stream().map(Supplier::get).toList();
        return commits.stream().map(commit -> commit.join().id()).toList();
    }

    private Supplier<CompletableFuture<ProducerIdentity>> openWriter() {
        var configuration = new AdminClientConfig(Map.of(
                AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
                brokers.stream().map(broker -> "127.0.0.1:" + broker.getPort()).toList()));
        var session = new BrokerSession(
                configuration, RetryPolicy.DEFAULT, new BrokerHealth(configuration), MemoryPool.NONE, _ -> {});
        sessions.add(session);
        var client = new TransactionCoordinatorClient(session, "writer");
        return () -> session.submitOperation(
                "commit", () -> client.commitTransaction(new ProducerIdentity("writer", 7, (short) 1, false)));
    }

    private ApiMessage buildResponse(ApiKeys request, int brokerId) {
        int coordinatorId = deposed && brokerId != 0 ? 1 : 0;
        return switch (request) {
            case FIND_COORDINATOR ->
                new FindCoordinatorResponseData()
                        .setCoordinators(List.of(new FindCoordinatorResponseData.Coordinator()
                                .setKey("writer")
                                .setNodeId(coordinatorId)
                                .setHost("127.0.0.1")
                                .setPort(brokers.get(coordinatorId).getPort())));
            case END_TXN ->
                new EndTxnResponseData()
                        .setProducerId(brokerId)
                        .setErrorCode((deposed && brokerId == 0 ? Errors.CONCURRENT_TRANSACTIONS : Errors.NONE).code());
            default -> throw new IllegalArgumentException("unexpected request " + request);
        };
    }
}
