package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Scope;
import io.bullpen.state.PageFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Loads what one task wrote for a checkpoint: first its state files, and then the pages of its logs. */
final class StateLoader {
    /** Is small, because a short delta keeps its whole page after the snapshots around it have been superseded. */
    private static final int PAGE_BYTES = 32 << 10;

    private final Scope scope;
    private final PageStore pages;
    private final CheckpointReader reader;
    private final List<StoredState> taskStates;
    private final StoredState contents = new StoredState();
    private final Map<PageFile, StateFile> pageFiles = new LinkedHashMap<>();

    /** Adds the loaded state to {@code taskStates}, whose largest nodes are discarded if they do not fit together. */
    StateLoader(Scope scope, PageStore pages, CheckpointReader reader, List<StoredState> taskStates) {
        this.scope = scope;
        this.pages = pages;
        this.reader = reader;
        this.taskStates = taskStates;
        taskStates.add(contents);
    }

    StoredState getContents() {
        return contents;
    }

    /** Returns the stored form of each page file, once {@link #readStateFiles} has completed. */
    Map<PageFile, StateFile> getPageFiles() {
        return pageFiles;
    }

    /** Reads the state files and the manifest of {@code task}, and opens its logs. */
    CompletableFuture<Void> readStateFiles(Checkpoint checkpoint, int task) {
        return reader.listFiles(checkpoint, task)
                .thenCompose(files -> readChain(files).thenCompose(_ -> reader.readManifest(files.getLast())))
                .thenAcceptAsync(
                        manifest -> contents.openLogs(pages.getStateStore(), task, checkpoint.countTasks())
                                .forEach((number, file) -> pageFiles.put(
                                        file,
                                        Objects.requireNonNull(manifest.files().get(number)))),
                        scope);
    }

    /** Loads all pages, before any is used. */
    CompletableFuture<Void> loadPages() {
        return Pipeline.transferAll(
                scope,
                List.copyOf(pageFiles.keySet()),
                reader.countConcurrentReads(List.copyOf(pageFiles.values())),
                this::loadPageFile,
                _ -> {});
    }

    /** Loads the pages while they are used. The reads of the background block threads of {@code executor}. */
    void loadPagesOnDemand(Executor executor) {
        new PageFetcher(scope, reader, executor, pageFiles).start();
    }

    private CompletableFuture<Void> readChain(List<StateFile> files) {
        // Large files go straight to the disk, and leave the memory to the operators that restore them.
        boolean large = files.stream().mapToLong(StateFile::byteCount).sum()
                > pages.getReservation().getThreadShareBytes() / 2;
        return Pipeline.transferAll(
                scope,
                files,
                1,
                file -> reader.readFile(file, part -> addPart(part, large)),
                _ -> contents.finishFile());
    }

    private void addPart(ByteSlice part, boolean large) {
        for (ByteReader source = new ByteReader(part); source.getRemaining() > 0; ) {
            ByteSlice bytes = ByteSlice.of(source.readBytes(Math.min(PAGE_BYTES, source.getRemaining()))
                    .copyBytes());
            contents.addPage(StoredState.allocatePages(
                    () -> large ? pages.addColdPage(bytes) : pages.addPage(bytes), taskStates));
        }
    }

    private CompletableFuture<PageFile> loadPageFile(PageFile file) {
        if (!file.hasMissingPages()) {
            return CompletableFuture.completedFuture(file);
        }
        return reader.readBytes(Objects.requireNonNull(pageFiles.get(file)))
                .thenApplyAsync(
                        bytes -> StoredState.allocatePages(
                                () -> {
                                    file.loadPages(bytes);
                                    return file;
                                },
                                taskStates),
                        scope);
    }
}
