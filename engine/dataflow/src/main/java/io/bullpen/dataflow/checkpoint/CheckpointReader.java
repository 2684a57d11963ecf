package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads the files of one owner. It uses one connection to the log, because all tasks of a cluster connect at the same time. */
public final class CheckpointReader {
    private final CheckpointStorage storage;
    private final Scope scope;
    private final LogReader reader;
    private final String topic;
    private final long maxFetchBytes;

    /** {@code maxFetchBytes} bounds the bytes in flight. Blocking reads work after {@code reader} is closed. */
    public CheckpointReader(CheckpointStorage storage, Scope scope, LogReader reader, int ownerId, long maxFetchBytes) {
        this.storage = storage;
        this.scope = scope;
        this.reader = reader;
        this.maxFetchBytes = maxFetchBytes;
        topic = storage.namespace().getCheckpointTopic(ownerId);
    }

    /** Runs {@code action} with a new reader, and closes its connection when the action or the scope ends. */
    static <T> CompletableFuture<T> runWithReader(
            CheckpointStorage storage,
            Scope scope,
            int ownerId,
            long maxFetchBytes,
            Function<CheckpointReader, CompletableFuture<T>> action) {
        LogReader reader = storage.log().openReader();
        // The scope outlives the reader, and must not keep its buffers.
        List<LogReader> openReaders = new CopyOnWriteArrayList<>(List.of(reader));
        scope.addCloseAction(() -> openReaders.forEach(LogReader::close));
        return action.apply(new CheckpointReader(storage, scope, reader, ownerId, maxFetchBytes))
                .whenComplete((_, _) -> {
                    openReaders.clear();
                    reader.close();
                });
    }

    /** Returns every file that a restore of {@code checkpoint} may read. */
    public CompletableFuture<List<StateFile>> listReferencedFiles(Checkpoint checkpoint) {
        List<StateFile> files = new ArrayList<>();
        checkpoint.taskStates().forEach(files::addAll);
        List<StateFile> indexFiles =
                checkpoint.indexFiles().stream().map(Checkpoint.IndexFile::file).toList();
        files.addAll(indexFiles);
        return Pipeline.transferAll(
                        scope,
                        indexFiles,
                        1,
                        this::readIndex,
                        index -> index.taskStates().forEach(files::addAll))
                .thenCompose(_ -> {
                    List<StateFile> withPages = files.stream()
                            .filter(file -> file.manifest() != null)
                            .toList();
                    withPages.stream()
                            .flatMap(file -> Stream.ofNullable(file.manifest()))
                            .forEach(files::add);
                    return Pipeline.transferAll(
                            scope,
                            withPages,
                            countConcurrentReads(withPages),
                            this::readManifest,
                            manifest -> files.addAll(manifest.files().values()));
                })
                .thenApply(_ -> files);
    }

    /** Returns the state files of {@code task}, oldest first. */
    CompletableFuture<List<StateFile>> listFiles(Checkpoint checkpoint, int task) {
        int firstTask = checkpoint.taskStates().size();
        if (task < firstTask) {
            return CompletableFuture.completedFuture(checkpoint.taskStates().get(task));
        }
        for (Checkpoint.IndexFile index : checkpoint.indexFiles()) {
            int entry = task - firstTask;
            if (entry < index.taskCount()) {
                return readIndex(index.file())
                        .thenApply(contents -> contents.taskStates().get(entry));
            }
            firstTask += index.taskCount();
        }
        throw new IllegalArgumentException("the checkpoint has no task " + task);
    }

    CompletableFuture<PageManifest> readManifest(StateFile stateFile) {
        return stateFile.manifest() == null
                ? CompletableFuture.completedFuture(new PageManifest(new TreeMap<>()))
                : readBytes(stateFile.manifest()).thenApply(PageManifest::decodeManifest);
    }

    /** Returns how many of {@code files} can be read at a time. */
    int countConcurrentReads(List<StateFile> files) {
        return files.stream().allMatch(StateFile::isInBlobStore)
                ? CheckpointWriter.countConcurrentBlobs(maxFetchBytes)
                : 1;
    }

    CompletableFuture<ByteSlice> readBytes(StateFile file) {
        PageList parts = new PageList();
        return readFile(file, part -> parts.addPage(Page.of(part)))
                .thenApply(_ -> parts.readBytes(0, Integer.MAX_VALUE));
    }

