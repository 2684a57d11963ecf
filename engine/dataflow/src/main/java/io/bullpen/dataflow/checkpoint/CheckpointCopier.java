package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.dataflow.checkpoint.CheckpointWriter.Target;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies whole checkpoints to another storage. A file that it has copied for an earlier checkpoint is not copied again. */
public final class CheckpointCopier {
    private static final long BUFFER_BYTES = 32 << 20;

    private final CheckpointStorage source;
    private final Scope scope;
    private final CheckpointWriter writer;
    private final Map<Original, StateFile> copies = new HashMap<>();
    private int fileCount;

    private record Original(int ownerId, StateFile file) {}

    /** {@code logWriter} may be null if {@code target} has a blob store. */
    public CheckpointCopier(
            CheckpointStorage source, CheckpointStorage target, Scope scope, @Nullable LogWriter logWriter) {
        this.source = source;
        this.scope = scope;
        writer = new CheckpointWriter(target, scope, logWriter, BUFFER_BYTES);
    }

    /** Returns the copy of {@code checkpoint}, which belongs to {@code ownerId}. It lists all state files itself. */
    public CompletableFuture<Checkpoint> copyCheckpoint(int ownerId, Checkpoint checkpoint) {
        List<Integer> shards =
                IntStream.range(0, checkpoint.countTasks()).boxed().toList();
        return CheckpointReader.runWithReader(
                        source,
                        scope,
                        ownerId,
                        BUFFER_BYTES,
                        reader -> Pipeline.mapAll(
                                scope, shards, 1, shard -> new ShardCopy(reader, ownerId, shard).copyFiles(checkpoint)))
                .thenApply(
                        states -> new Checkpoint(checkpoint.position(), checkpoint.replayPoints(), states, List.of()));
    }

    private final class ShardCopy {
        private final CheckpointReader reader;
        private final int ownerId;
        private final int shard;

        ShardCopy(CheckpointReader reader, int ownerId, int shard) {
            this.reader = reader;
            this.ownerId = ownerId;
            this.shard = shard;
        }

        CompletableFuture<List<StateFile>> copyFiles(Checkpoint checkpoint) {
            return reader.listFiles(checkpoint, shard)
                    .thenCompose(files -> Pipeline.mapAll(scope, files, 1, this::copyStateFile));
        }

        private CompletableFuture<StateFile> copyStateFile(StateFile file) {
            CompletableFuture<StateFile> copy =
                    copyFile(file.withManifest(null), CheckpointStore.getStatePartition(shard));
            return file.manifest() == null
                    ? copy
                    : copy.thenCompose(copied -> reader.readManifest(file)
                            .thenCompose(this::copyPageFiles)
                            .thenApply(copied::withManifest));
        }

        /** The newest files are the first that a running dataflow deletes. */
        private CompletableFuture<StateFile> copyPageFiles(PageManifest manifest) {
            int partition = CheckpointStore.getPagePartition(shard);
            List<Integer> numbers = new ArrayList<>(manifest.files().keySet()).reversed();
            int transferCount = Math.min(
                    reader.countConcurrentReads(List.copyOf(manifest.files().values())),
                    writer.countConcurrentWrites());
            return Pipeline.mapAll(
                            scope,
                            numbers,
                            transferCount,
                            number -> copyFile(
                                    Objects.requireNonNull(manifest.files().get(number)), partition))
                    .thenComposeAsync(
                            files -> {
                                SortedMap<Integer, StateFile> filesByNumber = new TreeMap<>();
                                IntStream.range(0, files.size())
                                        .forEach(index -> filesByNumber.put(numbers.get(index), files.get(index)));
                                return writer.writeFile(
                                        createTarget(partition), new PageManifest(filesByNumber).encodeManifest());
                            },
                            scope);
        }

        private CompletableFuture<StateFile> copyFile(StateFile file, int partition) {
            Original original = new Original(ownerId, file);
            StateFile copy = copies.get(original);
            return copy != null
                    ? CompletableFuture.completedFuture(copy)
                    : reader.readBytes(file)
                            .thenComposeAsync(bytes -> writer.writeFile(createTarget(partition), bytes), scope)
                            .thenApplyAsync(written -> copies.computeIfAbsent(original, _ -> written), scope);
        }

        private Target createTarget(int partition) {
            return new Target(ownerId, partition, "copy" + fileCount++);
        }
    }
}
