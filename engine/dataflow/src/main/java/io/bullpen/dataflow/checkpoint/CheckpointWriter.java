package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes the files of one shard, one transaction at a time. Any thread may call it, and the work runs in its scope. */
final class CheckpointWriter {
    /** The most that a task passes to the log in one piece. */
    static final int CHUNK_BYTES = 1 << 20;

    static final int MAX_BLOB_BYTES = 4 << 20;

    /** An object store transfers about 50 MB/s per request. */
    private static final int MAX_CONCURRENT_BLOBS = 8;

    private final CheckpointStorage storage;
    private final Scope scope;
    private final @Nullable LogWriter writer;
    private final long maxBufferBytes;
    private @Nullable CompletableFuture<String> clusterPrefix;

    /** {@code partition} is that of the owner's checkpoint topic, and unused for blobs. No two files of an owner have one name. */
    record Target(int ownerId, int partition, String name) {
        Target withSuffix(String suffix) {
            return new Target(ownerId, partition, name + "." + suffix);
        }
    }

    /** {@code maxBufferBytes} bounds the bytes in flight. {@code writer} may be null if {@code storage} has a blob store. */
    CheckpointWriter(CheckpointStorage storage, Scope scope, @Nullable LogWriter writer, long maxBufferBytes) {
        this.storage = storage;
        this.scope = scope;
        this.writer = writer;
        this.maxBufferBytes = maxBufferBytes;
    }

    static int countConcurrentBlobs(long bufferBytes) {
        return Math.clamp(bufferBytes / MAX_BLOB_BYTES, 1, MAX_CONCURRENT_BLOBS);
    }

    boolean writesToLog() {
        return storage.blobs() == null;
    }

    /** Returns how many files of one blob can be written at a time. */
    int countConcurrentWrites() {
        return storage.blobs() == null ? 1 : countConcurrentBlobs(maxBufferBytes);
    }

    /** Returns true if {@code file} is where this writer would put a file of {@code target}. */
    CompletableFuture<Boolean> isAtTarget(StateFile file, Target target) {
        return storage.blobs() == null
                ? CompletableFuture.completedFuture(file.partition() == target.partition())
                : findOwnerPrefix(target).thenApply(file.name()::startsWith);
    }

    CompletableFuture<StateFile> writeFile(Target target, ByteSlice contents) {
        return extendFile(target, null, PageList.of(contents));
    }

    /** Writes {@code contents}, which are not empty, after those of {@code head}. It releases each page once that is written. */
    CompletableFuture<StateFile> extendFile(Target target, @Nullable StateFile head, PageList contents) {
        BlobStore blobs = storage.blobs();
        CompletableFuture<StateFile> tail = blobs == null
                ? commitRecords(target, contents)
                : findOwnerPrefix(target)
                        .thenCompose(prefix -> writeBlobs(
                                blobs,
                                prefix + target.name(),
                                head == null ? 0 : head.offsets().end(),
                                contents));
        return tail.thenApply(file -> head == null ? file : head.appendFile(file));
    }

    private synchronized CompletableFuture<String> findOwnerPrefix(Target target) {
        if (clusterPrefix == null) {
            clusterPrefix = storage.findClusterPrefix();
        }
        return clusterPrefix.thenApplyAsync(
                prefix -> CheckpointStorage.formatOwnerPrefix(prefix, target.ownerId()), scope);
    }

    /** A transaction copies its bytes twice, so a large file takes several. */
    private CompletableFuture<StateFile> commitRecords(Target target, PageList contents) {
        LogPartition partition =
                new LogPartition(storage.namespace().getCheckpointTopic(target.ownerId()), target.partition());
        return Pipeline.mapAll(scope, listStarts(0, contents.getLength(), maxBufferBytes), 1, start -> {
                    long end = Math.min(start + maxBufferBytes, contents.getLength());
                    List<ByteSlice> chunks = listStarts(start, end, CHUNK_BYTES).stream()
                            .map(offset -> contents.readBytes(offset, (int) Math.min(CHUNK_BYTES, end - offset)))
                            .toList();
                    return commitChunks(partition, target.name(), chunks)
                            .thenApplyAsync(
                                    offsets -> {
                                        contents.releaseBefore(end);
                                        return new StateFile(target.name(), target.partition(), offsets, end - start);
                                    },
                                    scope);
                })
                .thenApply(parts -> parts.stream().reduce(StateFile::appendFile).orElseThrow());
    }

    private CompletableFuture<OffsetRange> commitChunks(LogPartition partition, String name, List<ByteSlice> chunks) {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> Objects.requireNonNull(writer)
                                .commit(chunks.stream()
                                        .map(chunk -> StoredFormat.CHECKPOINT.encodeRecords(partition, name, chunk))
                                        .toList()),
                        scope)
                .thenApply(offsets -> Objects.requireNonNull(offsets.get(partition)));
    }

    private CompletableFuture<StateFile> writeBlobs(BlobStore blobs, String name, long firstPart, PageList contents) {
        int partBytes = (int) Math.min(MAX_BLOB_BYTES, maxBufferBytes);
        List<Long> starts = listStarts(0, contents.getLength(), partBytes);
        StateFile file =
                StateFile.ofBlobs(name, new OffsetRange(firstPart, firstPart + starts.size()), contents.getLength());
        return Pipeline.transferAll(
                        scope,
                        starts,
                        countConcurrentWrites(),
                        start -> {
                            String key = file.formatBlobKey(firstPart + start / partBytes);
                            ByteSlice part = contents.readBytes(start, partBytes);
                            return new BlobCalls(blobs, scope).startCall("write state file " + key, store -> {
                                store.writeBlob(key, StoredFormat.CHECKPOINT.encodeBlob(key, part));
                                return start + part.length();
                            });
                        },
                        contents::releaseBefore)
                .thenApply(_ -> file);
    }

    static List<Long> listStarts(long start, long end, long stride) {
        return LongStream.iterate(start, offset -> offset < end, offset -> offset + stride)
                .boxed()
                .toList();
    }
}
