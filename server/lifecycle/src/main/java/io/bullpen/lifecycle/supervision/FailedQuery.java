package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.Position;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A query that has stopped a generation. No step can run with it, so it is suspended at the checkpoint from which the next
 * generation starts.
 *
 * @param memoryExhausted true if a task had no room for its state, which the next generation must therefore not restore
 */
record FailedQuery(
        int dataflowId,
        Generation.Recovery recovery,
        String topic,
        String reason,
        boolean topicDeleted,
        boolean memoryExhausted) {
    /** Returns the version whose state the next generation can save. A checkpoint inside a timestamp has no such state. */
    Optional<Integer> findSavedId(Catalog catalog) {
        return listUnfinishedVersions(catalog).stream()
                .filter(QueryEntry::hasOutput)
                .findFirst()
                .filter(writer -> {
                    long cutNanos = findCutNanos(catalog, writer);
                    boolean retriesAsCopy = memoryExhausted
                            && writer.isSavedAt(cutNanos)
                            && !writer.transfer().copiedAtEnd();
                    return (cutNanos < writer.endNanos() || retriesAsCopy)
                            && !recovery.checkpoint().position().isAbove(Position.atTime(cutNanos))
                            && (!topicDeleted
                                    || QueryLineage.of(catalog, writer)
                                            .findCurrent()
                                            .isPresent());
                })
                .map(writer -> writer.query().id());
    }

    /** Returns nothing if the query is in no plan of the dataflow. {@code savableIds} have a topic for their state. */
    List<CatalogChange> listChanges(Catalog catalog, Set<Integer> savableIds) {
        List<QueryEntry> unfinished = listUnfinishedVersions(catalog);
        List<CatalogChange> changes = new ArrayList<>();
        streamPlannedVersions(catalog)
                .filter(entry -> savesUnusedState(catalog, entry))
                .forEach(entry -> changes.add(entry.withStateSavedAtEnd(false)));
        if (unfinished.isEmpty()) {
            return changes;
        }
        QueryEntry first =
                unfinished.stream().filter(QueryEntry::hasOutput).findFirst().orElse(unfinished.getFirst());
        boolean savesState = findSavedId(catalog).filter(savableIds::contains).isPresent();
        for (QueryEntry entry : QueryLineage.of(catalog, first).versions()) {
            if (unfinished.contains(entry)) {
                QueryEntry ended = entry.applyEvent(new Event.Interrupt(findCutNanos(catalog, entry), reason))
                        .withStateSavedAtEnd(savesState && entry.equals(first));
                if (memoryExhausted && ended.transfer().savedAtEnd()) {
                    ended = ended.withStateCopiedAtEnd();
                }
                // A replacement that was still to take effect remains the definition, and applies when the query
                // resumes.
                changes.add(entry.equals(first) ? ended : ended.applyEvent(new Event.ReleaseOutput()));
            } else if (entry.isCurrent() && first.hasOutput() && !entry.hasOutput()) {
                changes.add(entry.applyEvent(new Event.Suspend(reason)));
            }
        }
        changes.add(describeFailure(catalog, first, unfinished));
        return changes;
    }

    private List<QueryEntry> listUnfinishedVersions(Catalog catalog) {
        return streamPlannedVersions(catalog)
                .filter(entry -> !savesUnusedState(catalog, entry))
                .toList();
    }

    private Stream<QueryEntry> streamPlannedVersions(Catalog catalog) {
        return catalog.listQueries(dataflowId).stream()
                .filter(entry -> entry.topic().equals(topic) && !entry.isFinishedAt(findCutNanos(catalog, entry)));
    }

    /** On an idle stream, a successor with other state can take the output before the suspended version has saved its own. */
    private boolean savesUnusedState(Catalog catalog, QueryEntry entry) {
        return entry.isSavedAt(findCutNanos(catalog, entry))
                && !QueryLineage.of(catalog, entry).getLastWriter().equals(entry);
    }

    /** The source of a merge has committed its output up to the merge. */
    private long findCutNanos(Catalog catalog, QueryEntry entry) {
        return Math.max(
                catalog.findRecoveryNanos(
                        entry, recovery.checkpoint().position().timeNanos()),
                entry.getEntryNanos());
    }

    private QueryFailure describeFailure(Catalog catalog, QueryEntry first, List<QueryEntry> unfinished) {
        List<Position> positions = IntStream.range(
                        StandingQuery.ERROR_OUTPUT, first.query().partitionCount())
                .mapToObj(output -> findCommittedPosition(catalog, unfinished, output))
                .toList();
        int lastVersionId =
                QueryLineage.of(catalog, first).versions().getLast().query().id();
        return new QueryFailure(
                topic,
                reason,
                findCutNanos(catalog, first),
                lastVersionId,
                topicDeleted,
                positions,
                first.endNanos(),
                collectIntermediateEnds(catalog, first, unfinished),
                /* reported= */ false,
                /* followsDrop= */ QueryLineage.of(catalog, first).findCurrent().isEmpty() && !isAbandoned(catalog),
                /* stalledWriterIds= */ List.of());
    }

    private boolean isAbandoned(Catalog catalog) {
        return catalog.findFailure(topic)
                .filter(earlier -> earlier.followsDrop() && earlier.reported())
                .isPresent();
    }

    /** Includes the intermediate versions of an earlier failure whose output no version has taken yet. */
    private SortedMap<Integer, Long> collectIntermediateEnds(
            Catalog catalog, QueryEntry first, List<QueryEntry> unfinished) {
        SortedMap<Integer, Long> ends = new TreeMap<>();
        catalog.findFailure(topic).ifPresent(earlier -> ends.putAll(earlier.intermediateEnds()));
        long takenNanos = QueryLineage.of(catalog, first).getLastWriter().endNanos();
        ends.values().removeIf(endNanos -> endNanos <= takenNanos);
        unfinished.stream()
                .filter(entry ->
                        !entry.equals(first) && !entry.isCurrent() && entry.outputStartNanos() < entry.endNanos())
                .forEach(entry -> ends.put(entry.query().id(), entry.endNanos()));
        return ends;
    }

    /**
     * A writer's position is that of its task, and so can lie outside the interval in which a version has the output. The
     * position of an earlier failure covers no rows unless it is above that failure's start.
     */
    private Position findCommittedPosition(Catalog catalog, List<QueryEntry> unfinished, int output) {
        Position committed = catalog.findFailure(topic)
                .filter(earlier -> !catalog.isCompletedBefore(earlier, unfinished.getFirst()))
                .filter(earlier -> earlier.getPosition(output).isAbove(Position.atTime(earlier.startNanos())))
                .map(earlier -> earlier.getPosition(output))
                .orElse(Position.BEGINNING);
        for (QueryEntry entry : unfinished) {
            Position written = recovery.outputs().getPosition(entry.query().id(), output);
            if (written.isAbove(Position.atTime(entry.outputStartNanos()))) {
                committed = Position.max(committed, Position.min(written, Position.atTime(entry.endNanos())));
            }
        }
        return committed;
    }
}
