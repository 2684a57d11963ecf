package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SavedState;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StateTransfer;
import io.bullpen.dataflow.graph.output.ResultKeys;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.sql.QueryOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link QueryEntry} before it has a dataflow and a start time.
 *
 * @param predecessorEndNanos the event time below which earlier versions write {@code topic}
 * @param predecessorChanges the changes that end the previous version
 * @param ending gives the entry its end, if that is known in advance
 * @param resetNanos the {@link StateTransfer#resetNanos} that it inherits, or null if it discards the state itself
 * @param routing that of the earlier versions, or null if there are none
 * @param firstVersionId that of the earlier versions, or null if there are none
 */
record QueryVersion(
        QueryDraft draft,
        String topic,
        String owner,
        SortedMap<String, String> options,
        QueryLimits limits,
        long predecessorEndNanos,
        List<CatalogChange> predecessorChanges,
        UnaryOperator<QueryEntry> ending,
        @Nullable Long resetNanos,
        @Nullable ResultRouting routing,
        @Nullable Integer firstVersionId) {

    static QueryVersion createFirst(QueryDraft draft, String topic, String owner) {
        SortedMap<String, String> options = new TreeMap<>(draft.options().written());
        options.keySet().removeAll(QueryOptions.STATEMENT_NAMES);
        return new QueryVersion(
                draft,
                topic,
                owner,
                options,
                draft.options().limits(),
                Long.MIN_VALUE,
                List.of(),
                UnaryOperator.identity(),
                Long.MIN_VALUE,
                null,
                null);
    }

    /** Succeeds {@code old}, with the output from {@code endNanos}. Options that {@code draft} omits are inherited. */
    static QueryVersion createSuccessor(QueryEntry old, QueryDraft draft, long endNanos, List<CatalogChange> endings) {
        SortedMap<String, String> options = inheritOptions(old, draft.options());
        if (draft.partitioning().strategy() != old.query().strategy()
                && !draft.options().written().containsKey("partitioning")) {
            options.remove("partitioning");
        }
        return new QueryVersion(
                draft.withOutputOf(old.query()),
                old.topic(),
                old.owner(),
                options,
                draft.options().overrideLimits(old.limits()),
                endNanos,
                endings,
                UnaryOperator.identity(),
                old.getResetNanos(),
                ResultKeys.findRouting(old.query()),
                old.firstVersionId());
    }

    QueryVersion withEnding(UnaryOperator<QueryEntry> newEnding) {
        return new QueryVersion(
                draft,
                topic,
                owner,
                options,
                limits,
                predecessorEndNanos,
                predecessorChanges,
                newEnding,
                resetNanos,
                routing,
                firstVersionId);
    }

    /** Returns this version as one before whose start no later version counts a row. */
    QueryVersion withReset() {
        return new QueryVersion(
                draft,
                topic,
                owner,
                options,
                limits,
                predecessorEndNanos,
                predecessorChanges,
                ending,
                null,
                routing,
                firstVersionId);
    }

    /** Returns true if this is the first version of a query with windows. */
    boolean beginsWindows() {
        return firstVersionId == null
                && !draft.plan().getTimeRequirements().windows().isEmpty();
    }

    /** Returns the options of {@code old} with {@code overrides}, except those that apply to one statement only. */
    static SortedMap<String, String> inheritOptions(QueryEntry old, QueryOptions overrides) {
        SortedMap<String, String> options = new TreeMap<>(overrides.written());
        options.remove("start");
        options.keySet().removeAll(QueryOptions.STATEMENT_NAMES);
        old.options().forEach((name, value) -> options.putIfAbsent(name, value));
        options.values().removeIf(String::isEmpty);
        return options;
    }

    /** Returns the changes that start {@code versions}, with consecutive IDs, in {@code dataflow}, which may be new. */
    static List<CatalogChange> listChanges(
            List<QueryVersion> versions,
            ChangeContext context,
            DataflowEntry dataflow,
            ToLongFunction<QueryVersion> startTimes) {
        List<CatalogChange> changes = new ArrayList<>();
        versions.forEach(version -> changes.addAll(version.predecessorChanges()));
        if (!context.catalog().dataflows().containsKey(dataflow.id())) {
            changes.add(dataflow);
        }
        Map<Long, List<SourcePoint>> pointsByStart = new HashMap<>();
        for (int index = 0; index < versions.size(); index++) {
            long startNanos = startTimes.applyAsLong(versions.get(index));
            List<SourcePoint> startPoints =
                    pointsByStart.computeIfAbsent(startNanos, _ -> listStartPoints(context, dataflow, startNanos));
            changes.add(
                    versions.get(index).toEntry(context.catalog().nextId() + index, dataflow, startNanos, startPoints));
        }
        return changes;
    }

    QueryEntry toEntry(int id, DataflowEntry dataflow, long startNanos, List<SourcePoint> startPoints) {
        return ending.apply(new QueryEntry(
                draft.toQuery(id, startNanos).withCohort(dataflow.getCohort()).withInheritedRouting(routing),
                dataflow.id(),
                QueryEntry.NO_END,
                topic,
                draft.sql(),
                owner,
                options,
                limits,
                Math.max(startNanos, predecessorEndNanos),
                startPoints,
                null,
                StateTransfer.NONE.withReset(Objects.requireNonNullElse(resetNanos, startNanos)),
                /* insufficientThreadCount= */ 0,
                Objects.requireNonNullElse(firstVersionId, id)));
    }

    /** Returns an entry that has seen the same rows as {@code writer}, and loads {@code saved} at the end of that. */
    QueryEntry toRestoredEntry(int id, DataflowEntry dataflow, Catalog catalog, QueryEntry writer, SavedState saved) {
        QueryEntry entry = toEntry(id, dataflow, writer.query().startNanos(), catalog.listStartPoints(writer));
        return entry.withState(
                entry.query().withColumnNamesOf(writer.query()),
                entry.transfer().withEntry(writer.endNanos(), saved));
    }

    private static List<SourcePoint> listStartPoints(ChangeContext context, DataflowEntry dataflow, long startNanos) {
        if (startNanos == dataflow.startNanos()) {
            return List.of();
        }
        List<SourcePoint> startPoints = new ArrayList<>();
        for (DataflowInput input : dataflow.listInputs()) {
            startPoints.addAll(input.qualifyPoints(context.listMarks(input.table()).stream()
                    .filter(mark -> mark.dataflowId() == dataflow.id() && mark.timeNanos() <= startNanos)
                    .map(ReplayMark::points)
                    .max(Comparator.comparingLong(points ->
                            points.stream().mapToLong(SourcePoint::offset).sum()))
                    .orElse(input.selectPoints(dataflow.startPoints()))));
        }
        return startPoints.equals(dataflow.startPoints()) ? List.of() : startPoints;
    }
}
