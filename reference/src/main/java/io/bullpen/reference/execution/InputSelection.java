package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Discards source rows that cannot affect a selected result key, before they are sorted into event order. */
public final class InputSelection {
    private InputSelection() {}

    /** Returns a thread-safe function from some rows of one partition to those that {@code queries} need. */
    public static UnaryOperator<List<EventRow>> createSelector(
            List<ReferenceQuery> queries, Map<String, ReferenceEntry> references) {
        List<ReferenceQuery> keyQueries = new ArrayList<>();
        List<Predicate<List<@Nullable Object>>> keyFilters = new ArrayList<>();
        for (ReferenceQuery query : queries) {
            List<KeyedNode> keyedNodes = KeyedNode.listNodes(query.plan());
            if (query.keyFilter() == null || keyedNodes.size() != 1) {
                return rows -> rows;
            }
            keyQueries.add(new ReferenceQuery(
                    keyedNodes.getFirst().buildKeyPlan(), query.startNanos(), query.endNanos(), null));
            keyFilters.add(query.keyFilter());
        }
        // No node before the first keyed one has state, so this tree takes rows in any order and on any thread.
        QueryTree keyTree = new QueryTree(keyQueries, references, Parallelism.CALLING_THREAD);
        return rows -> {
            List<RowOutput> keysByQuery = keyTree.processRows(rows, Long.MAX_VALUE);
            Set<Long> selectedOffsets = new HashSet<>();
            for (int index = 0; index < keyFilters.size(); index++) {
                for (EventRow keyRow : keysByQuery.get(index).rows()) {
                    if (keyFilters.get(index).test(Arrays.asList(keyRow.values()))) {
                        selectedOffsets.add(keyRow.offset());
                    }
                }
            }
            return rows.stream()
                    .filter(row -> selectedOffsets.contains(row.offset()))
                    .toList();
        };
    }
}