    /** Is {@link #readBytes} on the calling thread, without the connection of this reader, and without retries of a blob. */
    ByteSlice readBytesBlocking(StateFile file) {
        PageList parts = new PageList();
        if (file.isInBlobStore()) {
            for (String key : file.listBlobKeys()) {
                parts.addPage(Page.of(
                        getBlobCalls(file).runBlocking("read state file " + key, store -> readBlob(store, key))));
            }
        } else {
            try {
                storage.log()
                        .scanBlocking(
                                new LogPartition(topic, file.partition()),
                                file.offsets(),
                                file.byteCount(),
                                createVisitor(file, part -> parts.addPage(Page.of(part))));
            } catch (LogException failure) {
                throw (RuntimeException) translateFailure(file, failure);
            }
        }
        checkLength(file, parts.getLength());
        return parts.readBytes(0, Integer.MAX_VALUE);
    }

    CompletableFuture<Void> readFile(StateFile file, Consumer<ByteSlice> partConsumer) {
        return readRange(file, file.offsets(), partConsumer).thenAccept(byteCount -> checkLength(file, byteCount));
    }

    /** Passes the parts of {@code file} within {@code offsets} to {@code partConsumer}, and returns their total length. */
    CompletableFuture<Long> readRange(StateFile file, OffsetRange offsets, Consumer<ByteSlice> partConsumer) {
        AtomicLong byteCount = new AtomicLong();
        Consumer<ByteSlice> consumer = partConsumer.andThen(part -> byteCount.addAndGet(part.length()));
        return (file.isInBlobStore() ? readBlobs(file, offsets, consumer) : readRecords(file, offsets, consumer))
                .thenApply(_ -> byteCount.get());
    }

    void checkLength(StateFile file, long byteCount) {
        if (byteCount != file.byteCount()) {
            throw createDamageFailure(file, "has %d bytes, expected %d".formatted(byteCount, file.byteCount()));
        }
    }

    private CompletableFuture<StateIndex> readIndex(StateFile file) {
        return readBytes(file).thenApply(StateIndex::decodeIndex);
    }

    private CompletableFuture<Void> readRecords(StateFile file, OffsetRange offsets, Consumer<ByteSlice> consumer) {
        LogPartition partition = new LogPartition(topic, file.partition());
        long expectedBytes = Math.min(file.byteCount(), maxFetchBytes);
        return PartitionScanner.scanRange(
                        reader, scope, partition, offsets, expectedBytes, createVisitor(file, consumer))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(file, failure)));
    }

    private Consumer<RecordCursor> createVisitor(StateFile file, Consumer<ByteSlice> consumer) {
        return record -> {
            ByteSlice key = record.getKey();
            if (key != null && key.decodeUtf8().equals(file.name())) {
                consumer.accept(decodeRecord(file, record));
            }
        };
    }

    private static Throwable translateFailure(StateFile file, Throwable failure) {
        return MissingData.translateFailure("the records of state file " + file.name(), failure);
    }

    private ByteSlice decodeRecord(StateFile file, RecordCursor record) {
        ByteWriter payload = new ByteWriter(Math.max(0, record.getValueLength()));
        try {
            StoredFormat.CHECKPOINT.decodeRecord(record, payload);
        } catch (QueryException refusal) {
            throw createDamageFailure(file, "is unreadable: " + refusal.getMessage());
        }
        return payload.toSlice();
    }

    private CompletableFuture<Void> readBlobs(StateFile file, OffsetRange parts, Consumer<ByteSlice> consumer) {
        return Pipeline.transferAll(
                scope,
                LongStream.range(parts.start(), parts.end())
                        .mapToObj(file::formatBlobKey)
                        .toList(),
                countConcurrentReads(List.of(file)),
                key -> getBlobCalls(file).startCall("read state file " + key, store -> readBlob(store, key)),
                consumer);
    }

    /** A missing blob is no permanent failure, because another node may have the right store. */
    private static ByteSlice readBlob(BlobStore store, String key) throws IOException {
        try {
            return StoredFormat.CHECKPOINT.decodeBlob(key, store.readBlob(key), store.getUrl());
        } catch (NoSuchFileException failure) {
            throw new UncheckedIOException(
                    "state file %s does not exist at %s; give all nodes the same --state-url, and share a directory among their hosts"
                            .formatted(key, store.getUrl()),
                    failure);
        }
    }

    private BlobCalls getBlobCalls(StateFile file) {
        if (storage.blobs() == null) {
            throw new UncheckedIOException(
                    "state file %s is not in Kafka; start this node with the --state-url of the others"
                            .formatted(file.name()),
                    new NoSuchFileException(file.name()));
        }
        return new BlobCalls(storage.blobs(), scope);
    }

    private QueryException createDamageFailure(StateFile file, String problem) {
        Object location =
                file.isInBlobStore() ? getBlobCalls(file).store().getUrl() : new LogPartition(topic, file.partition());
        return new QueryException(
                SqlState.DATA_CORRUPTED, "state file %s in %s %s".formatted(file.name(), location, problem));
    }
}
