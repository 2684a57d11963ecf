package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;

/** A query that the tasks have stopped computing in the middle of a step, and whose failure the leader has to record. */
public record QueryStop(int queryId, String topic, String reason) {
    /** An earlier failure of the topic can have ended only a later version, which was rebuilding beside this one. */
    public boolean isRecordedIn(Catalog catalog) {
        QueryEntry entry = catalog.queries().get(queryId);
        return entry == null
                || catalog.findFailure(topic)
                        .filter(failure ->
                                failure.lastVersionId() >= queryId && entry.endNanos() <= failure.startNanos())
                        .isPresent();
    }
}
