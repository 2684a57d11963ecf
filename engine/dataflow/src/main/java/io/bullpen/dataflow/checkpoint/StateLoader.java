package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.Scope;
import io.bullpen.state.PageFile;
import io.bullpen.state.PageFileCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Loads what one shard wrote for a checkpoint: first its state file, and then the pages that it names. */
final class StateLoader {
    private final Scope scope;
    private final PageStore pages;
    private final CheckpointReader reader;
    private final Checkpoint checkpoint;
    private final int shard;
    private final StoredState contents;
    private final Map<PageFile, StateFile> pageFiles = new LinkedHashMap<>();

    StateLoader(Scope scope, PageStore pages, CheckpointReader reader, Checkpoint checkpoint, int shard) {
        this.scope = scope;
        this.pages = pages;
        this.reader = reader;
        this.checkpoint = checkpoint;
        this.shard = shard;
        contents = new StoredState(pages.getStateStore(), shard, checkpoint.countTasks());
    }

    StoredState getContents() {
        return contents;
    }

    /** Returns the stored form of each page file, once {@link #readStateFiles} has completed. */
    Map<PageFile, StateFile> getPageFiles() {
        return pageFiles;
    }

    /** Reads the state file and the manifest. Formats 1 to 3 have several state files, which can exceed the memory. */
    CompletableFuture<Void> readStateFiles() {
        return reader.listFiles(checkpoint, shard)
                .thenCompose(files -> Pipeline.transferAll(scope, files, 1, this::readStateFile, contents::addFile)
                        .thenCompose(_ -> reader.readManifest(files.getLast())))
                .thenAcceptAsync(
                        manifest -> contents.getPageFiles()
                                .forEach((number, file) -> pageFiles.put(
                                        file,
                                        Objects.requireNonNull(manifest.files().get(number)))),
                        scope);
    }

    /** Loads all pages, before any is used. The largest nodes of {@code shardStates} are discarded if they do not fit together. */
    CompletableFuture<Void> loadPages(List<StoredState> shardStates) {
        return Pipeline.transferAll(
                scope,
                List.copyOf(pageFiles.keySet()),
                reader.countConcurrentReads(List.copyOf(pageFiles.values())),
                file -> loadPageFile(file, shardStates),
                _ -> {});
    }

    /** Loads the pages while they are used. The reads of the background block threads of {@code executor}. */
    void loadPagesOnDemand(Executor executor) {
        new PageFetcher(scope, reader, executor, pageFiles).start();
    }

    private CompletableFuture<PageList> readStateFile(StateFile file) {
        PageList parts = new PageList();
        return reader.readFile(file, part -> parts.addPage(pages.addPage(ByteSlice.of(part.copyBytes()))))
                .thenApply(_ -> parts);
    }

    private CompletableFuture<Void> loadPageFile(PageFile file, List<StoredState> shardStates) {
        if (!file.hasMissingPages()) {
            return CompletableFuture.allOf();
        }
        return reader.readBytes(Objects.requireNonNull(pageFiles.get(file)))
                .thenApply(PageFileCodec::decompressPages)
                .thenAcceptAsync(bytes -> StoredState.loadPages(() -> file.loadPages(bytes), shardStates), scope);
    }
}
