package io.bullpen.session.fanout;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers concurrent callers with one request, which starts after each of their calls. Any thread may call it. */
final class SharedRequest<T> {
    private final Supplier<CompletableFuture<T>> request;

    // Guarded by this.
    private @Nullable CompletableFuture<T> nextResponse;
    private boolean inFlight;

    SharedRequest(Supplier<CompletableFuture<T>> request) {
        this.request = request;
    }

    CompletableFuture<T> requestResponse() {
        CompletableFuture<T> response;
        synchronized (this) {
            response = Objects.requireNonNullElseGet(nextResponse, CompletableFuture::new);
            if (inFlight) {
                nextResponse = response;
                return response;
            }
            inFlight = true;
        }
        sendRequest(response);
        return response;
    }

    private void sendRequest(CompletableFuture<T> response) {
        var _ = CompletableFuture.allOf().thenCompose(_ -> request.get()).whenComplete((value, failure) -> {
            CompletableFuture<T> next;
            synchronized (this) {
                next = nextResponse;
                nextResponse = null;
                inFlight = next != null;
            }
            if (failure == null) {
                response.complete(value);
            } else {
                response.completeExceptionally(failure);
            }
            if (next != null) {
                sendRequest(next);
            }
        });
    }
}
