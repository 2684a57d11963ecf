package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.DataFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The definitions that write the result topic of {@code entry}: those that it replaced, itself and its replacements. */
public record ResultWriters(ClusterControl control, QueryEntry entry, String topicId) {
    /** Returns true if the last rows of the query are committed, and it is dropped or only a statement can resume it. */
    public boolean areFinished() {
        Catalog catalog = control.getCatalog();
        return listWriters(catalog)
                .allMatch(writer -> isFinished(writer)
                        && !(writer.isSuspended()
                                && (catalog.findIsolation(writer).isPresent() || catalog.awaitsReplicas(writer))));
    }

    /** Returns true if the query is dropped, also if a new one has its name. */
    boolean isDropped() {
        return !control.getCatalog().queries().containsKey(entry.query().id())
                || listWriters().noneMatch(QueryEntry::isCurrent);
    }

    /** Returns the names of the columns of {@code entry} that an earlier definition writes with another type. */
    Set<String> findRetypedColumns() {
        List<Column> columns = entry.query().plan().columns();
        return collectColumnsById().headMap(entry.query().id()).values().stream()
                .flatMap(List::stream)
                .filter(written -> columns.stream()
                        .anyMatch(column -> column.name().equals(written.name())
                                && !column.type().equals(written.type())))
                .map(Column::name)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns the ID of the last definition whose records the columns of {@code entry} would misread, or 0. */
    public int findIncompatibleId() {
        return listIncompatibleIds().max().orElse(0);
    }

    /** Throws if an incompatible definition can still write or, with {@code includesHistory}, ever could. */
    public void requireCompatible(boolean includesHistory) {
        if (listIncompatibleIds()
                .anyMatch(id -> includesHistory
                        || listWriters().anyMatch(writer -> writer.query().id() == id && !isFinished(writer)))) {
            throw createReplacementError();
        }
    }

    /**
     * Throws unless the columns of {@code entry} can decode every record that a later definition wrote before this call. The
     * local catalog cannot show that, because the records may overtake it on a deposed leader.
     *
     * @param nextId the {@link Catalog#nextId} below which all definitions have been checked
     * @param catalog has every update that preceded the commit of the fetched records
     * @return the {@code nextId} of the next call
     */
    int checkSuccessors(int nextId, Catalog catalog) {
        if (findIncompatibleId() > entry.query().id()) {
            throw createReplacementError();
        }
        // A definition that has written rows is forgotten only when its query is dropped.
        Catalog latest = control.getCatalog();
        if (listWriters().findAny().isEmpty()
                && IntStream.range(nextId, catalog.nextId())
                        .anyMatch(id -> !latest.queries().containsKey(id)
                                && !latest.dataflows().containsKey(id))) {
            throw new QueryException(
                    SqlState.UNDEFINED_OBJECT,
                    "query \"%s\" has been dropped, and the unread rows of topic \"%s\" may have other columns"
                            .formatted(entry.query().name(), entry.topic()));
        }
        return catalog.nextId();
    }

    public QueryException createDropError() {
        return new QueryException(
                SqlState.UNDEFINED_OBJECT,
                "query \"%s\" has been dropped or suspended; see SHOW QUERIES"
                        .formatted(entry.query().name()));
    }

    private QueryException createReplacementError() {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "query \"%s\" was replaced by one with other columns; once the replacement applies, run SUBSCRIBE \"%1$s\" FROM LATEST"
                        .formatted(entry.query().name()));
    }

    private IntStream listIncompatibleIds() {
        return collectColumnsById().entrySet().stream()
                .filter(writer -> !isCompatible(writer.getKey(), writer.getValue()))
                .mapToInt(Map.Entry::getKey);
    }

    private SortedMap<Integer, List<Column>> collectColumnsById() {
        SortedMap<Integer, List<Column>> columnsById = new TreeMap<>();
        listWriters()
                .forEach(writer -> columnsById.put(
                        writer.query().id(), writer.query().plan().columns()));
        control.getCatalog().gaps().stream()
                .flatMap(gap -> gap.removedWriters().stream())
                .filter(writer -> writer.topicId().equals(topicId) && writer.startNanos() != QueryEntry.NO_OUTPUT)
                .forEach(writer -> columnsById.put(writer.queryId(), writer.columns()));
        return columnsById;
    }

    /**
     * An Avro record does not identify its schema. Earlier JSON rows are converted to the current columns by name, but
     * the outdated columns of an open subscription would round or omit the values of later rows.
     */
    private boolean isCompatible(int writerId, List<Column> writtenColumns) {
        List<Column> readColumns = entry.query().plan().columns();
        return entry.query().format() == DataFormat.JSON
                ? writerId < entry.query().id()
                        || readColumns.stream()
                                .allMatch(read -> writtenColumns.stream()
                                        .anyMatch(written -> written.name().equals(read.name())
                                                && written.type().equals(read.type())))
                : writtenColumns.equals(readColumns);
    }

    private Stream<QueryEntry> listWriters() {
        return listWriters(control.getCatalog());
    }

    private Stream<QueryEntry> listWriters(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(writer -> writer.topic().equals(entry.topic()));
    }

    private boolean isFinished(QueryEntry writer) {
        DataflowEntry dataflow = control.getCatalog().dataflows().get(writer.dataflowId());
        return writer.endNanos() != QueryEntry.NO_END
                && (dataflow == null || control.getStatus().findPublishedNanos(dataflow) >= writer.endNanos());
    }
}
