package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.environment.Scope;
import io.bullpen.state.PageFile;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the page files and the manifests of consecutive state files. A page is uploaded once, and again only if its file keeps
 * too much garbage from being deleted. That at most doubles both the stored bytes and, over time, the uploaded ones.
 */
final class PageUploader {
    private static final int MAX_STORED_TO_REFERENCED_RATIO = 2;

    /** This much garbage is always allowed. */
    private static final long MIN_GARBAGE_BYTES = 8 << 20;

    /** A smaller blob counts as this large, so that small files are merged. */
    private static final long MIN_BLOB_WEIGHT_BYTES = 256 << 10;

    private final Scope scope;
    private final CheckpointWriter writer;
    private final int writersPerPartition;

    /** The files of the last manifest. */
    private Map<PageFile, StateFile> storedFiles = new LinkedHashMap<>();

    /** {@code manifest} is null if there are no page files, {@code uploadedBytes} is the size of the new ones, and {@code changedBytes} the part that is not long-lived. */
    record Upload(@Nullable StateFile manifest, long uploadedBytes, long changedBytes) {}

    /** {@code writersPerPartition} bounds the tasks that write to the partition of this task's page files. */
    PageUploader(Scope scope, CheckpointWriter writer, int writersPerPartition) {
        this.scope = scope;
        this.writer = writer;
        this.writersPerPartition = writersPerPartition;
    }

    /** Lets the next manifest name a restored file. */
    void addStoredFile(PageFile file, StateFile stored) {
        scope.execute(() -> storedFiles.put(file, stored));
    }

    /** Writes those of {@code files} that are frozen, and then a manifest of all. Their names extend that of {@code target}. */
    CompletableFuture<Upload> uploadFiles(CheckpointWriter.Target target, List<PageFile> files) {
        List<PageFile> frozen = files.stream().filter(PageFile::isFrozen).toList();
        return Pipeline.mapAll(
                        scope,
                        frozen,
                        writer.countConcurrentWrites(),
                        file -> writer.writeFile(target.withSuffix("pages" + file.getNumber()), file.takeBytes()))
                .thenComposeAsync(
                        written -> {
                            for (int index = 0; index < frozen.size(); index++) {
                                storedFiles.put(frozen.get(index), written.get(index));
                            }
                            long uploadedBytes = sumBytes(frozen.stream());
                            long changedBytes = sumBytes(frozen.stream().filter(file -> !file.isLongLived()));
                            return writeManifest(target, files)
                                    .thenApply(
                                            manifest -> new Upload(manifest.orElse(null), uploadedBytes, changedBytes));
                        },
                        scope);
    }

    private long sumBytes(Stream<PageFile> files) {
        return files.mapToLong(
                        file -> Objects.requireNonNull(storedFiles.get(file)).byteCount())
                .sum();
    }

    private CompletableFuture<Optional<StateFile>> writeManifest(CheckpointWriter.Target target, List<PageFile> files) {
        Map<PageFile, StateFile> omittedFiles = storedFiles;
        storedFiles = new LinkedHashMap<>();
        files.forEach(file -> storedFiles.put(file, Objects.requireNonNull(omittedFiles.remove(file))));
        omittedFiles.keySet().forEach(PageFile::retire);
        if (files.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        SortedMap<Integer, StateFile> filesByNumber = new TreeMap<>();
        storedFiles.forEach((file, stored) -> filesByNumber.put(file.getNumber(), stored));
        return writer.writeFile(target.withSuffix("manifest"), new PageManifest(filesByNumber).encodeManifest())
                .thenApplyAsync(
                        manifest -> {
                            retireWastefulFiles(manifest);
                            return Optional.of(manifest);
                        },
                        scope);
    }

    private void retireWastefulFiles(StateFile manifest) {
        long referencedBytes = storedFiles.keySet().stream()
                .mapToLong(PageFile::getReferencedBytes)
                .sum();
        long maxStoredBytes = MAX_STORED_TO_REFERENCED_RATIO * referencedBytes + MIN_GARBAGE_BYTES;
        if (manifest.isInBlobStore()) {
            retireSparsestFiles(maxStoredBytes);
            return;
        }
        // A partition can delete only a prefix, so its oldest file keeps all later records, also those of other tasks.
        long minOffset =
                manifest.offsets().end() - writersPerPartition * maxStoredBytes / StoredFormat.MAX_PAYLOAD_BYTES;
        storedFiles.forEach((file, stored) -> {
            if (stored.offsets().start() < minOffset) {
                file.retire();
            }
        });
    }

    private void retireSparsestFiles(long maxStoredBytes) {
        long storedBytes =
                storedFiles.keySet().stream().mapToLong(this::getWeightBytes).sum();
        List<PageFile> files = storedFiles.keySet().stream()
                .sorted(Comparator.comparingDouble(file -> (double) file.getReferencedBytes() / getWeightBytes(file)))
                .toList();
        for (int index = 0; storedBytes > maxStoredBytes; index++) {
            PageFile file = files.get(index);
            storedBytes -= getWeightBytes(file) - file.getReferencedBytes();
            file.retire();
        }
    }

    private long getWeightBytes(PageFile file) {
        return Math.max(
                MIN_BLOB_WEIGHT_BYTES,
                Objects.requireNonNull(storedFiles.get(file)).byteCount());
    }
}
