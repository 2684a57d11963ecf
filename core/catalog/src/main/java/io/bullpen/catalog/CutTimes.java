package io.bullpen.catalog;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.BranchSignature;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.RequiredHistory;
import io.bullpen.plan.logical.ResultTiming;
import io.bullpen.plan.logical.ResultTiming.DelayedWindow;
import io.bullpen.plan.logical.SessionSignature;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.WindowStarts;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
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
        boolean overlapping = newWindows.stream().anyMatch(window -> getPeriodNanos(window) < window.sizeNanos())
                || listBranches(newPlan).stream().anyMatch(ResultTiming::hasDelayedWindow);
        long leadNanos =
                (overlapping ? sumSizes(newWindows) : 0) + newPlan.root().getDelayNanos();
        long earliestStartNanos = Math.max(earliestCutNanos, old.getEntryNanos());
        if (earliestStartNanos == Long.MIN_VALUE) {
            return new Replacement(earliestStartNanos, findSwitchNanos(old, newPlan, earliestStartNanos));
        }
        if (!newWindows.isEmpty()
                && newPlan.listNodes(StreamJoinNode.class).stream().anyMatch(CutTimes::pairsRowsOfDifferentTimes)) {
            leadNanos = Math.max(leadNanos, WindowStarts.boundLeadNanos(newPlan.root()));
        }
        if (lengthensDelay(old.query().plan(), newPlan)
                && canContinueLeftRows(old.query().plan(), newPlan)) {
            // The old version has the results of all earlier left rows.
            leadNanos = ResultTiming.listDelayNanos(old.query().plan().root()).getFirst();
        }
        checkZoneRules(old, newPlan, earliestStartNanos + leadNanos);
        long switchNanos = findWindowBoundary(old, newPlan, earliestStartNanos + leadNanos);
        return new Replacement(switchNanos - leadNanos, switchNanos);
    }

    /** Returns the first time at which a version that has its state can take the output of {@code old} and omit no window. */
    public static long findSwitchNanos(QueryEntry old, LogicalPlan newPlan, long earliestCutNanos) {
        return haveEqualWindows(old, newPlan)
                ? Math.max(earliestCutNanos, old.outputStartNanos())
                : findWindowBoundary(old, newPlan, earliestCutNanos);
    }

    /**
     * Fails if {@code old} has outdated rules of a time zone that defer a switch from {@code earliestNanos} by more than a day.
     * Windows under different rules can lack a common boundary for months, although their SQL is equal.
     */
    public static void checkZoneRules(QueryEntry old, LogicalPlan newPlan, long earliestNanos) {
        if (haveEqualWindows(old, newPlan)) {
            return;
        }
        List<DelayedWindow> revised = listWindowsToAlign(old.query().plan(), newPlan).stream()
                .map(window -> new DelayedWindow(window.window().withCurrentZoneRules(), window.delayNanos()))
                .toList();
        long switchNanos = findWindowBoundary(old, newPlan, earliestNanos);
        long expectedNanos = findCommonBoundary(revised, Math.max(earliestNanos, old.outputStartNanos()))
                .orElse(switchNanos);
        if (switchNanos - expectedNanos > TimeUnit.DAYS.toNanos(1)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    ("the windows of \"%s\" follow outdated rules of their time zone, and have no boundary in common with"
                                    + " the new definition before %s; drop the query and create it again")
                            .formatted(old.query().name(), Instant.EPOCH.plusNanos(switchNanos)));
        }
    }

    /** Returns the change that ends {@code old} for a switch. A version whose output would not begin before it ends at once. */
    public static CatalogChange endForSwitch(QueryEntry old, long switchNanos, long earliestCutNanos) {
        return old.endBy(switchNanos > old.outputStartNanos() ? switchNanos : earliestCutNanos);
    }

    /**
     * Returns the time from which {@code newPlan} continues the output of {@code suspended}, so that no row is omitted or
     * has a result in both. If that is after the end of {@code suspended}, its definition has to run until then.
     *
     * @param keepsOperators true if {@code suspended} has every stateful operator of {@code newPlan}
     */
    public static long findResumptionNanos(QueryEntry suspended, LogicalPlan newPlan, boolean keepsOperators) {
        long endNanos = suspended.getOutputEndNanos();
        List<ResultTiming> oldBranches = listBranches(suspended.query().plan());
        List<ResultTiming> newBranches = listBranches(newPlan);
        boolean keepsWindows =
                oldBranches.equals(newBranches) || (keepsOperators && isSubsequence(newBranches, oldBranches));
        if (endNanos == Long.MIN_VALUE
                || (keepsWindows && !mayExchangeWindows(suspended.query().plan(), newPlan))) {
            return endNanos;
        }
        // No branch has a result from this time on, so the rows of the windows that were open can go to the new plan.
        long lastNanos = oldBranches.stream()
                .mapToLong(branch -> branch.findOutputEndNanos(endNanos))
                .max()
                .orElseThrow();
        if (lastNanos < suspended.outputStartNanos()) {
            boolean hasEarlierRows = suspended.query().startNanos() < suspended.outputStartNanos();
            return hasEarlierRows ? findWindowBoundary(suspended, newPlan, endNanos) : suspended.outputStartNanos();
        }
        return Stream.concat(oldBranches.stream(), newBranches.stream())
                        .allMatch(branch -> branch.isAlignedAt(lastNanos))
                ? lastNanos
                : findWindowBoundary(suspended, newPlan, endNanos);
    }

    /**
     * Returns true if no branch changes its join delay. Versions divide the output by result time, so another delay would
     * omit or repeat left rows. Branches correspond in their order, and some can be added or else removed.
     */
    public static boolean haveEqualDelays(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return oldPlan.root().getDelayNanos() == newPlan.root().getDelayNanos()
                && haveMatchingBranches(oldPlan, newPlan, ResultTiming::listDelayNanos);
    }

    /** Returns true if no start of {@code newPlan} with empty state both fills its first results and repeats no left row. */
    public static boolean repeatsLeftRows(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return lengthensDelay(oldPlan, newPlan) && !canContinueLeftRows(oldPlan, newPlan);
    }

    /** Returns true if a branch of {@code newPlan} may continue one of {@code oldPlan} that has a shorter join delay. */
    public static boolean lengthensDelay(LogicalPlan oldPlan, LogicalPlan newPlan) {
        List<Long> oldDelays = ResultTiming.listDelayNanos(oldPlan.root());
        List<Long> newDelays = ResultTiming.listDelayNanos(newPlan.root());
        return oldDelays.size() == newDelays.size()
                ? IntStream.range(0, oldDelays.size()).anyMatch(index -> newDelays.get(index) > oldDelays.get(index))
                : (!haveMatchingBranches(oldPlan, newPlan, ResultTiming::listDelayNanos)
                                || haveAmbiguousBranches(oldPlan, newPlan))
                        && Collections.max(newDelays) > Collections.min(oldDelays);
    }

    /** Returns true if all branches of {@code oldPlan} end at one left row, and {@code newPlan} can begin at any. */
    private static boolean canContinueLeftRows(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return Set.copyOf(ResultTiming.listDelayNanos(oldPlan.root())).size() == 1
                && listBranches(newPlan).stream()
                        .allMatch(branch -> branch.windows().isEmpty());
    }

    /** Is {@link #haveEqualDelays} for the gaps of sessions. Sessions of some keys are open at any time, so no boundary helps. */
    public static boolean haveEqualSessionGaps(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return haveMatchingBranches(oldPlan, newPlan, ResultTiming::listSessionGapNanos);
    }

    /** Is {@link #haveEqualSessionGaps} for everything that determines the ends of sessions. */
    public static boolean haveEqualSessions(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return haveMatchingBranches(oldPlan, newPlan, SessionSignature::describeBranches);
    }

    /**
     * Returns true if branches with different delays or sessions are added or removed while another one changes. Equal delays
     * alone would take the changed branch for one that stays.
     */
    public static boolean haveAmbiguousBranches(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return (changesCountOfUnequalBranches(oldPlan, newPlan, ResultTiming::listDelayNanos)
                        || changesCountOfUnequalBranches(oldPlan, newPlan, SessionSignature::describeBranches))
                && !haveMatchingBranches(oldPlan, newPlan, SessionSignature::describeBranchResults);
    }

    /** Returns true if results can move to a branch with another join delay. */
    public static boolean mayExchangeDelays(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return mayExchangeBranches(
                oldPlan, newPlan, ResultTiming::listDelayNanos, BranchSignature::withWindowsAsContents);
    }

    /** Returns true if results can move to a branch with other sessions. */
    public static boolean mayExchangeSessions(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return mayExchangeBranches(oldPlan, newPlan, SessionSignature::describeBranches, UnaryOperator.identity());
    }

    /**
     * Returns true if two branches with different timing both change the rows or the values that distinguish them. Their
     * indexes then do not show which old branch each of them continues.
     */
    private static boolean mayExchangeBranches(
            LogicalPlan oldPlan,
            LogicalPlan newPlan,
            Function<LogicalNode, List<?>> timingProperty,
            UnaryOperator<BranchSignature> extension) {
        List<BranchSignature> oldBranches = BranchSignature.listBranches(oldPlan, timingProperty).stream()
                .map(extension)
                .toList();
        List<BranchSignature> newBranches = BranchSignature.listBranches(newPlan, timingProperty).stream()
                .map(extension)
                .toList();
        if (oldBranches.size() != newBranches.size()) {
            return !haveMatchingBranches(oldPlan, newPlan, SessionSignature::describeBranchResults);
        }
        for (int first = 0; first < oldBranches.size(); first++) {
            for (int second = 0; second < first; second++) {
                if (!oldBranches
                                .get(first)
                                .timing()
                                .equals(oldBranches.get(second).timing())
                        && changesDifferences(oldBranches, newBranches, first, second)
                        && changesDifferences(oldBranches, newBranches, second, first)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns false if the branch at {@code index} is unchanged, or only gains or only loses differences from that at {@code otherIndex}. */
    private static boolean changesDifferences(
            List<BranchSignature> oldBranches, List<BranchSignature> newBranches, int index, int otherIndex) {
        BranchSignature oldBranch = oldBranches.get(index);
        BranchSignature oldOther = oldBranches.get(otherIndex);
        BranchSignature newBranch = newBranches.get(index);
        BranchSignature newOther = newBranches.get(otherIndex);
        // Column names cover a value that recurs in another column, and column indexes do so after a renaming.
        return changesDifferences(oldBranch, oldOther, newBranch, newOther)
                || changesDifferences(
                        oldBranch.retainCommonColumns(newBranch),
                        oldOther.retainCommonColumns(newOther),
                        newBranch.retainCommonColumns(oldBranch),
                        newOther.retainCommonColumns(oldOther))
                || (newBranch.renamesColumnOf(oldBranch)
                        && changesDifferences(
                                oldBranch.numberRenamedColumns(newBranch),
                                oldOther.numberRenamedColumns(newOther),
                                newBranch.numberRenamedColumns(oldBranch),
                                newOther.numberRenamedColumns(oldOther)));
    }

    private static boolean changesDifferences(
            BranchSignature oldBranch, BranchSignature oldOther, BranchSignature newBranch, BranchSignature newOther) {
        List<Object> oldDifferences = oldBranch.listDifferences(oldOther);
        List<Object> newDifferences = newBranch.listDifferences(newOther);
        return !oldBranch.contents().equals(newBranch.contents())
                && !isSubsequence(oldDifferences, newDifferences)
                && !isSubsequence(newDifferences, oldDifferences);
    }

    private static boolean changesCountOfUnequalBranches(
            LogicalPlan oldPlan, LogicalPlan newPlan, Function<LogicalNode, List<?>> property) {
        List<?> oldValues = property.apply(oldPlan.root());
        List<?> newValues = property.apply(newPlan.root());
        return oldValues.size() != newValues.size()
                && Stream.concat(oldValues.stream(), newValues.stream())
                                .distinct()
                                .count()
                        > 1;
    }

    /** Returns the time of the first row from {@code originNanos} on which the results from {@code timeNanos} can depend. */
    public static long findReplayStart(LogicalPlan plan, long originNanos, long timeNanos) {
        long historyNanos = RequiredHistory.computeNanos(plan);
        return historyNanos == RequiredHistory.UNBOUNDED || timeNanos < Long.MIN_VALUE + historyNanos
                ? originNanos
                : Math.max(originNanos, timeNanos - historyNanos);
    }

    static boolean haveEqualWindows(QueryEntry old, LogicalPlan newPlan) {
        return listBranches(old.query().plan()).equals(listBranches(newPlan))
                && !mayExchangeWindows(old.query().plan(), newPlan);
    }

    private static boolean mayExchangeWindows(LogicalPlan oldPlan, LogicalPlan newPlan) {
        return mayExchangeBranches(oldPlan, newPlan, ResultTiming::listBranches, UnaryOperator.identity());
    }

    private static long findWindowBoundary(QueryEntry old, LogicalPlan newPlan, long earliestNanos) {
        List<DelayedWindow> windows = listWindowsToAlign(old.query().plan(), newPlan);
        return findCommonBoundary(windows, Math.max(earliestNanos, old.outputStartNanos()))
                .orElseThrow(() -> new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a replacement would omit results, because the windows of the old and the new definition have no common"
                                + " boundary; create the new definition under another name"));
    }

    private static OptionalLong findCommonBoundary(List<DelayedWindow> windows, long earliestNanos) {
        long candidateNanos = earliestNanos;
        for (int round = 0; round < MAX_ALIGNMENT_ROUNDS; round++) {
            long previousNanos = candidateNanos;
            for (DelayedWindow window : windows) {
                candidateNanos =
                        candidateNanos == Long.MIN_VALUE ? candidateNanos : window.roundUpToStart(candidateNanos);
            }
            if (candidateNanos == previousNanos) {
                return OptionalLong.of(candidateNanos);
            }
        }
        return OptionalLong.empty();
    }

    /** A delayed branch may have no boundary in common with the others, and needs none if both plans have it. */
    private static List<DelayedWindow> listWindowsToAlign(LogicalPlan oldPlan, LogicalPlan newPlan) {
        List<ResultTiming> oldBranches = listBranches(oldPlan);
        List<ResultTiming> newBranches = listBranches(newPlan);
        boolean keepsOrder = oldBranches.size() == newBranches.size() && !mayExchangeWindows(oldPlan, newPlan);
        IntPredicate continues = index -> keepsOrder
                && oldBranches.get(index).equals(newBranches.get(index))
                && oldBranches.get(index).hasDelayedWindow();
        return Stream.of(oldBranches, newBranches)
                .flatMap(branches -> IntStream.range(0, branches.size())
                        .filter(continues.negate())
                        .mapToObj(branches::get))
                .flatMap(branch -> branch.windows().stream())
                .toList();
    }

    private static boolean haveMatchingBranches(
            LogicalPlan oldPlan, LogicalPlan newPlan, Function<LogicalNode, List<?>> property) {
        List<?> oldValues = property.apply(oldPlan.root());
        List<?> newValues = property.apply(newPlan.root());
        return isSubsequence(oldValues, newValues) || isSubsequence(newValues, oldValues);
    }

    private static boolean isSubsequence(List<?> part, List<?> whole) {
        int matchedCount = 0;
        for (Object element : whole) {
            if (matchedCount < part.size() && element.equals(part.get(matchedCount))) {
                matchedCount++;
            }
        }
        return matchedCount == part.size();
    }

    private static List<ResultTiming> listBranches(LogicalPlan plan) {
        return ResultTiming.listBranches(plan.root());
    }

    private static List<Window> listWindows(LogicalPlan plan) {
        return plan.getTimeRequirements().windows();
    }

    private static boolean pairsRowsOfDifferentTimes(StreamJoinNode join) {
        return !join.outer() && !join.range().asOf() && join.range().getRetentionNanos() > 0;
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
