package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.state.PageFile;
import io.bullpen.state.PageFileCodec;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the page files of a state that is already in use: in the background, and each at once on the thread of an operator that
 * needs it. Keys and records come first, at full speed. Most entries of logs are not read for a long time, so their files follow
 * slowly and leave the cores to the replay, unless operators wait for them. See journal/state-at-scale.md.
 */
final class PageFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(PageFetcher.class);
    private static final int RETRY_MILLIS = 2000;

    /** One file is decompressed while another is read. */
    private static final int MIN_CONCURRENT_FETCHES = 2;

    /** Between two files of logs. That loads up to 40 MB/s, on about a tenth of a core. */
    private static final int PAUSE_MILLIS = 100;

    private final Scope scope;
    private final CheckpointReader reader;
    private final Executor executor;
    private final Map<PageFile, StateFile> storedFiles;
    private final int maxFetchCount;
    private final NavigableMap<Integer, PageFile> recordFiles = new ConcurrentSkipListMap<>();
    private final NavigableMap<Integer, PageFile> logFiles = new ConcurrentSkipListMap<>();
    private final Semaphore readAheadPermits;
    private final Map<PageFile, Object> fetchLocks = new ConcurrentHashMap<>();

    /** The blocking reads of the background run on {@code executor}. */
    PageFetcher(Scope scope, CheckpointReader reader, Executor executor, Map<PageFile, StateFile> storedFiles) {
        this.scope = scope;
        this.reader = reader;
        this.executor = executor;
        this.storedFiles = storedFiles;
        maxFetchCount =
                Math.max(MIN_CONCURRENT_FETCHES, reader.countConcurrentReads(List.copyOf(storedFiles.values())));
        readAheadPermits = new Semaphore(maxFetchCount);
    }

    void start() {
        int index = 0;
        for (PageFile file : storedFiles.keySet()) {
            int fileIndex = index++;
            if (file.hasOnlyLogs()) {
                // Frames read their oldest entries, whose files are first and adjacent.
                logFiles.put(fileIndex, file);
                file.setFetcher(() -> fetchOnDemand(file, logFiles.tailMap(fileIndex, false)));
            } else {
                // Keys and journals come first, and then the newest files, which have the frequent keys.
                recordFiles.put((file.isReadAtRestore() ? 0 : storedFiles.size()) - fileIndex, file);
                file.setFetcher(() -> fetchOnDemand(file, Collections.emptyNavigableMap()));
            }
        }
        for (int count = maxFetchCount; count > 0; count--) {
            fetchAll(recordFiles, 0);
        }
        fetchAll(logFiles, PAUSE_MILLIS);
    }

    /** A step that needs all files of logs takes no longer than reading them first, because each of its waits advances the others. */
    private void fetchOnDemand(PageFile file, NavigableMap<Integer, PageFile> nextFiles) {
        for (int count = maxFetchCount; !nextFiles.isEmpty() && count > 0 && readAheadPermits.tryAcquire(); count--) {
            executor.execute(() -> {
                tryFetchNextFile(nextFiles);
                readAheadPermits.release();
            });
        }
        try {
            fetchFile(file);
        } catch (RuntimeException failure) {
            throw new PageFetchException(failure);
        }
    }

    private void fetchAll(NavigableMap<Integer, PageFile> files, int pauseMillis) {
        executor.execute(() -> {
            if (!tryFetchNextFile(files)) {
                return;
            }
            if (pauseMillis == 0) {
                fetchAll(files, 0);
            } else {
                scope.schedule(pauseMillis, () -> fetchAll(files, pauseMillis));
            }
        });
    }

    /** Returns false if no file is left, or after a failure. Once the store is closed, no file has missing pages. */
    private boolean tryFetchNextFile(NavigableMap<Integer, PageFile> files) {
        Map.Entry<Integer, PageFile> entry = files.pollFirstEntry();
        while (entry != null && !entry.getValue().hasMissingPages()) {
            entry = files.pollFirstEntry();
        }
        if (entry == null) {
            return false;
        }
        PageFile file = entry.getValue();
        try {
            fetchFile(file);
        } catch (RuntimeException | OutOfMemoryError failure) {
            if (isTransient(failure)) {
                LOGGER.warn("Will try again: {}", failure.getMessage());
                files.put(entry.getKey(), file);
                scope.schedule(RETRY_MILLIS, () -> fetchAll(files, PAUSE_MILLIS));
                return false;
            }
            // A file whose pages have all been discarded may have been deleted.
            if (file.hasMissingPages()) {
                scope.execute(() -> scope.fail(failure));
                return false;
            }
        }
        return true;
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
