package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.physical.PlanChoices;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decisions for a dataflow that follow from statistics.
 *
 * @param versions the plan versions that a task may still run, oldest first
 * @param demand null until the cost of the dataflow has been estimated
 */
@Stored("PlanEntry")
public record PlanEntry(
        @Stored("dataflowId") int dataflowId,
        @Stored("versions") List<Version> versions,

        @Stored(value = "demand", defaultJson = "null") @Nullable
        TaskDemand demand)
        implements CatalogChange {
    /** The choices that apply from the cut at {@code startNanos}. */
    public record Version(
            @Stored("number") int number,
            @Stored("startNanos") long startNanos,
            @Stored("choices") PlanChoices choices) {}

    /** Returns the entry of a dataflow for which no version has been recorded. */
    static PlanEntry createInitial(int dataflowId) {
        return new PlanEntry(dataflowId, List.of(new Version(0, Long.MIN_VALUE, PlanChoices.NONE)), null);
    }

    public Version getLatest() {
        return versions.getLast();
    }

    public PlanChoices getChoices(long timeNanos) {
        return versions.get(findIndex(timeNanos)).choices();
    }

    /** Adds a version, and omits those that ended by {@code checkpointNanos}, below which nothing is replayed. */
    public PlanEntry withVersion(long earliestCutNanos, PlanChoices choices, long checkpointNanos) {
        List<Version> retained = new ArrayList<>(versions.subList(findIndex(checkpointNanos), versions.size()));
        retained.add(new Version(
                getLatest().number() + 1, Math.max(earliestCutNanos, getLatest().startNanos()), choices));
        return new PlanEntry(dataflowId, List.copyOf(retained), demand);
    }

    public PlanEntry withDemand(TaskDemand newDemand) {
        return new PlanEntry(dataflowId, versions, newDemand);
    }

    private int findIndex(long timeNanos) {
        int index = versions.size() - 1;
        while (index > 0 && versions.get(index).startNanos() > timeNanos) {
            index--;
        }
        return index;
    }
}
