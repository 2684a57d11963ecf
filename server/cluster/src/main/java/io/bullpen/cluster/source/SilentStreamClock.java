package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Continues the watermark of a stream whose partitions are all idle at wall-clock rate, from the arrival of its last record. The
 * result depends on no earlier advance, so the time in which none was possible is not lost.
 */
final class SilentStreamClock {
    private static final int SCANNED_OFFSET_COUNT = 32;

    private final LogService log;
    private final Scope term;

    /** The watermark that belongs to the monotonic time {@link #originMillis}. */
    private long originNanos = Long.MIN_VALUE;

    private long originMillis;

    /** The highest watermark when the stream fell silent, and the highest that advances have given it since. */
    private long recordNanos = Long.MIN_VALUE;

    private long advancedNanos = Long.MIN_VALUE;
    private OptionalLong knownArrivalMillis = OptionalLong.empty();
    private boolean scanned;

    SilentStreamClock(LogService log, Scope term) {
        this.log = log;
        this.term = term;
    }

    /**
     * Takes the highest watermark of the silent stream.
     *
     * @param arrivalMillis when its last record arrived; without that, the record's Kafka timestamp stands in
     */
    CompletableFuture<?> observeSilence(
            StreamEntry stream, List<OffsetRange> offsets, long highestNanos, OptionalLong arrivalMillis) {
        // A late or rejected record does not move the origin, or each would leave the stream further behind.
        if (arrivalMillis.isPresent() && !arrivalMillis.equals(knownArrivalMillis) && highestNanos > advancedNanos) {
            originNanos = highestNanos;
            originMillis = arrivalMillis.getAsLong();
            recordNanos = highestNanos;
            scanned = true;
        }
        knownArrivalMillis = arrivalMillis;
        raiseOrigin(highestNanos, term.getElapsedMillis());
        if (scanned) {
            return CompletableFuture.allOf();
        }
        recordNanos = highestNanos;
        return scanLastRecords(stream, offsets).thenRunAsync(() -> scanned = true, term);
    }

    void onAdvance(long watermarkNanos) {
        advancedNanos = Math.max(advancedNanos, watermarkNanos);
    }

    /** Returns the watermark of {@code delayMillis} ago, or {@code Long.MIN_VALUE} if the stream has never had one. */
    long computeWatermarkNanos(long delayMillis) {
        return extrapolateNanos(term.getElapsedMillis() - delayMillis);
    }

    /** Returns true if an advance has passed the watermark of the last record by {@code distanceNanos}. */
    boolean hasAdvancedBy(long distanceNanos) {
        return advancedNanos > addSaturated(recordNanos, distanceNanos);
    }

    private long extrapolateNanos(long elapsedMillis) {
        return originNanos == Long.MIN_VALUE
                ? Long.MIN_VALUE
                : addSaturated(originNanos, TimeUnit.MILLISECONDS.toNanos(elapsedMillis - originMillis));
    }

    private void raiseOrigin(long watermarkNanos, long elapsedMillis) {
        if (watermarkNanos > extrapolateNanos(elapsedMillis)) {
            originNanos = watermarkNanos;
            originMillis = elapsedMillis;
        }
    }

    private CompletableFuture<?> scanLastRecords(StreamEntry stream, List<OffsetRange> offsets) {
        if (stream.table().maxFutureSkewNanos() == null) {
            return CompletableFuture.allOf();
        }
        var newest = new NewestRecord();
        List<OffsetRange> tails = offsets.stream()
                .map(range -> new OffsetRange(Math.max(range.start(), range.end() - SCANNED_OFFSET_COUNT), range.end()))
                .toList();
        TopicScanner.Visitor visitor = (_, record, kind, classifier) -> {
            if ((kind == RecordClassifier.Kind.ROW || kind == RecordClassifier.Kind.HEARTBEAT)
                    && record.hasTimestamp()) {
                newest.addRecord(
                        addSaturated(
                                classifier.computeCappedNanos(kind),
                                -stream.table().latenessNanos()),
                        record.getTimestampMillis());
            }
        };
        return TopicScanner.scanRanges(log, term, stream, tails, visitor)
                .thenRunAsync(
                        () -> {
                            long ageMillis = Math.max(0, term.getEpochMillis() - newest.timestampMillis);
                            raiseOrigin(newest.watermarkNanos, term.getElapsedMillis() - ageMillis);
                        },
                        term);
    }

    /** The record with the highest watermark among those that have a Kafka timestamp and are not dated in the future. */
    private final class NewestRecord {
        long watermarkNanos = Long.MIN_VALUE;
        long timestampMillis;

        void addRecord(long recordWatermarkNanos, long recordMillis) {
            if (recordMillis <= term.getEpochMillis() && recordWatermarkNanos >= watermarkNanos) {
                watermarkNanos = recordWatermarkNanos;
                timestampMillis = recordMillis;
            }
        }
    }
}
