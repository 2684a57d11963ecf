package io.bullpen.session.project;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Compares a query with its declaration. */
final class QueryDiff {
    private QueryDiff() {}

    static Optional<Change> compareQuery(Catalog catalog, Declaration declaration, LogicalPlan plan) {
        Statement.CreateQuery declared = (Statement.CreateQuery) declaration.statement();
        QueryEntry old = CatalogLookup.findQuery(catalog, declared.name()).orElse(null);
        if (old == null) {
            return Optional.of(new Change(
                    Change.Action.CREATE,
                    Statement.ObjectKind.QUERY,
                    declared.name(),
                    "",
                    new Change.Operation.Execute(declared),
                    declaration));
        }
        boolean changesPlan = !plan.isEquivalentTo(old.query().plan());
        OptionDiff options = compareOptions(old, declared.options());
        List<String> details = new ArrayList<>(options.listDescriptions());
        if (!SqlScript.hasSameTokens(old.sql(), declared.query().text())) {
            details.addFirst("SQL");
        } else if (changesPlan) {
            details.addFirst(Change.CHANGED_DEPENDENCY);
        }
        if (details.isEmpty()) {
            return Optional.empty();
        }
        SortedMap<String, String> written = new TreeMap<>(declared.options().written());
        written.putAll(options.values());
        if (!changesPlan) {
            written.remove("state");
        }
        Statement replacement = new Statement.CreateQuery(
                declared.name(),
                declared.options().withWritten(written),
                declared.query(),
                Statement.OnExisting.REPLACE);
        return Optional.of(new Change(
                Change.Action.REPLACE,
                Statement.ObjectKind.QUERY,
                declared.name(),
                String.join(", ", details),
                new Change.Operation.Execute(replacement),
                declaration));
    }

    /** A replacement itself refuses another value of a fixed option, but would inherit one that is omitted. */
    private static OptionDiff compareOptions(QueryEntry old, QueryOptions declared) {
        Map<String, String> stored = new TreeMap<>(old.options());
        stored.putIfAbsent("start", "latest");
        OptionDiff options = OptionDiff.compareOptions(
                stored,
                declared.written(),
                name -> name.equals("start")
                        ? declared.written().containsKey(name)
                        : !QueryOptions.STATEMENT_NAMES.contains(name));
        for (String name : List.of("topic", "format", "partitions", "retention")) {
            if (stored.containsKey(name) && !declared.written().containsKey(name)) {
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "query \"%s\" has '%s' = '%s', which cannot change; keep the option, or choose another name"
                                .formatted(old.query().name(), name, stored.get(name)));
            }
        }
        return options;
    }
}
