package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Verifies the output of a cluster together with that of the dropped queries, which its catalog has removed. */
final class DroppedQueryVerifier {
    private static final Pattern SOURCE_PARTITION = Pattern.compile("\"partition\":(\\d+)");

    /** By version ID, the last catalog that had the version. */
    private final Map<Integer, Catalog> lastCatalogs = new TreeMap<>();

    private final UnaryOperator<Catalog> queryFilter;

    /** The {@code versions} of a dropped query, and the last {@code catalog} that had one of them. */
    private record Drop(String name, Catalog catalog, List<QueryEntry> versions) {
        /** Returns true if the reference would pass it rows of {@code latest} that were added after its removal. */
        boolean hasNewInputIn(Catalog latest) {
            return versions.stream()
                    .anyMatch(entry ->
                            !entry.query().plan().listReferenceTables().isEmpty()
                                    || entry.query().plan().getStreams().stream()
                                            .anyMatch(table -> findLowestStartNanos(latest.getStream(table.name()))
                                                    < entry.endNanos()));
        }

        Catalog restoreEntries(Catalog latest) {
            List<CatalogChange> changes = new ArrayList<>(versions);
            catalog.failures().stream()
                    .filter(failure -> latest.findFailure(failure.topic()).isEmpty())
                    .filter(failure ->
                            versions.stream().anyMatch(entry -> entry.topic().equals(failure.topic())))
                    .forEach(changes::add);
            return latest.apply(changes);
        }

        private long findLowestStartNanos(StreamEntry latest) {
            return IntStream.range(catalog.getStream(latest.table().name()).partitionCount(), latest.partitionCount())
                    .mapToLong(partition -> latest.computeWatermark(new SourcePoint(partition, 0, Long.MIN_VALUE)))
                    .reduce(Long.MAX_VALUE, Math::min);
        }
    }

    /** {@code queryFilter} removes the queries that have no topic to compare. */
    DroppedQueryVerifier(UnaryOperator<Catalog> queryFilter) {
        this.queryFilter = queryFilter;
    }

    void onCatalog(Catalog catalog) {
        catalog.queries().keySet().forEach(id -> lastCatalogs.merge(id, catalog, DroppedQueryVerifier::selectNewer));
    }

    /** Returns the first report with a failure, or else that of {@code latest}. {@code dropsByName} has the catalog of each drop. */
    VerificationReport verifyOutput(RecordStore store, Catalog latest, Map<String, Catalog> dropsByName) {
        List<Drop> dropsWithNewInput = new ArrayList<>();
        Catalog restored = latest;
        for (Map.Entry<String, Catalog> entry : dropsByName.entrySet()) {
            Drop drop = describeDrop(entry.getKey(), entry.getValue());
            if (drop.hasNewInputIn(latest)) {
                dropsWithNewInput.add(drop);
            } else {
                restored = drop.restoreEntries(restored);
            }
        }
        VerificationReport report = OutputVerifier.verifyRecords(
                store, queryFilter.apply(restored), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);
        return Stream.concat(
                        Stream.of(report),
                        dropsWithNewInput.stream().flatMap(drop -> verifyWithOldInput(store, latest, drop).stream()))
                .filter(candidate -> !StrictVerification.listFailures(candidate).isEmpty())
                .findFirst()
                .orElse(report);
    }

    private Drop describeDrop(String name, Catalog acknowledged) {
        onCatalog(acknowledged);
        Catalog newest = acknowledged;
        List<QueryEntry> versions = new ArrayList<>();
        for (Map.Entry<Integer, Catalog> seen : lastCatalogs.entrySet()) {
            int id = seen.getKey();
            Catalog last = seen.getValue();
            QueryEntry entry = acknowledged.queries().get(id);
            // A failure after the drop adds versions that complete the output.
            if ((entry != null || id >= acknowledged.nextId())
                    && Objects.requireNonNull(last.queries().get(id))
                            .query()
                            .name()
                            .equals(name)) {
                newest = selectNewer(newest, last);
                // The end of an abandoned rebuild is recorded after the drop, and a later failure moves an end back.
                boolean isEndFinal = entry != null
                        && (entry.hasOutput() || entry.hasRecordedEnd())
                        && last.findFailure(entry.topic()).equals(acknowledged.findFailure(entry.topic()));
                Catalog source = isEndFinal ? acknowledged : last;
                QueryEntry version = Objects.requireNonNull(source.queries().get(id));
                // A rebuild that is removed without an end has no interval to compare.
                if (version.hasOutput() || version.hasRecordedEnd()) {
                    // A version can take its start points from its dataflow, which may be gone.
                    versions.add(version.withDataflow(version.dataflowId(), source.listStartPoints(version)));
                }
            }
        }
        return new Drop(name, newest, versions);
    }

    private static Catalog selectNewer(Catalog first, Catalog second) {
        return first.version() >= second.version() ? first : second;
    }

    /** Verifies {@code drop} with the partitions and reference tables that existed at its removal. */
    private Optional<VerificationReport> verifyWithOldInput(RecordStore store, Catalog latest, Drop drop) {
        Catalog catalog = queryFilter.apply(drop.restoreEntries(latest));
        if (!catalog.queries().containsKey(drop.versions().getFirst().query().id())) {
            return Optional.empty();
        }
        List<CatalogChange> changes =
                new ArrayList<>(drop.catalog().references().values());
        Map<String, Integer> partitionCounts = new HashMap<>();
        drop.catalog().streams().forEach((table, stream) -> {
            changes.add(catalog.getStream(table).withPartitionCount(stream.partitionCount()));
            partitionCounts.put(Namespace.DEFAULT.getLatePartition(table).topic(), stream.partitionCount());
            partitionCounts.put(Namespace.DEFAULT.getRejectedPartition(table).topic(), stream.partitionCount());
        });
        return Optional.of(OutputVerifier.verifyRecords(
                new FilteredStore(store, partitionCounts),
                catalog.apply(changes),
                Namespace.DEFAULT,
                VerificationOptions.IN_MEMORY.withQueries(List.of(drop.name()))));
    }

    /** Shows only the records of the first source partitions in the side-output topics of {@code partitionCounts}. */
    private record FilteredStore(RecordStore store, Map<String, Integer> partitionCounts) implements RecordStore {
        @Override
        public List<OffsetRange> listOffsets(String topic) {
            return store.listOffsets(topic);
        }

        @Override
        public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
            List<Page> pages = new ArrayList<>();
            for (Page page : store.fetchPages(requests, maxWaitMillis)) {
                Integer partitionCount = partitionCounts.get(
                        requests.get(pages.size()).partition().topic());
                pages.add(new Page(
                        page.records().stream()
                                .filter(record -> partitionCount == null || parsePartition(record) < partitionCount)
                                .toList(),
                        page.nextOffset()));
            }
            return pages;
        }

        private static int parsePartition(CommittedRecord record) {
            Matcher matcher = SOURCE_PARTITION.matcher(
                    new String(Objects.requireNonNull(record.value()), StandardCharsets.UTF_8));
            return matcher.find() ? Integer.parseInt(matcher.group(1)) : -1;
        }
    }
}
