package io.bullpen.reference.audit;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.reference.encoding.RowFormats;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the times of the records in the result topic of one query, whose versions can have different columns. */
final class ResultTimes {
    private final List<QueryEntry> writers;
    private final boolean hasOneLayout;

    /** {@code writers} are the versions with output, oldest first. */
    ResultTimes(List<QueryEntry> writers) {
        this.writers = writers;
        hasOneLayout = writers.stream()
                        .map(entry -> entry.query().plan().columns())
                        .distinct()
                        .count()
                == 1;
    }

    boolean hasTimestampColumn() {
        return writers.stream()
                .flatMap(entry -> entry.query().plan().columns().stream())
                .anyMatch(RowFormats::isTimestamp);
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
        for (QueryEntry writer : writers.reversed()) {
            if (RowFormats.isEncodedBy(value, writer.query())) {
                Optional<Long> time = decodeTime(value, writer);
                if (time.filter(new AuditPeriod(writer.outputStartNanos(), writer.endNanos())::contains)
                        .isPresent()) {
                    return time;
                }
                candidates.add(time);
            }
        }
        return candidates.size() == 1 ? candidates.iterator().next() : Optional.empty();
    }

    private static Optional<Long> decodeTime(byte[] value, QueryEntry writer) {
        return Optional.ofNullable(RowFormats.decodeFirstTimestamp(
                value, writer.query().plan().columns(), writer.query().format()));
    }
}
