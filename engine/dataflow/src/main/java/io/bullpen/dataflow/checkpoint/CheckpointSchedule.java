package io.bullpen.dataflow.checkpoint;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.Window;
import java.util.List;

/**
 * Moves checkpoints away from the ends of windows. Both cause a burst of work in every task and broker, and results
 * wait longest when the two coincide.
 *
 * @param windows the distinct windows that end at most once per second
 */
public record CheckpointSchedule(List<Window> windows) {
    private static final int SECOND_MILLIS = 1000;
    private static final int MAX_ADVANCE_MILLIS = 500;
    private static final int MAX_POSTPONEMENT_MILLIS = 2000;

    public static CheckpointSchedule forWindows(List<Window> allWindows) {
        return new CheckpointSchedule(allWindows.stream()
                .filter(window -> toMillis(window.slideNanos()) >= SECOND_MILLIS)
                .distinct()
                .toList());
    }

    /** Returns how long after the previous checkpoint the step from {@code start} to {@code end} may be the next. */
    public long adjustInterval(long intervalMillis, Position start, Position end) {
        return isPreferred(toMillis(start.timeNanos()), toMillis(end.timeNanos()))
                ? intervalMillis - Math.min(intervalMillis / 10, MAX_ADVANCE_MILLIS)
                : intervalMillis + Math.min(intervalMillis * 2 / 5, MAX_POSTPONEMENT_MILLIS);
    }

    /** Returns true if the step ends no window, and a postponement would not reach a second with fewer window ends. */
    private boolean isPreferred(long startMillis, long endMillis) {
        long adjacentCount = countAdjacentEnds(endMillis);
        return countEnds(startMillis, endMillis) == 0
                && adjacentCount <= countAdjacentEnds(endMillis + SECOND_MILLIS)
                && adjacentCount <= countAdjacentEnds(endMillis + MAX_POSTPONEMENT_MILLIS);
    }

    /** Counts the window ends in the second that contains {@code timeMillis}, including both of its bounds. */
    private long countAdjacentEnds(long timeMillis) {
        long secondStartMillis = timeMillis - Math.floorMod(timeMillis, SECOND_MILLIS);
        return countEnds(secondStartMillis - 1, secondStartMillis + SECOND_MILLIS);
    }

    /** Counts the window ends after {@code startMillis}, up to and including {@code endMillis}. */
    private long countEnds(long startMillis, long endMillis) {
        long endCount = 0;
        for (Window window : windows) {
            long offsetMillis = toMillis(window.offsetNanos());
            long slideMillis = toMillis(window.slideNanos());
            endCount += Math.floorDiv(endMillis - offsetMillis, slideMillis)
                    - Math.floorDiv(startMillis - offsetMillis, slideMillis);
        }
        return endCount;
    }

    private static long toMillis(long nanos) {
        return Math.floorDiv(nanos, 1_000_000);
    }
}
