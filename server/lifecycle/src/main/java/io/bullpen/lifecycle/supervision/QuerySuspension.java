package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.QueryState.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The suspension of a query because its version {@code violator} exceeds a limit. The version that has the output ends
 * and saves its state. A replacement that was still to take effect remains the query's definition, and applies when it resumes.
 *
 * @param cutNanos a time that no step of the violator's dataflow has passed
 */
record QuerySuspension(QueryLineage lineage, QueryEntry violator, long cutNanos) {
    /** Returns nothing if version {@code queryId} ends by {@code earliestCutNanos}, or its end can no longer move. */
    static Optional<QuerySuspension> planSuspension(
            Catalog catalog, int dataflowId, int queryId, long earliestCutNanos) {
        return Optional.ofNullable(catalog.queries().get(queryId))
                .filter(entry -> entry.dataflowId() == dataflowId)
                .map(entry -> new QuerySuspension(
                        QueryLineage.of(catalog, entry), entry, Math.max(earliestCutNanos, entry.getEntryNanos())))
                .filter(QuerySuspension::isPossible);
    }

    /** Returns the ID of the version whose state is saved. A violator that is rebuilding leaves its predecessor running. */
    Optional<Integer> findSavedId() {
        return lineage.listWriters().stream()
                .filter(entry -> violator.hasOutput() && isInterrupted(entry))
                .map(entry -> entry.query().id())
                .findFirst();
    }

    /** Without {@code savesState}, resuming rebuilds the state from the source. */
    List<CatalogChange> listChanges(String reason, boolean savesState) {
        Optional<Integer> savedId = findSavedId();
        if (savedId.isEmpty()) {
            return List.of(violator.applyEvent(new Event.Interrupt(cutNanos, reason)));
        }
        List<CatalogChange> changes = new ArrayList<>();
        for (QueryEntry entry : lineage.versions()) {
            if (entry.query().id() == savedId.get()) {
                QueryEntry ended = entry.applyEvent(new Event.Interrupt(cutNanos, reason));
                changes.add(ended.withStateSavedAtEnd(savesState));
            } else if (isInterrupted(entry)) {
                changes.add(
                        entry.applyEvent(new Event.Interrupt(cutNanos, reason)).applyEvent(new Event.ReleaseOutput()));
            } else if (entry.isCurrent()) {
                changes.add(entry.applyEvent(new Event.Suspend(reason)));
            }
        }
        return changes;
    }

    private boolean isPossible() {
        if (!violator.hasOutput()) {
            return violator.isRebuilding();
        }
        // A successor in another dataflow may already have committed results from the violator's end.
        QueryEntry lastWriter = lineage.getLastWriter();
        return isInterrupted(violator)
                && !violator.transfer().savedAtEnd()
                && isInterrupted(lastWriter)
                && !lastWriter.hasRecordedEnd();
    }

    private boolean isInterrupted(QueryEntry entry) {
        return entry.dataflowId() == violator.dataflowId() && entry.endNanos() > cutNanos;
    }
}
