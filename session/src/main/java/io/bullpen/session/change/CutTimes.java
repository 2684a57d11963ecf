package io.bullpen.session.change;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Window;
import java.util.List;

/** Chooses the event time of a cut. {@code Long.MIN_VALUE}, the beginning, is never moved. */
final class CutTimes {
    private static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final int MAX_ALIGNMENT_ROUNDS = 1_000;

    private CutTimes() {}

    /** Lets queries that are created together share one cut. */
    static long roundUpToSecond(long timeNanos) {
        return roundUp(timeNanos, NANOS_PER_SECOND, 0);
    }

    /** Returns the first time from {@code timeNanos} that no window spans. Neither version of a query emits such a window. */
    static long findWindowBoundary(long timeNanos, List<Window> windows) {
        boolean overlapping = windows.stream()
                .anyMatch(window -> window.kind() == Window.Kind.HOP && window.slideNanos() != window.sizeNanos());
        if (overlapping && timeNanos != Long.MIN_VALUE) {
            throw createNoBoundaryError();
        }
        long candidateNanos = timeNanos;
        for (int round = 0; round < MAX_ALIGNMENT_ROUNDS; round++) {
            long previousNanos = candidateNanos;
            for (Window window : windows) {
                candidateNanos = roundUp(candidateNanos, window.sizeNanos(), window.offsetNanos());
            }
            if (candidateNanos == previousNanos) {
                return candidateNanos;
            }
        }
        throw createNoBoundaryError();
    }

    private static long roundUp(long timeNanos, long periodNanos, long offsetNanos) {
        return timeNanos == Long.MIN_VALUE
                ? timeNanos
                : timeNanos + Math.floorMod(offsetNanos - Math.floorMod(timeNanos, periodNanos), periodNanos);
    }

    private static QueryException createNoBoundaryError() {
        return new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a replacement would omit results, because every event time is inside a window of the old or the new"
                        + " definition, as with HOP; create the new definition under another name");
    }
}
