package io.bullpen.dataflow.task;

import io.bullpen.dataflow.graph.StoppedQueries;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the few queries that make the steps of a task late, from samples of its running operators. It counts samples instead of
 * reading a clock, so a pause of the process blames no query. See journal/query-isolation.md.
 */
final class OverloadDetector {
    static final int SAMPLE_MILLIS = 10;

    /** After this many timely steps with rows, the code is compiled and the task is known to keep up. */
    private static final int SETTLING_STEP_COUNT = 20;

    /** A task that has not kept up for this many samples no longer counts as one that a query has just overloaded. */
    private static final int MAX_OVERLOAD_SAMPLE_COUNT = 1000;

    private static final int MAX_WINDOW_SAMPLE_COUNT = 300;
    private static final int MIN_CONFIRMING_SAMPLE_COUNT = 90;
    private static final int SAMPLES_PER_DECISION = 5;

    /** Replaces that once the window is full, as it always is during a backlog. */
    private static final int SAMPLES_PER_BACKLOG_DECISION = 50;

    private static final int MAX_CHOSEN_COUNT = 2 * StoppedQueries.MAX_COUNT_PER_STOP;

    /** A costly query takes at least this many times the mean time of the other queries. */
    private static final int MIN_COST_RATIO = 10;

    private static final double MIN_SHARE_OF_ONE = 1.0 / 3;
    private static final double MIN_SHARE_OF_SEVERAL = 0.9;

    /** Queries that keep fewer threads busy are not what the steps wait for. */
    private static final double MIN_BUSY_THREADS = 0.5;

    private final int lateSampleCount;

    /** For each open step, the samples that had been taken when it was announced. */
    private final NavigableMap<Long, Long> startsByStep = new TreeMap<>();

    /** The latest samples, each with the queries of every running operator. */
    private final Deque<List<List<Integer>>> window = new ArrayDeque<>();

    private long sampleCount;
    private long backlogStart = Long.MAX_VALUE;
    private long decisionSampleCount;
    private int timelyStepCount;
    private long settledSampleCount = Long.MIN_VALUE;

    /** {@code share} is the part of the operators' time that stopping {@code queryIds} saves. */
    record Overload(SortedSet<Integer> queryIds, double share) {}

    /** The queries of the dataflow that could be stopped. */
    interface Candidates {
        Set<Integer> listStoppableIds();

        /** Returns true if stopping the query would restart the dataflow, which only a lasting overload is worth. */
        boolean needsRestart(int queryId);
    }

    /** A step is late once it has been sampled for {@code lateMillis}. */
    OverloadDetector(int lateMillis) {
        lateSampleCount = Math.min(lateMillis / SAMPLE_MILLIS, MAX_WINDOW_SAMPLE_COUNT);
    }

    void onStepStart(long step, boolean backlogged) {
        startsByStep.put(step, sampleCount);
        backlogStart = backlogged ? Math.min(backlogStart, sampleCount) : Long.MAX_VALUE;
    }

    /** Notes that all steps up to {@code step} have finished. */
    void onStepsFinished(long step, boolean hadRows) {
        if (countLateSamples() >= lateSampleCount || backlogStart != Long.MAX_VALUE) {
            timelyStepCount = 0;
        } else if (hadRows && ++timelyStepCount >= SETTLING_STEP_COUNT) {
            settledSampleCount = sampleCount;
        }
        startsByStep.headMap(step, true).clear();
    }

    boolean hasOpenSteps() {
        return !startsByStep.isEmpty();
    }

    /** Takes the queries of each running operator, and returns the {@code candidates} that should be isolated. */
    Optional<Overload> addSample(List<List<Integer>> operators, Candidates candidates, Set<Integer> stoppedIds) {
        sampleCount++;
        window.addLast(operators);
        long lateCount = Math.min(countLateSamples(), sampleCount - decisionSampleCount);
        while (window.size() > Math.min(lateCount, MAX_WINDOW_SAMPLE_COUNT)) {
            window.removeFirst();
        }
        boolean settled = settledSampleCount != Long.MIN_VALUE;
        if (window.size() < (settled ? lateSampleCount : MAX_WINDOW_SAMPLE_COUNT)
                || (window.size() > lateSampleCount
                        && sampleCount
                                        % (window.size() < MAX_WINDOW_SAMPLE_COUNT
                                                ? SAMPLES_PER_DECISION
                                                : SAMPLES_PER_BACKLOG_DECISION)
                                != 0)) {
            return Optional.empty();
        }
        Optional<Overload> overload = findOverload(
                        candidates.listStoppableIds(),
                        stoppedIds,
                        settled && sampleCount - settledSampleCount <= MAX_OVERLOAD_SAMPLE_COUNT)
                .filter(found -> window.size() == MAX_WINDOW_SAMPLE_COUNT
                        || found.queryIds().stream().noneMatch(candidates::needsRestart));
        decisionSampleCount = overload.isPresent() ? sampleCount : decisionSampleCount;
        return overload;
    }

