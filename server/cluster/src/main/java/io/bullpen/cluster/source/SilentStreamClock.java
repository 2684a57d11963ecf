package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Continues the watermark of a stream whose partitions are all idle at wall-clock rate, from the arrival of its last record. The
 * result depends on no earlier advance, so the time in which none was possible is not lost.
 *
 * <p>If no leader saw that arrival, the record's Kafka timestamp stands in. A {@code CreateTime} can also be that of a paused
 * backfill, so it moves the watermark only as far as the pending results need.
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

    /** The last record, if its arrival is unknown and its producer has set its timestamp. */
    private @Nullable NewestRecord presumed;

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
            presumed = null;
            scanned = true;
        }
        knownArrivalMillis = arrivalMillis;
        raiseOrigin(highestNanos, term.getElapsedMillis());
        if (scanned) {
            return CompletableFuture.allOf();
        }
        recordNanos = highestNanos;
        Long idleDelayNanos = stream.idleDelayNanos();
        if (idleDelayNanos != null && hasAdvancedAllEnds(stream, offsets)) {
            raiseOrigin(addSaturated(term.getEpochNanos(), -idleDelayNanos), term.getElapsedMillis());
            scanned = true;
            return CompletableFuture.allOf();
        }
        return scanLastRecords(stream, offsets).thenRunAsync(() -> scanned = true, term);
    }

    void onAdvance(long watermarkNanos) {
        advancedNanos = Math.max(advancedNanos, watermarkNanos);
    }

    /**
     * Returns the watermark of {@code delayMillis} ago, or {@code Long.MIN_VALUE} if the stream has never had one.
     *
     * @param finalWatermark maps the watermark of the last record to the one at which all results are final
     */
    long computeWatermarkNanos(long delayMillis, LongUnaryOperator finalWatermark) {
        long watermarkNanos = extrapolateNanos(term.getElapsedMillis() - delayMillis);
        if (presumed == null) {
            return watermarkNanos;
        }
        long ageNanos = TimeUnit.MILLISECONDS.toNanos(term.getEpochMillis() - delayMillis - presumed.timestampMillis);
        return Math.max(
                watermarkNanos,
                Math.min(
                        addSaturated(presumed.watermarkNanos, ageNanos),
                        finalWatermark.applyAsLong(presumed.watermarkNanos)));
    }

    /** Returns the {@link StreamEntry#idleDelayNanos} from which the next leader continues, or null while the origin is presumed. */
    @Nullable
    Long computeDelayNanos() {
        return originNanos == Long.MIN_VALUE || presumed != null || !scanned
                ? null
                : addSaturated(term.getEpochNanos(), -extrapolateNanos(term.getElapsedMillis()));
    }

    /** Returns true if an advance has reached {@code finalWatermark} of the watermark of the last record. */
    boolean hasAdvancedTo(LongUnaryOperator finalWatermark) {
        return recordNanos == Long.MIN_VALUE || advancedNanos >= finalWatermark.applyAsLong(recordNanos);
    }

    /** Returns true if no record has arrived since the last advances. */
    private static boolean hasAdvancedAllEnds(StreamEntry stream, List<OffsetRange> offsets) {
        return stream.advances().stream()
                        .filter(advance -> advance.offset()
                                == offsets.get(advance.partition()).end())
                        .count()
                == offsets.size();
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
                        record);
            }
        };
        return TopicScanner.scanRanges(log, term, stream, tails, visitor)
                .thenRunAsync(
                        () -> {
                            if (newest.hasLogAppendTime) {
                                long ageMillis = Math.max(0, term.getEpochMillis() - newest.timestampMillis);
                                raiseOrigin(newest.watermarkNanos, term.getElapsedMillis() - ageMillis);
                            } else if (newest.watermarkNanos != Long.MIN_VALUE) {
                                presumed = newest;
                            }
                        },
                        term);
    }

    /** The record with the highest watermark among those that have a Kafka timestamp and are not dated in the future. */
    private final class NewestRecord {
        long watermarkNanos = Long.MIN_VALUE;
        long timestampMillis;
        boolean hasLogAppendTime;

        void addRecord(long recordWatermarkNanos, RecordCursor record) {
            long recordMillis = record.getTimestampMillis();
            if (recordMillis <= term.getEpochMillis() && recordWatermarkNanos >= watermarkNanos) {
                watermarkNanos = recordWatermarkNanos;
                timestampMillis = recordMillis;
                hasLogAppendTime = record.hasLogAppendTime();
            }
        }
    }
}
