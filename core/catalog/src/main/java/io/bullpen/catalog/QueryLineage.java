package io.bullpen.catalog;

import io.bullpen.plan.logical.RequiredHistory;
import java.util.List;
import java.util.Optional;

/** The versions of one query, oldest first. */
public record QueryLineage(List<QueryEntry> versions) {
    public static QueryLineage of(Catalog catalog, QueryEntry member) {
        return new QueryLineage(catalog.queries().values().stream()
                .filter(entry -> entry.topic().equals(member.topic()))
                .toList());
    }

    /** Returns the newest version, unless the query is dropped. */
    public Optional<QueryEntry> findCurrent() {
        return versions.stream().filter(QueryEntry::isCurrent).findFirst();
    }

    /** Returns the versions that have an interval of the output, in the order of those intervals. */
    public List<QueryEntry> listWriters() {
        return versions.stream().filter(QueryEntry::hasOutput).toList();
    }

    /** Returns the version whose output the next one continues. Only an interrupted drop leaves a query without one. */
    public QueryEntry getLastWriter() {
        List<QueryEntry> writers = listWriters();
        return (writers.isEmpty() ? versions : writers).getLast();
    }

    /**
     * Returns the version from whose start a new definition counts its rows. A version with a bounded history starts only
     * as early as it needs to, so it is no origin unless it is the first.
     */
    public QueryEntry getOrigin() {
        return listWriters().reversed().stream()
                .filter(entry -> RequiredHistory.computeNanos(entry.query().plan()) == RequiredHistory.UNBOUNDED)
                .findFirst()
                .orElse(versions.getFirst());
    }

    /** Returns the last writer, with the output of the adjacent versions before it that have equal windows. */
    public QueryEntry mergeLastWriters() {
        QueryEntry merged = getLastWriter();
        for (QueryEntry earlier : listWriters().reversed()) {
            if (earlier.endNanos() == merged.outputStartNanos()
                    && earlier.endNanos() <= merged.endNanos()
                    && CutTimes.haveEqualWindows(earlier, merged.query().plan())) {
                merged = merged.withOutputStart(Math.min(earlier.outputStartNanos(), earlier.endNanos()));
            }
        }
        return merged;
    }
}
