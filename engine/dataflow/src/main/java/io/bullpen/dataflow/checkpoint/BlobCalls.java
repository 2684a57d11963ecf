package io.bullpen.dataflow.checkpoint;

import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs calls of a blob store in the background, and repeats each that fails with an {@link IOException} until the scope closes. */
public record BlobCalls(BlobStore store, Scope scope) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobCalls.class);
    private static final int MIN_RETRY_MILLIS = 100;
    private static final int MAX_RETRY_MILLIS = 5000;

    /** Uses the store on the calling thread. */
    @FunctionalInterface
    public interface Call<T> {
        T run(BlobStore store) throws IOException;
    }

    /** {@code action} describes the call in a warning. The result completes in the scope. */
    public <T> CompletableFuture<T> startCall(String action, Call<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attemptCall(action, call, MIN_RETRY_MILLIS, result);
        return result;
    }

    public CompletableFuture<?> deleteBlobs(List<String> keys) {
        return keys.isEmpty()
                ? CompletableFuture.allOf()
                : startCall("delete old state files", blobs -> {
                    blobs.deleteBlobs(keys);
                    return keys;
                });
    }

    private <T> void attemptCall(String action, Call<T> call, int retryMillis, CompletableFuture<T> result) {
        store.getExecutor().execute(() -> {
            try {
                T value = call.run(store);
                scope.execute(() -> result.complete(value));
            } catch (IOException failure) {
                LOGGER.warn("Cannot {} at {} yet: {}", action, store.getUrl(), failure.toString());
                scope.schedule(
                        retryMillis,
                        () -> attemptCall(action, call, Math.min(2 * retryMillis, MAX_RETRY_MILLIS), result));
            } catch (RuntimeException | OutOfMemoryError failure) {
                scope.execute(() -> result.completeExceptionally(failure));
            }
        });
    }

    /** Runs {@code call} once on the calling thread. */
    <T> T runBlocking(String action, Call<T> call) {
        try {
            return call.run(store);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot %s at %s: %s".formatted(action, store.getUrl(), failure), failure);
        }
    }
}
