package io.bullpen.kafka.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * The connections and metadata of one reader or writer, and the thread that runs its operations in order. The thread is
 * virtual, so operations are sequential code and a process still needs only one I/O thread per core.
 */
public final class BrokerSession implements AutoCloseable {
    /** A coordinator sets this, because the lease would otherwise wait for the carriers behind thousands of SQL sessions. */
    private static final boolean USES_PLATFORM_THREADS = Boolean.getBoolean("bullpen.kafkaPlatformThreads");

    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            (USES_PLATFORM_THREADS ? Thread.ofPlatform().daemon() : Thread.ofVirtual())
                    .name("kafka-client")
                    .factory());
    private final BrokerClient client;
    private final MetadataCache metadata;
    private final RetryPolicy retryPolicy;
    private final Consumer<BrokerSession> closeListener;
    private long disconnectCount;

    public BrokerSession(
            AdminClientConfig configuration,
            RetryPolicy retryPolicy,
            BrokerHealth health,
            MemoryPool responseMemory,
            Consumer<BrokerSession> closeListener) {
        this.retryPolicy = retryPolicy;
        this.closeListener = closeListener;
        client = new BrokerClient(configuration, health, responseMemory);
        metadata = new MetadataCache(client, health, configuration.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG));
    }

    /** Queues {@code operation}, which may use the other methods. Its failure becomes a {@link LogException}. */
    public <T> CompletableFuture<T> submitOperation(String action, Supplier<T> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            executor.execute(() -> {
                try {
                    result.complete(operation.get());
                } catch (RuntimeException | Error e) {
                    result.completeExceptionally(LogErrors.translateFailure(action, e));
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(
                    LogErrors.translateFailure(action, new IllegalStateException("the client is closed", e)));
        }
        return result;
    }

    public BrokerClient getClient() {
        return client;
    }

    /** Returns the number of attempts that have failed because a broker did not answer. */
    public long getDisconnectCount() {
        return disconnectCount;
    }

    public MetadataCache getMetadata() {
        return metadata;
    }

    public <R extends AbstractResponse> R callAnyBroker(AbstractRequest.Builder<?> request, Class<R> responseType) {
        return client.executeCall(metadata.getAnyBroker(), request, responseType);
    }

    /** Any broker forwards such a request, except in a cluster with ZooKeeper, where one broker is the controller. */
    public <R extends AbstractResponse> R callController(AbstractRequest.Builder<?> request, Class<R> responseType) {
        R response = callAnyBroker(request, responseType);
        Node controller = response.errorCounts().containsKey(Errors.NOT_CONTROLLER)
                ? metadata.fetchMetadata(metadata.getAnyBroker(), List.of()).controller()
                : null;
        return controller == null ? response : client.executeCall(controller, request, responseType);
    }

    /** Sends each broker the request for its argument, all at once, and throws unless all of them answer. */
    public <A, R extends AbstractResponse> Map<Node, R> callEachBroker(
            Map<Node, A> arguments, Function<A, AbstractRequest.Builder<?>> requestFactory, Class<R> responseType) {
        List<BrokerCall> calls = new ArrayList<>();
        arguments.forEach((broker, argument) -> calls.add(new BrokerCall(broker, requestFactory.apply(argument))));
        client.executeCalls(calls);
        Map<Node, R> responses = new LinkedHashMap<>();
        calls.forEach(call -> responses.put(call.getBroker(), call.getResponse(responseType)));
        return responses;
    }

    /** Applies the {@link RetryPolicy}, with new metadata for each retry. */
    public <T> T callWithRetries(Supplier<T> attempt) {
        client.resetTimeout();
        return retryPolicy.callWithRetries(client.getThrottle()::getTotalMillis, () -> {
            try {
                return attempt.get();
            } catch (RetriableException e) {
                disconnectCount += e instanceof DisconnectException ? 1 : 0;
                if (!(e instanceof ConcurrentTransactionsException)) {
                    metadata.invalidateLeaders();
                }
                throw e;
            }
        });
    }

    public void runWithRetries(Runnable attempt) {
        var _ = callWithRetries(() -> {
            attempt.run();
            return true;
        });
    }

    /** Fails the incomplete operations, without blocking. */
    @Override
    public synchronized void close() {
        if (!executor.isShutdown()) {
            client.cancelCalls();
            executor.execute(client::close);
            executor.shutdown();
            closeListener.accept(this);
        }
    }
}
