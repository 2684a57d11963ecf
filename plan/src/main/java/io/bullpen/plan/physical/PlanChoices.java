package io.bullpen.plan.physical;

import java.util.List;

/** The decisions that follow from statistics. They may change at any cut, and never change output or move state. */
public record PlanChoices(List<KeySplit> keySplits) {
    public static final PlanChoices NONE = new PlanChoices(List.of());

    public PlanChoices withKeySplits(List<KeySplit> newKeySplits) {
        return new PlanChoices(newKeySplits);
    }
}
