package io.bullpen.dataflow.sink;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Passes what the readers of one shard commit to the sink of its task, on the task's thread. What is added between two flushes
 * arrives together, so a read position is never committed without the side outputs that precede it.
 */
public final class ShardSink implements ReaderSink {
    private final Executor shardThread;
    private final Executor taskThread;
    private final ReaderSink target;
    private final BooleanSupplier isTargetFull;
    private final Runnable flushListener;

    private List<Runnable> additions = new ArrayList<>();

    /** Any thread may call {@code isTargetFull}. {@code flushListener} runs on the task's thread after each flush. */
    public ShardSink(
            Executor shardThread,
            Executor taskThread,
            ReaderSink target,
            BooleanSupplier isTargetFull,
            Runnable flushListener) {
        this.flushListener = flushListener;
        this.shardThread = shardThread;
        this.taskThread = taskThread;
        this.target = target;
        this.isTargetFull = isTargetFull;
    }

    @Override
    public void addSideOutput(SourcePoint source, RecordChunk record) {
        additions.add(() -> target.addSideOutput(source, record));
    }

    @Override
    public void setReadPosition(int sourcePartition, ReadPosition readPosition) {
        additions.add(() -> target.setReadPosition(sourcePartition, readPosition));
    }

    @Override
    public CompletableFuture<Void> requireReadPositions() {
        CompletableFuture<Void> committed = new CompletableFuture<>();
        additions.add(() -> {
            var _ = target.requireReadPositions().thenRun(() -> shardThread.execute(() -> committed.complete(null)));
        });
        return committed;
    }

    @Override
    public void flush() {
        List<Runnable> flushed = additions;
        additions = new ArrayList<>();
        taskThread.execute(() -> {
            flushed.forEach(Runnable::run);
            target.flush();
            flushListener.run();
        });
    }

    @Override
    public boolean isFull() {
        return isTargetFull.getAsBoolean();
    }
}
