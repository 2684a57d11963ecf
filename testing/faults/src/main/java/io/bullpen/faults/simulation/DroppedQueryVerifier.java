package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Verifies a dropped query without the partitions that were added after its removal, which it has never read. */
final class DroppedQueryVerifier {
    private static final Pattern SOURCE_PARTITION = Pattern.compile("\"partition\":(\\d+)");

    /** By query name, the last catalog that had the query. */
    private final Map<String, Catalog> lastCatalogs = new HashMap<>();

    void onCatalog(Catalog catalog) {
        catalog.queries()
                .values()
                .forEach(entry -> lastCatalogs.put(entry.query().name(), catalog));
    }

    /** Returns the differences of query {@code name}, which has been restored in {@code catalog}. */
    List<String> listDifferences(RecordStore store, Catalog catalog, String name) {
        List<CatalogChange> changes = new ArrayList<>();
        Map<String, Integer> partitionCounts = new HashMap<>();
        Objects.requireNonNull(lastCatalogs.get(name)).streams().forEach((table, stream) -> {
            changes.add(catalog.getStream(table).withPartitionCount(stream.partitionCount()));
            partitionCounts.put(Namespace.DEFAULT.getLatePartition(table).topic(), stream.partitionCount());
            partitionCounts.put(Namespace.DEFAULT.getRejectedPartition(table).topic(), stream.partitionCount());
        });
        return OutputVerifier.verifyRecords(
                        new FilteredStore(store, partitionCounts),
                        catalog.apply(changes),
                        Namespace.DEFAULT,
                        VerificationOptions.IN_MEMORY.withQueries(List.of(name)))
                .differences();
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