    private long countLateSamples() {
        long start = Math.min(
                backlogStart,
                startsByStep.isEmpty() ? sampleCount : startsByStep.firstEntry().getValue());
        return sampleCount - start;
    }

    /** A task that has not kept up recently is replaying or too small, so only queries with nearly all of its time are the cause. */
    private Optional<Overload> findOverload(Set<Integer> stoppableIds, Set<Integer> stoppedIds, boolean keptUp) {
        Map<Set<Integer>, Integer> countsByQueries = countSamples(stoppedIds);
        double totalCount =
                countsByQueries.values().stream().mapToInt(count -> count).sum();
        List<Set<Integer>> candidates = countsByQueries.entrySet().stream()
                .filter(entry -> !entry.getKey().isEmpty()
                        && entry.getKey().size() <= StoppedQueries.MAX_COUNT_PER_STOP
                        && stoppableIds.containsAll(entry.getKey()))
                .sorted(Comparator.comparingDouble(
                        entry -> -(double) entry.getValue() / entry.getKey().size()))
                .limit(MAX_CHOSEN_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        SortedSet<Integer> chosen = new TreeSet<>();
        for (Set<Integer> candidate : candidates) {
            boolean alone = chosen.isEmpty();
            chosen.addAll(candidate);
            double savedCount = sumSamples(countsByQueries, chosen);
            int otherCount = stoppableIds.size() - chosen.size();
            // Queries end their windows one after another, so any few of them seem to be the costly ones for a while.
            boolean isSmallMinority = otherCount >= MIN_COST_RATIO * chosen.size();
            if (otherCount > 0
                    && ((isSmallMinority && chosen.size() == 1)
                            || window.size() >= (alone ? MIN_CONFIRMING_SAMPLE_COUNT : MAX_WINDOW_SAMPLE_COUNT))
                    && savedCount
                            >= totalCount
                                    * (alone && keptUp && isSmallMinority ? MIN_SHARE_OF_ONE : MIN_SHARE_OF_SEVERAL)
                    && savedCount >= MIN_BUSY_THREADS * window.size()
                    && sumSamples(countsByQueries, candidate) / candidate.size()
                            >= MIN_COST_RATIO * (totalCount - savedCount) / otherCount) {
                return chosen.size() <= MAX_CHOSEN_COUNT
                        ? Optional.of(new Overload(chosen, savedCount / totalCount))
                        : Optional.empty();
            }
        }
        return Optional.empty();
    }

    /** Counts an operator of many queries under the empty set. */
    private Map<Set<Integer>, Integer> countSamples(Set<Integer> stoppedIds) {
        Map<List<Integer>, Integer> countsByOperator = new LinkedHashMap<>();
        window.forEach(sample -> sample.forEach(ids -> countsByOperator.merge(
                ids.size() > MAX_CHOSEN_COUNT + stoppedIds.size() ? List.of() : ids, 1, Integer::sum)));
        Map<Set<Integer>, Integer> counts = new LinkedHashMap<>();
        countsByOperator.forEach((ids, count) -> {
            Set<Integer> runningIds = new TreeSet<>(ids);
            runningIds.removeAll(stoppedIds);
            counts.merge(runningIds, count, Integer::sum);
        });
        return counts;
    }

    /** Returns the samples of the operators that only queries among {@code ids} use. */
    private static double sumSamples(Map<Set<Integer>, Integer> countsByQueries, Set<Integer> ids) {
        return countsByQueries.entrySet().stream()
                .filter(entry -> !entry.getKey().isEmpty() && ids.containsAll(entry.getKey()))
                .mapToInt(Map.Entry::getValue)
                .sum();
    }
}
