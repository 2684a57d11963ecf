package io.bullpen.session.change;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the event time of a cut. {@code Long.MIN_VALUE}, the beginning, is never moved. */
final class CutTimes {
    private static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final int MAX_ALIGNMENT_ROUNDS = 1_000;

    private CutTimes() {}

    /** The new version of a query sees rows from {@code startNanos}, and has the output from {@code switchNanos}. */
    record Replacement(long startNanos, long switchNanos) {}

    /** Lets queries that are created together share one cut. */
    static long roundUpToSecond(long timeNanos) {
        return roundUp(timeNanos, NANOS_PER_SECOND, 0);
    }

    /**
     * Switches at a boundary of the windows of both versions. Overlapping windows span every boundary, so a new
     * version that has them starts early enough to fill its first.
     */
    static Replacement planReplacement(QueryEntry old, LogicalPlan newPlan, long earliestCutNanos) {
        List<Window> newWindows = listWindows(newPlan);
        boolean overlapping = newWindows.stream().anyMatch(window -> getPeriodNanos(window) < window.sizeNanos());
        long leadNanos = overlapping ? sumSizes(newWindows) : 0;
        long earliestStartNanos = Math.max(earliestCutNanos, old.query().startNanos());
        if (earliestStartNanos == Long.MIN_VALUE) {
            return new Replacement(earliestStartNanos, old.outputStartNanos());
        }
        long switchNanos = findWindowBoundary(
                Math.max(earliestStartNanos + leadNanos, old.outputStartNanos()),
                Stream.concat(listWindows(old.query().plan()).stream(), newWindows.stream())
                        .toList());
        return new Replacement(switchNanos - leadNanos, switchNanos);
    }

    /** Returns the time of the first row on which the results of {@code query} from {@code timeNanos} can depend. */
    static long findReplayStart(StandingQuery query, long timeNanos) {
        if (query.plan().listNodes().stream().anyMatch(LogicalNode.Over.class::isInstance)) {
            return query.startNanos();
        }
        long leadNanos = sumSizes(listWindows(query.plan()));
        return Math.max(timeNanos, query.startNanos() + leadNanos) - leadNanos;
    }

    private static long findWindowBoundary(long timeNanos, List<Window> windows) {
        long candidateNanos = timeNanos;
        for (int round = 0; round < MAX_ALIGNMENT_ROUNDS; round++) {
            long previousNanos = candidateNanos;
            for (Window window : windows) {
                candidateNanos = roundUp(candidateNanos, getPeriodNanos(window), window.offsetNanos());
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
        return plan.listNodes().stream()
                .flatMap(node -> node instanceof LogicalNode.WindowAggregate aggregate
                        ? Stream.of(aggregate.window())
                        : Stream.empty())
                .toList();
    }

    private static long sumSizes(List<Window> windows) {
        return windows.stream().mapToLong(Window::sizeNanos).sum();
    }

    /** Returns the time between the starts of consecutive windows. */
    private static long getPeriodNanos(Window window) {
        return window.kind() == Window.Kind.HOP ? window.slideNanos() : window.sizeNanos();
    }

    private static long roundUp(long timeNanos, long periodNanos, long offsetNanos) {
        return timeNanos == Long.MIN_VALUE
                ? timeNanos
                : timeNanos + Math.floorMod(offsetNanos - Math.floorMod(timeNanos, periodNanos), periodNanos);
    }
}
