package io.bullpen.lifecycle.lookup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns under which the SQL of a query means what its stored plan computes. A column that a stream has gained
 * since can hide an alias, or make a name ambiguous. If there are no such columns, the plan lacks a correction of the binder.
 */
public final class QueryBindings {
    private static final int MAX_CANDIDATE_COUNT = 256;

    /** An added column gives each query of its stream a new plan, and so a new entry. */
    private static final Map<LogicalPlan, Binding> CACHE = Collections.synchronizedMap(new WeakHashMap<>());

    /** {@code views} is null unless the plan is outdated, which a change of those definitions can undo. */
    private record Binding(
            String sql,
            SortedMap<String, Integer> columnCounts,
            @Nullable Map<String, Definition> views) {}

    private QueryBindings() {}

    /** Returns true if the results of the current query {@code entry} can differ from those of its SQL. */
    public static boolean isOutdated(Catalog catalog, QueryEntry entry) {
        return getBinding(catalog, entry, () -> CatalogLookup.collectDefinitions(catalog))
                        .views()
                != null;
    }

    /** Returns {@code entry} as a view, which hides added columns only if they would change its results. */
    static Definition.View createView(Catalog catalog, QueryEntry entry, Map<String, Definition> definitions) {
        boolean hasAdditions = catalog.streams().values().stream()
                .anyMatch(stream -> !stream.schemaHistory().additions().isEmpty()
                        && CatalogLookup.readsTable(entry, stream.table().name()));
        return describeQuery(
                entry,
                hasAdditions ? getBinding(catalog, entry, () -> definitions).columnCounts() : new TreeMap<>());
    }

    static Definition.View describeQuery(QueryEntry entry, SortedMap<String, Integer> columnCounts) {
        return Definition.View.ofQuery(
                entry.query().name(),
                entry.owner(),
                entry.sql(),
                entry.query().plan().columns(),
                columnCounts);
    }

    private static Binding getBinding(
            Catalog catalog, QueryEntry entry, Supplier<Map<String, Definition>> definitions) {
        Binding binding = CACHE.get(entry.query().plan());
        if (binding == null
                || !binding.sql().equals(entry.sql())
                || (binding.views() != null && !binding.views().equals(catalog.definitions()))) {
            binding = findBinding(catalog, entry, definitions.get());
            CACHE.put(entry.query().plan(), binding);
        }
        return binding;
    }

    private static Binding findBinding(Catalog catalog, QueryEntry entry, Map<String, Definition> definitions) {
        LogicalPlan stored = entry.query().plan();
        Map<SortedMap<String, Integer>, LogicalPlan> plans = new LinkedHashMap<>();
        LogicalPlan corrected = stored;
        for (SortedMap<String, Integer> columnCounts : listCandidates(catalog, stored)) {
            LogicalPlan plan = tryBindView(catalog, describeQuery(entry, columnCounts), definitions);
            if (plan == null) {
                continue;
            }
            if (preservesResults(plan, stored)) {
                return new Binding(entry.sql(), columnCounts, null);
            }
            plans.put(columnCounts, plan);
            if (plan.columns().size() == stored.columns().size()) {
                corrected = plan;
            }
        }
        // The oldest plan with the stored column count is what the SQL meant, so it replaces the outdated one.
        for (var candidate : plans.entrySet()) {
            if (preservesResults(candidate.getValue(), corrected)) {
                return new Binding(entry.sql(), candidate.getKey(), catalog.definitions());
            }
        }
        return new Binding(entry.sql(), new TreeMap<>(), catalog.definitions());
    }

    private static boolean preservesResults(LogicalPlan plan, LogicalPlan expected) {
        return plan.retainColumns(expected.columns()).isEquivalentTo(expected);
    }

    /** Returns the column counts that the streams of {@code plan} have had, newest first. The current ones are omitted from each. */
    private static List<SortedMap<String, Integer>> listCandidates(Catalog catalog, LogicalPlan plan) {
        List<SortedMap<String, Integer>> candidates = new ArrayList<>(List.of(new TreeMap<>()));
        for (StreamTable table : plan.getStreams()) {
            List<SortedMap<String, Integer>> others = List.copyOf(candidates);
            for (var addition :
                    catalog.getStream(table.name()).schemaHistory().additions().reversed()) {
                int columnCount = table.retainColumns(addition.firstIndex())
                        .listRecordColumns()
                        .size();
                for (int index = 0; index < others.size() && candidates.size() < MAX_CANDIDATE_COUNT; index++) {
                    candidates.add(new TreeMap<>(others.get(index)));
                    candidates.getLast().put(table.name(), columnCount);
                }
            }
        }
        return candidates;
    }

    private static @Nullable LogicalPlan tryBindView(
            Catalog catalog, Definition.View view, Map<String, Definition> others) {
        Map<String, Definition> definitions = new HashMap<>(others);
        definitions.put(view.name(), view);
        List<Table> tables = CatalogLookup.listTables(catalog);
        try {
            if (view.columnCounts().isEmpty()) {
                LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of(view.sql()), tables, definitions);
                // Only a reader sees the published names of unnamed columns that a longer * has moved.
                if (plan.columns().size() == view.columns().size()
                        || plan.columns().containsAll(view.columns())) {
                    return plan;
                }
            }
            String sql = "SELECT * FROM " + SqlScript.quoteIdentifier(view.name());
            return QueryTranslator.translateQuery(SqlText.of(sql), tables, definitions);
        } catch (QueryException _) {
            return null;
        }
    }
}
