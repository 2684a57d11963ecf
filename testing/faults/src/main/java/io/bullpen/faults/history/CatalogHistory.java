package io.bullpen.faults.history;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PlanEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionScanner;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Everything that the catalog has ever recorded.
 *
 * @param catalog the latest version, plus the dropped queries that it has removed
 * @param referenceValues every value that was written to a reference table
 * @param advanceMillis by table, when each watermark advance was written, which is before it took effect
 * @param planVersions the plan versions of all dataflows
 */
public record CatalogHistory(
        Catalog catalog,
        Set<String> referenceValues,
        Map<String, Map<SourcePoint, Long>> advanceMillis,
        Set<PlanEntry.Version> planVersions) {
    public static CatalogHistory readHistory(LogService log, Namespace namespace) {
        SortedMap<Integer, QueryEntry> queries = new TreeMap<>();
        Set<ReferenceEntry.Change> changes = Collections.newSetFromMap(new IdentityHashMap<>());
        Map<Long, Long> millisByVersion = readWriteTimes(log, namespace);
        Map<String, Map<SourcePoint, Long>> advanceMillis = new HashMap<>();
        Set<PlanEntry.Version> planVersions = new HashSet<>();
        Catalog latest = CatalogLog.replayCatalog(log, namespace, version -> {
                    endWithdrawnQueries(queries, version);
                    queries.putAll(version.queries());
                    version.references().values().forEach(table -> changes.addAll(table.changes()));
                    long writeMillis = millisByVersion.getOrDefault(version.version(), Long.MAX_VALUE);
                    version.streams()
                            .forEach((table, stream) -> stream.advances()
                                    .forEach(advance -> advanceMillis
                                            .computeIfAbsent(table, _ -> new LinkedHashMap<>())
                                            .putIfAbsent(advance, writeMillis)));
                    version.dataflows()
                            .keySet()
                            .forEach(id -> planVersions.add(version.getPlan(id).getLatest()));
                })
                .join();
        Set<String> values = changes.stream()
                .flatMap(change -> change.upsertedRows().stream())
                .flatMap(List::stream)
                .map(String::valueOf)
                .collect(Collectors.toSet());
        return new CatalogHistory(latest.apply(List.copyOf(queries.values())), values, advanceMillis, planVersions);
    }

    private static Map<Long, Long> readWriteTimes(LogService log, Namespace namespace) {
        Map<Long, Long> millisByVersion = new HashMap<>();
        PartitionScanner.scanAll(log, Runnable::run, namespace.getCatalogPartition(), record -> {
                    String key = Objects.requireNonNull(record.getKey()).decodeUtf8();
                    if (!key.startsWith("snapshot")) {
                        millisByVersion.putIfAbsent(Long.parseLong(key), record.getTimestampMillis());
                    }
                })
                .join();
        return millisByVersion;
    }

    /** A statement that drops or replaces a definition before its start removes it, so it has no output. */
    private static void endWithdrawnQueries(Map<Integer, QueryEntry> queries, Catalog next) {
        Set<String> currentTopics = queries.values().stream()
                .filter(QueryEntry::isCurrent)
                .map(QueryEntry::topic)
                .collect(Collectors.toSet());
        queries.replaceAll((id, entry) -> !next.queries().containsKey(id) && currentTopics.contains(entry.topic())
                ? entry.applyEvent(new Event.End(entry.query().startNanos()))
                : entry);
    }

    public boolean hasCurrentQuery(String name) {
        return listVersions(name).stream().anyMatch(QueryEntry::isCurrent);
    }

    /** Returns the definitions that the query {@code name} has had, oldest first. */
    List<QueryEntry> listVersions(String name) {
        return catalog.queries().values().stream()
                .filter(entry -> entry.query().name().equals(name))
                .toList();
    }
}
