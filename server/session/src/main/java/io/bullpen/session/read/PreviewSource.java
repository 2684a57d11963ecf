package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.source.SchemaRecorder;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.sql.ValueText;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads offset ranges of a stream into {@link PendingRows}, without the records that a dataflow rejects or finds late. It leaves most
 * records of a large range to the workers.
 */
final class PreviewSource implements AutoCloseable {
    /** An open transaction hides the records after its first, and a statement waits only briefly for it. */
    private static final int MAX_EMPTY_FETCHES = 10;
    /** With more pending rows than this, only the partitions that hold back the watermark are read. */
    private static final long READ_AHEAD_BYTES = 8 << 20;

    /** A statement that needs no more records than this involves no worker. */
    private static final int MAX_LOCAL_RECORDS = 1 << 16;

    private static final int MIN_SEGMENT_BYTES = 16 << 10;
    private static final int MAX_SEGMENT_BYTES = 2 << 20;
    private static final int MAX_PARTIAL_BYTES = 4 << 20;

    private final PreviewInput input;
    private final TopicReader reader;
    private final RecordClassifier classifier;
    private final PendingRows rows;
    private final RowChunk stagedChunk;
    private final SequenceLayout sequences;
    private final List<OffsetRange> ranges;
    private final List<SourcePoint> startPoints;
    private final TimeRange times;
    private final boolean requiresAllRecords;
    private final PartitionWatermark[] watermarks;
    private final long[] maxTimes;
    private @Nullable SegmentSchedule schedule;
    private Consumer<byte[]> outputConsumer = _ -> {};
    private long localRecordCount;
    private int emptyFetchCount;
    private boolean hasAwaitedRegistry;
    /** After a failed lookup, a schema is requested only for a record that holds back the watermark. */
    private boolean hasLookupFailed;

    /**
     * Creates a source of the rows in {@code times}. If those have an end, it reads until the watermark has passed it.
     *
     * @param startPoints the watermarks that are known at the start of the {@code ranges}
     * @param requiresAllRecords true to fail at an open transaction or a compacted record, and false to read what is visible
     */
    PreviewSource(
            PreviewInput input,
            List<OffsetRange> ranges,
            List<SourcePoint> startPoints,
            TimeRange times,
            boolean requiresAllRecords) {
        this.requiresAllRecords = requiresAllRecords;
        this.ranges = ranges;
        this.startPoints = startPoints;
        this.times = times;
        classifier = input.createClassifier();
        this.input = input;
        rows = new PendingRows(input.table());
        stagedChunk = new RowChunk(input.table());
        sequences = SequenceLayout.of(input.table());
        watermarks = new PartitionWatermark[ranges.size()];
        Arrays.setAll(watermarks, partition -> input.createWatermark(SourcePoint.selectPoint(startPoints, partition)));
        maxTimes = new long[ranges.size()];
        Arrays.fill(maxTimes, Long.MIN_VALUE);
        reader = new TopicReader(input.topic(), ranges);
        if (requiresAllRecords) {
            reader.requireAllRecords();
        }
        skipFinalPartitions();
    }

