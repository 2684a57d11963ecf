package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.ArchiveWriter;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.QuotaBackoff;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the source records that a dataflow is waiting to process to its archive, before retention removes them. */
public final class SourceArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceArchiver.class);
    private static final int POLL_MILLIS = 1000;
    private static final int RETENTION_REFRESH_MILLIS = 10_000;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final Scope term;
    private final Executor copyThread;
    private final Map<Integer, DataflowArchive> archives = new TreeMap<>();

    public SourceArchiver(ClusterControl control, NodeEnvironment environment, Scope term, Executor copyThread) {
        this.control = control;
        log = environment.log();
        namespace = environment.namespace();
        this.term = term;
        this.copyThread = copyThread;
    }

    public void start() {
        term.addCloseAction(() -> archives.values().forEach(DataflowArchive::closeWriter));
        term.schedulePeriodically(POLL_MILLIS, () -> {
            for (int dataflowId : control.getCatalog().dataflows().keySet()) {
                archives.computeIfAbsent(dataflowId, DataflowArchive::new);
            }
            List.copyOf(archives.values()).forEach(DataflowArchive::startPass);
        });
    }

    private final class DataflowArchive {
        private final int dataflowId;
        private final ArchiveTopic topic;
        private final QuotaBackoff backoff = new QuotaBackoff(log);
        private final Map<String, WaitingPartitions> waitingByTable = new HashMap<>();
        private @Nullable CompletableFuture<ArchiveWriter> writer;
        /** False once it is known that no earlier leader has created the topic. */
        private boolean mayExist = true;

        private boolean busy;

        private long nextRefreshMillis = Long.MIN_VALUE;

        DataflowArchive(int dataflowId) {
            this.dataflowId = dataflowId;
            topic = new ArchiveTopic(namespace.getArchiveTopic(dataflowId));
        }

        void startPass() {
            if (busy) {
                return;
            }
            busy = true;
            term.whenDone(
                    runPass(),
                    hasBacklog ->
                            term.schedule(log.getPollDelayMillis(hasBacklog ? backoff.computePauseMillis() : 0), () -> {
                                busy = false;
                                if (hasBacklog) {
                                    startPass();
                                }
                            }),
                    failure -> {
                        LOGGER.warn("Cannot update {} yet: {}", topic.name(), failure.getMessage());
                        closeWriter();
                        busy = false;
                    });
        }

        void closeWriter() {
            if (writer != null) {
                var _ = writer.thenAccept(ArchiveWriter::close);
                writer = null;
            }
        }

        /** Returns true if more records can be copied at once. */
        private CompletableFuture<Boolean> runPass() {
            Catalog catalog = control.getCatalog();
            DataflowEntry dataflow = catalog.dataflows().get(dataflowId);
            boolean readByPass = catalog.dataflows().values().stream()
                    .anyMatch(pass -> pass.isSideOutputPass() && pass.getArchiveId() == dataflowId);
            if (dataflow == null) {
                return readByPass ? CompletableFuture.completedFuture(false) : deleteArchive();
            }
            refreshRetention(catalog.listStreams(dataflow));
            ClusterStatus status = control.getStatus();
            List<List<Integer>> partitionsByInput = catalog.listStreams(dataflow).stream()
                    .map(stream -> getWaitingPartitions(stream)
                            .observeStatus(dataflow, stream, status, term.getElapsedMillis()))
                    .toList();
            if (dataflow.error() != null || dataflow.isSideOutputPass() || !isCheckpointKnown(dataflow, status)) {
                return CompletableFuture.completedFuture(false);
            }
            if (writer == null && partitionsByInput.stream().allMatch(List::isEmpty)) {
                return openIfPresent();
            }
            ReplayMark checkpoint = status.findLatestCheckpoint(dataflow);
            return openWriter().thenCompose(archive -> {
                CompletableFuture<Boolean> hasBacklog = readByPass
                        ? CompletableFuture.completedFuture(false)
                        : archive.deleteBlocksBelow(checkpoint).thenApply(_ -> false);
                for (DataflowInput input : dataflow.listInputs()) {
                    hasBacklog = hasBacklog.thenCompose(earlier -> archive.copyRecords(
                                    input,
                                    catalog.getStream(input.table()),
                                    partitionsByInput.get(input.index()),
                                    checkpoint)
                            .thenApply(latest -> earlier || latest));
                }
                return hasBacklog;
            });
        }

        private WaitingPartitions getWaitingPartitions(StreamEntry stream) {
            return waitingByTable.computeIfAbsent(stream.table().name(), _ -> new WaitingPartitions());
        }

        private void refreshRetention(List<StreamEntry> streams) {
            if (term.getElapsedMillis() >= nextRefreshMillis) {
                nextRefreshMillis = term.getElapsedMillis() + RETENTION_REFRESH_MILLIS;
                streams.forEach(stream -> term.whenDone(
                        log.describeTopic(stream.table().topic()),
                        found -> found.ifPresent(
                                source -> getWaitingPartitions(stream).setRetention(source.retentionMillis())),
                        failure -> LOGGER.debug(
                                "Cannot describe {}", stream.table().topic(), failure)));
            }
        }

        /** Until all tasks report, the known checkpoint is the one from which they started, which can be days old. */
        private static boolean isCheckpointKnown(DataflowEntry dataflow, ClusterStatus status) {
            return status.isRunning(dataflow) || dataflow.isStopped();
        }

        private CompletableFuture<Boolean> openIfPresent() {
            if (!mayExist) {
                return CompletableFuture.completedFuture(false);
            }
            return log.describeTopic(topic.name())
                    .thenComposeAsync(
                            description -> {
                                mayExist = description.isPresent();
                                return mayExist
                                        ? openWriter().thenApply(_ -> false)
                                        : CompletableFuture.completedFuture(false);
                            },
                            term);
        }

        private CompletableFuture<ArchiveWriter> openWriter() {
            if (writer == null) {
                mayExist = true;
                writer = SystemTopics.createArchiveTopic(log, topic)
                        .thenCompose(_ -> ArchiveWriter.open(log, topic, copyThread));
            }
            return writer;
        }

        /** {@link StorageCollector} deletes the topic too, but may do so before the last pass has created it. */
        private CompletableFuture<Boolean> deleteArchive() {
            closeWriter();
            archives.remove(dataflowId);
            return mayExist
                    ? log.deleteTopic(topic.name()).thenApply(_ -> false)
                    : CompletableFuture.completedFuture(false);
        }
    }
}
