package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the watermark of a partition that ends with records under a {@link ClockLead}, as the clock reaches their times. It
 * stays the allowed lateness behind both, so it makes no punctual record late. Only a stalled table needs this.
 */
public final class LeadAdvancer {
    private static final int POLL_MILLIS = 1000;

    /** The last offsets of a partition can all be markers, or late or rejected records. */
    private static final int TAIL_OFFSET_COUNT = 256;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final Map<String, StreamAdvancer> advancersByTable = new HashMap<>();

    public LeadAdvancer(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        term.repeatForEach(() -> log.getPollDelayMillis(POLL_MILLIS), this::listTables, this::checkStream);
    }

    /** An {@code 'idle-timeout'} advances the watermark by its own rules. */
    private List<String> listTables() {
        List<StreamEntry> streams = control.getCatalog().streams().values().stream()
                .filter(stream -> stream.timing().idleTimeoutNanos() == null
                        && stream.leadsByPartition().values().stream()
                                .anyMatch(leads -> !leads.leads().isEmpty()))
                .toList();
        List<String> tables =
                streams.stream().map(stream -> stream.table().name()).toList();
        advancersByTable
                .entrySet()
                .removeIf(entry -> !tables.contains(entry.getKey())
                        || !entry.getValue().progress.isCurrent(control.getCatalog()));
        return tables;
    }

    private CompletableFuture<?> checkStream(String table) {
        return advancersByTable
                .computeIfAbsent(
                        table, _ -> new StreamAdvancer(control.getCatalog().getStream(table)))
                .advanceIfStalled();
    }

    private final class StreamAdvancer {
        private final StreamProgress progress;

        /** By partition, the last scanned end offset and the watermark that the records before it give without leads. */
        private final Map<Integer, SourcePoint> targetsByPartition = new HashMap<>();

        private List<SourcePoint> previousPoints = List.of();

        StreamAdvancer(StreamEntry stream) {
            progress = new StreamProgress(stream, log, term);
        }

        CompletableFuture<?> advanceIfStalled() {
            Catalog catalog = control.getCatalog();
            progress.observeReaders(catalog, control.getStatus());
            List<SourcePoint> points = progress.getReachedPoints();
            List<SourcePoint> silent = points.stream()
                    .filter(point -> previousPoints.size() == points.size()
                            && previousPoints.get(point.partition()).offset() == point.offset())
                    .toList();
            previousPoints = points;
            long tableNanos = computeTableWatermark(points, List.of());
            List<SourcePoint> candidates =
                    silent.stream().filter(this::endsWithLead).toList();
            if (candidates.stream().noneMatch(point -> point.watermarkNanos() == tableNanos && mayAdvance(point))) {
                return CompletableFuture.allOf();
            }
            return log.listOffsets(progress.getStream().table().topic())
                    .thenComposeAsync(
                            offsets -> {
                                List<SourcePoint> ends = candidates.stream()
                                        .filter(point -> point.offset()
                                                == offsets.get(point.partition())
                                                        .end())
                                        .toList();
                                return scanTails(catalog, ends, offsets)
                                        .thenComposeAsync(_ -> recordDueAdvances(points, ends), term);
                            },
                            term);
        }

        private boolean endsWithLead(SourcePoint point) {
            ClockLead first = progress.getStream()
                    .getClockLeads(point.partition())
                    .findLead(Math.max(0, point.offset() - TAIL_OFFSET_COUNT));
            return first.leadNanos() > 0 || first.offsets().end() < point.offset();
        }

        private boolean mayAdvance(SourcePoint point) {
            return !isScanned(point) || getTargetNanos(point) > point.watermarkNanos();
        }

        private boolean isScanned(SourcePoint point) {
            SourcePoint target = targetsByPartition.get(point.partition());
            return target != null && target.offset() == point.offset();
        }

        private long getTargetNanos(SourcePoint point) {
            return isScanned(point)
                    ? targetsByPartition.getOrDefault(point.partition(), point).watermarkNanos()
                    : Long.MIN_VALUE;
        }

        private CompletableFuture<?> scanTails(Catalog catalog, List<SourcePoint> ends, List<OffsetRange> offsets) {
            StreamEntry stream = progress.getStream();
            List<OffsetRange> ranges = new ArrayList<>(Collections.nCopies(offsets.size(), new OffsetRange(0, 0)));
            List<SourcePoint> unscanned =
                    ends.stream().filter(end -> !isScanned(end)).toList();
            Map<Integer, PartitionWatermark> watermarks = new HashMap<>();
            for (SourcePoint end : unscanned) {
                long startOffset = Math.max(offsets.get(end.partition()).start(), end.offset() - TAIL_OFFSET_COUNT);
                ranges.set(end.partition(), new OffsetRange(startOffset, end.offset()));
                var watermark = new PartitionWatermark(stream.table(), end.partition(), Long.MIN_VALUE);
                watermark.setCatalog(catalog);
                watermark.setClock(term.getEpochNanos());
                watermarks.put(end.partition(), watermark);
            }
            long[] highestNanos = new long[offsets.size()];
            Arrays.fill(highestNanos, Long.MIN_VALUE);
            TopicScanner.Visitor visitor = (partition, record, kind, classifier) -> {
                RecordClassifier.Kind applied =
                        Objects.requireNonNull(watermarks.get(partition)).applyRecord(kind, record, classifier);
                if (applied == RecordClassifier.Kind.ROW || applied == RecordClassifier.Kind.HEARTBEAT) {
                    highestNanos[partition] = Math.max(highestNanos[partition], classifier.computeCappedNanos(kind));
                }
            };
            return TopicScanner.scanRanges(log, term, stream, ranges, visitor)
                    .thenRunAsync(
                            () -> unscanned.forEach(end -> targetsByPartition.put(
                                    end.partition(), withTime(end, highestNanos[end.partition()]))),
                            term);
        }

        /** The earlier of two clocks counts, because a fast one would make punctual records late. */
        private CompletableFuture<?> recordDueAdvances(List<SourcePoint> points, List<SourcePoint> ends) {
            long nowNanos = Math.min(
                    term.getEpochNanos(), control.findWorkerClockNanos().orElse(Long.MIN_VALUE));
            List<SourcePoint> advances = new ArrayList<>();
            for (SourcePoint end : ends) {
                long dueNanos =
                        Math.min(getTargetNanos(end), withTime(end, nowNanos).watermarkNanos());
                if (dueNanos > end.watermarkNanos()) {
                    advances.add(new SourcePoint(end.partition(), end.offset(), dueNanos));
                }
            }
            if (!progress.isCurrent(control.getCatalog())
                    || computeTableWatermark(points, advances) == computeTableWatermark(points, List.of())) {
                return CompletableFuture.allOf();
            }
            return new AdvanceRecorder(control, log).recordAdvances(progress.getStream(), advances, null, () -> {});
        }

        /** Returns {@code point} with the watermark that follows {@code timeNanos}. */
        private SourcePoint withTime(SourcePoint point, long timeNanos) {
            long latenessNanos = progress.getStream().table().latenessNanos();
            return new SourcePoint(point.partition(), point.offset(), addSaturated(timeNanos, -latenessNanos));
        }
    }

    private static long computeTableWatermark(List<SourcePoint> points, List<SourcePoint> advances) {
        long[] watermarks =
                points.stream().mapToLong(SourcePoint::watermarkNanos).toArray();
        advances.forEach(advance -> watermarks[advance.partition()] = advance.watermarkNanos());
        return Arrays.stream(watermarks).reduce(Long.MAX_VALUE, Math::min);
    }
}
