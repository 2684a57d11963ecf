package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointWriter.Target;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.UploadQueue;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.CheckpointPart;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.state.PageFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes and reads the checkpoints and saved queries of one shard. */
public final class CheckpointStore {
    /** The partitions of a checkpoint topic. Tasks beyond this number share partitions. */
    public static final int PARTITION_COUNT = 16;

    /** Page files outlive state files, so they take the last partitions, which few tasks leave to them. */
    private static final int PAGE_PARTITION_COUNT = PARTITION_COUNT / 2;

    /** A restore fetches at most this fraction of a thread's share of the memory at a time. */
    private static final int FETCH_DIVISOR = 32;

    private final ShardAssignment task;
    private final TaskSettings settings;
    private final CheckpointStorage storage;
    private final Scope scope;

    /** Uploads advance here, so that they neither wait for a step nor delay one. */
    private final Scope uploadScope;

    private final UploadQueue uploadQueue;
    private final Executor fetchExecutor;
    private final PageStore pages;
    /** Is null in a follower, which writes nothing. */
    private final @Nullable LogWriter writer;

    private final CheckpointWriter files;
    private final PageUploader pageUploader;

    /** The state of each query that was suspended since the last checkpoint. */
    private final Deque<QueryState> queryStates = new ArrayDeque<>();

    /** The files of the checkpoint from which a standby has started. */
    private final List<PageFile> startFiles = new ArrayList<>();

    private boolean active;
    private long lastStep;

    /** {@code contents} is empty if the state is copied from {@code source}. */
    private record QueryState(
            int queryId,
            Position position,
            PageList contents,
            @Nullable StateSource source,
            List<SourcePoint> replayPoints,
            Map<Integer, ReadPosition> readPositions) {}

    public CheckpointStore(
            ShardAssignment task, TaskHost host, Scope scope, PageStore pages, @Nullable LogWriter writer) {
        this.task = task;
        this.scope = scope;
        this.pages = pages;
        this.writer = writer;
        active = task.getGeneration().active();
        settings = host.getSettings();
        storage = new CheckpointStorage(host.getLog(), host.getNamespace(), host.getBlobStore());
        fetchExecutor = storage.blobs() == null
                ? host.getTransferExecutor()
                : storage.blobs().getExecutor();
        uploadQueue = host.getUploadQueue(task.shard());
        Scheduler uploadThread = uploadQueue.getThread();
        uploadScope = new Scope(uploadThread, failure -> scope.execute(() -> scope.fail(failure)));
        scope.addCloseAction(() -> uploadThread.execute(uploadScope::close));
        files = new CheckpointWriter(storage, uploadScope, writer, settings.maxStepBytes());
        pageUploader = createPageUploader();
    }

    /** Stores a suspended query's state before the next state file, so that no later checkpoint is complete without it. */
    public void addQueryState(
            int queryId,
            Position position,
            PageList contents,
            List<SourcePoint> replayPoints,
            Map<Integer, ReadPosition> readPositions) {
        queryStates.add(new QueryState(queryId, position, contents, null, replayPoints, readPositions));
    }

    /** Is {@link #addQueryState} for state that stays in the files of {@code source} until then. */
    public void addQueryStateCopy(
            int queryId, StateSource source, List<SourcePoint> replayPoints, Map<Integer, ReadPosition> readPositions) {
        queryStates.add(new QueryState(
                queryId, source.checkpoint().position(), new PageList(), source, replayPoints, readPositions));
    }

    /** Forgets the state of the queries that another generation has stored, before its checkpoint at {@code checkpoint}. */
    public void discardQueryStates(Position checkpoint) {
        while (!queryStates.isEmpty()
                && checkpoint.isAbove(queryStates.element().position())) {
            queryStates.remove().contents().release();
        }
    }

    /** Continues the checkpoints of {@code previous}, the last of which names {@code namedFiles} and may be unfinished. */
    public void continueFrom(CheckpointStore previous, List<PageFile> namedFiles) {
        // Even if this store's own scope has closed, its successor needs the files.
        uploadQueue.getThread().execute(() -> {
            previous.uploadScope.close();
            pageUploader.continueFrom(previous.pageUploader, namedFiles);
        });
    }

