package io.bullpen.reference.verification;

import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.reference.execution.KeyedNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws queries at random, evenly from each family. The queries of a family have the same keyed nodes and functions. */
public final class QuerySample {
    private QuerySample() {}

    /** Returns at most {@code queryCount} of {@code queries}. The first is an unfiltered frame, if there is one. */
    public static <T> List<T> drawQueries(
            Collection<T> queries, Function<T, LogicalPlan> planGetter, int queryCount, SplittableRandom random) {
        List<T> shuffled = new ArrayList<>(queries);
        Collections.shuffle(shuffled, random);
        IntStream.range(0, shuffled.size())
                .filter(index -> isUnfilteredFrame(planGetter.apply(shuffled.get(index))))
                .findFirst()
                .ifPresent(index -> Collections.swap(shuffled, 0, index));
        Collection<List<T>> families = shuffled.stream()
                .collect(Collectors.groupingBy(
                        query -> identifyFamily(planGetter.apply(query)), LinkedHashMap::new, Collectors.toList()))
                .values();
        return IntStream.range(0, queries.size())
                .boxed()
                .flatMap(index -> families.stream()
                        .filter(family -> index < family.size())
                        .map(family -> family.get(index)))
                .limit(queryCount)
                .toList();
    }

    /** Returns true if {@code plan} computes frames by key, and has a result row for every source row. */
    static boolean isUnfilteredFrame(LogicalPlan plan) {
        List<LogicalNode> nodes = plan.listNodes().stream()
                .filter(node -> !(node instanceof ScanNode || node instanceof ProjectNode))
                .toList();
        return nodes.size() == 1
                && nodes.getFirst() instanceof OverNode over
                && !over.keys().isEmpty();
    }

    private static Set<Object> identifyFamily(LogicalPlan plan) {
        Set<Object> features = new HashSet<>();
        for (KeyedNode keyed : KeyedNode.listNodes(plan)) {
            features.add(keyed.node().getClass());
            switch (keyed.node()) {
                case OverNode over ->
                    over.calls().forEach(call -> features.add(call.aggregate().function()));
                case WindowAggregateNode window -> window.calls().forEach(call -> features.add(call.function()));
                default -> {}
            }
        }
        return features;
    }
}
