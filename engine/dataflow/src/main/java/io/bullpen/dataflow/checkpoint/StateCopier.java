package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.state.StateFileFilter;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies the nodes of one query out of state files. It needs no disk, and memory for only a few records or one page file. */
final class StateCopier {
    private final Scope scope;
    private final CheckpointReader reader;
    private final CheckpointWriter writer;
    private final StateSource source;
    private final CheckpointWriter.Target target;
    private final long maxBufferBytes;
    private int copyCount;

    /** The names of the copies extend that of {@code target}. */
    StateCopier(
            Scope scope,
            CheckpointReader reader,
            CheckpointWriter writer,
            StateSource source,
            CheckpointWriter.Target target,
            long maxBufferBytes) {
        this.scope = scope;
        this.reader = reader;
        this.writer = writer;
        this.source = source;
        this.target = target;
        this.maxBufferBytes = maxBufferBytes;
    }

    /** Returns the copies of the files that each of {@code tasks} wrote. */
    CompletableFuture<List<List<StateFile>>> copyTaskStates(List<Integer> tasks) {
        return Pipeline.mapAll(
                scope,
                tasks,
                1,
                task -> reader.listFiles(source.checkpoint(), task)
                        .thenCompose(files -> Pipeline.mapAll(scope, files, 1, file -> new FileCopy(file).copyFile())));
    }

    private final class FileCopy {
        private final CheckpointWriter.Target copyTarget = target.withSuffix("copy" + copyCount++);
        private final StateFile original;
        private final StateFileFilter filter = new StateFileFilter(source.savedNamesByName());
        private @Nullable StateFile copy;
        private long readBytes;

        FileCopy(StateFile original) {
            this.original = original;
        }

        CompletableFuture<StateFile> copyFile() {
            long offsetsPerRead = Math.ceilDiv(
                    maxBufferBytes,
                    2 * (original.isInBlobStore() ? CheckpointWriter.MAX_BLOB_BYTES : CheckpointWriter.CHUNK_BYTES));
            long end = original.offsets().end();
            List<OffsetRange> ranges =
                    CheckpointWriter.listStarts(original.offsets().start(), end, offsetsPerRead).stream()
                            .map(start -> new OffsetRange(start, Math.min(start + offsetsPerRead, end)))
                            .toList();
            return Pipeline.transferAll(scope, ranges, 1, this::copyRange, _ -> {})
                    .thenCompose(_ -> original.manifest() == null
                                    || filter.getPageFileNumbers().isEmpty()
                            ? CompletableFuture.completedFuture(Objects.requireNonNull(copy))
                            : reader.readManifest(original).thenCompose(this::copyPageFiles));
        }

        private CompletableFuture<Void> copyRange(OffsetRange offsets) {
            return reader.readRange(original, offsets, filter::addPart)
                    .thenComposeAsync(
                            byteCount -> writePart(
                                    byteCount,
                                    offsets.end() == original.offsets().end()),
                            scope);
        }

        private CompletableFuture<Void> writePart(long inputBytes, boolean last) {
            readBytes += inputBytes;
            if (last) {
                reader.checkLength(original, readBytes);
            }
            ByteSlice output = filter.takeOutput(last);
            return output.length() == 0
                    ? CompletableFuture.allOf()
                    : writer.extendFile(copyTarget, copy, PageList.of(output)).thenAccept(file -> copy = file);
        }

        private CompletableFuture<StateFile> copyPageFiles(PageManifest manifest) {
            NavigableMap<Integer, StateFile> copies = new TreeMap<>();
            return Pipeline.transferAll(
                            scope,
                            List.copyOf(filter.getPageFileNumbers()),
                            1,
                            number -> reader.readBytes(Objects.requireNonNull(
                                            manifest.files().get(number)))
                                    .thenComposeAsync(
                                            bytes -> writer.writeFile(copyTarget.withSuffix("pages" + number), bytes),
                                            scope)
                                    .thenApply(file -> Map.of(number, file)),
                            copies::putAll)
                    .thenCompose(_ -> writer.writeFile(
                            copyTarget.withSuffix("manifest"), new PageManifest(copies).encodeManifest()))
                    .thenApply(Objects.requireNonNull(copy)::withManifest);
        }
    }
}
