package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ValueText;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code CREATE OR REPLACE QUERY}: the old version ends and the new one starts at one cut, on the same topic. */
final class QueryReplacement {
    private QueryReplacement() {}

    static CompletableFuture<Catalog> replaceQuery(ChangeContext context, QueryEntry old, QueryDraft draft) {
        Dataflows.checkHealthy(CatalogLookup.getDataflow(context.catalog(), old));
        checkCompatible(old, draft);
        return context.recordAtCut(old.dataflowId(), (_, earliestCutNanos) -> {
                    CutTimes.Replacement cut = CutTimes.planReplacement(old, draft.plan(), earliestCutNanos);
                    // A version whose output would begin at or after the switch has nothing left to do.
                    long endNanos = cut.switchNanos() > old.outputStartNanos() ? cut.switchNanos() : earliestCutNanos;
                    QueryVersion successor = QueryVersion.createSuccessor(
                            old, draft, cut.switchNanos(), QueryRemoval.endQuery(old, endNanos));
                    return QueryVersion.listChanges(
                            List.of(successor),
                            context,
                            CatalogLookup.getDataflow(context.catalog(), old),
                            cut.startNanos());
                })
                .thenApply(catalog -> {
                    long cutNanos =
                            CatalogLookup.requireQuery(catalog, draft.name()).outputStartNanos();
                    String time = cutNanos == Long.MIN_VALUE
                            ? "the beginning"
                            : "event time " + ValueText.formatTimestamp(cutNanos);
                    context.notices()
                            .accept("the new definition of \"%s\" applies from %s".formatted(draft.name(), time));
                    return catalog;
                });
    }

    private static void checkCompatible(QueryEntry old, QueryDraft draft) {
        checkUnchanged(
                "stream",
                old.query().plan().findStream().name(),
                draft.plan().findStream().name());
        checkUnchanged("'format'", old.query().format(), draft.options().format());
        checkUnchanged(
                "'partitions'", old.query().partitionCount(), draft.options().partitionCount());
        checkUnchanged(
                "'start'",
                old.options().getOrDefault("start", "latest"),
                draft.options().written().get("start"));
        checkUnchanged(
                "'retention'",
                old.options().getOrDefault("retention", "the default"),
                draft.options().written().get("retention"));
    }

    private static void checkUnchanged(String property, Object oldValue, @Nullable Object newValue) {
        if (newValue != null && !newValue.equals(oldValue)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a replacement cannot change the %s of a query from %s to %s; drop the query and create it again"
                            .formatted(property, oldValue, newValue));
        }
    }
}
