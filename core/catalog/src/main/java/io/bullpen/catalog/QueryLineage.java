package io.bullpen.catalog;

import io.bullpen.catalog.QueryState.Event;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.RequiredHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The versions of one query, oldest first. */
public record QueryLineage(List<QueryEntry> versions) {
    public static QueryLineage of(Catalog catalog, QueryEntry member) {
        return new QueryLineage(catalog.queries().values().stream()
                .filter(entry -> entry.topic().equals(member.topic()))
                .toList());
    }

    /** Returns the newest version, unless the query is dropped. */
    public Optional<QueryEntry> findCurrent() {
        return versions.stream().filter(QueryEntry::isCurrent).findFirst();
    }

    /**
     * Returns the versions that have an interval of the output, in the order of those intervals. A replacement that was
     * superseded before its switch has none if a suspension has since ended its predecessor earlier.
     */
    public List<QueryEntry> listWriters() {
        List<QueryEntry> writers = new ArrayList<>();
        for (QueryEntry entry : versions) {
            boolean detached = !writers.isEmpty()
                    && entry.endNanos() < entry.outputStartNanos()
                    && writers.getLast().getOutputEndNanos() < entry.outputStartNanos();
            if (entry.hasOutput() && !detached) {
                writers.add(entry);
            }
        }
        return writers;
    }

    /** Returns the version whose output the next one continues. Only an interrupted drop leaves a query without one. */
    public QueryEntry getLastWriter() {
        List<QueryEntry> writers = listWriters();
        return (writers.isEmpty() ? versions : writers).getLast();
    }

    /**
     * Returns the version from whose start a new definition counts its rows. A version with a bounded history starts only
     * as early as it needs to, so it is no origin unless it is the first, or the first after a reset.
     */
    public QueryEntry getOrigin() {
        List<QueryEntry> writers = listWriters();
        for (int index = writers.size() - 1; index > 0; index--) {
            QueryEntry writer = writers.get(index);
            if (RequiredHistory.computeNanos(writer.query().plan()) == RequiredHistory.UNBOUNDED
                    || followsReset(writers.get(index - 1), writer)) {
                return writer;
            }
        }
        return (writers.isEmpty() ? versions : writers).getFirst();
    }

    /**
     * Returns the writer whose open windows {@code newPlan} continues. One that ended before its output start has written
     * nothing, and that start suits only its own windows.
     */
    public QueryEntry findPredecessor(LogicalPlan newPlan) {
        return listWriters().reversed().stream()
                .filter(writer ->
                        writer.outputStartNanos() <= writer.endNanos() || CutTimes.haveEqualWindows(writer, newPlan))
                .findFirst()
                .orElseGet(this::getLastWriter);
    }

    /** Returns {@code last}, with the output of the adjacent versions before it that have equal windows. */
    public QueryEntry mergeLastWriters(QueryEntry last) {
        QueryEntry merged = last;
        for (QueryEntry earlier : listWriters().reversed()) {
            if (earlier.endNanos() == merged.outputStartNanos()
                    && earlier.endNanos() <= merged.endNanos()
                    && CutTimes.haveEqualWindows(earlier, merged.query().plan())) {
                merged = merged.applyEvent(
                        new Event.TakeOutput(Math.min(earlier.outputStartNanos(), earlier.endNanos())));
            }
        }
        return merged;
    }

    private static boolean followsReset(QueryEntry previous, QueryEntry writer) {
        if (writer.getResetNanos() > previous.getResetNanos()
                || writer.query().startNanos() > previous.getOutputEndNanos()) {
            return true;
        }
        // A reset that was not stored shows in frames that began without the rows that a rebuild would have read.
        LogicalPlan plan = writer.query().plan();
        return writer.transfer().resetNanos() == null
                && !plan.getTimeRequirements().dependsOnlyOnWindows()
                && writer.transfer().entryNanos() == Long.MIN_VALUE
                && CutTimes.findReplayStart(plan, Long.MIN_VALUE, writer.outputStartNanos())
                        < writer.query().startNanos();
    }
}
