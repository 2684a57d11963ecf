package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.dataflow.host.UploadQueue;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the page files and the manifests of consecutive state files. A page is uploaded once, and again only if its file keeps
 * too much garbage from being deleted. That at most doubles both the stored bytes and, over time, the uploaded ones.
 */
final class PageUploader {
    private static final int MAX_STORED_TO_REFERENCED_RATIO = 2;

    /** This much garbage is always allowed. */
    private static final long MIN_GARBAGE_BYTES = 8 << 20;

    /** A state of this size is written to the log whole, which costs less than the records that its old files would keep. */
    private static final long MAX_REWRITTEN_BYTES = 4 << 10;

    /** A smaller blob counts as this large, so that small files are merged. */
    private static final long MIN_BLOB_WEIGHT_BYTES = 256 << 10;

    /** A smaller file delays no commit. */
    private static final int MIN_QUEUED_BYTES = 1 << 19;

    /** After this time, a checkpoint takes no more turns. One transaction at a time uploads only about 13 MB/s to busy brokers. */
    private static final int MAX_QUEUED_MILLIS = 2000;

    private final Scope scope;
    private final UploadQueue queue;
    private final CheckpointWriter writer;
    private final int writersPerPartition;

    /** The files of the last manifest. */
    private Map<PageFile, StateFile> storedFiles = new LinkedHashMap<>();

    /** The live bytes of the files that the last checkpoint has added. */
    private final Map<PageFile, Long> liveBytesOfNewFiles = new LinkedHashMap<>();

    /**
     * What one checkpoint has stored.
     *
     * @param manifest null if there are no page files
     * @param uploadedBytes the size of the new files
     * @param supersededBytes what the previous checkpoint uploaded, and this one no longer needs. A longer interval would have saved that.
     */
    record Upload(@Nullable StateFile manifest, long uploadedBytes, long supersededBytes) {}

    /** {@code writersPerPartition} bounds the tasks that write to the partition of this task's page files. */
    PageUploader(Scope scope, UploadQueue queue, CheckpointWriter writer, int writersPerPartition) {
        this.scope = scope;
        this.queue = queue;
        this.writer = writer;
        this.writersPerPartition = writersPerPartition;
    }

    /** Takes the files of {@code previous}, which has stopped. The pages of those {@code namedFiles} that it has not stored are written again. */
    void continueFrom(PageUploader previous, List<PageFile> namedFiles) {
        storedFiles = previous.storedFiles;
        for (PageFile file : namedFiles) {
            if (!storedFiles.containsKey(file)) {
                file.retire();
                file.releasePages();
            }
        }
    }

    /** Lets the next manifest name a restored file. */
    void addStoredFile(PageFile file, StateFile stored) {
        scope.execute(() -> storedFiles.put(file, stored));
    }

    /** Writes those of {@code files} that are frozen, and then a manifest of all. Their names extend that of {@code target}. */
    CompletableFuture<Upload> uploadFiles(CheckpointWriter.Target target, List<PageFile> files) {
        List<PageFile> frozen = files.stream().filter(PageFile::isFrozen).toList();
        long startMillis = scope.getElapsedMillis();
        return Pipeline.mapAll(
                        scope, frozen, writer.countConcurrentWrites(), file -> writePageFile(target, file, startMillis))
                .thenComposeAsync(
                        written -> {
                            for (int index = 0; index < frozen.size(); index++) {
                                storedFiles.put(frozen.get(index), written.get(index));
                            }
                            long uploadedBytes = written.stream()
                                    .mapToLong(StateFile::byteCount)
                                    .sum();
                            long supersededBytes = countSupersededBytes(files, frozen);
                            return writeManifest(target, files)
                                    .thenApply(manifest ->
                                            new Upload(manifest.orElse(null), uploadedBytes, supersededBytes));
                        },
                        scope);
    }

    /** A blob store takes no results, and needs many requests in flight. */
    private CompletableFuture<StateFile> writePageFile(
            CheckpointWriter.Target target, PageFile file, long startMillis) {
        Supplier<CompletableFuture<StateFile>> upload =
                () -> writer.writeFile(target.withSuffix("pages" + file.getNumber()), file.takeCompressedBytes());
        return writer.writesToLog()
                        && file.getFrozenBytes() >= MIN_QUEUED_BYTES
                        && scope.getElapsedMillis() - startMillis < MAX_QUEUED_MILLIS
                ? queue.runInTurn(scope, upload)
                : upload.get();
    }

    private long countSupersededBytes(List<PageFile> files, List<PageFile> newFiles) {
        Map<PageFile, Long> liveBytes = new LinkedHashMap<>();
        files.forEach(file -> liveBytes.put(file, file.takeLiveBytes()));
        long supersededBytes = 0;
        for (Map.Entry<PageFile, Long> entry : liveBytesOfNewFiles.entrySet()) {
            long storedBytes =
                    Objects.requireNonNull(storedFiles.get(entry.getKey())).byteCount();
            long lostBytes = entry.getValue() - liveBytes.getOrDefault(entry.getKey(), 0L);
            supersededBytes += storedBytes * lostBytes / Math.max(1, entry.getValue());
        }
        liveBytesOfNewFiles.clear();
        newFiles.forEach(file -> liveBytesOfNewFiles.put(file, liveBytes.getOrDefault(file, 0L)));
        return supersededBytes;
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
                .mapToLong(this::getReferencedBytes)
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
            if (stored.offsets().start() < minOffset || referencedBytes <= MAX_REWRITTEN_BYTES) {
                file.retire();
            }
        });
    }

    private void retireSparsestFiles(long maxStoredBytes) {
        long storedBytes =
                storedFiles.keySet().stream().mapToLong(this::getWeightBytes).sum();
        List<PageFile> files = storedFiles.keySet().stream()
                .sorted(Comparator.comparingDouble(file -> (double) getReferencedBytes(file) / getWeightBytes(file)))
                .toList();
        for (int index = 0; storedBytes > maxStoredBytes; index++) {
            PageFile file = files.get(index);
            storedBytes -= getWeightBytes(file) - getReferencedBytes(file);
            file.retire();
        }
    }

    private long getReferencedBytes(PageFile file) {
        return (long) (file.getReferencedFraction()
                * Objects.requireNonNull(storedFiles.get(file)).byteCount());
    }

    private long getWeightBytes(PageFile file) {
        return Math.max(
                MIN_BLOB_WEIGHT_BYTES,
                Objects.requireNonNull(storedFiles.get(file)).byteCount());
    }
}
