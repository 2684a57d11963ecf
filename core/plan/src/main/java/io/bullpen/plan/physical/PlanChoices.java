package io.bullpen.plan.physical;

import io.bullpen.data.Stored;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * The decisions that follow from statistics. They may change at any cut, and never change output or move state.
 *
 * @param strategies by query ID, KEY or TWO_PHASE in place of the other of the two, which has the same state
 */
public record PlanChoices(
        @Stored("keySplits") List<KeySplit> keySplits,
        @Stored("strategies") SortedMap<Integer, Strategy> strategies) {
    public static final PlanChoices NONE = new PlanChoices(List.of(), Collections.emptySortedMap());

    public PlanChoices withKeySplits(List<KeySplit> newKeySplits) {
        return new PlanChoices(newKeySplits, strategies);
    }

    public PlanChoices withStrategies(SortedMap<Integer, Strategy> newStrategies) {
        return new PlanChoices(keySplits, newStrategies);
    }

    /** Returns {@code query} with the strategy that it has under these choices. */
    public StandingQuery applyTo(StandingQuery query) {
        return query.withStrategy(strategies.getOrDefault(query.id(), query.strategy()));
    }
}
