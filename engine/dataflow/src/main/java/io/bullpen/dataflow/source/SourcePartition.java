package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.BoundRequest;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The read offset and the watermark of one source partition. */
final class SourcePartition {
    /** A shorter wait is answered with the current time, so that its bound can extend the last one. */
    private static final int MIN_SAMPLED_WAIT_MILLIS = 2000;

    private final String table;
    private final int index;
    private final PartitionWatermark watermark;
    private final PartitionMonitor monitor;
    private final SourceReachability reachability;
    /** The fetches that may hold unreleased rows, oldest first. */
    private final Deque<Segment> segments = new ArrayDeque<>();

    /** The point in the last checkpoint of an earlier generation. */
    private SourcePoint inheritedPoint;

    private long nextOffset;
    private int lastLeaderEpoch = ReadPosition.UNKNOWN_EPOCH;
    private long lastFingerprint = ReadPosition.UNKNOWN_FINGERPRINT;
    private long endOffset;
    /** {@code UNDECIDED} or {@code EARLY} if the next record waits for an arrival bound or a clock lead. */
    private RecordClassifier.@Nullable Kind waitingKind;

    private long waitStartMillis;
    private List<Integer> awaitedSchemaIds = List.of();
    private OffsetRange scannedOffsets;
    private RecordCounts counts;
    private String lastRejection = "";

    private record Segment(SourcePoint start, long maxTimeNanos) {}

    SourcePartition(StreamTable table, SourcePoint start, long nowMillis) {
        this.table = table.name();
        index = start.partition();
        inheritedPoint = start;
        nextOffset = start.offset();
        endOffset = start.offset();
        scannedOffsets = new OffsetRange(start.offset(), start.offset());
        watermark = new PartitionWatermark(table, index, start.watermarkNanos());
        counts = start.counts();
        monitor = new PartitionMonitor(start, nowMillis);
        reachability = new SourceReachability(nowMillis);
    }

    int getIndex() {
        return index;
    }

    long getWatermarkNanos() {
        return watermark.getNanos();
    }

    SourceReachability getReachability() {
        return reachability;
    }

    PartitionWatermark getWatermark() {
        return watermark;
    }

    /** Returns true if the next record cannot be classified until the catalog has an arrival bound, a clock lead or a schema for it. */
    boolean isAwaitingCatalog() {
        return waitingKind != null || !awaitedSchemaIds.isEmpty();
    }

    /** Returns the next offset to read, with the watermark and the counts before it. */
    SourcePoint getPoint() {
        return new SourcePoint(index, nextOffset, watermark.getNanos(), counts);
    }

    /** Returns the number of offsets that the last fetch left unread. */
    long getBacklog() {
        return endOffset - nextOffset;
    }

    ReadPosition getReadPosition() {
        return new ReadPosition(nextOffset, lastLeaderEpoch, lastFingerprint, watermark.getNanos());
    }

    void addCounts(RecordCounts fetchedCounts) {
        counts = counts.plus(fetchedCounts);
    }

    void onCatalog(Catalog catalog, int dataflowId) {
        watermark.setRequirement(catalog, dataflowId);
        watermark.setCatalog(catalog);
        watermark.applyAdvances(nextOffset);
        updateWait();
    }

    /** Takes the time by which the next records are checked. A corrected clock can end the wait for a clock lead. */
    void setClock(long nowNanos, long elapsedMillis) {
        watermark.setClock(nowNanos, elapsedMillis);
        updateWait();
    }

    /** Notes that another copy has raised the watermark to {@code timeNanos} with no more decisions than the catalog has. */
    void setReleased(long timeNanos) {
        watermark.getArrivalCheck().setReleased(timeNanos);
        watermark.getLeadCheck().setReleased(timeNanos);
        updateWait();
    }

    private void updateWait() {
        if (waitingKind == RecordClassifier.Kind.UNDECIDED
                && watermark.getArrivalCheck().isDecided(nextOffset, watermark.getNanos())) {
            waitingKind = null;
        } else if (waitingKind == RecordClassifier.Kind.EARLY
                && !watermark.getLeadCheck().isAhead(nextOffset, watermark.getNanos())) {
            watermark.getLeadCheck().onIncrease();
            waitingKind = null;
        }
    }

