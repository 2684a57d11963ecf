package io.bullpen.dataflow.task;

import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs some shards in one generation, and then keeps them until a task of the next one has taken those that it resumes. */
public abstract sealed class ShardHolder permits Task, ShardFollower {
    final Scope scope;
    final Scheduler thread;
    final TaskShards shards;

    private final CompletableFuture<SuspensionReport> suspension = new CompletableFuture<>();
    private volatile boolean released;

    ShardHolder(Scheduler thread, TaskShards shards, Consumer<Throwable> failureHandler) {
        this.thread = thread;
        this.shards = shards;
        scope = new Scope(thread, failureHandler);
        scope.addCloseAction(() -> {
            if (!released) {
                var _ = shards.suspendShards().thenAccept(suspension::complete);
            }
        });
    }

    /** Returns the number of the generation, which that of a replica or a follower is not. */
    public final int getGenerationNumber() {
        return shards.getGenerationNumber();
    }

    /** Stops, and keeps the shards for a successor. */
    public final void suspend() {
        scope.execute(scope::close);
    }

    /** Returns what it offers to a successor, once it has been suspended or has failed. */
    public final CompletableFuture<SuspensionReport> getSuspension() {
        return suspension;
    }

    /** Stops, and frees the shards that no successor has taken. */
    public final void stop() {
        released = true;
        thread.execute(() -> {
            scope.close();
            shards.closeShards();
        });
    }

    /** Returns true once {@link #stop} has been called. */
    public final boolean isReleased() {
        return released;
    }
}
