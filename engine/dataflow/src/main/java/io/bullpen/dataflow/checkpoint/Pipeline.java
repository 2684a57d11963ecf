package io.bullpen.dataflow.checkpoint;

import io.bullpen.environment.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Transfers a sequence with a bounded number of transfers in flight, and consumes their results in order, in one scope. */
final class Pipeline<T, R> {
    private final Scope scope;
    private final Iterator<T> inputs;
    private final int maxTransferCount;
    private final Function<T, CompletableFuture<R>> transfer;
    private final Consumer<R> consumer;
    private final Queue<CompletableFuture<R>> transfers = new ArrayDeque<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    private Pipeline(
            Scope scope,
            Iterator<T> inputs,
            int maxTransferCount,
            Function<T, CompletableFuture<R>> transfer,
            Consumer<R> consumer) {
        this.scope = scope;
        this.inputs = inputs;
        this.maxTransferCount = maxTransferCount;
        this.transfer = transfer;
        this.consumer = consumer;
    }

    static <T, R> CompletableFuture<Void> transferAll(
            Scope scope,
            List<T> inputs,
            int maxTransferCount,
            Function<T, CompletableFuture<R>> transfer,
            Consumer<R> consumer) {
        if (inputs.isEmpty()) {
            return CompletableFuture.allOf();
        }
        Pipeline<T, R> pipeline = new Pipeline<>(scope, inputs.iterator(), maxTransferCount, transfer, consumer);
        pipeline.runAfter(CompletableFuture.allOf(), _ -> {});
        return pipeline.result;
    }

    static <T, R> CompletableFuture<List<R>> mapAll(
            Scope scope, List<T> inputs, int maxTransferCount, Function<T, CompletableFuture<R>> transfer) {
        List<R> results = new ArrayList<>();
        return transferAll(scope, inputs, maxTransferCount, transfer, results::add)
                .thenApply(_ -> results);
    }

    private <V> void runAfter(CompletableFuture<V> previous, Consumer<V> action) {
        var _ = previous.thenAcceptAsync(action.andThen(_ -> startTransfers()), scope)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private void startTransfers() {
        while (transfers.size() < maxTransferCount && inputs.hasNext()) {
            transfers.add(transfer.apply(inputs.next()));
        }
        if (transfers.isEmpty()) {
            result.complete(null);
        } else {
            runAfter(transfers.remove(), consumer);
        }
    }
}