    /** Returns true if the state of a suspended query waits for the next checkpoint. */
    public boolean hasQueryStates() {
        return !queryStates.isEmpty();
    }

    /** Returns false in a standby or a replica, until it takes over. */
    public boolean isActive() {
        return active;
    }

    /** Continues as the active copy, whose predecessor has completed {@code last}. */
    public void takeOver(Checkpoint last) {
        active = true;
        discardQueryStates(last.position());
        if (!CheckpointStorage.retainsStart(task.getCheckpoint(), last)) {
            startFiles.forEach(PageFile::retire);
        }
        startFiles.clear();
    }

    /** Stores this task's state after {@code step}, and returns the files from which that state can be restored. */
    public CompletableFuture<CheckpointPart.TaskFiles> writeFile(long step, PageList contents) {
        if (!queryStates.isEmpty()) {
            return commitQueryState(queryStates.remove()).thenComposeAsync(_ -> writeFile(step, contents), scope);
        }
        lastStep = step;
        int ownerId = task.id().dataflowId();
        String suffix = Long.toString(step);
        return pageUploader
                .uploadFiles(createPageTarget(ownerId, suffix), contents.listPageFiles())
                .thenCompose(upload -> files.extendFile(createTarget(ownerId, suffix), null, contents)
                        .thenApplyAsync(file -> describeFiles(file, upload), scope));
    }

    /** Stores a list of state files, after this task's own state file is durable. */
    CompletableFuture<Checkpoint.StateFile> writeIndexFile(List<List<Checkpoint.StateFile>> taskStates) {
        return files.writeFile(
                createTarget(task.id().dataflowId(), lastStep + ".index"), new StateIndex(taskStates).encodeIndex());
    }

    /** Reads the files of each task in {@code checkpoint} whose key groups overlap those of this task. */
    public CompletableFuture<List<StoredState>> readOverlappingFiles(int dataflowId, Checkpoint checkpoint) {
        int writerCount = checkpoint.countTasks();
        if (writerCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        }

        int firstKeyGroup = KeyGroups.getFirst(task.shard(), task.getShardCount());
        int lastKeyGroup = KeyGroups.getFirst(task.shard() + 1, task.getShardCount()) - 1;
        List<StoredState> taskStates = new CopyOnWriteArrayList<>();
        return Futures.collectAll(IntStream.rangeClosed(
                        KeyGroups.getOwner(firstKeyGroup, writerCount), KeyGroups.getOwner(lastKeyGroup, writerCount))
                .mapToObj(index -> runWithReader(
                        dataflowId,
                        reader -> loadTaskState(
                                new StateLoader(scope, pages, reader, checkpoint, index),
                                dataflowId,
                                checkpoint,
                                taskStates)))
                .toList());
    }

    CompletableFuture<?> commitCheckpoint(Checkpoint checkpoint) {
        PositionLog.Progress progress =
                new PositionLog.CheckpointProgress(task.getGeneration().number(), checkpoint);
        return Objects.requireNonNull(writer)
                .commit(List.of(PositionLog.encodeProgress(
                        storage.namespace(), task.id().dataflowId(), progress)));
    }

    private static CheckpointPart.TaskFiles describeFiles(Checkpoint.StateFile file, PageUploader.Upload upload) {
        return new CheckpointPart.TaskFiles(
                file.withManifest(upload.manifest()),
                file.byteCount() + upload.uploadedBytes(),
                file.byteCount() + upload.supersededBytes());
    }

    private CompletableFuture<StoredState> loadTaskState(
            StateLoader loader, int ownerId, Checkpoint checkpoint, List<StoredState> taskStates) {
        taskStates.add(loader.getContents());
        return loader.readStateFiles()
                .thenCompose(_ ->
                        canKeepFiles(ownerId, checkpoint, loader.getPageFiles().values()))
                .thenComposeAsync(
                        kept -> {
                            if (!kept) {
                                loader.getPageFiles().keySet().forEach(PageFile::retire);
                                return loader.loadPages(taskStates);
                            }
                            loader.getPageFiles().forEach(pageUploader::addStoredFile);
                            if (!task.getGeneration().active()) {
                                startFiles.addAll(loader.getPageFiles().keySet());
                                return loader.loadPages(taskStates);
                            }
                            loader.loadPagesOnDemand(fetchExecutor);
                            return CompletableFuture.allOf();
                        },
                        scope)
                .thenApply(_ -> loader.getContents());
    }

