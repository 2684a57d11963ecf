package io.bullpen.dataflow.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.dataflow.protocol.BoundRequest;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the event times of one partition with its {@link ArrivalBound}s. The local clock never rejects a record: it
 * only selects the records that need a bound, so a punctual record costs two comparisons and waits for nothing.
 */
final class ArrivalCheck {
    private static final String REJECTION_DETAIL =
            "the time was more than 'max-future-skew' in the future when the record already existed; check the producer's clock";

    private final String table;
    private final int partition;
    private final long maxSkewNanos;
    private Catalog catalog = Catalog.EMPTY;
    private ArrivalBounds bounds;
    private @Nullable ReadFrontier frontier;
    private long releasedNanos = Long.MIN_VALUE;
    private long clockNanos;

    /** The bound of the offsets below {@link #rangeEndOffset}, or null if they have none. */
    private @Nullable ArrivalBound bound;

    private long rangeEndOffset;
    private long limitNanos;
    private long observedOffset = Long.MAX_VALUE;
    private long maxAdmittedNanos = Long.MIN_VALUE;
    private long minRejectedNanos = Long.MAX_VALUE;

    /** Of the records from the preceding bound up to {@link #observedOffset}. */
    private BoundRequest.Outcomes earlierOutcomes = BoundRequest.Outcomes.EMPTY;

    ArrivalCheck(StreamTable table, int partition) {
        this.table = table.name();
        this.partition = partition;
        bounds = new ArrivalBounds(partition, 0, List.of());
        maxSkewNanos = Objects.requireNonNullElse(table.maxFutureSkewNanos(), Long.MAX_VALUE);
    }

    void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        bounds = catalog.getStream(table).getArrivalBounds(partition);
        frontier = null;
        rangeEndOffset = 0;
    }

    void setClock(long nowNanos) {
        clockNanos = nowNanos;
        rangeEndOffset = 0;
    }

    /** Returns {@code kind}, or {@code FUTURE_TIMESTAMP} if a bound rejects the record, or {@code UNDECIDED}. */
    RecordClassifier.Kind checkRecord(
            RecordClassifier.Kind kind, RecordCursor record, RecordClassifier classifier, long watermarkNanos) {
        long timeNanos = classifier.getTimeNanos();
        if (timeNanos > findLimitNanos(record.getOffset())) {
            if (bound != null) {
                minRejectedNanos = Math.min(minRejectedNanos, timeNanos);
                return classifier.rejectRecord(RecordClassifier.Kind.FUTURE_TIMESTAMP, REJECTION_DETAIL);
            }
            if (!record.hasLogAppendTime() && !isDecided(record.getOffset(), watermarkNanos)) {
                return RecordClassifier.Kind.UNDECIDED;
            }
        }
        admitTime(timeNanos);
        return kind;
    }

    /** Returns the highest time that is admitted without further checks, from {@code offset} to {@link #getRangeEndOffset}. */
    long findLimitNanos(long offset) {
        if (offset >= rangeEndOffset) {
            selectRange(offset);
        }
        return limitNanos;
    }

    long getRangeEndOffset() {
        return rangeEndOffset;
    }

    void admitTime(long timeNanos) {
        maxAdmittedNanos = Math.max(maxAdmittedNanos, timeNanos);
    }

    /**
     * Returns true if the catalog determines the outcome of the record at {@code offset}, whatever its time. A partition that
     * has its limit of bounds accepts the record, and a clock lead keeps it from making others late.
     */
    boolean isDecided(long offset, long watermarkNanos) {
        if (!catalog.getStream(table).canAddArrivalBound(partition)) {
            return true;
        }
        if (frontier == null) {
            frontier = ReadFrontier.of(catalog, table, partition);
        }
        return releasedNanos > watermarkNanos || frontier.hasPassed(offset, watermarkNanos);
    }

    /** Is {@link ReadFrontier#releasedNanos} for the steps of the running generation. */
    void setReleased(long timeNanos) {
        releasedNanos = timeNanos;
    }

    BoundRequest createRequest(long nowNanos, List<BoundRequest.EndOffsetSample> samples) {
        return new BoundRequest(nowNanos, getOutcomes(), earlierOutcomes.combineWith(getOutcomes()), samples);
    }

    private BoundRequest.Outcomes getOutcomes() {
        return new BoundRequest.Outcomes(observedOffset, maxAdmittedNanos, minRejectedNanos);
    }

    private void selectRange(long offset) {
        observedOffset = Math.min(observedOffset, offset);
        Optional<ArrivalBound> next = bounds.findBoundFrom(offset);
        bound = next.filter(found -> found.offsets().contains(offset)).orElse(null);
        if (bound == null) {
            rangeEndOffset = next.map(found -> found.offsets().start()).orElse(Long.MAX_VALUE);
            limitNanos = addSkew(clockNanos);
            return;
        }
        rangeEndOffset = bound.offsets().end();
        limitNanos = addSkew(bound.timeNanos());
        if (bound.offsets().start() > observedOffset) {
            boolean merged =
                    bounds.findBoundFrom(observedOffset).orElseThrow().offsets().start() < observedOffset;
            earlierOutcomes = merged ? earlierOutcomes.combineWith(getOutcomes()) : getOutcomes();
            observedOffset = bound.offsets().start();
            maxAdmittedNanos = Long.MIN_VALUE;
            minRejectedNanos = Long.MAX_VALUE;
        }
    }

    private long addSkew(long timeNanos) {
        return addSaturated(timeNanos, maxSkewNanos);
    }
}
