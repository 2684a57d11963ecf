package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Position;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.StateReuse;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The event times at which one dataflow's plan, or a reference table that it joins, changes. No step spans one. */
final class CutSchedule {
    private final int dataflowId;

    private Catalog catalog = Catalog.EMPTY;
    private NavigableSet<Long> planTimes = new TreeSet<>();
    private List<ReferenceEntry> joinedTables = List.of();
    private Set<Long> suspensionTimes = Set.of();
    private Position stop = Position.atTime(Long.MAX_VALUE);

    /**
     * Identifies a plan and the state that is saved on entering it.
     * A merge can add a query that is suspended there, and so changes {@code savedQueryIds} alone.
     */
    private record PlanVersion(List<Integer> queryIds, List<Integer> savedQueryIds, PlanChoices choices) {}

    CutSchedule(int dataflowId) {
        this.dataflowId = dataflowId;
    }

    /** Returns true if the plan at {@code position} differs between {@code next} and the previous catalog. */
    boolean hasOtherPlanAt(Position position, Catalog next) {
        return !computePlanVersion(next, position.timeNanos())
                .equals(computePlanVersion(catalog, position.timeNanos()));
    }

    void onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        List<QueryEntry> entries = catalog.listQueries(dataflowId);
        stop = Position.atTime(catalog.findStopNanos(dataflowId));
        planTimes = catalog.listCutTimes(dataflowId);
        joinedTables =
                catalog.listJoinedTables(entries.stream().map(QueryEntry::query).toList());
        suspensionTimes = entries.stream()
                .filter(entry -> entry.transfer().savedAtEnd())
                .map(QueryEntry::endNanos)
                .collect(Collectors.toSet());
    }

    /** Returns the position of a pending merge, which no step passes. */
    Position getStop() {
        return stop;
    }

    /** A merge is a cut of the primary alone. If its source passed it, both would commit the rows above it. */
    Position findNextCut(Position start) {
        long cutNanos = joinedTables.stream()
                .mapToLong(table -> table.findNextChangeNanos(start.timeNanos()))
                .reduce(Objects.requireNonNullElse(planTimes.higher(start.timeNanos()), Long.MAX_VALUE), Math::min);
        return Position.min(Position.atTime(cutNanos), stop);
    }

    /** Returns true if the plan changes above {@code start} and at or below {@code end}. */
    boolean changesPlanWithin(Position start, Position end) {
        Long lastNanos = planTimes.floor(end.timeNanos());
        return lastNanos != null && lastNanos > start.timeNanos();
    }

    /** Returns true if the plan from {@code position} on divides the rows of a key among shards. */
    boolean slicesRowsAt(Position position) {
        return !catalog.getPlan(dataflowId)
                        .getChoices(position.timeNanos())
                        .keySplits()
                        .isEmpty()
                || catalog.listRunningQueries(dataflowId, position.timeNanos()).stream()
                        .anyMatch(StateReuse::slicesState);
    }

    boolean changesPlanAt(Position position) {
        return position.equals(Position.atTime(position.timeNanos())) && planTimes.contains(position.timeNanos());
    }

    boolean changesTableAt(Position position) {
        long timeNanos = position.timeNanos();
        return timeNanos > Long.MIN_VALUE
                && position.roundUpToTime() == timeNanos
                && joinedTables.stream().anyMatch(table -> table.findLastChangeNanos(timeNanos) == timeNanos);
    }

    boolean savesStateAt(Position position) {
        return suspensionTimes.contains(position.timeNanos());
    }

    private PlanVersion computePlanVersion(Catalog source, long timeNanos) {
        return new PlanVersion(
                source.listRunningQueries(dataflowId, timeNanos).stream()
                        .map(StandingQuery::id)
                        .toList(),
                source.listAssignedQueries(dataflowId, timeNanos).stream()
                        .filter(entry -> entry.isSavedAt(timeNanos))
                        .map(entry -> entry.query().id())
                        .toList(),
                source.getPlan(dataflowId).getChoices(timeNanos));
    }
}
