package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Catalog;

/** A query that the tasks have stopped computing in the middle of a step, and whose failure the leader has to record. */
public record QueryStop(int queryId, String topic, String reason) {
    public boolean isRecordedIn(Catalog catalog) {
        return !catalog.queries().containsKey(queryId)
                || catalog.findFailure(topic)
                        .filter(failure -> failure.lastVersionId() >= queryId)
                        .isPresent();
    }
}
