package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.state.StateFileFilter;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Copies the nodes of one query out of state files. It needs no disk, and memory for only a few records. */
final class StateCopier {
    private final Scope scope;
    private final CheckpointReader reader;
    private final StateSource source;
    private final int offsetsPerRead;
    private final BiFunction<Integer, ByteSlice, CompletableFuture<StateFile>> partWriter;
    private int copyCount;

    /** {@code partWriter} takes the number of a copy, and commits its next part. */
    StateCopier(
            Scope scope,
            CheckpointReader reader,
            StateSource source,
            int offsetsPerRead,
            BiFunction<Integer, ByteSlice, CompletableFuture<StateFile>> partWriter) {
        this.scope = scope;
        this.reader = reader;
        this.source = source;
        this.offsetsPerRead = offsetsPerRead;
        this.partWriter = partWriter;
    }

    /** Returns the copies of the files that each of {@code tasks} wrote. */
    CompletableFuture<List<List<StateFile>>> copyTaskStates(List<Integer> tasks) {
        return mapSequentially(
                tasks,
                task -> reader.listFiles(source.checkpoint(), task)
                        .thenCompose(files -> mapSequentially(files, this::copyFile)));
    }

    private CompletableFuture<StateFile> copyFile(StateFile original) {
        FileCopy copy = new FileCopy(original);
        copy.copyFrom(original.offsets().start());
        return copy.result;
    }

    private <T, R> CompletableFuture<List<R>> mapSequentially(
            List<T> inputs, Function<T, CompletableFuture<R>> mapper) {
        List<R> results = new ArrayList<>();
        CompletableFuture<Void> previous = CompletableFuture.allOf();
        for (T input : inputs) {
            previous =
                    previous.thenComposeAsync(_ -> mapper.apply(input), scope).thenAccept(results::add);
        }
        return previous.thenApply(_ -> results);
    }

    private final class FileCopy {
        private final int number = copyCount++;
        private final StateFile original;
        private final StateFileFilter filter = new StateFileFilter(source.savedNamesByName());
        private final List<StateFile> parts = new ArrayList<>();
        private final CompletableFuture<StateFile> result = new CompletableFuture<>();
        private long readBytes;

        FileCopy(StateFile original) {
            this.original = original;
        }

        void copyFrom(long startOffset) {
            long endOffset =
                    Math.min(startOffset + offsetsPerRead, original.offsets().end());
            boolean last = endOffset == original.offsets().end();
            scope.whenDone(
                    reader.readRange(original, new OffsetRange(startOffset, endOffset), filter::addPart)
                            .thenComposeAsync(byteCount -> writePart(byteCount, last), scope),
                    _ -> {
                        if (last) {
                            result.complete(combineParts());
                        } else {
                            copyFrom(endOffset);
                        }
                    });
        }

        private CompletableFuture<Void> writePart(long inputBytes, boolean last) {
            readBytes += inputBytes;
            if (last) {
                reader.checkLength(original, readBytes);
            }
            ByteSlice output = filter.takeOutput(last);
            return output.length() == 0
                    ? CompletableFuture.allOf()
                    : partWriter.apply(number, output).thenAccept(parts::add);
        }

        private StateFile combineParts() {
            StateFile first = parts.getFirst();
            return new StateFile(
                    first.name(),
                    first.partition(),
                    new OffsetRange(
                            first.offsets().start(), parts.getLast().offsets().end()),
                    parts.stream().mapToLong(StateFile::byteCount).sum());
        }
    }
}
