package io.bullpen.lifecycle.lookup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Resolves the names in statements. A {@code require} method throws the error for the user if it finds nothing. */
public final class CatalogLookup {
    private CatalogLookup() {}

    public static List<Table> listTables(Catalog catalog) {
        return Stream.<Table>concat(
                        catalog.streams().values().stream().map(StreamEntry::table),
                        catalog.references().values().stream()
                                .map(ReferenceEntry::table)
                                .filter(table -> !table.wasDropped()))
                .sorted(Comparator.comparing(Table::name))
                .toList();
    }

    public static Optional<Table> findTable(Catalog catalog, String name) {
        return listTables(catalog).stream()
                .filter(table -> table.name().equals(name))
                .findFirst();
    }

    public static Table requireTable(Catalog catalog, String name) {
        return findTable(catalog, name)
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_TABLE,
                        "table \"%s\" does not exist; SHOW TABLES lists the tables".formatted(name)));
    }

    public static StreamEntry requireStream(Catalog catalog, String name) {
        if (requireTable(catalog, name) instanceof ReferenceTable) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "\"%s\" is a reference table; this statement needs a stream".formatted(name));
        }
        return catalog.getStream(name);
    }

    public static ReferenceEntry requireReference(Catalog catalog, String name) {
        if (requireTable(catalog, name) instanceof StreamTable stream) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "statements cannot change the rows of stream \"%s\"; produce records to topic \"%s\" instead"
                            .formatted(name, stream.topic()));
        }
        return Objects.requireNonNull(catalog.references().get(name));
    }

    /** Returns the views and functions by name, and each query as a view. The caller owns the map. */
    public static Map<String, Definition> collectDefinitions(Catalog catalog) {
        Map<String, Definition> definitions = new TreeMap<>(catalog.definitions());
        List<QueryEntry> queries = listCurrentQueries(catalog);
        queries.forEach(
                entry -> definitions.put(entry.query().name(), QueryBindings.describeQuery(entry, new TreeMap<>())));
        listTables(catalog).forEach(table -> definitions.remove(table.name()));
        queries.forEach(entry ->
                definitions.replace(entry.query().name(), QueryBindings.createView(catalog, entry, definitions)));
        return definitions;
    }

    /** Formats the kind and the name of one of {@link #collectDefinitions}. */
    public static String formatName(Catalog catalog, Definition definition) {
        return getKind(catalog, definition).formatName(definition.name());
    }

    public static Statement.ObjectKind getKind(Catalog catalog, Definition definition) {
        return catalog.definitions().containsKey(definition.name())
                ? Statement.ObjectKind.of(definition)
                : Statement.ObjectKind.QUERY;
    }

    public static Optional<Definition> findDefinition(Catalog catalog, Statement.ObjectKind kind, String name) {
        return Optional.ofNullable(catalog.definitions().get(name))
                .filter(definition -> Statement.ObjectKind.of(definition) == kind);
    }

    public static Definition requireDefinition(Catalog catalog, Statement.ObjectKind kind, String name) {
        return findDefinition(catalog, kind, name)
                .orElseThrow(() -> new QueryException(
                        kind == Statement.ObjectKind.VIEW ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_FUNCTION,
                        "%s does not exist; see SHOW %sS".formatted(kind.formatName(name), kind)));
    }

    /** Returns the queries that are neither dropped nor replaced. */
    public static List<QueryEntry> listCurrentQueries(Catalog catalog) {
        return catalog.queries().values().stream().filter(QueryEntry::isCurrent).toList();
    }

    /** Returns the current queries of {@code group}, which can share operators. */
    public static List<StandingQuery> listQueries(Catalog catalog, QueryGroup group) {
        return listCurrentQueries(catalog).stream()
                .filter(entry -> getDataflow(catalog, entry).getGroup().equals(group))
                .map(QueryEntry::query)
                .toList();
    }

    public static Optional<QueryEntry> findQuery(Catalog catalog, String name) {
        return listCurrentQueries(catalog).stream()
                .filter(entry -> entry.query().name().equals(name))
                .findFirst();
    }

    public static QueryEntry requireQuery(Catalog catalog, String name) {
        return findQuery(catalog, name)
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "query \"%s\" does not exist; SHOW QUERIES lists the queries".formatted(name)));
    }

    public static IndexEntry requireIndex(Catalog catalog, String name) {
        return Optional.ofNullable(catalog.indexes().get(name))
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "index \"%s\" does not exist; SHOW INDEXES lists the indexes".formatted(name)));
    }

    /** Returns the strategy of {@code entry} in the latest plan version. */
    public static Strategy getStrategy(Catalog catalog, QueryEntry entry) {
        return catalog.getPlan(entry.dataflowId())
                .getLatest()
                .choices()
                .applyTo(entry.query())
                .strategy();
    }

    public static DataflowEntry getDataflow(Catalog catalog, QueryEntry query) {
        return Objects.requireNonNull(catalog.dataflows().get(query.dataflowId()));
    }

    public static List<DataflowEntry> listDataflows(Catalog catalog, QueryGroup group) {
        return catalog.dataflows().values().stream()
                .filter(dataflow ->
                        !dataflow.isSideOutputPass() && dataflow.getGroup().equals(group))
                .toList();
    }

    public static Optional<DataflowEntry> findPrimary(Catalog catalog, QueryGroup group) {
        return listDataflows(catalog, group).stream()
                .filter(DataflowEntry::primary)
                .findFirst();
    }

    public static boolean readsTable(QueryEntry entry, String table) {
        return entry.query().plan().readsTable(table);
    }

    /**
     * Returns true if {@code entry} is a replaced version that neither a recovery nor a resumption can run again. The
     * catalog keeps it only to describe its results.
     */
    public static boolean isSuperseded(Catalog catalog, ClusterStatus status, QueryEntry entry) {
        QueryLineage lineage = QueryLineage.of(catalog, entry);
        return lineage.findCurrent().filter(current -> !current.isSuspended()).isPresent()
                && entry.query().id() < lineage.getLastWriter().query().id()
                && entry.isFinishedAt(
                        status.findCheckpoint(getDataflow(catalog, entry)).timeNanos());
    }

    /** All objects but users share one namespace, because {@code DESCRIBE} takes any. */
    public static void checkNameIsFree(Catalog catalog, String name) {
        Definition definition = catalog.definitions().get(name);
        if (definition != null) {
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    ObjectKind.of(definition).formatName(name)
                            + " already exists; drop or replace it, or choose another name");
        }
        if (catalog.indexes().containsKey(name)) {
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    "index \"%s\" already exists; drop it or choose another name".formatted(name));
        }
        if (findTable(catalog, name).isPresent()) {
            throw new QueryException(
                    SqlState.DUPLICATE_TABLE,
                    "table \"%s\" already exists; drop it or choose another name".formatted(name));
        }
        if (findQuery(catalog, name).isPresent()) {
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    "query \"%s\" already exists; drop or replace it, or choose another name".formatted(name));
        }
    }
}
