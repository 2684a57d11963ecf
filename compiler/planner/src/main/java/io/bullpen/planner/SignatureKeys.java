package io.bullpen.planner;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets aggregations that differ only in their filters share one pane, which has their conjuncts as further keys. The
 * values of those keys are a row's <em>signature</em>. Each aggregation filters and combines the pane's groups.
 */
final class SignatureKeys {
    /** Each conjunct can double the number of groups. */
    private static final int MAX_CONJUNCT_COUNT = 8;

    private final Map<List<Object>, Family> openFamilies = new HashMap<>();
    private final Map<String, Family> familiesByStateId = new HashMap<>();

    private record Family(Set<Expression> conjuncts, Set<RowPipeline> pipelines) {}

    /** Must be called for all aggregations of one input before {@link #findKeys} is. */
    void addAggregate(Segment.Aggregate segment) {
        RowPipeline pipeline = segment.input().pipeline();
        if (!segment.twoPhase()
                || !pipeline.fixed().isEmpty()
                || segment.calls().stream().anyMatch(AggregateCall::dependsOnOrder)) {
            return;
        }
        Family family = openFamilies.compute(
                List.of(segment.keys(), pipeline.joins()),
                (_, open) -> open != null && hasRoomFor(open, pipeline)
                        ? open
                        : new Family(new LinkedHashSet<>(), new LinkedHashSet<>()));
        family.conjuncts.addAll(pipeline.conjuncts());
        family.pipelines.add(pipeline);
        familiesByStateId.putIfAbsent(segment.stateId(), family);
    }

    /** Returns the keys of the pane that {@code segment} shares with differently filtered aggregations, if any. */
    Optional<GroupKeys> findKeys(Segment.Aggregate segment) {
        return Optional.ofNullable(familiesByStateId.get(segment.stateId()))
                .filter(family -> family.pipelines.size() > 1)
                .map(family -> {
                    var keys = new ArrayList<>(segment.keys().keys());
                    keys.addAll(GroupKeys.of(List.copyOf(family.conjuncts), "signature")
                            .keys());
                    return new GroupKeys(keys);
                });
    }

    private static boolean hasRoomFor(Family family, RowPipeline pipeline) {
        return Stream.concat(family.conjuncts.stream(), pipeline.conjuncts().stream())
                        .distinct()
                        .count()
                <= MAX_CONJUNCT_COUNT;
    }
}
