package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Scope;
import io.bullpen.state.PageFile;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the page files of logs that are already in use: oldest first in the background, and each at once when an operator needs it.
 * Such a wait also advances the other fetches, so a step that needs all files takes no longer than reading them first.
 */
final class PageFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(PageFetcher.class);
    private static final int RETRY_MILLIS = 2000;

    private final Scope scope;
    private final CheckpointReader reader;
    private final Executor executor;
    private final Map<PageFile, StateFile> storedFiles;
    private final int maxFetchCount;
    private final Queue<PageFile> queuedFiles;
    private final Map<PageFile, FutureTask<ByteSlice>> fetches = new LinkedHashMap<>();

    /** {@code storedFiles} are in the blob store, whose calls run on {@code executor}. */
    PageFetcher(Scope scope, CheckpointReader reader, Executor executor, Map<PageFile, StateFile> storedFiles) {
        this.scope = scope;
        this.reader = reader;
        this.executor = executor;
        this.storedFiles = storedFiles;
        maxFetchCount = reader.countConcurrentReads(List.copyOf(storedFiles.values()));
        queuedFiles = new ArrayDeque<>(storedFiles.keySet());
    }

    void start() {
        storedFiles.keySet().forEach(file -> file.setSource(() -> awaitFile(file)));
        advanceFetches();
    }

    private ByteSlice awaitFile(PageFile file) {
        FutureTask<ByteSlice> started = fetches.remove(file);
        queuedFiles.remove(file);
        advanceFetches();
        FutureTask<ByteSlice> fetch =
                started == null || started.state() == Future.State.FAILED ? createFetch(file) : started;
        fetch.run();
        return getBytes(fetch);
    }

    private void advanceFetches() {
        for (PageFile file : List.copyOf(fetches.keySet())) {
            if (Objects.requireNonNull(fetches.get(file)).state() == Future.State.SUCCESS) {
                file.loadPages(Objects.requireNonNull(fetches.remove(file)).resultNow());
            }
        }
        while (fetches.size() < maxFetchCount && !queuedFiles.isEmpty()) {
            PageFile file = queuedFiles.remove();
            if (file.hasMissingPages()) {
                startFetch(file);
            }
        }
    }

    private void startFetch(PageFile file) {
        FutureTask<ByteSlice> fetch = createFetch(file);
        fetches.put(file, fetch);
        executor.execute(() -> {
            fetch.run();
            scope.execute(() -> onFetchDone(file, fetch));
        });
    }

    /** A file whose pages have all been discarded may have been deleted. */
    private void onFetchDone(PageFile file, FutureTask<ByteSlice> fetch) {
        if (fetch.state() != Future.State.FAILED || !fetches.containsKey(file)) {
            advanceFetches();
        } else if (!file.hasMissingPages()) {
            fetches.remove(file);
            advanceFetches();
        } else if (fetch.exceptionNow() instanceof UncheckedIOException failure
                && !(failure.getCause() instanceof NoSuchFileException)) {
            LOGGER.warn("Will try again: {}", failure.getMessage());
            scope.schedule(RETRY_MILLIS, () -> {
                if (fetches.containsKey(file)) {
                    startFetch(file);
                }
            });
        } else {
            scope.fail(fetch.exceptionNow());
        }
    }

    private FutureTask<ByteSlice> createFetch(PageFile file) {
        StateFile stored = Objects.requireNonNull(storedFiles.get(file));
        return new FutureTask<>(() -> reader.readBytesBlocking(stored));
    }

    private static ByteSlice getBytes(FutureTask<ByteSlice> fetch) {
        try {
            return fetch.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(failure.getCause());
        } catch (InterruptedException interruption) {
            throw new IllegalStateException("the thread was interrupted during a fetch", interruption);
        }
    }
}
