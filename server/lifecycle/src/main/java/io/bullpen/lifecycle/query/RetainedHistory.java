package io.bullpen.lifecycle.query;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SavedState;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the points from which a new version of a query reads, and fails if retention has removed one of its rows.
 *
 * @param origin the version before whose start no row is needed
 * @param remedy the end of the error message
 */
record RetainedHistory(ChangeContext context, QueryEntry origin, String remedy) {
    CompletableFuture<List<SourcePoint>> findPointsAfter(SavedState saved) {
        long timeNanos = saved.checkpoint().position().timeNanos();
        var mark = new ReplayMark(
                origin.dataflowId(), timeNanos, saved.checkpoint().replayPoints());
        return Dataflows.collectPoints(
                origin.query().plan(),
                input -> selectPoints(input, List.of(input.selectMark(mark)), timeNanos)
                        .thenCompose(points -> checkNotTruncated(input, saved).thenApply(_ -> points)));
    }

    private CompletableFuture<Void> checkNotTruncated(DataflowInput input, SavedState saved) {
        StreamEntry stream = context.catalog().getStream(input.table());
        String topic = stream.table().topic();
        return context.log()
                .listOffsets(topic)
                .thenCompose(offsets -> new SourceLoss(context.log(), context.executor(), stream)
                        .checkTruncated(input.selectValues(saved.readPositions()), offsets))
                .thenAccept(truncated -> {
                    if (truncated) {
                        throw new QueryException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "truncation has removed records of topic \"%s\" that query \"%s\" has read; %s"
                                        .formatted(
                                                RemoteTopic.extractName(topic),
                                                origin.query().name(),
                                                remedy));
                    }
                });
    }

    CompletableFuture<List<SourcePoint>> findPointsAt(long startNanos) {
        return Dataflows.collectPoints(
                origin.query().plan(), input -> selectPoints(input, listMarks(input, startNanos), startNanos));
    }

    /**
     * A later query whose start retention had already passed leaves a mark that lies after rows of its time. So only the
     * origin's own points count up to its start, and no point counts whose watermark shows that it follows needed rows.
     */
    private List<ReplayMark> listMarks(DataflowInput input, long startNanos) {
        long originNanos = origin.query().startNanos();
        long completeNanos = context.catalog().getStream(input.table()).completeNanos();
        List<ReplayMark> marks = new ArrayList<>();
        marks.add(new ReplayMark(
                origin.dataflowId(),
                originNanos,
                input.selectPoints(context.catalog().listStartPoints(origin))));
        for (ReplayMark mark : context.listMarks(input.table())) {
            if (mark.timeNanos() > originNanos) {
                marks.add(new ReplayMark(
                        mark.dataflowId(),
                        mark.dataflowId() == origin.dataflowId()
                                ? mark.timeNanos()
                                : Math.max(mark.timeNanos(), completeNanos),
                        mark.points().stream()
                                .filter(point -> point.watermarkNanos() <= startNanos)
                                .toList()));
            }
        }
        return marks;
    }

    private CompletableFuture<List<SourcePoint>> selectPoints(
            DataflowInput input, List<ReplayMark> marks, long startNanos) {
        StreamEntry stream = context.catalog().getStream(input.table());
        String topic = stream.table().topic();
        return context.checkSourceTopic(stream)
                .thenCompose(_ -> context.log().listOffsets(topic))
                .thenApply(offsets -> {
                    StartPoints start =
                            StartPoints.selectPoints(marks, stream.listReplayableOffsets(offsets), startNanos);
                    if (!start.complete()) {
                        throw new QueryException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "retention has removed records of topic \"%s\" that query \"%s\" needs; %s"
                                        .formatted(topic, origin.query().name(), remedy));
                    }
                    return start.points();
                });
    }
}
