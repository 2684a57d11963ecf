package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.source.StreamProgress.Watermarks;
import io.bullpen.data.SaturatingMath;
import io.bullpen.plan.logical.TimeRequirements;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides how far the idle partitions of one stream advance. They follow the inputs that wait for them: the stream's other
 * partitions, or else the other streams of its dataflows, or else the clock.
 *
 * @param progressByTable returns the progress of a stream that shares a dataflow with this one
 */
record IdleAdvances(
        Catalog catalog, StreamProgress progress, Function<String, StreamProgress> progressByTable, long nowNanos) {
    /** Returns the streams that wait for this one. */
    List<StreamProgress> listOtherStreams() {
        return listDataflows().stream()
                .flatMap(dataflow -> listOtherStreams(dataflow).stream())
                .distinct()
                .toList();
    }

    /**
     * Returns the advances that are due. Each one pauses the readers, so none is while they need longer to reach the last one
     * than has passed since, as in an overload.
     */
    List<SourcePoint> listAdvances() {
        Watermarks target = progress.findActiveWatermarks().orElseGet(this::findSilentTarget);
        List<SourcePoint> behind = progress.listIdlePoints().stream()
                .filter(point -> point.watermarkNanos() < target.endNanos())
                .toList();
        if (behind.stream()
                .allMatch(point -> point.watermarkNanos() > target.readNanos() / 2 + target.endNanos() / 2)) {
            return List.of();
        }
        return behind.stream()
                .map(point -> new SourcePoint(point.partition(), point.offset(), target.endNanos()))
                .toList();
    }

    /** Returns false if no further advance of this silent stream can make a result final. */
    boolean hasPendingResults() {
        return listDataflows().stream()
                .flatMap(dataflow -> catalog.listQueries(dataflow.id()).stream())
                .map(entry -> entry.query().plan().getTimeRequirements())
                .anyMatch(requirements -> requirements.mergesInputs()
                        || !progress.getClock().hasAdvancedBy(computeResultDelayNanos(requirements)));
    }

    /** Returns how far the watermark must rise above that of the last record for all results. The size of a calendar window varies. */
    private long computeResultDelayNanos(TimeRequirements requirements) {
        long delayNanos = addSaturated(getTable().latenessNanos(), requirements.idleNanos());
        return requirements.windows().stream()
                .mapToLong(window -> addSaturated(window.sizeNanos(), window.sizeNanos()))
                .reduce(delayNanos, SaturatingMath::addSaturated);
    }

    /** The dataflow that is furthest ahead decides, because the others would add their lag to its latency. */
    private Watermarks findSilentTarget() {
        long highestNanos = progress.findHighestNanos();
        return listDataflows().stream()
                .map(this::findSilentTarget)
                .reduce(new Watermarks(highestNanos, highestNanos), Watermarks::max);
    }

    private Watermarks findSilentTarget(DataflowEntry dataflow) {
        List<StreamProgress> others = listOtherStreams(dataflow);
        Optional<Watermarks> active = others.stream()
                .flatMap(other -> other.findActiveWatermarks().stream()
                        .map(lowest -> new Watermarks(
                                convertWatermark(other, lowest.endNanos()),
                                convertWatermark(other, lowest.readNanos()))))
                .reduce(Watermarks::min);
        return active.orElseGet(() -> {
            // Advances are at most the other half of the timeout apart.
            long clockNanos = progress.getClock().computeWatermarkNanos(progress.getTimeoutMillis() / 2);
            long targetNanos = others.stream()
                    .mapToLong(other -> convertWatermark(other, other.findHighestNanos()))
                    .reduce(Math.min(clockNanos, getPresentWatermarkNanos()), Math::max);
            return new Watermarks(targetNanos, targetNanos);
        });
    }

    /** Follows a watermark of {@code other} only so far that a record of this stream with the same event time is not late. */
    private long convertWatermark(StreamProgress other, long watermarkNanos) {
        long excessNanos =
                getTable().latenessNanos() - other.getStream().table().latenessNanos();
        long convertedNanos = addSaturated(watermarkNanos, -Math.max(0, excessNanos));
        return getTable().maxFutureSkewNanos() == null
                ? convertedNanos
                : Math.min(convertedNanos, getPresentWatermarkNanos());
    }

    /** Returns the highest watermark that does not make a record of the current time late. */
    private long getPresentWatermarkNanos() {
        return nowNanos - getTable().latenessNanos();
    }

    private List<DataflowEntry> listDataflows() {
        return catalog.listDataflows(getTable().name()).stream()
                .filter(dataflow -> dataflow.error() == null && !dataflow.isSideOutputPass())
                .toList();
    }

    private List<StreamProgress> listOtherStreams(DataflowEntry dataflow) {
        return dataflow.listTables().stream()
                .filter(table -> !table.equals(getTable().name()))
                .map(progressByTable)
                .toList();
    }

    private StreamTable getTable() {
        return progress.getStream().table();
    }
}
