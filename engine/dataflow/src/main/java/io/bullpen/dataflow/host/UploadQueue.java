package io.bullpen.dataflow.host;

import io.bullpen.environment.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The thread on which several shards upload. They take turns with their page files, because all shards checkpoint at the same
 * time, and a commit of results would otherwise queue behind a file of each, on the network and in the brokers.
 */
public final class UploadQueue {
    /** Bounds the wait for an upload that is stalled, or whose shard has stopped. */
    private static final int MAX_TURN_MILLIS = 1000;

    private final Scheduler thread;
    private CompletableFuture<Void> lastTurnEnd = CompletableFuture.allOf();

    public UploadQueue(Scheduler thread) {
        this.thread = thread;
    }

    public Scheduler getThread() {
        return thread;
    }

    /** Starts {@code upload} in {@code scope} once the earlier ones have ended. It is called on the thread of the queue. */
    public <T> CompletableFuture<T> runInTurn(Scheduler scope, Supplier<CompletableFuture<T>> upload) {
        CompletableFuture<Void> turnEnd = new CompletableFuture<>();
        CompletableFuture<Void> turn =
                lastTurnEnd.thenRun(() -> thread.schedule(MAX_TURN_MILLIS, () -> turnEnd.complete(null)));
        lastTurnEnd = turnEnd;
        return turn.thenComposeAsync(_ -> upload.get(), scope).whenComplete((_, _) -> turnEnd.complete(null));
    }
}