    void setLastRejection(String detail) {
        lastRejection = detail;
    }

    void awaitSchemas(RecordClassifier.UnknownSchemas unknown) {
        awaitedSchemaIds = List.copyOf(unknown.ids());
        scannedOffsets = new OffsetRange(scannedOffsets.start(), unknown.endOffset());
    }

    void stopAwaitingSchemas() {
        awaitedSchemaIds = List.of();
    }

    void awaitDecision(RecordClassifier.Kind kind, long nowMillis) {
        waitingKind = kind;
        waitStartMillis = nowMillis;
    }

    /** Returns true if no fetch shows when the next records arrive. */
    boolean needsEndOffsetSamples() {
        return waitingKind != null;
    }

    EndOffsetHistory getEndOffsetHistory() {
        return watermark.getLeadCheck().getHistory();
    }

    /** Records a fetch that began at {@code start} and whose accepted rows have at most {@code maxTimeNanos}. */
    void finishFetch(SourcePoint start, long maxTimeNanos, FetchedRecords fetched) {
        if (maxTimeNanos
                > (segments.isEmpty() ? Long.MIN_VALUE : segments.getLast().maxTimeNanos())) {
            segments.addLast(new Segment(start, maxTimeNanos));
        }
        if (fetched.nextOffset() > nextOffset) {
            nextOffset = fetched.nextOffset();
            lastLeaderEpoch = fetched.lastLeaderEpoch();
            lastFingerprint = fetched.findFingerprint(nextOffset);
        }
        endOffset = Math.max(nextOffset, fetched.endOffset());
        watermark.applyAdvances(nextOffset);
    }

    /** Returns a point no later than the first accepted row at or above {@code released}. */
    SourcePoint advanceReplayPoint(Position released) {
        while (!segments.isEmpty() && segments.getFirst().maxTimeNanos() < released.timeNanos()) {
            segments.removeFirst();
        }
        SourcePoint point =
                segments.isEmpty() ? getPoint() : segments.getFirst().start();
        boolean earlier = point.offset() < inheritedPoint.offset()
                || (point.offset() == inheritedPoint.offset()
                        && point.watermarkNanos() < inheritedPoint.watermarkNanos());
        return earlier ? inheritedPoint : point;
    }

    /**
     * Keeps later replay points at or above {@code point}, below which the archive has deleted its records. A standby's
     * fetches start at other offsets than those of the generation from which it takes over.
     */
    void inheritReplayPoint(SourcePoint point) {
        inheritedPoint = point;
    }

    TaskStatus.PartitionStatus sampleStatus(long nowNanos, long nowMillis) {
        setClock(nowNanos, nowMillis);
        monitor.addSample(getPoint(), nowMillis);
        return new TaskStatus.PartitionStatus(
                table,
                index,
                nextOffset,
                endOffset,
                watermark.getNanos(),
                nowMillis - monitor.getLastAdvanceMillis(),
                reachability.measureReachableMillis(nowMillis),
                monitor.computeOutcomes(counts, lastRejection),
                waitingKind == RecordClassifier.Kind.UNDECIDED ? createBoundRequest(nowNanos, nowMillis) : null,
                waitingKind == RecordClassifier.Kind.EARLY
                        ? watermark.getLeadCheck().requestIncrease(nextOffset, waitStartMillis)
                        : watermark.getLeadCheck().findDecrease(nextOffset),
                awaitedSchemaIds,
                awaitedSchemaIds.isEmpty() ? null : scannedOffsets);
    }

    private BoundRequest createBoundRequest(long nowNanos, long nowMillis) {
        boolean sampled = nowMillis - waitStartMillis >= MIN_SAMPLED_WAIT_MILLIS;
        return watermark
                .getArrivalCheck()
                .createRequest(nowNanos, sampled ? getEndOffsetHistory().listSamples(nowMillis) : List.of());
    }
}
