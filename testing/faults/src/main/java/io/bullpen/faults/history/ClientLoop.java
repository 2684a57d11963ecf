package io.bullpen.faults.history;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Repeats an action on its own thread. Closing it waits for the thread, and throws the failure that ended it early. */
final class ClientLoop implements AutoCloseable {
    private final CompletableFuture<Void> completion;
    private volatile boolean closed;

    ClientLoop(String name, Duration interval, Runnable action) {
        completion = CompletableFuture.runAsync(
                () -> {
                    while (!closed) {
                        action.run();
                        java.util.concurrent.locks.LockSupport.parkNanos(interval.toNanos());
                    }
                },
                Thread.ofPlatform().daemon().name(name)::start);
    }

    @Override
    public void close() {
        closed = true;
        completion.join();
    }
}
