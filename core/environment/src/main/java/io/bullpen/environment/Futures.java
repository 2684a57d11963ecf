package io.bullpen.environment;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** Returns the results of {@code futures}, in their order. */
    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
