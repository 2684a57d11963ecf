package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the state files of one task over one connection, because all tasks of a cluster connect at the same time. */
final class CheckpointReader {

    /** Is small, because a short delta keeps its whole page after the snapshots around it have been superseded. */
    private static final int PAGE_BYTES = 32 << 10;

    /** A fetch takes at most this fraction of a thread's share of the memory. */
    private static final int FETCH_DIVISOR = 32;

    private final Scope scope;
    private final PageStore pages;
    private final LogReader reader;
    private final String topic;

    private CheckpointReader(Scope scope, PageStore pages, LogReader reader, String topic) {
        this.scope = scope;
        this.pages = pages;
        this.reader = reader;
        this.topic = topic;
    }

    /** Returns the contents of the files that {@code task} wrote to {@code topic} for {@code checkpoint}, and adds them to {@code taskStates}. */
    static CompletableFuture<StoredState> readTaskState(
            LogService log,
            Scope scope,
            PageStore pages,
            String topic,
            Checkpoint checkpoint,
            int task,
            List<StoredState> taskStates) {
        return runWithReader(
                log,
                scope,
                pages,
                topic,
                files -> files.listFiles(checkpoint, task).thenCompose(listed -> files.readFiles(listed, taskStates)));
    }

    /** Runs {@code action} with a reader of {@code topic}, and closes that when the action or the scope ends. */
    static <T> CompletableFuture<T> runWithReader(
            LogService log,
            Scope scope,
            PageStore pages,
            String topic,
            Function<CheckpointReader, CompletableFuture<T>> action) {
        LogReader reader = log.openReader();
        // The scope outlives the reader, and must not keep its buffers.
        List<LogReader> openReaders = new CopyOnWriteArrayList<>(List.of(reader));
        scope.addCloseAction(() -> openReaders.forEach(LogReader::close));
        return action.apply(new CheckpointReader(scope, pages, reader, topic)).whenComplete((_, _) -> {
            openReaders.clear();
            reader.close();
        });
    }

    CompletableFuture<List<Checkpoint.StateFile>> listFiles(Checkpoint checkpoint, int task) {
        int firstTask = checkpoint.taskStates().size();
        if (task < firstTask) {
            return CompletableFuture.completedFuture(checkpoint.taskStates().get(task));
        }
        for (Checkpoint.IndexFile index : checkpoint.indexFiles()) {
            int entry = task - firstTask;
            if (entry < index.taskCount()) {
                ByteWriter contents = new ByteWriter();
                return readFile(index.file(), part -> contents.writeBytes(part.array(), part.offset(), part.length()))
                        .thenApply(_ -> StateIndex.decodeIndex(contents.toSlice())
                                .taskStates()
                                .get(entry));
            }
            firstTask += index.taskCount();
        }
        throw new IllegalArgumentException("the checkpoint has no task " + task);
    }

    private CompletableFuture<StoredState> readFiles(List<Checkpoint.StateFile> files, List<StoredState> taskStates) {
        StoredState contents = new StoredState();
        taskStates.add(contents);
        // Large files go straight to the disk, and leave the memory to the operators that restore them.
        boolean large =
                files.stream().mapToLong(Checkpoint.StateFile::byteCount).sum()
                        > pages.getReservation().getThreadShareBytes() / 2;
        Function<ByteSlice, Page> pageFactory = bytes ->
                StoredState.allocatePage(() -> large ? pages.addColdPage(bytes) : pages.addPage(bytes), taskStates);
        CompletableFuture<Void> previous = CompletableFuture.allOf();
        for (Checkpoint.StateFile file : files) {
            previous = previous.thenCompose(_ -> readFile(file, part -> addPages(part, pageFactory, contents)))
                    .thenRunAsync(contents::finishFile, scope);
        }
        return previous.thenApply(_ -> contents);
    }

    private static void addPages(ByteSlice part, Function<ByteSlice, Page> pageFactory, StoredState contents) {
        for (ByteReader source = new ByteReader(part); source.getRemaining() > 0; ) {
            byte[] bytes = source.readBytes(Math.min(PAGE_BYTES, source.getRemaining()))
                    .copyBytes();
            contents.addPage(pageFactory.apply(ByteSlice.of(bytes)));
        }
    }

    private CompletableFuture<Void> readFile(Checkpoint.StateFile file, Consumer<ByteSlice> partConsumer) {
        return readRange(file, file.offsets(), partConsumer).thenAccept(byteCount -> checkLength(file, byteCount));
    }

    /** Passes the parts of {@code file} within {@code offsets} to {@code partConsumer}, and returns their total length. */
    CompletableFuture<Long> readRange(
            Checkpoint.StateFile file, OffsetRange offsets, Consumer<ByteSlice> partConsumer) {
        AtomicLong byteCount = new AtomicLong();
        LogPartition partition = new LogPartition(topic, file.partition());
        Consumer<RecordCursor> visitor = record -> {
            ByteSlice key = record.getKey();
            if (key != null && key.decodeUtf8().equals(file.name())) {
                ByteWriter payload = new ByteWriter(Math.max(0, record.getValueLength()));
                StoredFormat.CHECKPOINT.decodeRecord(record, payload);
                byteCount.addAndGet(payload.getLength());
                partConsumer.accept(payload.toSlice());
            }
        };
        long fetchBytes = Math.min(file.byteCount(), pages.getReservation().getThreadShareBytes() / FETCH_DIVISOR);
        return PartitionScanner.scanRange(reader, scope, partition, offsets, fetchBytes, visitor)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        MissingData.translateFailure("the records of state file " + file.name(), failure)))
                .thenApply(_ -> byteCount.get());
    }

    void checkLength(Checkpoint.StateFile file, long byteCount) {
        if (byteCount != file.byteCount()) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "state file %s in %s has %d bytes, expected %d"
                            .formatted(
                                    file.name(),
                                    new LogPartition(topic, file.partition()),
                                    byteCount,
                                    file.byteCount()));
        }
    }
}
