package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the queries that caused the failures of a generation, so that the next one runs without them. */
record QueryIsolation(LogService log, Namespace namespace) {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryIsolation.class);

    /** Returns what computes the changes that fail those queries from the latest catalog. */
    CompletableFuture<Function<Catalog, List<CatalogChange>>> prepareChanges(
            Catalog catalog,
            int dataflowId,
            Generation.Recovery recovery,
            List<NodeMessage.GenerationFailure> failures) {
        List<QueryEntry> entries = catalog.listQueries(dataflowId);
        boolean checksTopics = failures.stream().anyMatch(failure -> failure.topic() != null);
        return listDeletedTopics(checksTopics ? entries : List.of()).thenCompose(deletedTopics -> {
            Map<String, String> reasonsByTopic = findReasons(entries, failures);
            deletedTopics.forEach(topic -> reasonsByTopic.put(topic, QueryFailure.formatDeletionReason(topic)));
            Set<String> exhaustedTopics = findReasons(
                            entries,
                            failures.stream()
                                    .filter(NodeMessage.GenerationFailure::memoryExhausted)
                                    .toList())
                    .keySet();
            List<FailedQuery> queries = new ArrayList<>();
            reasonsByTopic.forEach((topic, reason) -> {
                LOGGER.warn("Ending the query that writes {} at the last checkpoint: {}", topic, reason);
                queries.add(new FailedQuery(
                        dataflowId,
                        recovery,
                        topic,
                        reason,
                        deletedTopics.contains(topic),
                        exhaustedTopics.contains(topic)));
            });
            return createStateTopics(catalog, queries)
                    .thenApply(savableIds -> latest -> queries.stream()
                            .flatMap(query -> query.listChanges(latest, savableIds).stream())
                            .toList());
        });
    }

    /**
     * An operator that all of several queries share is a part of the dataflow, which then keeps being restarted, unless its
     * state does not fit: each restart would exhaust the workers' memory again.
     */
    private static Map<String, String> findReasons(
            List<QueryEntry> entries, List<NodeMessage.GenerationFailure> failures) {
        Set<String> runningTopics = collectTopics(entries, entry -> !entry.hasRecordedEnd());
        Map<String, String> reasonsByTopic = new TreeMap<>();
        for (NodeMessage.GenerationFailure failure : failures) {
            Set<String> topics = collectTopics(
                    entries,
                    entry -> entry.topic().equals(failure.topic())
                            || failure.queryIds().contains(entry.query().id()));
            if (topics.size() == 1 || failure.memoryExhausted() || !topics.containsAll(runningTopics)) {
                topics.forEach(topic -> reasonsByTopic.put(topic, failure.message()));
            }
            // While a shared topic refuses writes too, failing more queries would let no other query run.
            if (collectTopics(entries, _ -> true)
                    .containsAll(failure.messagesByTopic().keySet())) {
                failure.messagesByTopic().forEach(reasonsByTopic::putIfAbsent);
            }
        }
        return reasonsByTopic;
    }

    private static Set<String> collectTopics(List<QueryEntry> entries, Predicate<QueryEntry> selector) {
        return entries.stream().filter(selector).map(QueryEntry::topic).collect(Collectors.toCollection(TreeSet::new));
    }

    /** A task reports one topic, so without this each further deleted one would cost another generation. */
    private CompletableFuture<List<String>> listDeletedTopics(List<QueryEntry> entries) {
        return entries.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : log.selectMissingTopics(List.copyOf(collectTopics(entries, _ -> true)))
                        .exceptionally(_ -> List.of());
    }

    /** Returns the IDs of the queries whose topics could be created. */
    private CompletableFuture<Set<Integer>> createStateTopics(Catalog catalog, List<FailedQuery> queries) {
        return Futures.collectAll(queries.stream()
                        .flatMap(query -> query.findSavedId(catalog).stream())
                        .map(id -> SystemTopics.createCheckpointTopic(log, namespace, id)
                                .handle((_, failure) -> failure == null ? Stream.of(id) : Stream.<Integer>empty()))
                        .toList())
                .thenApply(ids -> ids.stream().flatMap(Function.identity()).collect(Collectors.toSet()));
    }
}
