package io.bullpen.lifecycle.query;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SavedState;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import java.util.concurrent.CompletableFuture;

/** What the versions of a suspended query have stored. A session repeats a statement that one of these checks refuses. */
record StoppedWriters(ChangeContext context, QueryLineage lineage) {
    /** The next version may run in another dataflow, whose writers could otherwise overtake these. */
    void checkOutputCommitted() {
        for (QueryEntry writer : lineage.listWriters()) {
            // A version that ends at its start has no rows, and that start can be in the future.
            if (writer.endNanos()
                            > Math.max(
                                    findCheckpointNanos(writer), writer.query().startNanos())
                    && !context.control().isDryRun()) {
                throw refuseStatement(writer);
            }
        }
    }

    /** Returns true if the state of {@code writer} is saved, or will be without further input. */
    boolean expectsSavedState(QueryEntry writer) {
        boolean hasPassedEnd =
                context.control().getStatus().findCommittedNanos(getDataflow(writer)) > writer.endNanos();
        return writer.transfer().savedAtEnd()
                && (isFinished(writer) || (hasPassedEnd && !context.control().isDryRun()));
    }

    CompletableFuture<SavedState> readSavedState(QueryEntry writer) {
        checkOutputCommitted();
        if (!isFinished(writer)) {
            throw refuseStatement(writer);
        }
        return PositionLog.readSavedState(context.log(), context.namespace(), writer);
    }

    long findCheckpointNanos(QueryEntry entry) {
        return context.control()
                .getStatus()
                .findLatestCheckpoint(getDataflow(entry))
                .timeNanos();
    }

    private boolean isFinished(QueryEntry writer) {
        return writer.isFinishedAt(findCheckpointNanos(writer));
    }

    private DataflowEntry getDataflow(QueryEntry entry) {
        return CatalogLookup.getDataflow(context.catalog(), entry);
    }

    static QueryException refuseStatement(QueryEntry writer) {
        return new QueryException(
                SqlState.OBJECT_IN_USE,
                "query \"%s\" is still storing its results and state from before its suspension; check SHOW WORKERS and try again"
                        .formatted(writer.query().name()));
    }
}
