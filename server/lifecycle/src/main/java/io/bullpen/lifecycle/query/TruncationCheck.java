package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Keeps a new query from starting at the marks of records that a truncation of {@code stream} has removed. */
record TruncationCheck(ChangeContext context, StreamEntry stream) {
    /**
     * Fails if a truncation affects a dataflow that does not run. If it affects only removed ones, this removes their marks, and makes
     * the statement start again.
     */
    CompletableFuture<Void> checkStoppedReaders() {
        CompletableFuture<?> checked = context.checkSourceTopic(stream);
        SourceLoss loss = createLoss();
        List<DataflowEntry> stopped =
                loss.listStoppedDataflows(context.catalog(), context.control().getStatus());
        boolean hasRemovedReaders =
                !stream.lastReadPositions().isEmpty() && !context.control().isDryRun();
        if (stopped.isEmpty() && !hasRemovedReaders) {
            return checked.thenAccept(_ -> {});
        }
        return checked.thenCompose(_ -> listOffsets())
                .thenCompose(offsets -> loss.findTruncatedDataflow(stopped, offsets)
                        .thenCompose(truncated -> {
                            if (truncated.isPresent()) {
                                Dataflows.checkHealthy(truncated.get());
                                throw createRefusal();
                            }
                            return hasRemovedReaders ? omitTruncatedHistory(offsets) : CompletableFuture.allOf();
                        }));
    }

    /** Fails if a truncation affects a running dataflow. Its reader notices that only with its next fetch, which a stall can defer. */
    CompletableFuture<Void> checkRunningReaders() {
        List<DataflowEntry> running = context.catalog().listDataflows(getTable()).stream()
                .filter(dataflow -> !dataflow.isSideOutputPass()
                        && context.control().getStatus().isRunning(dataflow))
                .toList();
        if (running.isEmpty() || context.control().isDryRun()) {
            return CompletableFuture.allOf();
        }
        return Futures.collectAll(running.stream().map(this::checkTruncated).toList())
                .thenAccept(truncated -> {
                    if (truncated.contains(true)) {
                        throw createRefusal();
                    }
                });
    }

    private CompletableFuture<Boolean> checkTruncated(DataflowEntry running) {
        return PositionLog.readRecovery(
                        context.log(),
                        context.namespace(),
                        running.id(),
                        Objects.requireNonNull(running.generation()),
                        List.of())
                .thenCompose(committed -> listOffsets()
                        .thenCompose(offsets -> createLoss()
                                .checkTruncated(
                                        running.getInput(getTable()).selectValues(committed.readPositions()),
                                        offsets)));
    }

    /** A remaining dataflow may have classified the new records with the old history, so then only the marks go. */
    private CompletableFuture<Void> omitTruncatedHistory(List<OffsetRange> offsets) {
        List<DataflowEntry> dataflows = context.catalog().listDataflows(getTable());
        CompletableFuture<StreamEntry> surviving = dataflows.isEmpty()
                ? createLoss().omitTruncatedHistory(offsets)
                : createLoss()
                        .checkTruncated(stream.lastReadPositions(), offsets)
                        .thenApply(truncated -> truncated
                                ? stream.withoutMarksAbove(
                                        partition -> offsets.get(partition).start())
                                : stream);
        return surviving.thenCompose(changed -> changed.equals(stream)
                ? CompletableFuture.allOf()
                : context.control()
                        .recordChanges(latest -> isUnchanged(latest, dataflows) ? List.of(changed) : List.of())
                        .thenCompose(_ -> CompletableFuture.failedFuture(new CatalogChangedException())));
    }

    private boolean isUnchanged(Catalog latest, List<DataflowEntry> dataflows) {
        return stream.equals(latest.streams().get(getTable()))
                && latest.listDataflows(getTable()).isEmpty() == dataflows.isEmpty();
    }

    private QueryException createRefusal() {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                ("truncation has removed records that the queries of table \"%s\" have read; once SHOW QUERIES lists"
                                + " them as failed, run ALTER TABLE \"%1$s\" RESUME AFTER GAP")
                        .formatted(getTable()));
    }

    private CompletableFuture<List<OffsetRange>> listOffsets() {
        return context.log().listOffsets(stream.table().topic());
    }

    private SourceLoss createLoss() {
        return new SourceLoss(context.log(), context.executor(), stream);
    }

    private String getTable() {
        return stream.table().name();
    }
}
