package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dependents;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.table.Definition;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.Statement.OnExisting;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** {@code CREATE} and {@code DROP} of views and functions, as executed by {@code actor}. */
public record DefinitionChanges(ChangeContext context, SessionUser actor) {
    /** Every node holds the whole catalog in memory. */
    private static final int MAX_DEFINITION_COUNT = 10_000;

    private static final int MAX_TOTAL_LENGTH = 16 << 20;

    public CompletableFuture<Catalog> createDefinition(Statement.CreateDefinition statement) {
        Catalog catalog = context.catalog();
        Optional<Definition> existing = CatalogLookup.findDefinition(catalog, statement.getKind(), statement.name());
        if (existing.isPresent() && statement.onExisting() == OnExisting.SKIP) {
            return context.skipStatement(statement.getKind().formatName(statement.name()) + " already exists");
        }
        if (existing.isEmpty() || statement.onExisting() != OnExisting.REPLACE) {
            CatalogLookup.checkNameIsFree(catalog, statement.name());
        }
        existing.ifPresent(this::checkOwner);
        String owner = existing.map(Definition::owner).orElse(actor.name());
        Map<String, Definition> definitions = CatalogLookup.collectDefinitions(catalog);
        Definition definition = switch (statement) {
            case Statement.CreateView view ->
                QueryTranslator.translateView(
                        view,
                        owner,
                        CatalogLookup.listTables(catalog),
                        definitions,
                        new ReadAccess(catalog, actor)::checkRead);
            case Statement.CreateFunction function ->
                QueryTranslator.translateFunction(
                        function, owner, definitions, actor.createJarCheck(catalog, context.log()));
        };
        if (existing.isPresent()) {
            Dependents.checkReplacement(context, definition);
        }
        List<CatalogChange> changes = JarChanges.completeChange(catalog, new CatalogChange.PutDefinition(definition));
        checkCapacity(catalog.apply(changes).definitions().values());
        return context.withHistory(
                        existing.isPresent() ? Action.REPLACE : Action.CREATE,
                        statement.getKind(),
                        statement.name(),
                        definition.sql())
                .recordChanges(changes);
    }

    public CompletableFuture<Catalog> dropDefinition(Statement.Drop statement) {
        Catalog catalog = context.catalog();
        if (statement.ifExists()
                && CatalogLookup.findDefinition(catalog, statement.kind(), statement.name())
                        .isEmpty()) {
            return context.skipDrop(statement);
        }
        checkOwner(CatalogLookup.requireDefinition(catalog, statement.kind(), statement.name()));
        Dependents.checkDrop(context, statement.name());
        return context.withHistory(Action.DROP, statement.kind(), statement.name(), "")
                .recordChanges(
                        JarChanges.completeChange(catalog, new CatalogChange.RemoveDefinition(statement.name())));
    }

    private void checkOwner(Definition definition) {
        actor.checkOwner(
                context.catalog(), ObjectKind.of(definition).formatName(definition.name()), definition.owner());
    }

    private static void checkCapacity(Collection<Definition> definitions) {
        if (definitions.size() > MAX_DEFINITION_COUNT
                || definitions.stream()
                                .mapToLong(definition -> definition.sql().length())
                                .sum()
                        > MAX_TOTAL_LENGTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog holds at most %d views and functions with %d characters in all; drop unused ones"
                            .formatted(MAX_DEFINITION_COUNT, MAX_TOTAL_LENGTH));
        }
    }
}
