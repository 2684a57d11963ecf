package io.bullpen.lifecycle.query;

import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.WindowStarts;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.ValueText;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;

/**
 * The first whole window of a query that starts within a long window.
 *
 * @param omittedStartNanos the start of the earliest window that contains the query's start time
 */
public record FirstWindow(long endNanos, long omittedStartNanos) {
    /** A shorter wait for the first result needs no explanation. */
    private static final long MIN_DELAY_NANOS = Duration.ofMinutes(2).toNanos();

    public static Optional<FirstWindow> findDelayed(StandingQuery query) {
        long startNanos = query.startNanos();
        if (startNanos == Long.MIN_VALUE) {
            return Optional.empty();
        }
        return query.plan().listNodes().stream()
                .flatMap(node ->
                        node.getTimeRequirements().windows().stream().map(window -> of(node, window, startNanos)))
                .filter(first ->
                        first.omittedStartNanos() < startNanos && first.endNanos() - startNanos > MIN_DELAY_NANOS)
                .max(Comparator.comparingLong(FirstWindow::endNanos));
    }

    public String explainDelay() {
        return "emits nothing before %s, because it omits windows that began before its start; to include them, create it with 'start' = '%s'"
                .formatted(ValueText.formatTimestamp(endNanos), ValueText.formatTimestamp(omittedStartNanos));
    }

    private static FirstWindow of(LogicalNode node, Window window, long startNanos) {
        long minStartNanos = WindowStarts.findMinStartNanos(node, startNanos);
        long leadNanos = minStartNanos == startNanos ? 0 : WindowStarts.boundLeadNanos(node);
        return new FirstWindow(
                of(window, minStartNanos).endNanos(), of(window, startNanos).omittedStartNanos() - leadNanos);
    }

    private static FirstWindow of(Window window, long startNanos) {
        WindowGrid windows = new WindowGrid(window);
        TimeGrid panes = windows.getPanes();
        long firstIndex = panes.getIndex(windows.roundUpToStart(startNanos));
        return new FirstWindow(
                panes.getStartNanos(
                        window.kind() == Window.Kind.CUMULATE ? firstIndex + 1 : windows.findLastEndIndex(firstIndex)),
                panes.getStartNanos(windows.findStartIndex(panes.getIndex(startNanos) + 1)));
    }
}
