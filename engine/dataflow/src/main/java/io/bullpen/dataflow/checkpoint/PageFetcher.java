package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.state.PageFile;
import io.bullpen.state.PageFileCodec;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the page files of a state that is already in use: in the background, and each at once on the thread of an operator that
 * needs it. The background does not wait for the shard, so a step that needs all files takes no longer than reading them first.
 */
final class PageFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(PageFetcher.class);
    private static final int RETRY_MILLIS = 2000;

    /** One file is decompressed while another is read. */
    private static final int MIN_CONCURRENT_FETCHES = 2;

    private final Scope scope;
    private final CheckpointReader reader;
    private final Executor executor;
    private final Map<PageFile, StateFile> storedFiles;
    private final Queue<PageFile> queuedFiles;
    private final Map<PageFile, Object> fetchLocks = new ConcurrentHashMap<>();

    /** The blocking reads of the background run on {@code executor}. */
    PageFetcher(Scope scope, CheckpointReader reader, Executor executor, Map<PageFile, StateFile> storedFiles) {
        this.scope = scope;
        this.reader = reader;
        this.executor = executor;
        this.storedFiles = storedFiles;
        // Keys and journals come first, and then the newest files, which have the frequent keys.
        queuedFiles = List.copyOf(storedFiles.keySet()).reversed().stream()
                .sorted(Comparator.comparing(file -> !file.isReadAtRestore()))
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    }

    void start() {
        storedFiles.keySet().forEach(file -> file.setFetcher(() -> fetchOnDemand(file)));
        int fetchCount =
                Math.max(MIN_CONCURRENT_FETCHES, reader.countConcurrentReads(List.copyOf(storedFiles.values())));
        for (int count = fetchCount; count > 0; count--) {
            executor.execute(this::fetchNextFile);
        }
    }

    private void fetchOnDemand(PageFile file) {
        try {
            fetchFile(file);
        } catch (RuntimeException failure) {
            throw new PageFetchException(failure);
        }
    }

    /** Once the store is closed, no file has missing pages. */
    private void fetchNextFile() {
        PageFile file = queuedFiles.poll();
        while (file != null && !file.hasMissingPages()) {
            file = queuedFiles.poll();
        }
        if (file == null) {
            return;
        }
        try {
            fetchFile(file);
        } catch (RuntimeException | OutOfMemoryError failure) {
            if (isTransient(failure)) {
                LOGGER.warn("Will try again: {}", failure.getMessage());
                queuedFiles.add(file);
                scope.schedule(RETRY_MILLIS, () -> executor.execute(this::fetchNextFile));
                return;
            }
            // A file whose pages have all been discarded may have been deleted.
            if (file.hasMissingPages()) {
                scope.execute(() -> scope.fail(failure));
                return;
            }
        }
        executor.execute(this::fetchNextFile);
    }

    private void fetchFile(PageFile file) {
        synchronized (fetchLocks.computeIfAbsent(file, _ -> new Object())) {
            if (file.hasMissingPages()) {
                ByteSlice contents = reader.readBytesBlocking(Objects.requireNonNull(storedFiles.get(file)));
                file.loadPages(PageFileCodec.decompressPages(contents));
            }
        }
    }

    private static boolean isTransient(Throwable failure) {
        return failure instanceof LogException
                || (failure instanceof UncheckedIOException && !(failure.getCause() instanceof NoSuchFileException));
    }
}
