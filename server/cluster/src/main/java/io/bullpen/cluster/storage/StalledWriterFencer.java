package io.bullpen.cluster.storage;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.membership.GenerationWriters;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.WriterIdParser;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences writers again whose transactions could not end in an unavailable result topic. Kafka can drop those markers
 * meanwhile, which would block the topic's consumers. Each term repeats this, so no progress is stored.
 */
public final class StalledWriterFencer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StalledWriterFencer.class);
    private static final int POLL_MILLIS = 5000;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final Scope term;
    private final Set<List<String>> fencedWriterIds = new HashSet<>();

    public StalledWriterFencer(ClusterControl control, LogService log, Namespace namespace, Scope term) {
        this.namespace = namespace;
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        term.repeatWithDelay(POLL_MILLIS, () -> {
            // The failures of one generation have equal lists of writers.
            Map<List<String>, List<String>> topicsByWriterIds = control.getCatalog().failures().stream()
                    .collect(Collectors.groupingBy(
                            QueryFailure::stalledWriterIds,
                            LinkedHashMap::new,
                            Collectors.mapping(QueryFailure::topic, Collectors.toList())));
            fencedWriterIds.retainAll(topicsByWriterIds.keySet());
            CompletableFuture<Void> done = CompletableFuture.allOf();
            for (var entry : topicsByWriterIds.entrySet()) {
                if (!entry.getKey().isEmpty() && !fencedWriterIds.contains(entry.getKey())) {
                    done = done.thenCompose(_ -> fenceWriters(entry.getKey(), entry.getValue()));
                }
            }
            return done;
        });
    }

    /** Fencing erases the record of an abort, so a later call would commit what hangs in a topic outside {@code topics}. */
    private CompletableFuture<Void> fenceWriters(List<String> writerIds, List<String> topics) {
        // The position topic of a dataflow is deleted with it.
        Catalog catalog = control.getCatalog();
        Stream<String> dataflowTopics = Stream.concat(
                catalog.dataflows().values().stream()
                        .filter(dataflow ->
                                writerIds.getFirst().startsWith(namespace.getOutputWriterPrefix(dataflow.id())))
                        .flatMap(dataflow ->
                                new GenerationWriters(log, namespace).listTopics(catalog, dataflow).stream()),
                Stream.of(namespace.getSharedPositionPartition().topic()));
        return term.cancelOnClose(log.fenceWriters(
                        writerIds,
                        Stream.concat(dataflowTopics, topics.stream())
                                .distinct()
                                .toList(),
                        WriterIdParser.NONE))
                .thenAcceptAsync(
                        result -> {
                            if (result.unavailableTopics().isEmpty()) {
                                fencedWriterIds.add(writerIds);
                            }
                        },
                        term)
                .exceptionally(error -> {
                    LOGGER.info("Cannot end the transactions in topics {} yet: {}", topics, error.getMessage());
                    return null;
                });
    }
}
