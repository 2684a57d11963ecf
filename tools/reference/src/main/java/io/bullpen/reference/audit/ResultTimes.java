package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.Column;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.reference.encoding.RowFormats;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the times of the records in the result topic of one query, whose versions can have different columns. */
final class ResultTimes {
    /** The versions with output, oldest first. */
    private final List<Writer> writers;

    private final boolean hasOneLayout;

    private record Writer(List<Column> columns, DataFormat format, int schemaId, AuditPeriod outputPeriod) {}

    /** {@code topicId} is the ID of the result topic of {@code entry}, or null if it is unknown. */
    ResultTimes(Catalog catalog, QueryEntry entry, @Nullable String topicId) {
        SortedMap<Integer, Writer> writersById = new TreeMap<>();
        catalog.gaps().stream()
                .flatMap(gap -> gap.removedWriters().stream())
                .filter(removed -> removed.topicId().equals(topicId))
                .forEach(removed -> writersById.put(
                        removed.queryId(),
                        new Writer(
                                removed.columns(),
                                entry.query().format(),
                                removed.schemaId(),
                                new AuditPeriod(removed.startNanos(), removed.endNanos()))));
        for (QueryEntry version : QueryLineage.of(catalog, entry).listWriters()) {
            StandingQuery query = version.query();
            writersById.put(
                    query.id(),
                    new Writer(
                            query.plan().columns(),
                            query.format(),
                            query.schemaId(),
                            new AuditPeriod(version.outputStartNanos(), version.endNanos())));
        }
        writers = List.copyOf(writersById.values());
        hasOneLayout = writers.stream().map(Writer::columns).distinct().count() == 1;
    }

    boolean hasTimestampColumn() {
        return writers.stream().flatMap(writer -> writer.columns().stream()).anyMatch(RowFormats::isTimestamp);
    }

    /**
     * Returns the first TIMESTAMP of {@code value} that is not NULL, unless it is unknown. A binary record does not name its
     * columns, so several versions can decode it. The newest one that then has the time in its own output is its writer.
     */
    Optional<Long> findTime(byte[] value) {
        if (hasOneLayout) {
            return decodeTime(value, writers.getFirst());
        }
        Set<Optional<Long>> candidates = new HashSet<>();
        for (Writer writer : writers.reversed()) {
            if (RowFormats.isEncodedBy(value, writer.columns(), writer.format(), writer.schemaId())) {
                Optional<Long> time = decodeTime(value, writer);
                if (time.filter(writer.outputPeriod()::contains).isPresent()) {
                    return time;
                }
                candidates.add(time);
            }
        }
        return candidates.size() == 1 ? candidates.iterator().next() : Optional.empty();
    }

    private static Optional<Long> decodeTime(byte[] value, Writer writer) {
        return Optional.ofNullable(RowFormats.decodeFirstTimestamp(value, writer.columns(), writer.format()));
    }
}
