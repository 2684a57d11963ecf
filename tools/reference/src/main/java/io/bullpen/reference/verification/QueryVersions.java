package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.source.RecordedGaps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The queries that have written one result topic since its last gap, oldest first. Each replaced its predecessor. */
public record QueryVersions(List<QueryEntry> entries) {
    /** Returns one element per query name. A query that was dropped before its name was reused has lost its topic. */
    static List<QueryVersions> listAll(Catalog catalog) {
        Map<String, List<QueryEntry>> entriesByName = new LinkedHashMap<>();
        for (QueryEntry entry : catalog.queries().values()) {
            List<QueryEntry> entries =
                    entriesByName.computeIfAbsent(entry.query().name(), _ -> new ArrayList<>());
            entries.removeIf(older -> !older.topic().equals(entry.topic())
                    || new RecordedGaps(catalog).followsGap(entry)
                    || new FailureIntervals(catalog).isSeparatedByDeletion(older, entry));
            entries.add(entry);
        }
        return entriesByName.values().stream().map(QueryVersions::new).toList();
    }

    public static QueryVersions findByName(Catalog catalog, String name) {
        return listAll(catalog).stream()
                .filter(query -> query.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "query \"%s\" does not exist; SHOW QUERIES lists the names".formatted(name)));
    }

    public QueryEntry getNewest() {
        return entries.getLast();
    }

    /** Returns a sentence about the rows that precede these versions and that the reference cannot compute, if there are any. */
    public Optional<String> explainOmission(Catalog catalog) {
        return new RecordedGaps(catalog).followsGap(entries.getFirst())
                ? Optional.of("The rows of query \"%s\" before its last gap are omitted, because their input is lost."
                        .formatted(getName()))
                : Optional.empty();
    }

    /** Returns true if {@code latest} shows that the query has been dropped since these entries were read. */
    boolean isNewlyDropped(Catalog latest) {
        QueryEntry newest = latest.queries().get(getNewest().query().id());
        return newest == null
                || (!isDropped()
                        && QueryLineage.of(latest, newest).findCurrent().isEmpty());
    }

    QueryEntry getLastWriter() {
        return new QueryLineage(entries).getLastWriter();
    }

    String getName() {
        return getNewest().query().name();
    }

    String getTopic() {
        return getNewest().topic();
    }

    List<StreamTable> getStreams() {
        return getNewest().query().plan().getStreams();
    }

    boolean isRunning() {
        return getNewest().isActive();
    }

    boolean isDropped() {
        return !getNewest().isCurrent();
    }
}
