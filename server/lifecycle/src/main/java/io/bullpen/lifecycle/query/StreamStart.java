package io.bullpen.lifecycle.query;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.source.ArchivedPrefix;
import io.bullpen.lifecycle.source.CompactedPrefix;
import io.bullpen.lifecycle.source.ExpiredRows;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.transaction.ChangeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where a new dataflow with a start time or {@code 'earliest'} would begin in one stream, and what it could not read.
 *
 * @param lacksArrivalBounds true if the points follow retained records that cannot be classified again
 */
record StreamStart(
        StreamEntry stream,
        List<OffsetRange> retained,
        StartPoints points,
        ExpiredRows.Bounds expired,
        boolean lacksArrivalBounds) {
    static CompletableFuture<StreamStart> findStart(ChangeContext context, StreamEntry stream, long startNanos) {
        return context.log()
                .listOffsets(stream.table().topic())
                .thenCompose(retained -> findStart(context, stream, retained, startNanos));
    }

    static ArchivedPrefix createArchivedPrefix(ChangeContext context, StreamEntry stream) {
        return new ArchivedPrefix(
                context.log(),
                context.executor(),
                context.namespace(),
                context.catalog(),
                stream,
                getNowNanos(context));
    }

    /** Fails unless {@code startNanos} is {@code 'earliest'}, which asks for whatever can be read. */
    void reportRemovedBounds(ChangeContext context, long startNanos) {
        if (!lacksArrivalBounds) {
            return;
        }
        String message =
                "the oldest records of table \"%s\" cannot be read again, because a producer's fast clock has used up their arrival bounds"
                        .formatted(stream.table().name());
        if (startNanos != Long.MIN_VALUE) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    message + "; set 'start' to a later time, or to 'earliest'");
        }
        context.notices().accept(message);
    }

    CompletableFuture<List<SourcePoint>> skipCompactedPrefix(ChangeContext context, long startNanos) {
        return new CompactedPrefix(context.log(), context.executor(), context.catalog(), stream, getNowNanos(context))
                .skipPrefix(points.points(), retained, startNanos);
    }

    private static CompletableFuture<StreamStart> findStart(
            ChangeContext context, StreamEntry stream, List<OffsetRange> retained, long startNanos) {
        List<ReplayMark> recorded = context.listMarks(stream.table().name());
        List<ReplayMark> corrected = ExpiredRows.correctMarks(stream, addRecentMarks(context, stream, recorded));
        List<ReplayMark> marks = startNanos == Long.MIN_VALUE ? recorded : corrected;
        List<ReplayMark> proofs = new ArrayList<>(corrected);
        proofs.addAll(ExpiredRows.correctMarks(stream, listReaderMarks(context, stream)));
        StartPoints selected = StartPoints.selectPoints(marks, stream.listReplayableOffsets(retained), startNanos);
        boolean lacksArrivalBounds = !selected.equals(StartPoints.selectPoints(marks, retained, startNanos));
        var expiredRows = new ExpiredRows(
                context.log(),
                context.executor(),
                stream,
                retained,
                context.control().getRecentOffsets(),
                getNowNanos(context));
        return createArchivedPrefix(context, stream)
                .raiseWatermarks(selected, retained, context.control().getStatus())
                .thenCompose(raised -> expiredRows
                        .findBounds(startNanos, raised.points(), proofs)
                        .thenApply(bounds -> new StreamStart(stream, retained, raised, bounds, lacksArrivalBounds)));
    }

    /** An error can name the time of the current checkpoint, so that one must still be known after the next. */
    private static List<ReplayMark> addRecentMarks(
            ChangeContext context, StreamEntry stream, List<ReplayMark> recorded) {
        String table = stream.table().name();
        RecentOffsets recent = context.control().getRecentOffsets();
        ClusterStatus status = context.control().getStatus();
        List<ReplayMark> marks = new ArrayList<>(recorded);
        for (DataflowEntry dataflow : listHealthyDataflows(context, table)) {
            recent.addMark(table, status.findCheckpoint(dataflow, table));
            marks.addAll(recent.listMarks(dataflow.id(), table));
        }
        return marks;
    }

    /** No checkpoint follows the rows that wait for the watermark, so only their reader shows their times. */
    private static List<ReplayMark> listReaderMarks(ChangeContext context, StreamEntry stream) {
        String table = stream.table().name();
        return listHealthyDataflows(context, table).stream()
                .map(dataflow -> ReplayMark.ofWatermarks(
                        dataflow.id(),
                        stream,
                        context.control().getStatus().listPartitions(dataflow, table).stream()
                                .filter(reader -> reader.watermarkNanos() != Long.MIN_VALUE)
                                .map(reader -> new SourcePoint(
                                        reader.partition(), reader.nextOffset(), reader.watermarkNanos()))
                                .toList()))
                .flatMap(Optional::stream)
                .toList();
    }

    private static List<DataflowEntry> listHealthyDataflows(ChangeContext context, String table) {
        return context.catalog().listDataflows(table).stream()
                .filter(dataflow -> dataflow.error() == null && !dataflow.isSideOutputPass())
                .toList();
    }

    private static long getNowNanos(ChangeContext context) {
        return context.control().raiseToWorkerClock(context.getNowNanos());
    }
}
