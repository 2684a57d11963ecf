package io.bullpen.lifecycle.transaction;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses a change that would alter the plan of another query, or the columns of a view, or make one of them or a
 * function invalid. It binds them with and without the change, so the catalog needs no record of dependencies.
 */
public final class Dependents {
    private final Catalog catalog;
    private final Set<String> exemptNames;
    private final Schema before;
    private final Schema after;

    private record Schema(List<Table> tables, Map<String, Definition> definitions) {
        Schema(Catalog catalog) {
            this(new ArrayList<>(CatalogLookup.listTables(catalog)), CatalogLookup.collectDefinitions(catalog));
        }

        LogicalPlan bindUse(Definition definition) {
            if (!(definition instanceof Definition.SqlFunction function)) {
                return QueryTranslator.translateDefinition(definition.name(), tables, definitions);
            }
            if (function.routine() != null) {
                // It uses no other definition.
                return QueryTranslator.translateSelect(SqlText.of("SELECT 1"), tables, definitions, Instant.EPOCH)
                        .plan();
            }
            String sql = "SELECT %s(%s)"
                    .formatted(
                            SqlScript.quoteIdentifier(function.name()),
                            String.join(
                                    ", ",
                                    Collections.nCopies(function.parameters().size(), "NULL")));
            return QueryTranslator.translateSelect(SqlText.of(sql), tables, definitions, Instant.EPOCH)
                    .plan();
        }

        Optional<LogicalPlan> tryBindUse(Definition definition) {
            try {
                return Optional.of(bindUse(definition));
            } catch (QueryException _) {
                return Optional.empty();
            }
        }
    }

    private Dependents(ChangeContext context) {
        catalog = context.catalog();
        exemptNames = context.exemptDependents();
        before = new Schema(catalog);
        after = new Schema(catalog);
    }

    public static void checkDrop(ChangeContext context, String name) {
        Dependents dependents = new Dependents(context);
        dependents.after.definitions().remove(name);
        dependents.after.tables().removeIf(table -> table.name().equals(name));
        dependents.checkDependents(name);
    }

    public static void checkReplacement(ChangeContext context, Definition replacement) {
        Dependents dependents = new Dependents(context);
        dependents.after.definitions().put(replacement.name(), replacement);
        // This fails if the replacement depends on itself.
        var _ = dependents.after.bindUse(replacement);
        dependents.checkDependents(replacement.name());
    }

    private void checkDependents(String changedName) {
        List<String> affectedNames = new ArrayList<>(List.of(changedName));
        for (int index = 0; index < affectedNames.size(); index++) {
            Pattern mention = Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(affectedNames.get(index)) + "(?!\\w)");
            for (Definition dependent : before.definitions().values()) {
                if (mention.matcher(dependent.sql()).find() && !affectedNames.contains(dependent.name())) {
                    if (!exemptNames.contains(dependent.name())) {
                        checkDependent(dependent, changedName);
                    }
                    affectedNames.add(dependent.name());
                }
            }
        }
    }

    /**
     * An added column can make a name in {@code dependent} ambiguous. Its dependencies are then unknown, so the change
     * passes only if it restores what the catalog has stored.
     */
    private void checkDependent(Definition dependent, String changedName) {
        Optional<LogicalPlan> current = before.tryBindUse(dependent);
        Predicate<LogicalPlan> isUnchanged;
        if (!catalog.definitions().containsKey(dependent.name())) {
            LogicalPlan expected = current.orElseGet(() -> CatalogLookup.requireQuery(catalog, dependent.name())
                    .query()
                    .plan());
            isUnchanged = expected::isEquivalentTo;
        } else if (dependent instanceof Definition.View view) {
            isUnchanged = plan ->
                    plan.columns().equals(current.map(LogicalPlan::columns).orElse(view.columns()));
        } else {
            isUnchanged = _ -> true;
        }
        if (after.tryBindUse(dependent).filter(isUnchanged).isEmpty()) {
            throw new QueryException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "%s depends on \"%s\" as it is now; drop or replace \"%s\" first"
                            .formatted(CatalogLookup.formatName(catalog, dependent), changedName, dependent.name()));
        }
    }
}
