package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.source.StreamProgress.Watermarks;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.TimeRequirements;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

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
        return streamPlans().anyMatch(plan -> plan.getTimeRequirements().mergesInputs())
                || !progress.getClock().hasAdvancedTo(this::computeFinalWatermark);
    }

    /** Returns the watermark at which all results are final, if the last record has left {@code watermarkNanos}. */
    private long computeFinalWatermark(long watermarkNanos) {
        long rowNanos = addSaturated(watermarkNanos, getTable().latenessNanos());
        return streamPlans()
                .mapToLong(plan -> addSaturated(computeLastResultNanos(plan, rowNanos), 1))
                .reduce(watermarkNanos, Math::max);
    }

    /** Bounds the times of the results of a row at {@code rowNanos}. A join or an idle time can precede or follow a window. */
    private static long computeLastResultNanos(LogicalPlan plan, long rowNanos) {
        TimeRequirements requirements = plan.getTimeRequirements();
        long delayNanos =
                plan.listNodes().stream().mapToLong(LogicalNode::getDelayNanos).reduce(0, Math::max);
        delayNanos = addSaturated(delayNanos, requirements.idleNanos());
        long timeNanos = addSaturated(rowNanos, delayNanos);
        for (Window window : requirements.windows()) {
            var grid = new WindowGrid(window);
            long endIndex = grid.findLastEndIndex(grid.getPanes().getIndex(timeNanos));
            timeNanos = addSaturated(grid.getPanes().getStartNanos(endIndex) - 1, delayNanos);
        }
        return timeNanos;
    }

    private Stream<LogicalPlan> streamPlans() {
        return listDataflows().stream()
                .flatMap(dataflow -> catalog.listQueries(dataflow.id()).stream())
                .map(entry -> entry.query().plan());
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
            long clockNanos = progress.getClock()
                    .computeWatermarkNanos(progress.getTimeoutMillis() / 2, this::computeFinalWatermark);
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
