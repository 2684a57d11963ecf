package io.bullpen.broker.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;

/**
 * Syncs the appends to all partitions in groups: those that arrive during one sync share the next. Any thread may call
 * it. An I/O error takes the log directory offline, which ends the broker, and no later sync or deletion runs.
 */
final class WriteAheadLog implements AutoCloseable {
    /** A checkpoint costs one sync per active partition, so a larger file needs fewer of them, and replays for longer. */
    private static final long MAX_FILE_BYTES = 512L << 20;

    /** An append blocks while this much waits for the disk. */
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    private static final long CHECKPOINT_PAUSE_NANOS = 50_000_000;

    private final Path directory;
    private final LogDirFailureChannel failureChannel;
    private final Consumer<Set<TopicPartition>> syncListener;
    private final BlockingQueue<Append> queue = new LinkedBlockingQueue<>();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BYTES, /* fair= */ true);
    private final AtomicInteger checkpointWaiterCount = new AtomicInteger();
    private final ExecutorService writer = createExecutor("wal-writer");
    private final ExecutorService checkpointer = createExecutor("wal-checkpoint");

    /** Runs the listener, which takes locks that a thread may hold while it waits for the writer. */
    private final ExecutorService publisher = createExecutor("wal-publisher");

    // The writer's thread owns these two fields.
    private WalFile file;
    private CompletableFuture<Void> lastCheckpoint = CompletableFuture.allOf();

    private interface IoAction {
        void run() throws IOException;
    }

    /** Calls {@code syncListener} with the partitions whose synced end has advanced. */
    WriteAheadLog(Path directory, LogDirFailureChannel failureChannel, Consumer<Set<TopicPartition>> syncListener)
            throws IOException {
        this.directory = directory;
        this.failureChannel = failureChannel;
        this.syncListener = syncListener;
        file = new WalFile(directory, 0);
    }

    void submitAppend(Append append) {
        queueCapacity.acquireUninterruptibly(countPermits(append));
        queue.add(append);
        var _ = submitAction(writer, this::writeQueuedAppends);
    }

    /** Returns when all earlier appends are durable. */
    void awaitSync() {
        submitAction(writer, this::writeQueuedAppends).join();
    }

    /** Returns when no write-ahead file contains an earlier append. */
    void awaitCheckpoint() {
        checkpointWaiterCount.incrementAndGet();
        submitAction(writer, this::startCheckpoint).join();
        submitAction(checkpointer, () -> {}).join();
        checkpointWaiterCount.decrementAndGet();
    }

    @Override
    public void close() {
        try (checkpointer;
                publisher;
                writer) {
            awaitCheckpoint();
        }
    }

    private void writeQueuedAppends() throws IOException {
        if (queue.isEmpty()) {
            return;
        }
        List<Append> group = drainQueue();
        file.writeAndSync(group);
        group.forEach(append -> append.log().setSyncedEnd(append.end()));
        Set<TopicPartition> partitions =
                group.stream().map(append -> append.log().topicPartition()).collect(Collectors.toSet());
        publisher.execute(() -> syncListener.accept(partitions));
        if (file.getByteCount() >= MAX_FILE_BYTES) {
            startCheckpoint();
        }
    }

    /** Waits for the previous checkpoint, so that at most two files exist. */
    private void startCheckpoint() throws IOException {
        lastCheckpoint.join();
        WalFile previous = file;
        WalFile successor = previous.createSuccessor();
        file = successor;
        lastCheckpoint = submitAction(checkpointer, () -> {
            previous.syncSegments(progress -> paceCheckpoint(progress, successor));
            // Kafka closes the segments of a failed directory, which then look deleted.
            checkDirectoryOnline();
            previous.deleteFile();
        });
    }

    /** Spreads a checkpoint over most of the time in which {@code successor} fills, so that it does not saturate the disk. */
    private void paceCheckpoint(double progress, WalFile successor) {
        if (checkpointWaiterCount.get() == 0 && successor.getByteCount() < progress * MAX_FILE_BYTES * 3 / 4) {
            LockSupport.parkNanos(CHECKPOINT_PAUSE_NANOS);
        }
    }

    private CompletableFuture<Void> submitAction(ExecutorService executor, IoAction action) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        checkDirectoryOnline();
                        action.run();
                    } catch (IOException e) {
                        onFailure(e);
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }

    private void checkDirectoryOnline() throws IOException {
        if (failureChannel.hasOfflineLogDir(directory.toString())) {
            throw new IOException("log directory " + directory + " is offline");
        }
    }

    /** Releases the blocked appends, because Kafka needs their locks to stop. */
    private void onFailure(IOException failure) {
        failureChannel.maybeAddOfflineLogDir(
                directory.toString(), "cannot write the write-ahead log in " + directory, failure);
        var _ = drainQueue();
    }

    private List<Append> drainQueue() {
        List<Append> appends = new ArrayList<>();
        queue.drainTo(appends);
        queueCapacity.release(
                appends.stream().mapToInt(WriteAheadLog::countPermits).sum());
        return appends;
    }

    private static int countPermits(Append append) {
        return Math.min(append.entry().length, MAX_QUEUED_BYTES);
    }

    private static ExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }
}
