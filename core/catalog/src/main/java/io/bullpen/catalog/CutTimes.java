package io.bullpen.catalog;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.RequiredHistory;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the event time of a cut. {@code Long.MIN_VALUE}, the beginning, is never moved. */
public final class CutTimes {
    private static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final int MAX_ALIGNMENT_ROUNDS = 1_000;

    private CutTimes() {}

    /** The new version of a query sees rows from {@code startNanos}, and has the output from {@code switchNanos}. */
    public record Replacement(long startNanos, long switchNanos) {}

    /** Lets queries that are created together share one cut. */
    public static long roundUpToSecond(long timeNanos) {
        return timeNanos == Long.MIN_VALUE ? timeNanos : timeNanos + Math.floorMod(-timeNanos, NANOS_PER_SECOND);
    }

    /**
     * Plans a version that begins with empty state, and switches at a boundary of the windows of both versions.
     * Overlapping windows span every boundary, so a new version that has them starts early enough to fill its first.
     * So does one whose joins hold rows.
     */
    public static Replacement planReplacement(QueryEntry old, LogicalPlan newPlan, long earliestCutNanos) {
        List<Window> newWindows = listWindows(newPlan);
        boolean overlapping = newWindows.stream().anyMatch(window -> getPeriodNanos(window) < window.sizeNanos());
        long leadNanos =
                (overlapping ? sumSizes(newWindows) : 0) + newPlan.root().getDelayNanos();
        long earliestStartNanos = Math.max(earliestCutNanos, old.getEntryNanos());
        if (earliestStartNanos == Long.MIN_VALUE) {
            return new Replacement(earliestStartNanos, findSwitchNanos(old, newPlan, earliestStartNanos));
        }
        long switchNanos = findWindowBoundary(old, newPlan, earliestStartNanos + leadNanos);
        return new Replacement(switchNanos - leadNanos, switchNanos);
    }

    /** Returns the first time at which a version that has its state can take the output of {@code old} and omit no window. */
    public static long findSwitchNanos(QueryEntry old, LogicalPlan newPlan, long earliestCutNanos) {
        return haveEqualWindows(old, newPlan)
                ? Math.max(earliestCutNanos, old.outputStartNanos())
                : findWindowBoundary(old, newPlan, earliestCutNanos);
    }

    /** Returns the change that ends {@code old} for a switch. A version whose output would not begin before it ends at once. */
    public static CatalogChange endForSwitch(QueryEntry old, long switchNanos, long earliestCutNanos) {
        return old.endBy(switchNanos > old.outputStartNanos() ? switchNanos : earliestCutNanos);
    }

    /** Returns the time from which {@code newPlan} continues the output of {@code suspended} without a gap. */
    public static long findResumptionNanos(QueryEntry suspended, LogicalPlan newPlan) {
        long endNanos = suspended.endNanos();
        if (endNanos > suspended.outputStartNanos() && !haveEqualWindows(suspended, newPlan)) {
            // The rows of the windows that were open are in no result yet.
            for (Window window : listWindows(suspended.query().plan()).reversed()) {
                TimeGrid panes = new WindowGrid(window).getPanes();
                endNanos = panes.getStartNanos(panes.getIndex(endNanos));
            }
        }
        return Math.max(endNanos, suspended.outputStartNanos());
    }

    /** Returns the time of the first row from {@code originNanos} on which the results from {@code timeNanos} can depend. */
    public static long findReplayStart(LogicalPlan plan, long originNanos, long timeNanos) {
        long historyNanos = RequiredHistory.computeNanos(plan);
        return historyNanos == RequiredHistory.UNBOUNDED || timeNanos < Long.MIN_VALUE + historyNanos
                ? originNanos
                : Math.max(originNanos, timeNanos - historyNanos);
    }

    static boolean haveEqualWindows(QueryEntry old, LogicalPlan newPlan) {
        return listWindows(old.query().plan()).equals(listWindows(newPlan));
    }

    private static long findWindowBoundary(QueryEntry old, LogicalPlan newPlan, long earliestNanos) {
        List<WindowGrid> windows = Stream.concat(
                        listWindows(old.query().plan()).stream(), listWindows(newPlan).stream())
                .map(WindowGrid::new)
                .toList();
        long candidateNanos = Math.max(earliestNanos, old.outputStartNanos());
        for (int round = 0; round < MAX_ALIGNMENT_ROUNDS; round++) {
            long previousNanos = candidateNanos;
            for (WindowGrid window : windows) {
                candidateNanos =
                        candidateNanos == Long.MIN_VALUE ? candidateNanos : window.roundUpToStart(candidateNanos);
            }
            if (candidateNanos == previousNanos) {
                return candidateNanos;
            }
        }
        throw new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a replacement would omit results, because the windows of the old and the new definition have no common"
                        + " boundary; create the new definition under another name");
    }

    private static List<Window> listWindows(LogicalPlan plan) {
        return plan.getTimeRequirements().windows();
    }

    private static long sumSizes(List<Window> windows) {
        return windows.stream()
                .map(WindowGrid::new)
                .mapToLong(WindowGrid::computeMaxLengthNanos)
                .sum();
    }

    /** Returns the time between the starts of consecutive windows. */
    private static long getPeriodNanos(Window window) {
        return window.kind() == Window.Kind.HOP ? window.slideNanos() : window.sizeNanos();
    }
}
