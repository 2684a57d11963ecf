package io.bullpen.lifecycle.access;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.RoleEntry;
import io.bullpen.catalog.UserRights;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.security.Credentials;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one user may read in one version of the catalog. Every statement and HTTP request that returns rows, plans,
 * statistics or status asks an instance. It remembers the relations that it has admitted, so that a read which is still open can
 * be checked against a later catalog. Any thread may call it.
 *
 * <p>An administrator's grant suffices to read a relation. Its owner, and those with whom the owner has shared it, must also be
 * able to read the relations that its SQL names, and those of the replaced definitions whose rows share a query's topic. So an analyst
 * cannot pass a feed on, and loses what derives from it with the feed.
 */
public final class ReadAccess {
    /** The relations that a text names follow from its syntax alone. The catalog holds the keys. */
    private static final Map<String, Set<String>> INPUTS_BY_SQL = Collections.synchronizedMap(new WeakHashMap<>());

    private final Catalog catalog;
    private final SessionUser user;
    private final UserRights rights;
    private final boolean readsAll;
    private final Set<String> admittedNames = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private final Map<String, Boolean> readabilityByName = new HashMap<>();
    private @Nullable Map<String, Relation> relations;

    private volatile long verifiedVersion;

    /** {@code owner} is null for a table. */
    record Relation(ObjectKind kind, @Nullable String owner) {}

    public ReadAccess(Catalog catalog, SessionUser user) {
        this.catalog = catalog;
        this.user = user;
        rights = new UserRights(catalog, user.name());
        readsAll = user.isAdministrator(catalog) || rights.hasRole(RoleEntry.READ_ALL_DATA);
        verifiedVersion = catalog.version();
    }

    /** Returns an access without restrictions. */
    public static ReadAccess ofAdministrator(Catalog catalog) {
        return new ReadAccess(catalog, SessionUser.ofTrusted(Credentials.ADMINISTRATOR));
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public String getUserName() {
        return user.name();
    }

    public boolean canReadAll() {
        return readsAll;
    }

    public boolean hasRole(String name) {
        return rights.hasRole(name);
    }

    /** Returns true if the user may read the rows of the relation {@code name}. */
    public boolean canRead(String name) {
        return readsAll || rights.isGranted(name) || canReadThroughInputs(name);
    }

    /** Returns true if the user may see the definition and the state of the relation {@code name}. */
    public boolean canDescribe(String name) {
        return canRead(name) || isOwner(name);
    }

    /** Returns true if the user may see what quotes the source rows of {@code plan}: its statistics, errors and lineage. */
    public boolean canReadTables(LogicalPlan plan) {
        return readsAll || listTableNames(plan).stream().allMatch(this::canRead);
    }

    public boolean canReadStreams(DataflowEntry dataflow) {
        return dataflow.listTables().stream().allMatch(this::canRead);
    }

    /** Throws unless {@link #canRead}. A name that is no relation passes, and its statement resolves or reports it. */
    public void checkRead(String name) {
        if (!canRead(name) && findRelation(name) != null) {
            throw createDenial(name);
        }
        admittedNames.add(name);
    }

    /** Throws unless {@link #canDescribe}, or {@code name} is no relation. */
    public void checkDescribe(String name) {
        if (!canDescribe(name) && findRelation(name) != null) {
            throw createDenial(name);
        }
    }

    /** Throws unless {@link #canReadTables}. */
    public void checkTables(LogicalPlan plan) {
        listTableNames(plan).forEach(this::checkRead);
    }

    /** Throws unless the user may read every metric, because they name all queries and count the records of all streams. */
    public void checkMetrics() {
        if (!readsAll && !rights.hasRole(RoleEntry.READ_METRICS)) {
            throw new QueryException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for the metrics; an administrator can run GRANT %s TO %s"
                            .formatted(RoleEntry.READ_METRICS, SqlScript.quoteIdentifier(user.name())));
        }
    }

    /** Throws if the user has lost the session, or the right to an admitted relation, in {@code latest}. */
    public void checkStillPermitted(Catalog latest) {
        if (latest.version() == verifiedVersion || !user.authenticated()) {
            return;
        }
        user.checkAuthorization(latest);
        ReadAccess current = new ReadAccess(latest, user);
        for (String name : admittedNames) {
            if (!current.canRead(name) && findRelation(name) != null) {
                Relation relation = Objects.requireNonNull(findRelation(name));
                throw current.findRelation(name) != null
                        ? current.createDenial(name)
                        : new QueryException(
                                SqlState.UNDEFINED_OBJECT, relation.kind().formatName(name) + " has been dropped");
            }
        }
        verifiedVersion = latest.version();
    }

    /** Translates the SELECT of a standing query, if the user may read the relations that it names. */
    public LogicalPlan translateQuery(SqlText query) {
        return QueryTranslator.translateQuery(
                query, CatalogLookup.listTables(catalog), CatalogLookup.collectDefinitions(catalog), this::checkRead);
    }

