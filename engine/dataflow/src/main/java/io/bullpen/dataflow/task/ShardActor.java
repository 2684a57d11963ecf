package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.checkpoint.PageFetchException;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.environment.ClosableQueue;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.environment.SerialScheduler;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.state.MemoryExhaustedException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Shard} as a sequence of work items on the worker's pool. The task's protocol thread calls it, and never waits
 * for the shard. The shard's first failure fails the task.
 */
final class ShardActor {
    private final ShardAssignment assignment;
    private final Scope scope;
    private final ClosableQueue fragmentQueue;
    private final PageStore pages;
    private final CheckpointStore store;

    // Only the actions of scope use the remaining fields.
    private List<StoredState> stateFiles = List.of();
    private @Nullable Shard shard;

    ShardActor(ShardAssignment assignment, TaskHost host, Scope taskScope, Scheduler timer, LogWriter stateWriter) {
        this.assignment = assignment;
        Scheduler items = new SerialScheduler(timer, host.getWorkQueue(assignment.id()));
        scope = new Scope(items, failure -> {
            Throwable attributed =
                    attributeExhaustion(failure instanceof PageFetchException fetch ? fetch.getFailure() : failure);
            taskScope.execute(() -> taskScope.fail(attributed));
        });
        fragmentQueue = new ClosableQueue(host.getWorkQueue(assignment.id()));
        scope.addCloseAction(() -> {
            var _ = fragmentQueue.close();
        });
        pages = host.openPageStore();
        store = new CheckpointStore(assignment, host, scope, pages, stateWriter);
        // The sink reads the shard's pages for as long as the task runs.
        taskScope.addCloseAction(() -> items.execute(() -> {
            scope.close();
            var _ = fragmentQueue.close().thenRunAsync(pages::close, items);
        }));
    }

    int getIndex() {
        return assignment.shard();
    }

    PageStore getPages() {
        return pages;
    }

    /** Reads this shard's part of the generation's checkpoint. */
    CompletableFuture<Void> readState() {
        CompletableFuture<Void> read = new CompletableFuture<>();
        scope.execute(() -> scope.whenDone(
                store.readOverlappingFiles(assignment.id().dataflowId(), assignment.getCheckpoint()), files -> {
                    stateFiles = files;
                    read.complete(null);
                }));
        return read;
    }

    /** Must follow {@link #readState}, and precede the other calls. */
    void start(TaskParts task, Catalog catalog) {
        scope.execute(() -> {
            shard = new Shard(assignment, task, scope, fragmentQueue, pages, store, catalog);
            shard.restoreState(stateFiles);
            stateFiles = List.of();
        });
    }

    void execute(Consumer<Shard> action) {
        scope.execute(() -> action.accept(Objects.requireNonNull(shard)));
    }

    /** The future completes on the shard's thread, or never if the shard has failed. */
    <T> CompletableFuture<T> submit(Function<Shard, T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(started -> result.complete(action.apply(started)));
        return result;
    }

    /** The last status can precede all of the state, because a replay rebuilds that quickly. */
    private Throwable attributeExhaustion(Throwable failure) {
        if (shard == null
                || !(failure instanceof MemoryExhaustedException exhaustion)
                || !exhaustion.getQueryIds().isEmpty()) {
            return failure;
        }
        try {
            return exhaustion.withQueryIds(shard.listLargestQueries());
        } catch (RuntimeException | OutOfMemoryError _) {
            // The exhaustion has interrupted an operator, and must be reported even if that cannot be measured.
            return failure;
        }
    }
}
