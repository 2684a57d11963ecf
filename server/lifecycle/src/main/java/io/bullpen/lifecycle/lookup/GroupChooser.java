package io.bullpen.lifecycle.lookup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the group of a new query. Groups repeat the reading and the shared operators, but each worker then compiles only
 * one group's plan, and each operator gets larger batches. See journal/parallelism.md.
 *
 * @param maxTaskDemand a group that needs more tasks is full
 * @param minThreadCount the threads that the cluster must have for each group
 */
public record GroupChooser(int maxTaskDemand, int minThreadCount) {
    public static final GroupChooser DEFAULT = new GroupChooser(64, QueryGroup.MIN_THREAD_COUNT);

    /** Returns the first group that is not full, or else the one with the fewest queries. */
    public QueryGroup chooseGroup(Catalog catalog, LogicalPlan plan, int threadCount) {
        List<QueryGroup> groups = IntStream.range(0, Math.max(1, threadCount / minThreadCount))
                .mapToObj(number -> QueryGroup.of(plan, number))
                .toList();
        return groups.stream()
                .filter(group -> !isFull(catalog, group))
                .findFirst()
                .orElseGet(() -> Collections.min(
                        groups,
                        Comparator.comparingInt(group ->
                                CatalogLookup.listQueries(catalog, group).size())));
    }

    private boolean isFull(Catalog catalog, QueryGroup group) {
        return CatalogLookup.findPrimary(catalog, group)
                .filter(dataflow ->
                        catalog.findParallelism(dataflow).isEmpty() && catalog.getTaskDemand(dataflow) > maxTaskDemand)
                .isPresent();
    }
}