    /** Returns the relations by name. As in a {@code SELECT}, a table hides a query of its name. */
    static Map<String, Relation> collectRelations(Catalog catalog) {
        Map<String, Relation> relations = new HashMap<>();
        CatalogLookup.listCurrentQueries(catalog)
                .forEach(entry -> relations.put(entry.query().name(), new Relation(ObjectKind.QUERY, entry.owner())));
        catalog.listDefinitions(Definition.View.class)
                .forEach(view -> relations.put(view.name(), new Relation(ObjectKind.VIEW, view.owner())));
        catalog.indexes().forEach((name, index) -> relations.put(name, new Relation(ObjectKind.INDEX, index.owner())));
        CatalogLookup.listTables(catalog)
                .forEach(table -> relations.put(table.name(), new Relation(ObjectKind.TABLE, null)));
        return relations;
    }

    private synchronized @Nullable Relation findRelation(String name) {
        if (relations == null) {
            relations = collectRelations(catalog);
        }
        return relations.get(name);
    }

    public boolean isOwner(String name) {
        Relation relation = findRelation(name);
        return relation != null && user.name().equals(relation.owner());
    }

    private synchronized boolean canReadThroughInputs(String name) {
        Boolean readable = readabilityByName.get(name);
        if (readable == null) {
            // The dry run of an APPLY can pass through definitions that form a cycle.
            readabilityByName.put(name, false);
            readable = (isOwner(name) || rights.isShared(name))
                    && findInputs(name)
                            .filter(inputs -> inputs.stream().allMatch(this::canRead))
                            .isPresent();
            readabilityByName.put(name, readable);
        }
        return readable;
    }

    /** Returns nothing for a table, and for a view that no longer binds. */
    private Optional<Set<String>> findInputs(String name) {
        IndexEntry index = catalog.indexes().get(name);
        if (index != null) {
            return Optional.of(Set.of(index.query()));
        }
        if (CatalogLookup.findTable(catalog, name).isPresent()) {
            return Optional.empty();
        }
        Optional<QueryEntry> query = CatalogLookup.findQuery(catalog, name);
        return findCurrentInputs(name, query).map(currentInputs -> {
            Set<String> inputs = new TreeSet<>(currentInputs);
            query.ifPresent(current -> catalog.queries().values().stream()
                    .filter(writer ->
                            writer.topic().equals(current.topic()) && writer.hasOutput() && !writer.equals(current))
                    .forEach(writer -> inputs.addAll(listReplacedInputs(writer))));
            return inputs;
        });
    }

    /**
     * Returns the relations that give the right to the rows of the replaced definition {@code writer}: those that its SQL names if
     * that still has the same meaning, or else the tables of its plan that have not been dropped.
     */
    private Set<String> listReplacedInputs(QueryEntry writer) {
        LogicalPlan plan = writer.query().plan();
        Set<String> tableNames = listTableNames(plan).stream()
                .filter(name -> CatalogLookup.findTable(catalog, name).isPresent())
                .collect(Collectors.toSet());
        if (tableNames.stream().allMatch(this::canRead)) {
            return tableNames;
        }
        Set<String> namedInputs = new TreeSet<>();
        try {
            LogicalPlan rebound = QueryTranslator.translateQuery(
                    SqlText.of(writer.sql()),
                    CatalogLookup.listTables(catalog),
                    CatalogLookup.collectDefinitions(catalog),
                    namedInputs::add);
            return rebound.isEquivalentTo(plan) ? namedInputs : tableNames;
        } catch (QueryException _) {
            return tableNames;
        }
    }

    private Optional<Set<String>> findCurrentInputs(String name, Optional<QueryEntry> query) {
        try {
            return query.map(QueryEntry::sql)
                    .or(() ->
                            Optional.ofNullable(catalog.definitions().get(name)).map(Definition::sql))
                    .map(sql -> bindInputs(name, sql));
        } catch (QueryException _) {
            // An added column can make the SQL of a running query ambiguous.
            return query.map(entry -> listTableNames(entry.query().plan()));
        }
    }

    private Set<String> bindInputs(String name, String sql) {
        Set<String> inputs = INPUTS_BY_SQL.get(sql);
        if (inputs == null) {
            inputs = QueryTranslator.listInputs(
                    name, CatalogLookup.listTables(catalog), CatalogLookup.collectDefinitions(catalog));
            INPUTS_BY_SQL.put(sql, inputs);
        }
        return inputs;
    }

    private static Set<String> listTableNames(LogicalPlan plan) {
        return Stream.<Table>concat(plan.getStreams().stream(), plan.listReferenceTables().stream())
                .map(Table::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private QueryException createDenial(String name) {
        String missingName = isOwner(name) || rights.isShared(name)
                ? findInputs(name).orElse(Set.of()).stream()
                        .filter(input -> !canRead(input))
                        .findFirst()
                        .orElse(name)
                : name;
        return new QueryException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for %s%s; an administrator can run GRANT SELECT ON %s TO %s"
                        .formatted(
                                Objects.requireNonNull(findRelation(name))
                                        .kind()
                                        .formatName(name),
                                missingName.equals(name) ? "" : ", which reads \"%s\"".formatted(missingName),
                                SqlScript.quoteIdentifier(missingName),
                                SqlScript.quoteIdentifier(user.name())));
    }
}