    /** The files of another owner are deleted with it, and other shards would share the pages of one with more keys. */
    private CompletableFuture<Boolean> canKeepFiles(
            int ownerId, Checkpoint checkpoint, Collection<Checkpoint.StateFile> pageFiles) {
        boolean continued = ownerId == task.id().dataflowId() && checkpoint.countTasks() == task.getShardCount();
        return continued && !pageFiles.isEmpty()
                ? files.isAtTarget(pageFiles.iterator().next(), createPageTarget(ownerId, ""))
                : CompletableFuture.completedFuture(false);
    }

    /** A query can be saved again by another dataflow, whose generations have the same numbers. */
    private CompletableFuture<?> commitQueryState(QueryState state) {
        Target target = createTarget(state.queryId(), "saved" + task.id().dataflowId());
        return state.source() == null
                ? createPageUploader()
                        .uploadFiles(target, state.contents().listPageFiles())
                        .thenCompose(upload -> files.extendFile(target, null, state.contents())
                                .thenApply(file -> file.withManifest(upload.manifest())))
                        .thenComposeAsync(file -> commitSavedPart(state, file, List.of()), scope)
                : copyFiles(state.source(), target)
                        .thenComposeAsync(copies -> commitSavedPart(state, null, copies), scope);
    }

    /** Each task copies the files of consecutive writers, so the parts of all tasks list them in their original order. */
    private CompletableFuture<List<List<Checkpoint.StateFile>>> copyFiles(StateSource source, Target target) {
        int writerCount = source.checkpoint().countTasks();
        List<Integer> writers = IntStream.range(0, writerCount)
                .filter(index -> (long) index * task.getShardCount() / writerCount == task.shard())
                .boxed()
                .toList();
        return runWithReader(
                source.ownerId(),
                reader -> new StateCopier(scope, reader, files, source, target, settings.maxStepBytes())
                        .copyTaskStates(writers));
    }

    private CompletableFuture<?> commitSavedPart(
            QueryState state, Checkpoint.@Nullable StateFile file, List<List<Checkpoint.StateFile>> copiedStates) {
        var part = new PositionLog.SavedPart(
                task.getGeneration().number(),
                task.shard(),
                task.getShardCount(),
                file,
                state.replayPoints(),
                state.readPositions(),
                copiedStates);
        return Objects.requireNonNull(writer)
                .commit(List.of(PositionLog.encodeProgress(storage.namespace(), state.queryId(), part)));
    }

    private <T> CompletableFuture<T> runWithReader(
            int ownerId, Function<CheckpointReader, CompletableFuture<T>> action) {
        return CheckpointReader.runWithReader(
                storage, scope, ownerId, pages.getReservation().getThreadShareBytes() / FETCH_DIVISOR, action);
    }

    private PageUploader createPageUploader() {
        int stateWriterCount = Math.ceilDiv(task.getShardCount() - PAGE_PARTITION_COUNT, PARTITION_COUNT);
        return new PageUploader(
                uploadScope,
                uploadQueue,
                files,
                Math.ceilDiv(task.getShardCount(), PAGE_PARTITION_COUNT) + stateWriterCount);
    }

    static int getStatePartition(int shard) {
        return shard % PARTITION_COUNT;
    }

    static int getPagePartition(int shard) {
        return PARTITION_COUNT - PAGE_PARTITION_COUNT + shard % PAGE_PARTITION_COUNT;
    }

    private Target createTarget(int ownerId, String suffix) {
        return new Target(
                ownerId, getStatePartition(task.shard()), task.id().generation() + "." + task.shard() + "." + suffix);
    }

    private Target createPageTarget(int ownerId, String suffix) {
        return new Target(
                ownerId,
                getPagePartition(task.shard()),
                createTarget(ownerId, suffix).name());
    }
}
