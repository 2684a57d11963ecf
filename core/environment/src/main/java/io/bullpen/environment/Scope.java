package io.bullpen.environment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The lifetime of one component on a scheduler, such as a task or a leader's term. Actions submitted through a scope
 * stop running once it is closed, and the first failure closes it. So a component has one failure path, and its
 * callbacks need not test whether it is still alive.
 */
public final class Scope extends DelegatingScheduler implements AutoCloseable {
    private final Consumer<Throwable> failureHandler;
    private final List<Runnable> closeActions = new ArrayList<>();
    private final List<CompletableFuture<?>> cancelableFutures = new ArrayList<>();
    private boolean closed;

    public Scope(Scheduler parent, Consumer<Throwable> failureHandler) {
        super(parent);
        this.failureHandler = failureHandler;
    }

    /** Returns the exception with which a stage of a future failed. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    @Override
    public void execute(Runnable action) {
        parent.execute(() -> runAction(action));
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        parent.schedule(delayMillis, () -> runAction(action));
    }

    /** Runs {@code action} every {@code periodMillis} until the scope closes. */
    public void schedulePeriodically(long periodMillis, Runnable action) {
        schedule(periodMillis, () -> {
            action.run();
            schedulePeriodically(periodMillis, action);
        });
    }

    /** Starts {@code attempt} after {@code delayMillis}, and again that long after each success or failure. */
    public void repeatWithDelay(long delayMillis, Supplier<CompletableFuture<?>> attempt) {
        repeatWithDelay(() -> delayMillis, attempt);
    }

    public void repeatWithDelay(LongSupplier delayMillis, Supplier<CompletableFuture<?>> attempt) {
        Runnable repeat = () -> repeatWithDelay(delayMillis, attempt);
        schedule(delayMillis.getAsLong(), () -> whenDone(attempt.get(), _ -> repeat.run(), _ -> repeat.run()));
    }

    /** Starts {@code attempt} periodically for each of {@code keys} whose last attempt has ended, so no key waits for another. */
    public <K> void repeatForEach(
            LongSupplier periodMillis, Supplier<Collection<K>> keys, Function<K, CompletableFuture<?>> attempt) {
        Map<K, CompletableFuture<?>> attemptsByKey = new HashMap<>();
        repeatWithDelay(periodMillis, () -> {
            attemptsByKey.values().removeIf(CompletableFuture::isDone);
            for (K key : keys.get()) {
                var _ = attemptsByKey.computeIfAbsent(key, attempt);
            }
            return CompletableFuture.allOf();
        });
    }

    /** Passes the result of {@code future} to {@code action} in this scope, or fails the scope. */
    public <T> void whenDone(CompletableFuture<T> future, Consumer<T> action) {
        whenDone(future, action, this::fail);
    }

    /** Passes the result of {@code future} to {@code action}, or its failure to {@code recovery}, in this scope. */
    public <T> void whenDone(CompletableFuture<T> future, Consumer<T> action, Consumer<Throwable> recovery) {
        var _ = future.whenComplete((result, failure) -> execute(() -> {
            if (failure == null) {
                action.accept(result);
            } else {
                recovery.accept(unwrapFailure(failure));
            }
        }));
    }

    /** Ties a resource to this scope, so that it is released even if it arrives after the scope has closed. */
    public <T> CompletableFuture<T> adoptResource(CompletableFuture<T> future, Consumer<T> release) {
        return future.thenApplyAsync(
                resource -> {
                    addCloseAction(() -> release.accept(resource));
                    return resource;
                },
                parent);
    }

    /** Returns {@code future}, which is canceled when the scope closes, or now if it has. Requires the scheduler's thread. */
    public <T> CompletableFuture<T> cancelOnClose(CompletableFuture<T> future) {
        if (closed) {
            future.cancel(false);
        } else {
            cancelableFutures.removeIf(CompletableFuture::isDone);
            cancelableFutures.add(future);
        }
        return future;
    }

    /** Runs {@code action} when the scope closes, or now if it has. Requires the scheduler's thread. */
    public void addCloseAction(Runnable action) {
        if (closed) {
            action.run();
        } else {
            closeActions.add(action);
        }
    }

    /** Closes the scope and reports {@code failure}, unless it is closed. Requires the scheduler's thread. */
    public void fail(Throwable failure) {
        if (!closed) {
            close();
            failureHandler.accept(failure);
        }
    }

    /** Requires the scheduler's thread. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            closeActions.reversed().forEach(Runnable::run);
            closeActions.clear();
            cancelableFutures.forEach(future -> future.cancel(false));
        }
    }

    private void runAction(Runnable action) {
        if (closed) {
            return;
        }
        try {
            action.run();
        } catch (RuntimeException | OutOfMemoryError failure) {
            fail(failure);
        }
    }
}
