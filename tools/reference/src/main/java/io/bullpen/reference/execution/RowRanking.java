package io.bullpen.reference.execution;

import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Implements {@link RowTopNNode} by adding each row to every window that contains it. */
final class RowRanking implements RowOperator {
    private final GroupRanking ranking;
    private final WindowCalendar calendar;
    private final long queryStartNanos;
    private final boolean latestFirst;
    private final NavigableMap<WindowCalendar.Bounds, List<KeyedInput.Entry>> entriesByWindow =
            new TreeMap<>(Comparator.comparingLong(WindowCalendar.Bounds::endNanos));

    RowRanking(RowTopNNode node, Interpreter interpreter, long queryStartNanos) {
        this.queryStartNanos = queryStartNanos;
        ranking = new GroupRanking(node, interpreter);
        latestFirst = node.function().ranksLatestFirst(node.order());
        calendar = new WindowCalendar(node.window());
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        calendar.groupBySlide(ranking.evaluateRows(rows, output))
                .forEach((slideStartNanos, entries) -> calendar.listWindows(slideStartNanos).stream()
                        .filter(window -> window.startNanos() >= queryStartNanos)
                        .forEach(window -> entriesByWindow.merge(
                                window, latestFirst ? entries.reversed() : entries, this::selectBest)));
        while (!entriesByWindow.isEmpty() && entriesByWindow.firstKey().endNanos() <= watermarkNanos) {
            WindowCalendar.Bounds window = entriesByWindow.firstKey();
            ranking.rankEntries(
                    entriesByWindow.pollFirstEntry().getValue(),
                    (entry, rank) -> output.addRow(EventRow.ofWindow(
                                    window.endNanos(),
                                    entry.row().key(),
                                    entry.row().values())
                            .appendValues(new Object[] {window.startNanos(), window.endNanos(), rank})));
        }
    }

    private List<KeyedInput.Entry> selectBest(List<KeyedInput.Entry> earlier, List<KeyedInput.Entry> later) {
        List<KeyedInput.Entry> best = new ArrayList<>();
        Stream<List<KeyedInput.Entry>> parts = latestFirst ? Stream.of(later, earlier) : Stream.of(earlier, later);
        ranking.rankEntries(parts.flatMap(List::stream).toList(), (entry, _) -> best.add(entry));
        return best;
    }
}
