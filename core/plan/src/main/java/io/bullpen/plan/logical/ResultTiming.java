package io.bullpen.plan.logical;

import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The event times at which the source rows of one branch of a plan get their results. A union or an inner interval join
 * has the branches of all its inputs. Any other join has a result for each left row, and so only the left branches.
 *
 * @param windows in the order in which rows pass them; empty if the branch can have a result at any time
 */
public record ResultTiming(List<DelayedWindow> windows) {
    private static final ResultTiming IMMEDIATE = new ResultTiming(List.of());

    /** A window whose results later joins hold for {@code delayNanos}. The times of its methods include that delay. */
    public record DelayedWindow(Window window, long delayNanos) {
        public long roundUpToStart(long timeNanos) {
            return new WindowGrid(window).roundUpToStart(timeNanos - delayNanos) + delayNanos;
        }

        long roundDownToPane(long timeNanos) {
            TimeGrid panes = new WindowGrid(window).getPanes();
            return panes.getStartNanos(panes.getIndex(timeNanos - delayNanos)) + delayNanos;
        }
    }

    public static List<ResultTiming> listBranches(LogicalNode node) {
        if (node instanceof ScanNode || node instanceof SessionAggregateNode || node instanceof ChangesNode) {
            return List.of(IMMEDIATE);
        }
        List<Window> ownWindows = node.getTimeRequirements().windows();
        Stream<ResultTiming> branches = listResultInputs(node).stream()
                .flatMap(input -> listBranches(input).stream())
                .map(branch -> branch.extendBy(getOwnDelayNanos(node), ownWindows));
        // A window combines the rows of its input's branches, so their number no longer matters.
        return (ownWindows.isEmpty() ? branches : branches.distinct()).toList();
    }

    /** Returns, for each scan that is the start of a branch, the time by which joins delay the results of its rows. */
    public static List<Long> listDelayNanos(LogicalNode node) {
        return sumByBranch(node, ResultTiming::getOwnDelayNanos);
    }

    /** Is {@link #listDelayNanos} for sessions, whose results follow their last rows by their gap. */
    public static List<Long> listSessionGapNanos(LogicalNode node) {
        return sumByBranch(node, other -> other instanceof SessionAggregateNode sessions ? sessions.gapNanos() : 0);
    }

    /** Returns the earliest time from which this branch can have no result before {@code timeNanos}. */
    public long findOutputEndNanos(long timeNanos) {
        return windows.isEmpty() ? timeNanos : windows.getLast().roundDownToPane(timeNanos);
    }

    /** Returns true if {@code timeNanos} divides no pane. */
    public boolean isAlignedAt(long timeNanos) {
        return windows.stream().allMatch(window -> window.roundDownToPane(timeNanos) == timeNanos);
    }

    public boolean hasDelayedWindow() {
        return windows.stream().anyMatch(window -> window.delayNanos() > 0);
    }

    private ResultTiming extendBy(long delayNanos, List<Window> laterWindows) {
        return new ResultTiming(Stream.concat(
                        windows.stream()
                                .map(earlier -> new DelayedWindow(earlier.window(), earlier.delayNanos() + delayNanos)),
                        laterWindows.stream().map(window -> new DelayedWindow(window, 0)))
                .toList());
    }

    private static List<Long> sumByBranch(LogicalNode node, ToLongFunction<LogicalNode> term) {
        if (node instanceof ScanNode) {
            return List.of(0L);
        }
        return listResultInputs(node).stream()
                .flatMap(input -> sumByBranch(input, term).stream())
                .map(sum -> sum + term.applyAsLong(node))
                .toList();
    }

    static List<LogicalNode> listResultInputs(LogicalNode node) {
        return switch (node) {
            case StreamJoinNode join when join.hasLeftRowTimes() -> List.of(join.left());
            case UnionNode union -> union.listResultInputs();
            default -> node.getInputs();
        };
    }

    private static long getOwnDelayNanos(LogicalNode node) {
        return node instanceof StreamJoinNode join && join.hasLeftRowTimes()
                ? join.range().getDelayNanos()
                : 0;
    }
}
