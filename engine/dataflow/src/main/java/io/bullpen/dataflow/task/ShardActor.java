package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.dataflow.checkpoint.PageFetchException;
import io.bullpen.dataflow.graph.GraphContext;
import io.bullpen.dataflow.graph.TaskLocation;
import io.bullpen.dataflow.graph.output.CommittedOutputs;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.step.SuspendedGraph;
import io.bullpen.environment.ClosableQueue;
import io.bullpen.environment.ReplaceableQueue;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.environment.SerialScheduler;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.state.MemoryExhaustedException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Shard}s of one range of key groups, one for each generation, as a sequence of work items on the worker's pool. It
 * keeps their pages and their operators in between. The task's protocol thread calls it, and never waits for the shard.
 */
final class ShardActor {
    private final int index;
    private final TaskHost host;
    private final ReplaceableQueue workQueue;
    private final Scheduler items;
    /** Outlasts the generations. After its first failure, the operators may be inconsistent. */
    private final Scope lifetime;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ClosableQueue fragmentQueue;
    private final PageStore pages;
    private final GraphContext context;

    private volatile IntPredicate isLocalShard = _ -> false;
    private volatile @Nullable Attachment attachment;

    // Only the actions of items use the remaining fields.
    private List<StoredState> stateFiles = List.of();
    private @Nullable Shard shard;
    private @Nullable SuspendedGraph suspension;

    /** What belongs to one generation. {@code receivedPages} holds the results of other shards that this one writes. */
    private record Attachment(
            ShardAssignment assignment, Scope scope, CheckpointStore store, PageStore receivedPages) {}

    ShardActor(ShardAssignment assignment, TaskHost host, Scheduler timer, GraphResources resources) {
        this.host = host;
        index = assignment.shard();
        workQueue = new ReplaceableQueue(host.getWorkQueue(assignment.id()));
        items = new SerialScheduler(timer, workQueue);
        lifetime = new Scope(
                items,
                cause -> failure.complete(
                        attributeExhaustion(cause instanceof PageFetchException fetch ? fetch.getFailure() : cause)));
        fragmentQueue = new ClosableQueue(workQueue);
        lifetime.addCloseAction(() -> {
            var _ = fragmentQueue.close();
            Optional.ofNullable(attachment).ifPresent(current -> current.scope().close());
        });
        pages = host.openPageStore();
        context = new GraphContext(
                new TaskLocation(index, assignment.getShardCount(), other -> isLocalShard.test(other)),
                pages,
                resources.exchanges(),
                WorkQueue.ofExecutor(lifetime),
                fragmentQueue,
                items::getElapsedNanos,
                resources.stoppedQueries(),
                resources.sampler(),
                new CommittedOutputs());
    }

    int getIndex() {
        return index;
    }

    /** Returns a store that the caller closes. */
    PageStore openInputPages() {
        return pages.openChild();
    }

    /** Returns a store whose pages are freed with the generation. */
    PageStore getPages() {
        return getAttachment().receivedPages();
    }

    /**
     * Enters a generation, whose predecessors are fenced. The shard's first failure fails {@code taskScope}. The future completes
     * when the shard has its state, which it reads from the checkpoint unless it has been suspended.
     */
    CompletableFuture<Void> attachToTask(ShardAssignment assignment, Scope taskScope, @Nullable LogWriter stateWriter) {
        workQueue.replaceParent(host.getWorkQueue(assignment.id()));
        taskScope.whenDone(failure, taskScope::fail);
        // A writer that is fenced, or a source that cannot be read, leaves the operators intact.
        var scope = new Scope(lifetime, cause -> {
            if (cause instanceof LogException) {
                taskScope.execute(() -> taskScope.fail(cause));
            } else {
                lifetime.fail(cause);
            }
        });
        CompletableFuture<Void> attached = new CompletableFuture<>();
        lifetime.execute(() -> {
            var store = new CheckpointStore(assignment, host, lifetime, pages, stateWriter);
            Attachment previous = attachment;
            attachment = new Attachment(assignment, scope, store, pages.openChild());
            if (previous == null) {
                scope.whenDone(
                        store.readOverlappingFiles(assignment.id().dataflowId(), assignment.getCheckpoint()), files -> {
                            stateFiles = files;
                            attached.complete(null);
                        });
            } else {
                previous.receivedPages().close();
                store.continueFrom(
                        previous.store(), Objects.requireNonNull(suspension).checkpointFiles());
                attached.complete(null);
            }
        });
        return attached;
    }

    /** Must follow {@link #attachToTask}, and precede {@link #execute}. */
    void start(TaskParts task, Catalog catalog) {
        Attachment current = getAttachment();
        current.scope().execute(() -> {
            isLocalShard = task.links()::isLocalShard;
            shard = new Shard(
                    current.assignment(), task, current.scope(), context, current.store(), catalog, suspension);
            suspension = null;
            shard.restoreState(stateFiles);
            stateFiles = List.of();
        });
    }

    void execute(Consumer<Shard> action) {
        getAttachment().scope().execute(() -> action.accept(Objects.requireNonNull(shard)));
    }

    /** The future completes on the shard's thread, or never if the shard has failed. */
    <T> CompletableFuture<T> submit(Function<Shard, T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(started -> result.complete(action.apply(started)));
        return result;
    }

    /** Leaves the generation of a task that has stopped. The result is empty if no other generation can resume the shard. */
    CompletableFuture<Optional<SuspensionReport.SuspendedShard>> suspend() {
        CompletableFuture<Optional<SuspensionReport.SuspendedShard>> report = new CompletableFuture<>();
        var _ = failure.thenRun(() -> report.complete(Optional.empty()));
        lifetime.execute(() -> {
            Optional.ofNullable(attachment).ifPresent(current -> current.scope().close());
            lifetime.whenDone(
                    shard == null
                            ? CompletableFuture.completedFuture(Optional.ofNullable(suspension))
                            : shard.suspend(lifetime),
                    suspended -> {
                        shard = null;
                        suspension = suspended.orElse(null);
                        report.complete(suspended.map(kept -> kept.describeShard(index)));
                    });
        });
        return report;
    }

    /** Frees the pages, which the sink reads for as long as the task runs. */
    void close() {
        items.execute(() -> {
            lifetime.close();
            shard = null;
            suspension = null;
            var _ = fragmentQueue.close().thenRunAsync(pages::close, items);
        });
    }

    private Attachment getAttachment() {
        return Objects.requireNonNull(attachment);
    }

    /** The last status can precede all of the state, because a replay rebuilds that quickly. */
    private Throwable attributeExhaustion(Throwable cause) {
        if (shard == null
                || !(cause instanceof MemoryExhaustedException exhaustion)
                || !exhaustion.getQueryIds().isEmpty()) {
            return cause;
        }
        try {
            return exhaustion.withQueryIds(shard.listLargestQueries());
        } catch (RuntimeException | OutOfMemoryError _) {
            // The exhaustion has interrupted an operator, and must be reported even if that cannot be measured.
            return cause;
        }
    }
}
