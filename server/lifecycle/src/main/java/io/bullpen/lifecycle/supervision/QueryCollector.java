package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes a dropped query from the catalog once a checkpoint has passed its end, so that its output is complete and no
 * replay runs it again. A replaced query stays while its successor does, because their topic still holds its rows. A
 * dataflow is removed with its last query.
 */
record QueryCollector(ClusterControl control, Scope term) {
    private static final int POLL_MILLIS = 500;

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::removeFinished);
        term.repeatWithDelay(POLL_MILLIS, this::endOrphans);
    }

    private CompletableFuture<?> endOrphans() {
        return Futures.collectAll(streamOrphans(control.getCatalog())
                .map(QueryEntry::dataflowId)
                .distinct()
                .map(id -> control.recordAtCut(
                        dataflow -> dataflow.id() == id,
                        (latest, cutNanos) -> streamOrphans(latest)
                                .filter(entry -> entry.dataflowId() == id)
                                .map(entry -> entry.endBy(cutNanos))
                                .toList()))
                .toList());
    }

    /** Returns the writers that await a successor although their query is dropped. A catalog of release 0.2.0 can have them. */
    private static Stream<QueryEntry> streamOrphans(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(entry -> entry.hasOutput()
                        && entry.awaitsEnd()
                        && QueryLineage.of(catalog, entry).findCurrent().isEmpty());
    }

    private CompletableFuture<?> removeFinished() {
        List<DataflowEntry> unused = listUnusedDataflows(control.getCatalog());
        if (!unused.isEmpty()) {
            // The newest goes first, so that no dataflow remains that relies on the side outputs of a removed one.
            DataflowEntry newest = unused.getLast();
            return control.removeDataflow(
                    newest.id(),
                    latest -> listUnusedDataflows(latest).stream().anyMatch(dataflow -> dataflow.id() == newest.id()));
        }
        return listRemovals(control.getCatalog()).isEmpty()
                ? CompletableFuture.allOf()
                : control.recordChanges(this::listRemovals);
    }

    private List<DataflowEntry> listUnusedDataflows(Catalog catalog) {
        return catalog.listUnusedDataflows(selectNeeded(catalog));
    }

    private List<CatalogChange> listRemovals(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(selectNeeded(catalog).negate())
                .<CatalogChange>map(
                        entry -> new CatalogChange.RemoveQuery(entry.query().id()))
                .toList();
    }

    private Predicate<QueryEntry> selectNeeded(Catalog catalog) {
        Map<Integer, Long> checkpointTimes = new HashMap<>();
        catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.error() == null)
                .forEach(dataflow -> checkpointTimes.put(
                        dataflow.id(),
                        control.getStatus().findCheckpoint(dataflow).timeNanos()));
        Predicate<QueryEntry> unfinished = entry -> {
            // A failed dataflow has no time here, because it writes nothing more.
            Long checkpointNanos = checkpointTimes.get(entry.dataflowId());
            return entry.isCurrent() || (checkpointNanos != null && !entry.isFinishedAt(checkpointNanos));
        };
        Set<String> topicsInUse = Stream.concat(
                        catalog.queries().values().stream().filter(unfinished).map(QueryEntry::topic),
                        catalog.listIncompleteDrops().stream().map(QueryFailure::topic))
                .collect(Collectors.toSet());
        Predicate<QueryEntry> interrupted = entry -> catalog.findFailure(entry.topic())
                        .filter(failure -> failure.intermediateEnds()
                                .containsKey(entry.query().id()))
                        .isPresent()
                || catalog.failures().stream()
                        .anyMatch(failure ->
                                failure.interruptsVersion(entry.query().id()));
        return unfinished.or(
                entry -> (entry.hasOutput() || interrupted.test(entry)) && topicsInUse.contains(entry.topic()));
    }
}
