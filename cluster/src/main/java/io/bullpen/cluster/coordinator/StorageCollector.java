package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Deletes the checkpoint topics and the position records of dataflows that no recovery can read again. */
final class StorageCollector {
    private static final int POLL_MILLIS = 1000;

    private final NodeEnvironment environment;
    private final CatalogWriter writer;
    private final Scope term;

    /** The dataflows that this leader has seen, and whose storage it has not deleted. */
    private final Set<Integer> knownIds = new TreeSet<>();

    private boolean collectedOnce;

    StorageCollector(NodeEnvironment environment, CatalogWriter writer, Scope term) {
        this.environment = environment;
        this.writer = writer;
        this.term = term;
    }

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::collectStorage);
    }

    /** The keys of the position topic show what an earlier leader has left, so they are deleted last. */
    private CompletableFuture<?> collectStorage() {
        Catalog catalog = writer.getCatalog();
        Set<Integer> usedIds = new TreeSet<>(catalog.dataflows().keySet());
        catalog.dataflows()
                .values()
                .forEach(dataflow -> dataflow.merges().forEach(merge -> usedIds.add(merge.sourceId())));
        knownIds.addAll(usedIds);
        if (collectedOnce && usedIds.containsAll(knownIds)) {
            return CompletableFuture.allOf();
        }
        return PositionLog.listKeys(environment.log(), environment.namespace())
                .thenComposeAsync(
                        keysByDataflow -> {
                            knownIds.forEach(id -> keysByDataflow.putIfAbsent(id, List.of()));
                            keysByDataflow.keySet().removeIf(id -> usedIds.contains(id) || id >= catalog.nextId());
                            return deleteStorage(keysByDataflow);
                        },
                        term);
    }

    private CompletableFuture<Void> deleteStorage(SortedMap<Integer, List<String>> keysByDataflow) {
        Namespace namespace = environment.namespace();
        List<String> keys =
                keysByDataflow.values().stream().flatMap(List::stream).toList();
        return Futures.collectAll(keysByDataflow.keySet().stream()
                        .map(id -> environment.log().deleteTopic(namespace.getCheckpointTopic(id)))
                        .toList())
                .thenComposeAsync(
                        _ -> keys.isEmpty()
                                ? CompletableFuture.allOf()
                                : writer.commitChunk(PositionLog.encodeTombstones(namespace, keys)),
                        term)
                .thenRunAsync(
                        () -> {
                            knownIds.removeAll(keysByDataflow.keySet());
                            collectedOnce = true;
                        },
                        term);
    }
}
