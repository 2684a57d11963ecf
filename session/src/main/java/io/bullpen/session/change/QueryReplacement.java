package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ValueText;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code CREATE OR REPLACE QUERY}: the old version ends and the new one starts at one cut, on the same topic. */
final class QueryReplacement {
    private QueryReplacement() {}

    static CompletableFuture<Catalog> replaceQuery(ChangeContext context, QueryEntry old, QueryDraft draft) {
        Dataflows.checkHealthy(CatalogLookup.getDataflow(context.catalog(), old));
        checkCompatible(old, draft);
        int queryId = context.catalog().nextId();
        List<Window> windows = Stream.of(old.query().plan(), draft.plan())
                .flatMap(QueryReplacement::findWindows)
                .toList();
        return context.recordAtCut(old.dataflowId(), (_, earliestCutNanos) -> {
                    long cutNanos = CutTimes.findWindowBoundary(
                            Math.max(earliestCutNanos, old.query().startNanos()), windows);
                    return List.of(
                            QueryRemoval.endQuery(old, cutNanos), createSuccessor(old, draft, queryId, cutNanos));
                })
                .thenApply(catalog -> {
                    long cutNanos = CatalogLookup.requireQuery(catalog, draft.name())
                            .query()
                            .startNanos();
                    String time = cutNanos == Long.MIN_VALUE
                            ? "the beginning"
                            : "event time " + ValueText.formatTimestamp(cutNanos);
                    context.notices()
                            .accept("the new definition of \"%s\" applies from %s".formatted(draft.name(), time));
                    return catalog;
                });
    }

    private static QueryEntry createSuccessor(QueryEntry old, QueryDraft draft, int queryId, long startNanos) {
        SortedMap<String, String> options = new TreeMap<>(old.options());
        options.remove("partitioning");
        options.putAll(draft.options().written());
        StandingQuery query = draft.withOutputOf(old.query()).toQuery(queryId, startNanos);
        return new QueryEntry(
                query, old.dataflowId(), QueryEntry.NO_END, old.topic(), draft.sql(), old.owner(), options);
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

    private static Stream<Window> findWindows(LogicalPlan plan) {
        return plan.listNodes().stream()
                .flatMap(node -> node instanceof LogicalNode.WindowAggregate aggregate
                        ? Stream.of(aggregate.window())
                        : Stream.empty());
    }
}