    /** Lets the workers of {@code control} read records, and omit the rows and columns that {@code root} does not need. */
    void delegateRows(ClusterControl control, LogicalNode root) {
        ProjectNode plan = SegmentOutput.planRows(root, input.table());
        int maxBytes = Math.clamp(READ_AHEAD_BYTES / Math.max(1, ranges.size()), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        delegateSegments(control, plan, maxBytes, output -> SegmentOutput.readRows(plan, output, rows));
    }

    /** Lets the workers of {@code control} aggregate records. {@code partialConsumer} receives those groups in place of their rows. */
    void delegateGroups(ClusterControl control, WindowAggregateNode plan, Consumer<byte[]> partialConsumer) {
        delegateSegments(control, plan, MAX_PARTIAL_BYTES, partialConsumer);
    }

    private void delegateSegments(ClusterControl control, LogicalNode plan, int maxBytes, Consumer<byte[]> consumer) {
        outputConsumer = consumer;
        schedule = new SegmentSchedule(
                control,
                ranges,
                (known, offsets) -> new RangeSegment(
                        input.topic().id(),
                        input.topic().offsets(),
                        classifier.getHistory(),
                        input.nowNanos(),
                        requiresAllRecords,
                        plan,
                        times,
                        known,
                        offsets,
                        maxBytes));
    }

    PendingRows getRows() {
        return rows;
    }

    boolean isFinished() {
        return reader.isFinished();
    }

    /** Returns the time below which no further row is accepted. */
    long computeWatermark() {
        return IntStream.range(0, watermarks.length)
                .filter(partition -> !reader.isFinished(partition))
                .mapToLong(partition -> watermarks[partition].getNanos())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the highest time of a row, or {@code Long.MIN_VALUE} if the partition had none. */
    long getMaxTimeNanos(int partition) {
        return maxTimes[partition];
    }

    /**
     * Returns the lowest watermark of a partition after the records so far. Only a standing query records the advances of {@code
     * 'idle-timeout'}, so without one, the partitions that are further than that timeout behind the highest watermark count as idle.
     */
    SourcePoint findLowestWatermark() {
        String table = input.table().name();
        Long timeoutNanos = input.catalog().getStream(table).timing().idleTimeoutNanos();
        long minNanos =
                timeoutNanos == null || !input.catalog().listDataflows(table).isEmpty()
                        ? Long.MIN_VALUE
                        : addSaturated(computeHighestWatermark(), -timeoutNanos);
        return IntStream.range(0, watermarks.length)
                .mapToObj(this::getPoint)
                .filter(point -> point.watermarkNanos() >= minNanos)
                .min(Comparator.comparingLong(SourcePoint::watermarkNanos))
                .orElseThrow();
    }

    private SourcePoint getPoint(int partition) {
        return new SourcePoint(partition, reader.getNextOffsets()[partition], watermarks[partition].getNanos());
    }

    private long computeHighestWatermark() {
        return Arrays.stream(watermarks).mapToLong(PartitionWatermark::getNanos).reduce(Long.MIN_VALUE, Math::max);
    }

    /** Reads the ranges separately, without retaining rows, unless the times have an end. */
    StreamFrontier findFrontier(ClusterControl control) throws InterruptedException {
        if (times.hasEnd()) {
            return new StreamFrontier(times.lastNanos(), null);
        }
        try (var scan = new PreviewSource(
                input, ranges, startPoints, TimeRange.startingAt(Long.MAX_VALUE), requiresAllRecords)) {
            scan.delegateRows(control, new ProjectNode(new ScanNode(input.table()), List.of()));
            while (!scan.isFinished()) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                scan.fetchRows();
            }
            return new StreamFrontier(
                    Arrays.stream(scan.maxTimes).reduce(addSaturated(scan.computeHighestWatermark(), -1), Math::max),
                    scan.findLowestWatermark());
        }
    }

    void fetchRows() throws InterruptedException {
        boolean isRetry = hasLookupFailed;
        long threshold = rows.getByteCount() < READ_AHEAD_BYTES && !isRetry ? Long.MAX_VALUE : computeWatermark();
        IntPredicate selected =
                partition -> !reader.isFinished(partition) && watermarks[partition].getNanos() <= threshold;
        if (schedule == null || isRetry || localRecordCount <= MAX_LOCAL_RECORDS) {
            fetchLocally(selected, isRetry);
            return;
        }
        List<SourcePoint> points =
                IntStream.range(0, ranges.size()).mapToObj(this::getPoint).toList();
        List<SourcePoint> candidates = points.stream()
                .filter(point -> selected.test(point.partition()))
                .toList();
        Set<Integer> localPartitions = candidates.stream()
                .filter(schedule::needsLocalRead)
                .map(SourcePoint::partition)
                .collect(Collectors.toSet());
        if (localPartitions.isEmpty()) {
            schedule.takeResults(points, candidates).forEach(this::applyResult);
            skipFinalPartitions();
        } else {
            fetchLocally(
                    partition -> localPartitions.contains(partition) && selected.test(partition), /* isRetry= */ false);
        }
    }

    private void applyResult(RangeSegment.Result result) {
        if (result.error() != null) {
            throw new QueryException(result.error().state(), result.error().message());
        }
        SourcePoint end = result.end();
        int partition = end.partition();
        outputConsumer.accept(result.output());
        maxTimes[partition] = Math.max(maxTimes[partition], result.maxTimeNanos());
        watermarks[partition] = input.createWatermark(new SourcePoint(
                partition, end.offset(), Math.max(end.watermarkNanos(), watermarks[partition].getNanos())));
        reader.seekPartition(partition, end.offset());
    }

    private void fetchLocally(IntPredicate selected, boolean isRetry) throws InterruptedException {
        emptyFetchCount = reader.fetchRecords(selected) ? 0 : emptyFetchCount + 1;
        if (emptyFetchCount == MAX_EMPTY_FETCHES) {
            emptyFetchCount = 0;
            reader.skipToNextRecord();
            IntStream.range(0, watermarks.length).filter(selected).forEach(this::endBlockedPartition);
        }
        Map<Integer, Long> deferredOffsets = new HashMap<>();
        int previousPartition = -1;
        for (RecordCursor record = reader.readRecord(); record != null; record = reader.readRecord()) {
            int partition = reader.getPartition();
            localRecordCount++;
            if (deferredOffsets.containsKey(partition)) {
                continue;
            }
            RecordClassifier.Kind kind = classifyRecord(partition, record, isRetry && partition != previousPartition);
            previousPartition = partition;
            if (kind == RecordClassifier.Kind.UNKNOWN_SCHEMA) {
                deferredOffsets.put(partition, record.getOffset());
                continue;
            }
            RecordClassifier.Kind outcome = watermarks[partition].applyRecord(kind, record, classifier);
            if (outcome == RecordClassifier.Kind.ROW) {
                addRows(partition, record);
            } else if (outcome == RecordClassifier.Kind.EARLY) {
                requireFinalBefore(partition, record.getOffset());
                if (kind == RecordClassifier.Kind.ROW) {
                    addRows(partition, record);
                }
            } else if (outcome == RecordClassifier.Kind.UNDECIDED) {
                requireFinalBefore(partition, record.getOffset());
            }
        }
        deferredOffsets.forEach(reader::seekPartition);
        skipFinalPartitions();
    }

    /** Fails if a partition has no further record, and could still accept one before the end of the times. */
    void requireFinalRows() {
        for (int partition = 0; times.hasEnd() && partition < watermarks.length; partition++) {
            long watermarkNanos = watermarks[partition].getNanos();
            if (watermarkNanos <= times.lastNanos() && reader.isFinished(partition)) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the result is not final: it depends on \"%s\" up to %s, and partition %d has %s; wait, or end the range earlier"
                                .formatted(
                                        input.table().name(),
                                        ValueText.formatTimestamp(times.lastNanos()),
                                        partition,
                                        watermarkNanos == Long.MIN_VALUE
                                                ? "no watermark"
                                                : "the watermark " + ValueText.formatTimestamp(watermarkNanos)));
            }
        }
    }

    /** Adds the rows of the records with the {@link Position#toSequence sequences} in {@code lateRecords}. */
    void acceptLateRecords(NavigableSet<Long> lateRecords, int maxMebibytes) throws InterruptedException {
        if (lateRecords.isEmpty()) {
            return;
        }
        try (TopicReader lateReader = new TopicReader(input.topic(), ranges)) {
            while (seekRecords(lateReader, lateRecords)) {
                lateReader.fetchRecords(_ -> true);
                for (RecordCursor record = lateReader.readRecord(); record != null; record = lateReader.readRecord()) {
                    int partition = lateReader.getPartition();
                    if (lateRecords.contains(Position.toSequence(partition, record.getOffset()))
                            && classifyRecord(partition, record, /* isRequired= */ true) == RecordClassifier.Kind.ROW) {
                        addRows(partition, record);
                    }
                }
                QueryPreview.checkMemory(rows.getByteCount(), maxMebibytes);
            }
        }
    }

    @Override
    public void close() {
        reader.close();
    }

    /** Moves each partition to its next of {@code sequences}. Returns false if none has one. */
    private static boolean seekRecords(TopicReader reader, NavigableSet<Long> sequences) {
        for (int partition = 0; partition < reader.getNextOffsets().length; partition++) {
            if (!reader.isFinished(partition)) {
                Long next = sequences.ceiling(Position.toSequence(partition, reader.getNextOffsets()[partition]));
                reader.seekPartition(
                        partition,
                        next != null && Position.getPartition(next) == partition
                                ? Position.getOffset(next)
                                : Long.MAX_VALUE);
            }
        }
        return !reader.isFinished();
    }

    /** A reader may still accept the future record at {@code undecidedOffset}, which would make its successors late. */
    private void requireFinalBefore(int partition, long undecidedOffset) {
        if (times.hasEnd() && watermarks[partition].getNanos() <= times.lastNanos()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the result is not final: the record of \"%s\" at offset %d of partition %d is dated in the future, and has no arrival bound or clock lead yet; try again"
                            .formatted(input.table().name(), undecidedOffset, partition));
        }
    }

    private void endBlockedPartition(int partition) {
        if (requiresAllRecords) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the result is not final: an open transaction hides the records of \"%s\" from offset %d of partition %d; try again after it ends"
                            .formatted(input.table().name(), reader.getNextOffsets()[partition], partition));
        }
        reader.seekPartition(partition, ranges.get(partition).end());
    }

    private void skipFinalPartitions() {
        for (int partition = 0; partition < watermarks.length; partition++) {
            long endOffset = ranges.get(partition).end();
            watermarks[partition].applyAdvances(Math.min(reader.getNextOffsets()[partition], endOffset));
            if (watermarks[partition].getNanos() > times.lastNanos()) {
                reader.seekPartition(partition, endOffset);
            }
        }
    }

    /**
     * The staged chunk has dictionaries of its own, so the strings of omitted records are not retained.
     *
     * @param isRequired true to throw an error of the registry, and false to return {@code UNKNOWN_SCHEMA} after one
     */
    private RecordClassifier.Kind classifyRecord(int partition, RecordCursor record, boolean isRequired)
            throws InterruptedException {
        RecordClassifier.Kind kind =
                classifier.classifyRecord(partition, record, stagedChunk.beginStaging(stagedChunk), 0);
        if (kind != RecordClassifier.Kind.UNKNOWN_SCHEMA || (hasLookupFailed && !isRequired)) {
            return kind;
        }
        try {
            addSchemas(partition, record);
        } catch (QueryException e) {
            if (isRequired) {
                throw e;
            }
            hasLookupFailed = true;
        }
        return classifyRecord(partition, record, isRequired);
    }

    private void addSchemas(int partition, RecordCursor record) throws InterruptedException {
        SortedSet<Integer> ids = collectUnknownSchemaIds(partition, record);
        SchemaHistory found = lookUpSchemas(partition, ids);
        // All records precede the statement, so one delay covers the lag of a registry's replica for all of them.
        if (!found.missingSchemas().isEmpty() && !hasAwaitedRegistry) {
            Thread.sleep(SchemaRecorder.CONFIRMATION_MILLIS);
            hasAwaitedRegistry = true;
            found = lookUpSchemas(partition, ids);
        }
        classifier.setHistory(classifier.getHistory().plus(found));
    }

    private SchemaHistory lookUpSchemas(int partition, SortedSet<Integer> ids) throws InterruptedException {
        RegistryClient registry = new RegistryClient(
                input.topic().log().getRegistryTransport(),
                input.table(),
                input.table().format());
        return Topic.awaitResponse(registry.resolveSchemas(
                classifier.getHistory(), ids, partition, ranges.get(partition).end()));
    }

    /** Returns the unknown schema IDs of {@code record} and some successors. It fetches them again, because a cursor cannot rewind. */
    private SortedSet<Integer> collectUnknownSchemaIds(int partition, RecordCursor record) throws InterruptedException {
        SortedSet<Integer> ids = new TreeSet<>(List.of(RecordClassifier.readSchemaId(record)));
        if (hasLookupFailed) {
            return ids;
        }
        try (TopicReader successors = new TopicReader(input.topic(), ranges)) {
            successors.seekPartition(partition, record.getOffset());
            successors.fetchRecords(index -> index == partition);
            RecordCursor cursor = successors.readRecord();
            if (cursor != null) {
                ids.addAll(classifier.collectUnknownSchemaIds(partition, cursor).ids());
            }
        }
        return ids;
    }

    private void addRows(int partition, RecordCursor record) {
        long timeNanos = rows.addRecord(
                stagedChunk,
                classifier.getRowCount(),
                sequences.toSequence(partition, record.getOffset()),
                record.getValueLength(),
                times);
        maxTimes[partition] = Math.max(maxTimes[partition], timeNanos);
    }
}
