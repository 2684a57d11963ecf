package io.bullpen.lifecycle.transaction;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements one at a time, in the order of their submission, except that later ones overtake a slow one. That is safe
 * because {@link ChangeContext} restarts a statement whose catalog has changed, and because statements with a name in
 * common, which may create and delete the same topics, never overlap. Any thread may call it.
 */
public final class StatementQueue {
    private static final ExponentialBackoff SLOW_ATTEMPT_TIMEOUT = new ExponentialBackoff(3000, 5);

    private final Executor executor;
    private final LongFunction<Executor> delayedExecutors;

    // Guarded by this, as are the fields of the entries.
    private final List<Entry<?>> entries = new ArrayList<>();

    /** The slow attempts that had to restart since the queue was empty. Each doubles the time after which one is slow. */
    private int conflictCount;

    /** {@code delayedExecutors} returns an executor whose tasks run after the given number of milliseconds. */
    public StatementQueue(Executor executor, LongFunction<Executor> delayedExecutors) {
        this.executor = executor;
        this.delayedExecutors = delayedExecutors;
    }

    /**
     * Runs {@code attempt} until it ends without a {@link CatalogChangedException}. Canceling the returned future succeeds
     * only if the statement has recorded no change, and it then records none.
     *
     * @param names the objects and topics that the statement creates, changes or drops
     */
    public synchronized <T> CompletableFuture<T> submitStatement(
            Set<String> names, Function<Entry<?>, CompletableFuture<T>> attempt) {
        Entry<T> entry = new Entry<>(names, attempt);
        entries.add(entry);
        startNext();
        return entry.result;
    }

    private void startNext() {
        if (entries.isEmpty()) {
            conflictCount = 0;
        }
        if (entries.stream().anyMatch(entry -> entry.state == State.RUNNING)) {
            return;
        }
        Set<String> lockedNames = new HashSet<>();
        for (Entry<?> entry : entries) {
            if (entry.state == State.WAITING && Collections.disjoint(lockedNames, entry.names)) {
                entry.startAttempt();
                return;
            }
            lockedNames.addAll(entry.names);
        }
    }

    private enum State {
        WAITING,
        RUNNING,
        SLOW
    }

    /** One statement in the queue. */
    public final class Entry<T> {
        private final Set<String> names;
        private final Function<Entry<?>, CompletableFuture<T>> attempt;
        private final CompletableFuture<T> result = new CompletableFuture<>() {
            @Override
            public boolean cancel(boolean mayInterruptIfRunning) {
                return tryCancel() && super.cancel(mayInterruptIfRunning);
            }
        };
        private State state = State.WAITING;
        private int timerCount;
        private int pendingWriteCount;
        private boolean committed;
        private boolean canceled;

        private Entry(Set<String> names, Function<Entry<?>, CompletableFuture<T>> attempt) {
            this.names = names;
            this.attempt = attempt;
        }

        /** Changes a topic or a registry, unless the statement is canceled. Its names stay locked until {@code write} completes. */
        public <R> CompletableFuture<R> runWrite(Supplier<CompletableFuture<R>> write) {
            synchronized (StatementQueue.this) {
                recordProgress();
                pendingWriteCount++;
            }
            return CompletableFuture.allOf().thenCompose(_ -> write.get()).whenComplete((_, _) -> {
                synchronized (StatementQueue.this) {
                    pendingWriteCount--;
                    removeIfCanceled();
                }
            });
        }

        boolean hasName(String name) {
            return names.contains(name);
        }

        /** Throws if the statement is canceled, and otherwise prevents its cancellation. */
        void beginCommit() {
            synchronized (StatementQueue.this) {
                recordProgress();
                committed = true;
            }
        }

        void checkNotCanceled() {
            synchronized (StatementQueue.this) {
                if (canceled) {
                    throw new QueryException(SqlState.QUERY_CANCELED, "the statement was canceled");
                }
            }
        }

        private void recordProgress() {
            checkNotCanceled();
            restartTimer();
        }

        private void startAttempt() {
            state = State.RUNNING;
            restartTimer();
            executor.execute(() -> {
                var _ = CompletableFuture.allOf()
                        .thenCompose(_ -> attempt.apply(this))
                        .whenComplete(this::finishAttempt);
            });
        }

        private void restartTimer() {
            int timerNumber = ++timerCount;
            delayedExecutors
                    .apply(SLOW_ATTEMPT_TIMEOUT.computeMillis(conflictCount))
                    .execute(() -> {
                        synchronized (StatementQueue.this) {
                            if (timerNumber == timerCount) {
                                markSlow();
                            }
                        }
                    });
        }

        private void markSlow() {
            if (state == State.RUNNING) {
                state = State.SLOW;
                startNext();
            }
        }

        private void finishAttempt(T value, @Nullable Throwable failure) {
            boolean restarts = failure != null && Scope.unwrapFailure(failure) instanceof CatalogChangedException;
            synchronized (StatementQueue.this) {
                if (restarts) {
                    conflictCount += state == State.SLOW ? 1 : 0;
                    state = State.WAITING;
                } else {
                    entries.remove(this);
                }
                startNext();
            }
            if (failure == null) {
                result.complete(value);
            } else if (!restarts) {
                result.completeExceptionally(failure);
            }
        }

        private boolean tryCancel() {
            synchronized (StatementQueue.this) {
                canceled = !committed;
                markSlow();
                removeIfCanceled();
                return canceled;
            }
        }

        private void removeIfCanceled() {
            if (canceled && pendingWriteCount == 0) {
                entries.remove(this);
                startNext();
            }
        }
    }
}
