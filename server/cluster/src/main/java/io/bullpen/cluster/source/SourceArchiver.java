package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CheckpointTracker;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SampledValue;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.ArchiveWriter;
import io.bullpen.dataflow.archive.StreamCopier;
import io.bullpen.dataflow.archive.TailReader;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the source records that a dataflow still needs to its archive, before retention removes them. */
public final class SourceArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceArchiver.class);
    private static final int POLL_MILLIS = 1000;

    /** The interval at which a {@link TailReader} gets its partitions, and its blocks are committed. */
    private static final int TAIL_POLL_MILLIS = 100;

    /** Until the tasks report, a new leader knows only the checkpoint from which they started, which can be days old. */
    private static final int REPORT_TIMEOUT_MILLIS = 3000;

    /**
     * Waiting records are copied before they are expiring only within these limits, which hold the end of a feed that has
     * stopped. Copying the backlog of an overloaded cluster would slow it further.
     */
    private static final long MAX_EARLY_OFFSETS = 1_000_000;

    private static final long MAX_EARLY_BYTES = 128 << 20;

    /** The limits end after this fraction of the retention's margin, so that a longer outage of the coordinators loses nothing. */
    private static final int LIMITED_WAITS_PER_MARGIN = 5;

    private final Assignment assignment;
    private final LogService log;
    private final Namespace namespace;
    private final Scope term;
    private final Executor copyThread;
    private final Map<Integer, DataflowArchive> archives = new TreeMap<>();
    private final Map<SourceTopic, RetentionMonitor> monitors = new LinkedHashMap<>();

    /**
     * What a node knows, and what it copies.
     *
     * @param checkpoints returns the latest checkpoint of a dataflow that is known to be complete
     * @param copiesEarly requires the {@code status} of all tasks, without which a stall cannot be told from progress
     */
    public record Assignment(
            Supplier<Catalog> catalog,
            Supplier<ClusterStatus> status,
            Function<DataflowEntry, ReplayMark> checkpoints,
            boolean copiesEarly) {
        public static Assignment createForWorker(Supplier<Catalog> catalog, CheckpointTracker tracker) {
            return new Assignment(
                    catalog, () -> new ClusterStatus(List.of()), tracker::findCheckpoint, /* copiesEarly= */ false);
        }
    }

    private record SourceTopic(String name, String id) {
        SourceTopic(StreamEntry stream) {
            this(stream.table().topic(), stream.topicId());
        }
    }

    public SourceArchiver(ClusterControl control, NodeEnvironment environment, Scope term, Executor copyThread) {
        this(
                new Assignment(
                        control::getCatalog,
                        control::getStatus,
                        dataflow -> control.getStatus().findLatestCheckpoint(dataflow),
                        /* copiesEarly= */ true),
                environment,
                term,
                copyThread);
    }

    public SourceArchiver(Assignment assignment, NodeEnvironment environment, Scope term, Executor copyThread) {
        this.assignment = assignment;
        log = environment.log();
        namespace = environment.namespace();
        this.term = term;
        this.copyThread = copyThread;
    }

    public void start() {
        term.addCloseAction(() -> {
            archives.values().forEach(DataflowArchive::close);
            monitors.values().forEach(RetentionMonitor::close);
        });
        term.schedulePeriodically(
                POLL_MILLIS, () -> List.copyOf(archives.values()).forEach(DataflowArchive::startPass));
        term.schedulePeriodically(TAIL_POLL_MILLIS, () -> {
            Catalog catalog = assignment.catalog().get();
            List<SourceTopic> unused = new ArrayList<>(monitors.keySet());
            for (DataflowEntry dataflow : catalog.dataflows().values()) {
                DataflowArchive archive = archives.computeIfAbsent(dataflow.getArchiveId(), DataflowArchive::new);
                for (StreamEntry stream : catalog.listStreams(dataflow)) {
                    getMonitor(stream).pollIfDue();
                    archive.getInput(dataflow.getArchiveInput(stream.table().name()))
                            .pollTail(catalog, stream);
                    unused.remove(new SourceTopic(stream));
                }
            }
            unused.forEach(
                    topic -> Objects.requireNonNull(monitors.remove(topic)).close());
        });
    }

    /** Returns true if this node cannot reach the Kafka cluster of a source, and so copies none of its records. */
    public boolean hasUnreachableSource() {
        return monitors.values().stream().anyMatch(RetentionMonitor::isUnreachable);
    }

    private RetentionMonitor getMonitor(StreamEntry stream) {
        return monitors.computeIfAbsent(
                new SourceTopic(stream), topic -> new RetentionMonitor(log, term, topic.name()));
    }

    /** Copies one stream of a dataflow, so that a topic that is unreachable delays no other one. */
    private final class InputArchive {
        private final DataflowArchive archive;
        private final DataflowInput input;
        private final QuotaBackoff backoff = new QuotaBackoff(log);
        private final WaitingPartitions waiting = new WaitingPartitions();
        private final SampledValue progressNanos = new SampledValue();
        private @Nullable LogReader reader;
        private @Nullable TailReader tail;
        private boolean busy;
        private boolean skipsBackoff;
        private long waitStartMillis = term.getElapsedMillis();

        InputArchive(DataflowArchive archive, DataflowInput input) {
            this.archive = archive;
            this.input = input;
        }

        /** Follows the partitions that retention does not protect, and commits their records. */
        void pollTail(Catalog catalog, StreamEntry stream) {
            RetentionMonitor monitor = getMonitor(stream);
            if (tail != null) {
                tail.takeReleasedPartitions().forEach(monitor::markProtected);
            }
            List<Integer> partitions = IntStream.range(0, stream.partitionCount())
                    .filter(index -> monitor.isUnprotected(index) && !log.isRequestQuotaExceeded())
                    .boxed()
                    .toList();
            List<ReadPosition> starts =
                    partitions.isEmpty() ? List.of() : listStarts(listNeededOffsets(catalog), stream);
            if (tail == null && !starts.isEmpty()) {
                tail = new TailReader(log, stream);
                archive.scope.addCloseAction(tail::close);
            }
            if (tail != null) {
                tail.followPartitions(
                        partitions.stream()
                                .filter(index -> index < starts.size())
                                .collect(Collectors.toMap(index -> index, starts::get)),
                        monitor.computeMinRecentMillis());
                if (tail.hasBlocks()) {
                    startPass();
                }
            }
        }

        void startPass() {
            if (busy) {
                return;
            }
            busy = true;
            archive.scope.whenDone(
                    runPass(),
                    hasBacklog -> archive.scope.schedule(computeDelayMillis(hasBacklog), () -> {
                        busy = false;
                        if (hasBacklog) {
                            startPass();
                        }
                    }),
                    failure -> {
                        LOGGER.warn(
                                "Cannot copy {} to {} yet: {}",
                                input.table(),
                                archive.topic.name(),
                                failure.getMessage());
                        busy = false;
                    });
        }

        private long computeDelayMillis(boolean hasBacklog) {
            long pauseMillis = hasBacklog && !skipsBackoff ? backoff.computePauseMillis() : 0;
            if (hasBacklog && pauseMillis == 0) {
                // A fetch returns at most one segment, so one fetch per poll can be slower than the source.
                return 0;
            }
            return Optional.ofNullable(assignment.catalog().get().streams().get(input.table()))
                    .map(stream -> monitors.get(new SourceTopic(stream)))
                    .map(monitor -> monitor.computePollDelayMillis(pauseMillis))
                    .orElse(pauseMillis);
        }

        /** Returns true if more records can be copied at once. */
        private CompletableFuture<Boolean> runPass() {
            Catalog catalog = assignment.catalog().get();
            List<ReplayOffsets> needed = listNeededOffsets(catalog);
            if (needed.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            StreamEntry stream = catalog.getStream(input.table());
            List<ReadPosition> starts = listStarts(needed, stream);
            TailReader following = tail;
            return following != null && following.hasBlocks()
                    ? openCopier(stream)
                            .thenCompose(copier -> copier.copyTail(following, starts))
                            .thenComposeAsync(_ -> copyDueRecords(needed, stream, starts), archive.scope)
                    : copyDueRecords(needed, stream, starts);
        }

        private List<ReplayOffsets> listNeededOffsets(Catalog catalog) {
            return ReplayOffsets.listOffsets(catalog, archive.dataflowId, input.table(), archive.checkpoint);
        }

        /** Returns the first needed position of each partition, or none without {@code needed} offsets. */
        private static List<ReadPosition> listStarts(List<ReplayOffsets> needed, StreamEntry stream) {
            return IntStream.range(0, stream.partitionCount())
                    .mapToObj(index -> needed.stream()
                            .map(offsets -> offsets.findStart(index))
                            .min(Comparator.comparingLong(ReadPosition::offset)))
                    .flatMap(Optional::stream)
                    .toList();
        }

        private CompletableFuture<Boolean> copyDueRecords(
                List<ReplayOffsets> needed, StreamEntry stream, List<ReadPosition> starts) {
            RetentionMonitor monitor = getMonitor(stream);
            // A dataflow that reads its archive advances without reading the records that expire next.
            skipsBackoff = isExpiringInStall(needed.getFirst().reader(), monitor, starts)
                    || IntStream.range(0, starts.size())
                            .anyMatch(index ->
                                    monitor.hasExpired(index, starts.get(index).offset()));
            return findEarlyEnds(needed.getFirst().reader(), stream, starts)
                    .thenComposeAsync(
                            earlyEnds -> copyRanges(
                                    stream,
                                    IntStream.range(0, starts.size())
                                            .filter(index -> tail == null || !tail.hasPartition(index))
                                            .mapToObj(index -> new StreamCopier.CopyRange(
                                                    index,
                                                    starts.get(index),
                                                    Math.max(
                                                            monitor.findExpiringEnd(index),
                                                            earlyEnds.getOrDefault(index, 0L))))
                                            .toList()),
                            archive.scope);
        }

        /**
         * Returns true if records from {@code starts} on are expiring, and {@code dataflow} has stopped advancing. Only the archive
         * can then save them. A dataflow that advances needs a fetch quota more, because it reads the same records.
         */
        private boolean isExpiringInStall(DataflowEntry dataflow, RetentionMonitor monitor, List<ReadPosition> starts) {
            long stallMillis = progressNanos.measureAgeMillis(
                    Math.max(assignment.status().get().findCommittedNanos(dataflow), archive.checkpoint.timeNanos()),
                    term.getElapsedMillis());
            return stallMillis >= monitor.getMarginMillis() / LIMITED_WAITS_PER_MARGIN
                    && IntStream.range(0, starts.size())
                            .anyMatch(index -> starts.get(index).offset() < monitor.findExpiringEnd(index));
        }

        /**
         * Returns the end offsets of the partitions whose waiting records are few enough to be copied early. They then also
         * survive a shortened retention, and one that passes while no coordinator runs.
         */
        private CompletableFuture<Map<Integer, Long>> findEarlyEnds(
                DataflowEntry dataflow, StreamEntry stream, List<ReadPosition> starts) {
            List<Integer> partitions =
                    waiting.observeStatus(dataflow, stream, assignment.status().get(), term.getElapsedMillis());
            if (partitions.isEmpty()) {
                waitStartMillis = term.getElapsedMillis();
            }
            // A burst can reach a size limit at any moment, and leaves no time to copy a backlog.
            boolean limited = !getMonitor(stream).hasSizeLimit()
                    && term.getElapsedMillis() - waitStartMillis
                            < getMonitor(stream).getMarginMillis() / LIMITED_WAITS_PER_MARGIN;
            if (!assignment.copiesEarly()
                    || partitions.isEmpty()
                    || (limited && log.isQuotaExceeded())
                    || archive.findWriter()
                            .filter(writer -> limited && writer.getByteCount() >= MAX_EARLY_BYTES)
                            .isPresent()) {
                return CompletableFuture.completedFuture(Map.of());
            }
            return log.listAvailableOffsets(stream.table().topic()).thenApply(retained -> {
                Map<Integer, Long> ends = partitions.stream()
                        .filter(retained::containsKey)
                        .collect(Collectors.toMap(
                                index -> index,
                                index -> Objects.requireNonNull(retained.get(index))
                                        .end()));
                long offsetCount = ends.entrySet().stream()
                        .mapToLong(
                                end -> end.getValue() - starts.get(end.getKey()).offset())
                        .sum();
                return !limited || offsetCount <= MAX_EARLY_OFFSETS ? ends : Map.of();
            });
        }

        private CompletableFuture<Boolean> copyRanges(StreamEntry stream, List<StreamCopier.CopyRange> ranges) {
            if (archive.writer == null
                    && ranges.stream().allMatch(range -> range.start().offset() >= range.endOffset())) {
                return CompletableFuture.completedFuture(false);
            }
            return openCopier(stream).thenCompose(copier -> copier.copyRecords(ranges));
        }

        private CompletableFuture<StreamCopier> openCopier(StreamEntry stream) {
            if (reader == null) {
                reader = log.openPriorityReader();
                archive.scope.addCloseAction(reader::close);
            }
            LogReader source = reader;
            return archive.openWriter()
                    .thenApply(writer -> new StreamCopier(log, source, writer, copyThread, input, stream));
        }
    }

    private final class DataflowArchive {
        private final int dataflowId;
        private final ArchiveTopic topic;
        private final Scope scope = new Scope(term, term::fail);
        private final long createdMillis = term.getElapsedMillis();
        private final Map<Integer, InputArchive> inputs = new TreeMap<>();
        /** The latest one that this leader has seen. The status falls back to an older one during a recovery. */
        private ReplayMark checkpoint;

        private @Nullable CompletableFuture<ArchiveWriter> writer;
        /** False once it is known that no earlier leader has created the topic. */
        private boolean mayExist = true;

        private boolean busy;

        DataflowArchive(int dataflowId) {
            this.dataflowId = dataflowId;
            topic = new ArchiveTopic(namespace.getArchiveTopic(dataflowId));
            checkpoint = new ReplayMark(dataflowId, Long.MIN_VALUE, List.of());
        }

        InputArchive getInput(DataflowInput input) {
            return inputs.computeIfAbsent(input.index(), _ -> new InputArchive(this, input));
        }

        void startPass() {
            Catalog catalog = assignment.catalog().get();
            DataflowEntry dataflow = catalog.dataflows().get(dataflowId);
            boolean readByPass = catalog.dataflows().values().stream()
                    .anyMatch(pass -> pass.isSideOutputPass() && pass.getArchiveId() == dataflowId);
            if (dataflow == null && !readByPass) {
                deleteArchive();
                return;
            }
            if (dataflow != null && !tryUpdateCheckpoint(dataflow)) {
                return;
            }
            if (writer != null
                    && writer.isDone()
                    && findWriter().map(ArchiveWriter::hasFailed).orElse(true)) {
                closeWriter();
            }
            inputs.values().forEach(InputArchive::startPass);
            if (!busy) {
                busy = true;
                scope.whenDone(
                        deleteUnusedBlocks(readByPass),
                        _ -> scope.schedule(log.getPollDelayMillis(0), () -> busy = false),
                        failure -> {
                            LOGGER.warn("Cannot update {} yet: {}", topic.name(), failure.getMessage());
                            busy = false;
                        });
            }
        }

        void close() {
            scope.close();
            closeWriter();
        }

        private void closeWriter() {
            if (writer != null) {
                var _ = writer.thenAccept(ArchiveWriter::close);
                writer = null;
            }
        }

        private Optional<ArchiveWriter> findWriter() {
            return Optional.ofNullable(writer)
                    .filter(opened -> opened.isDone() && !opened.isCompletedExceptionally())
                    .map(CompletableFuture::join);
        }

        /** Returns false while a later checkpoint is likely to be reported soon. */
        private boolean tryUpdateCheckpoint(DataflowEntry dataflow) {
            ClusterStatus status = assignment.status().get();
            ReplayMark reported = assignment.checkpoints().apply(dataflow);
            if (reported.timeNanos() >= checkpoint.timeNanos()) {
                checkpoint = reported;
            }
            return status.isRunning(dataflow)
                    || dataflow.isStopped()
                    || term.getElapsedMillis() - createdMillis >= REPORT_TIMEOUT_MILLIS;
        }

        private CompletableFuture<?> deleteUnusedBlocks(boolean readByPass) {
            if (writer == null) {
                return openIfPresent();
            }
            ReplayMark complete = checkpoint;
            return readByPass ? writer : writer.thenCompose(opened -> opened.deleteBlocksBelow(complete));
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
                            scope);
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
        private void deleteArchive() {
            CompletableFuture<?> creation = writer == null ? CompletableFuture.allOf() : writer;
            close();
            archives.remove(dataflowId);
            if (mayExist) {
                term.whenDone(
                        creation.handle((_, _) -> topic.name()).thenCompose(log::deleteTopic),
                        _ -> {},
                        failure -> LOGGER.warn("Cannot delete {}: {}", topic.name(), failure.getMessage()));
            }
        }
    }
}
