package io.bullpen.kafka.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * The connections and metadata of one reader or writer, and the thread that runs its operations in order. The thread is
 * virtual, so operations are sequential code and a process still needs only one I/O thread per core.
 */
public final class BrokerSession implements AutoCloseable {
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("kafka-client").factory());
    private final BrokerClient client;
    private final MetadataCache metadata;
    private final RetryPolicy retryPolicy;
    private final Consumer<BrokerSession> closeListener;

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

    public MetadataCache getMetadata() {
        return metadata;
    }

    public <R extends AbstractResponse> R callAnyBroker(AbstractRequest.Builder<?> request, Class<R> responseType) {
        return client.executeCall(metadata.getAnyBroker(), request, responseType);
    }

    /** Applies the {@link RetryPolicy}, with new metadata for each retry. */
    public <T> T callWithRetries(Supplier<T> attempt) {
        client.resetTimeout();
        return retryPolicy.callWithRetries(() -> {
            try {
                return attempt.get();
            } catch (RetriableException e) {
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
