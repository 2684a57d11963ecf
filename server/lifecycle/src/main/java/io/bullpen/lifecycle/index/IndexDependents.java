package io.bullpen.lifecycle.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.output.ResultKeys;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import java.util.List;
import java.util.Set;

/** Refuses the changes of a query that its indexes cannot follow. */
public final class IndexDependents {
    private IndexDependents() {}

    public static void checkDrop(Catalog catalog, String query) {
        listIndexes(catalog, query).stream().findFirst().ifPresent(index -> {
            throw createError(index, "the query cannot be dropped");
        });
    }

    /** An index holds rows that have left the topic, so it cannot compute them again with other columns or keys. */
    public static void checkReplacement(Catalog catalog, QueryEntry old, LogicalPlan newPlan) {
        StandingQuery current = old.query();
        for (IndexEntry index : listIndexes(catalog, current.name())) {
            List<Column> oldColumns = current.plan().columns();
            boolean keepsColumns = current.format() == DataFormat.JSON
                    ? listTypedNames(newPlan.columns()).containsAll(listTypedNames(oldColumns))
                    : newPlan.columns().equals(oldColumns);
            if (!keepsColumns
                    || (IndexEntry.findDeletionColumn(oldColumns) < 0)
                            != (IndexEntry.findDeletionColumn(newPlan.columns()) < 0)) {
                throw createError(
                        index,
                        "a replacement must keep the names and types of its columns, and can add columns only to JSON results");
            }
            StandingQuery successor = current.withPlan(newPlan).withInheritedRouting(ResultKeys.findRouting(current));
            if (!ResultKeys.determinesKey(List.of(current, successor), Set.copyOf(index.keyColumns()))) {
                throw createError(index, "a replacement must keep its result key");
            }
        }
    }

    private static List<IndexEntry> listIndexes(Catalog catalog, String query) {
        return catalog.indexes().values().stream()
                .filter(index -> index.query().equals(query))
                .toList();
    }

    private static List<Column> listTypedNames(List<Column> columns) {
        return columns.stream()
                .map(column -> new Column(column.name(), column.type(), true))
                .toList();
    }

    private static QueryException createError(IndexEntry index, String restriction) {
        return new QueryException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "index \"%s\" depends on query \"%s\", so %s; run DROP INDEX \"%1$s\" first"
                        .formatted(index.name(), index.query(), restriction));
    }
}
