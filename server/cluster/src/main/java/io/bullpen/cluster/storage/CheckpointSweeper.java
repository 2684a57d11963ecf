package io.bullpen.cluster.storage;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Checkpoint.StateFile;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.PositionLog;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.checkpoint.BlobCalls;
import io.bullpen.dataflow.checkpoint.CheckpointReader;
import io.bullpen.dataflow.checkpoint.CheckpointStorage;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of running dataflows that no checkpoint in use references. Those are the last one, that of a move, and the start of each
 * standby that is still reading it or {@linkplain CheckpointStorage#retainsStart may continue it}.
 *
 * <p>An unreferenced file may belong to a checkpoint that is not complete yet. So a <em>survey</em> lists the stored files and
 * then reads the last checkpoint. Only the next one can have been open during the listing, and once a later checkpoint than the
 * survey's is complete, each listed file that it does not reference is garbage.
 */
public final class CheckpointSweeper {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSweeper.class);
    private static final int POLL_MILLIS = 200;
    private static final int MAX_PAUSE_MILLIS = 5000;
    private static final int FETCH_BYTES = 32 << 20;

    /** A sweep reads the manifest of every task, so a large cluster pauses between two. */
    private static final int PAUSE_TO_DURATION_RATIO = 4;

    private final CheckpointStorage storage;
    private final CatalogWriter writer;
    private final Supplier<ClusterStatus> status;
    private final Scope term;
    private final Map<Integer, DataflowSweeper> sweepers = new HashMap<>();

    /** The offsets of the checkpoint topic and the keys of the blobs that were stored before {@code checkpoint} was read. */
    private record Survey(List<OffsetRange> offsets, List<String> blobKeys, Checkpoint checkpoint) {}

    public CheckpointSweeper(
            CheckpointStorage storage, CatalogWriter writer, Supplier<ClusterStatus> status, Scope term) {
        this.storage = storage;
        this.writer = writer;
        this.status = status;
        this.term = term;
    }

    public void start() {
        term.addCloseAction(() -> sweepers.values().forEach(DataflowSweeper::closeReader));
        term.repeatForEach(
                () -> storage.log().getPollDelayMillis(POLL_MILLIS),
                () -> {
                    Set<Integer> ids = writer.getCatalog().dataflows().keySet();
                    sweepers.values().removeIf(sweeper -> sweeper.reader == null && !ids.contains(sweeper.id));
                    return ids;
                },
                id -> sweepers.computeIfAbsent(id, DataflowSweeper::new).pollDataflow());
    }

    private final class DataflowSweeper {
        private final int id;
        private @Nullable Survey previous;
        private @Nullable Survey latest;
        private @Nullable LogReader reader;
        private boolean swept;

        /** Prevents repeated surveys while the dataflow has only the checkpoint of its start, which is not in the position topic. */
        private long surveyedReportNanos = Long.MIN_VALUE;

        private long dueMillis = Long.MIN_VALUE;

        DataflowSweeper(int id) {
            this.id = id;
        }

        CompletableFuture<?> pollDataflow() {
            DataflowEntry dataflow = writer.getCatalog().dataflows().get(id);
            long startMillis = term.getElapsedMillis();
            if (dataflow == null || startMillis < dueMillis || !status.get().isRunning(dataflow)) {
                return CompletableFuture.allOf();
            }
            return advanceSweep(status.get().findLatestCheckpoint(dataflow).timeNanos())
                    .whenCompleteAsync((_, failure) -> finishPoll(startMillis, failure), term);
        }

        private void finishPoll(long startMillis, @Nullable Throwable failure) {
            closeReader();
            long pauseMillis =
                    Math.min(MAX_PAUSE_MILLIS, PAUSE_TO_DURATION_RATIO * (term.getElapsedMillis() - startMillis));
            if (failure != null) {
                LOGGER.warn(
                        "Cannot delete old checkpoints of dataflow {} yet: {}",
                        id,
                        Scope.unwrapFailure(failure).getMessage());
                pauseMillis = MAX_PAUSE_MILLIS;
            }
            dueMillis = term.getElapsedMillis() + pauseMillis;
        }

        /** No new standby starts from a checkpoint before {@code reportedNanos}. */
        private CompletableFuture<?> advanceSweep(long reportedNanos) {
            Survey last = latest;
            long surveyedNanos =
                    last == null ? Long.MIN_VALUE : last.checkpoint().position().timeNanos();
            if (last != null && !swept && reportedNanos >= surveyedNanos) {
                swept = true;
                return writer.awaitCatalog().thenComposeAsync(catalog -> sweepFiles(catalog, last.checkpoint()), term);
            }
            return reportedNanos > Math.max(surveyedNanos, surveyedReportNanos)
                    ? takeSurvey().thenRun(() -> surveyedReportNanos = reportedNanos)
                    : CompletableFuture.allOf();
        }

        private CompletableFuture<?> takeSurvey() {
            CompletableFuture<List<OffsetRange>> offsets =
                    storage.log().listOffsets(storage.namespace().getCheckpointTopic(id));
            CompletableFuture<List<String>> blobKeys = listBlobKeys();
            return CompletableFuture.allOf(offsets, blobKeys)
                    .thenCompose(_ -> PositionLog.readLastCheckpoint(storage.log(), storage.namespace(), id))
                    .thenAcceptAsync(found -> addSurvey(offsets.join(), blobKeys.join(), found), term);
        }

        private void addSurvey(List<OffsetRange> offsets, List<String> blobKeys, Optional<Checkpoint> found) {
            Survey last = latest;
            found.filter(checkpoint -> last == null
                            || checkpoint.position().isAbove(last.checkpoint().position()))
                    .ifPresent(checkpoint -> {
                        previous = last;
                        latest = new Survey(offsets, blobKeys, checkpoint);
                        swept = false;
                    });
        }

        private CompletableFuture<List<String>> listBlobKeys() {
            if (storage.blobs() == null) {
                return CompletableFuture.completedFuture(List.of());
            }
            BlobCalls calls = new BlobCalls(storage.blobs(), term);
            return storage.findClusterPrefix()
                    .thenCompose(prefix -> calls.startCall(
                            "list state files",
                            store -> store.listKeys(CheckpointStorage.formatOwnerPrefix(prefix, id))));
        }

        private CompletableFuture<?> sweepFiles(Catalog catalog, Checkpoint last) {
            DataflowEntry dataflow = catalog.dataflows().get(id);
            // The first checkpoint after a takeover may name the files of the standby's start, which the catalog no
            // longer has.
            if (dataflow == null
                    || !last.position()
                            .isAbove(dataflow.proposeGeneration()
                                    .recovery()
                                    .checkpoint()
                                    .position())) {
                return CompletableFuture.allOf();
            }
            Stream<Checkpoint> standbyStarts = dataflow.listCopies().stream()
                    .filter(copy -> !copy.active()
                            && (status.get().listTasks(dataflow, copy).size()
                                            < copy.tasks().size()
                                    || CheckpointStorage.retainsStart(
                                            copy.recovery().checkpoint(), last)))
                    .map(standby -> standby.recovery().checkpoint());
            reader = storage.log().openReader();
            CheckpointReader files = new CheckpointReader(storage, term, reader, id, FETCH_BYTES);
            List<StateFile> referenced = new ArrayList<>();
            CompletableFuture<Void> marking = CompletableFuture.allOf();
            for (Checkpoint root : Stream.of(
                            Stream.of(last),
                            standbyStarts,
                            Stream.ofNullable(status.get().getMove(id).start()))
                    .flatMap(Function.identity())
                    .toList()) {
                marking = marking.thenCompose(_ -> files.listReferencedFiles(root))
                        .thenAccept(referenced::addAll);
            }
            return marking.thenComposeAsync(
                    _ -> CompletableFuture.allOf(deleteRecords(referenced), deleteBlobs(referenced)), term);
        }

        /** Later files follow the referenced ones of their partition. */
        private CompletableFuture<?> deleteRecords(List<StateFile> referenced) {
            Map<Integer, Long> firstOffsets = new TreeMap<>();
            referenced.stream()
                    .filter(file -> !file.isInBlobStore())
                    .forEach(file ->
                            firstOffsets.merge(file.partition(), file.offsets().start(), Math::min));
            List<OffsetRange> surveyed = previous == null ? List.of() : previous.offsets();
            for (int partition = 0; partition < surveyed.size(); partition++) {
                if (surveyed.get(partition).end() > surveyed.get(partition).start()) {
                    firstOffsets.putIfAbsent(partition, surveyed.get(partition).end());
                }
            }
            String topic = storage.namespace().getCheckpointTopic(id);
            return Futures.collectAll(firstOffsets.entrySet().stream()
                    .map(first ->
                            storage.log().deleteRecords(new LogPartition(topic, first.getKey()), first.getValue()))
                    .toList());
        }

        private CompletableFuture<?> deleteBlobs(List<StateFile> referenced) {
            if (storage.blobs() == null || previous == null) {
                return CompletableFuture.allOf();
            }
            Set<String> keptKeys = referenced.stream()
                    .filter(StateFile::isInBlobStore)
                    .flatMap(file -> file.listBlobKeys().stream())
                    .collect(Collectors.toSet());
            return new BlobCalls(storage.blobs(), term)
                    .deleteBlobs(previous.blobKeys().stream()
                            .filter(key -> !keptKeys.contains(key))
                            .toList());
        }

        private void closeReader() {
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }
    }
}
