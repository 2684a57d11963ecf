package io.bullpen.session.project;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The changes that make a catalog match a {@link Project}, in phases. Each phase needs the catalog that the previous
 * one produces, which has the columns that a new table derives, or the versions that still read a table.
 */
public final class ProjectDiff {
    private static final String UNDECLARED = "not in the files";

    private final Project project;
    private final ClusterStatus status;
    private final SessionUser user;
    private final Consumer<String> jarCheck;
    private final boolean prune;
    private final Map<String, ReferenceVersion> declaredRows;
    /** The objects that the files lack and the user may drop. */
    private final Map<String, Statement.ObjectKind> undeclaredObjects = new TreeMap<>();

    /** The objects that are to be dropped because the files declare one of another kind with their name. */
    private final Map<String, Statement.ObjectKind> conflictingObjects = new TreeMap<>();

    public ProjectDiff(
            Statement.Apply statement,
            Catalog catalog,
            ClusterStatus status,
            SessionUser user,
            Consumer<String> jarCheck,
            Consumer<String> notices) {
        this.jarCheck = jarCheck;
        this.status = status;
        project = new Project(
                statement.files().keySet().stream().filter(Project::isSqlFile).toList(),
                path -> Optional.ofNullable(statement.files().get(path))
                        .orElseThrow(
                                () -> new QueryException(SqlState.UNDEFINED_OBJECT, "APPLY lacks the file " + path)));
        if (project.getTables().isEmpty()
                && project.getDefinitions().isEmpty()
                && project.getIndexes().isEmpty()) {
            throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, "no *.sql file has a CREATE statement");
        }
        this.user = user;
        // A difference would reveal the definition or the rows of a relation.
        ReadAccess access = new ReadAccess(catalog, user);
        Stream.of(project.getTables(), project.getDefinitions(), project.getIndexes())
                .forEach(declarations -> declarations.forEach((name, declaration) -> declaration.locateErrors(() -> {
                    access.checkDescribe(name);
                    return name;
                })));
        prune = statement.prune();
        declaredRows = project.readRows(notices);
        boolean isAdministrator = user.isAdministrator(catalog);
        CatalogLookup.collectDefinitions(catalog).forEach((name, definition) -> {
            if (isAdministrator || definition.owner().equals(user.name())) {
                undeclaredObjects.put(name, CatalogLookup.getKind(catalog, definition));
            }
        });
        catalog.indexes().forEach((name, index) -> {
            if (isAdministrator || index.owner().equals(user.name())) {
                undeclaredObjects.put(name, Statement.ObjectKind.INDEX);
            }
        });
        if (isAdministrator) {
            CatalogLookup.listTables(catalog)
                    .forEach(table -> undeclaredObjects.put(table.name(), Statement.ObjectKind.TABLE));
        }
        project.getIndexes().keySet().forEach(name -> markDeclared(name, Statement.ObjectKind.INDEX));
        project.getTables().keySet().forEach(name -> markDeclared(name, Statement.ObjectKind.TABLE));
        project.getDefinitions()
                .forEach((name, declaration) -> markDeclared(
                        name,
                        declaration.statement() instanceof Statement.CreateDefinition definition
                                ? definition.getKind()
                                : Statement.ObjectKind.QUERY));
    }

    private void markDeclared(String name, Statement.ObjectKind declaredKind) {
        Statement.ObjectKind existingKind = undeclaredObjects.remove(name);
        if (prune && existingKind != null && existingKind != declaredKind) {
            conflictingObjects.put(name, existingKind);
        }
    }

    /** Returns the definitions that the files declare, and the objects that are to be dropped. */
    public Set<String> listManagedNames() {
        Set<String> names = new HashSet<>(project.getDefinitions().keySet());
        if (prune) {
            names.addAll(undeclaredObjects.keySet());
        }
        return names;
    }

    public List<Function<Catalog, List<Change>>> listPhases() {
        return List.of(
                catalog -> listDrops(catalog, Statement.ObjectKind.INDEX),
                this::listChangedIndexDrops,
                _ -> listConflictDrops(),
                this::compareTables,
                this::compareDefinitions,
                this::listNewIndexes,
                catalog -> listDrops(catalog, Statement.ObjectKind.QUERY),
                catalog -> listDrops(catalog, Statement.ObjectKind.VIEW),
                catalog -> listDrops(catalog, Statement.ObjectKind.FUNCTION),
                catalog -> listDrops(catalog, Statement.ObjectKind.TABLE));
    }

    private List<Change> compareTables(Catalog catalog) {
        List<Change> changes = new ArrayList<>();
        project.getTables()
                .forEach((name, declaration) -> changes.addAll(declaration.locateErrors(() -> {
                    TableDiff table = new TableDiff(declaration);
                    table.compareDefinition(catalog);
                    if (declaredRows.containsKey(name)) {
                        table.compareRows(catalog, declaredRows.get(name), prune);
                    }
                    return table.getChanges();
                })));
        return changes;
    }

    /** An index may hold rows that have left the result topic, so only {@code prune} replaces one. */
    private List<Change> listChangedIndexDrops(Catalog catalog) {
        List<Change> changes = new ArrayList<>();
        project.getIndexes().forEach((name, declaration) -> {
            Statement.CreateIndex declared = (Statement.CreateIndex) declaration.statement();
            IndexEntry old = catalog.indexes().get(name);
            if (old == null
                    || (old.query().equals(declared.query()) && old.keyColumns().equals(declared.columns()))) {
                return;
            }
            if (!prune) {
                throw declaration.locateError(new QueryException(
                        SqlState.DUPLICATE_OBJECT,
                        "index \"%s\" exists with another query or other columns; use --prune to drop it and build the new one from the retained results"
                                .formatted(name)));
            }
            changes.add(createDrop(Statement.ObjectKind.INDEX, name, "another query or other columns in the files"));
        });
        return changes;
    }

    private List<Change> listNewIndexes(Catalog catalog) {
        return project.getIndexes().entrySet().stream()
                .filter(declared -> !catalog.indexes().containsKey(declared.getKey()))
                .map(declared -> new Change(
                        Change.Action.CREATE,
                        Statement.ObjectKind.INDEX,
                        declared.getKey(),
                        "",
                        new Change.Operation.Execute(declared.getValue().statement()),
                        declared.getValue()))
                .toList();
    }

    private List<Change> compareDefinitions(Catalog catalog) {
        Set<String> managedNames = listManagedNames();
        Map<String, Definition> others = CatalogLookup.collectDefinitions(catalog);
        others.keySet().removeAll(managedNames);
        List<Table> tables = CatalogLookup.listTables(catalog).stream()
                .filter(table -> !managedNames.contains(table.name()))
                .toList();
        ReadAccess access = new ReadAccess(catalog, user);
        ProjectBinder binder = new ProjectBinder(
                project.getDefinitions(),
                tables,
                others,
                name -> {
                    if (!project.getDefinitions().containsKey(name)) {
                        access.checkRead(name);
                    }
                },
                jarCheck);
        List<Change> changes = new ArrayList<>();
        for (Definition definition : binder.listDefinitions()) {
            Declaration declaration = project.getDefinitions().get(definition.name());
            LogicalPlan plan = binder.getPlans().get(definition.name());
            if (declaration != null) {
                Optional<Change> change = plan == null
                        ? compareDefinition(catalog, declaration, definition)
                        : declaration.locateErrors(() -> QueryDiff.compareQuery(catalog, declaration, plan));
                change.ifPresent(changes::add);
            }
        }
        return changes;
    }

    private static Optional<Change> compareDefinition(Catalog catalog, Declaration declaration, Definition declared) {
        Statement.CreateDefinition statement = (Statement.CreateDefinition) declaration.statement();
        Change.Operation operation = new Change.Operation.Execute(statement.toReplacement());
        Definition old = CatalogLookup.findDefinition(catalog, statement.getKind(), declared.name())
                .orElse(null);
        if (old == null) {
            return Optional.of(
                    new Change(Change.Action.CREATE, statement.getKind(), declared.name(), "", operation, declaration));
        }
        boolean hasSameSql = SqlScript.hasSameTokens(old.sql(), declared.sql());
        return hasSameSql && getSignature(old).equals(getSignature(declared))
                ? Optional.empty()
                : Optional.of(new Change(
                        Change.Action.REPLACE,
                        statement.getKind(),
                        declared.name(),
                        hasSameSql ? "columns, types or JAR" : "SQL",
                        operation,
                        declaration));
    }

    private static List<?> getSignature(Definition definition) {
        return switch (definition) {
            case Definition.View view -> List.of(view.columns(), view.columnCounts());
            case Definition.SqlFunction function ->
                List.of(function.parameters(), function.resultType(), Optional.ofNullable(function.routine()));
        };
    }

    private List<Change> listDrops(Catalog catalog, Statement.ObjectKind kind) {
        return undeclaredObjects.keySet().stream()
                .filter(name -> undeclaredObjects.get(name) == kind)
                .map(name -> planDrop(catalog, kind, name))
                .toList();
    }

    private Change planDrop(Catalog catalog, Statement.ObjectKind kind, String name) {
        if (!prune) {
            return Change.ofKept(kind, name, UNDECLARED);
        }
        return catalog.queries().values().stream()
                        .anyMatch(entry -> !entry.isCurrent()
                                && CatalogLookup.readsTable(entry, name)
                                && !CatalogLookup.isSuperseded(catalog, status, entry))
                ? Change.ofKept(kind, name, "a replaced query still reads it; prune again later")
                : createDrop(kind, name, UNDECLARED);
    }

    private List<Change> listConflictDrops() {
        return Stream.of(
                        Statement.ObjectKind.INDEX,
                        Statement.ObjectKind.QUERY,
                        Statement.ObjectKind.VIEW,
                        Statement.ObjectKind.FUNCTION,
                        Statement.ObjectKind.TABLE)
                .flatMap(kind -> conflictingObjects.keySet().stream()
                        .filter(name -> conflictingObjects.get(name) == kind)
                        .map(name -> createDrop(kind, name, "another kind of object in the files")))
                .toList();
    }

    private static Change createDrop(Statement.ObjectKind kind, String name, String reason) {
        return new Change(
                Change.Action.DROP,
                kind,
                name,
                reason,
                new Change.Operation.Execute(new Statement.Drop(kind, name, true)),
                null);
    }
}
