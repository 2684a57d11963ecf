package io.bullpen.planner.skew;

import io.bullpen.plan.physical.KeySplit;
import io.bullpen.planner.cost.RecentRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Decides which keys to split, and how much of them each shard computes. It minimizes the predicted CPU time of the busiest
 * thread, its <em>load</em>, which follows from the plan and the data alone, never from a worker's utilization. The threads of a task
 * share the work of its shards, and divide a frequent key by query. So slices pay only for a key that overloads a whole task, or whose
 * largest operator overloads a thread. Slices can go to any shard, so they also compensate for heavy source partitions and for the
 * keys that stay unsplit.
 */
public final class KeySplitChooser {
    /** Splitting adds stages, which a smaller gain does not repay. */
    private static final double MIN_GAIN_TO_SPLIT = 1.1;

    /** Applies while the threads have time to spare. A split also pauses the steps once, and keeps shards from resuming after a failure. */
    private static final double MIN_GAIN_WITH_HEADROOM = 1.3;

    private static final double MIN_GAIN_TO_REPLACE = 1.15;
    /** The gain for which it splits more keys, or the keys of one more exchange. */
    private static final double MIN_GAIN_TO_WIDEN = 1.01;
    /** The most sliced rows of a task, relative to the mean. It bounds the harm of a wrong cost estimate. */
    private static final double MAX_TASK_WEIGHT = 4.0 / 3;

    private static final int WEIGHT_RESOLUTION = 100;
    private static final int BISECTION_COUNT = 30;
    private static final int SEARCH_ROUND_COUNT = 2;
    private static final int MIN_SAMPLED_ROWS_PER_TASK = 80;

    private final List<SplittableLoad> parts;
    private final List<Integer> tasksByShard;
    private final double evenNanos;

    private KeySplitChooser(List<SplittableLoad> parts, List<Integer> tasksByShard, double evenNanos) {
        this.parts = parts;
        this.tasksByShard = tasksByShard;
        this.evenNanos = evenNanos;
    }

    /** Returns true if {@code rows} suffice for {@link #chooseSplits}. */
    public static boolean hasEnoughSamples(RecentRows rows, int taskCount) {
        return rows.countRecentRows() >= MIN_SAMPLED_ROWS_PER_TASK * taskCount;
    }

    /**
     * Returns {@code current}, or the splits that should replace it. {@code readerOfPartition} gives a shard. With {@code hasHeadroom},
     * only a large gain justifies the first split.
     */
    public static List<KeySplit> chooseSplits(
            PlanCosts costs,
            RecentRows rows,
            List<Integer> tasksByShard,
            IntUnaryOperator readerOfPartition,
            List<KeySplit> current,
            boolean hasHeadroom) {

        int taskCount = tasksByShard.size();
        List<SplittableLoad> parts = new ArrayList<>();
        parts.add(new ReaderLoad(costs, rows, taskCount, readerOfPartition, current));
        costs.routings()
                .forEach(routing -> parts.add(new RoutingLoad(routing, costs.table(), rows, taskCount, current)));
        return new KeySplitChooser(parts, tasksByShard, costs.evenNanos())
                .reviseSplits(current, hasHeadroom ? MIN_GAIN_WITH_HEADROOM : MIN_GAIN_TO_SPLIT);
    }

    /** Below, a list of optional splits has one element for each of {@code parts}. */
    private List<KeySplit> reviseSplits(List<KeySplit> current, double minGain) {
        List<Optional<KeySplit>> best = searchSplits();
        double bestLoad = predictLoad(best);
        double unsplitLoad = predictLoad(Collections.nCopies(parts.size(), Optional.empty()));
        if (unsplitLoad <= (current.isEmpty() ? minGain : 1) * bestLoad) {
            return List.of();
        }
        boolean keepsCurrent = !current.isEmpty()
                && parts.stream().noneMatch(SplittableLoad::hasVanishedKey)
                && predictLoad(parts.stream()
                                .map(SplittableLoad::findCurrentSplit)
                                .toList())
                        < MIN_GAIN_TO_REPLACE * bestLoad;
        return keepsCurrent ? current : best.stream().flatMap(Optional::stream).toList();
    }

    /** Optimizes one part at a time. It starts with all keys split, because removing one of two equal peaks gains nothing. */
    private List<Optional<KeySplit>> searchSplits() {
        List<List<Optional<KeySplit>>> candidates =
                parts.stream().map(SplittableLoad::listCandidates).toList();
        List<Optional<KeySplit>> splits =
                new ArrayList<>(candidates.stream().map(List::getLast).toList());
        for (int turn = 0; turn < SEARCH_ROUND_COUNT * parts.size(); turn++) {
            int index = turn % parts.size();
            List<Double> loads = new ArrayList<>();
            for (Optional<KeySplit> candidate : candidates.get(index)) {
                splits.set(index, candidate);
                loads.add(predictBalancedLoad(splits));
            }
            double acceptedLoad = MIN_GAIN_TO_WIDEN * Collections.min(loads);
            splits.set(index, candidates.get(index).get((int)
                    loads.stream().takeWhile(load -> load > acceptedLoad).count()));
        }
        double[] sliceLoads = distributeSlices(shareLoads(listOwnerLoads(splits, /* ignoresNoise= */ false)), splits);
        double meanLoad = Arrays.stream(sliceLoads).average().orElseThrow();
        List<Double> weights = Arrays.stream(sliceLoads)
                .mapToObj(load -> Math.rint(WEIGHT_RESOLUTION * load / meanLoad) / WEIGHT_RESOLUTION)
                .toList();
        return splits.stream()
                .map(split -> split.map(chosen -> chosen.withTaskWeights(weights)))
                .toList();
    }

    /** Returns the load with the best task weights. */
    private double predictBalancedLoad(List<Optional<KeySplit>> splits) {
        List<double[]> loadsByPart = listOwnerLoads(splits, /* ignoresNoise= */ false);
        double[] sliceLoads = distributeSlices(shareLoads(loadsByPart), splits);
        double totalLoad = Arrays.stream(sliceLoads).sum();
        for (int index = 0; totalLoad > 0 && index < parts.size(); index++) {
            double fraction =
                    splits.get(index).map(parts.get(index)::sumSliceLoads).orElse(0.0) / totalLoad;
            double[] loads = loadsByPart.get(index);
            Arrays.setAll(loads, shard -> loads[shard] + fraction * sliceLoads[shard]);
        }
        return findHighestLoad(loadsByPart, splits);
    }

    /** Returns the load with the task weights that {@code splits} have. */
    private double predictLoad(List<Optional<KeySplit>> splits) {
        List<double[]> loadsByPart = listOwnerLoads(splits, /* ignoresNoise= */ true);
        for (int index = 0; index < parts.size(); index++) {
            SplittableLoad part = parts.get(index);
            double[] loads = loadsByPart.get(index);
            splits.get(index).ifPresent(split -> part.addSliceLoads(split, loads));
        }
        return findHighestLoad(loadsByPart, splits);
    }

    /** Returns the loads of each part, by shard. */
    private List<double[]> listOwnerLoads(List<Optional<KeySplit>> splits, boolean ignoresNoise) {
        List<double[]> loadsByPart = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            loadsByPart.add(new double[tasksByShard.size()]);
            parts.get(index).addOwnerLoads(splits.get(index), ignoresNoise, loadsByPart.getLast());
        }
        return loadsByPart;
    }

    private double findHighestLoad(List<double[]> loadsByPart, List<Optional<KeySplit>> splits) {
        double highestLoad = Arrays.stream(shareLoads(loadsByPart)).max().orElseThrow();
        for (int index = 0; index < parts.size(); index++) {
            double serialFraction =
                    splits.get(index).isPresent() ? 1 : parts.get(index).getSerialFraction();
            highestLoad = Math.max(
                    highestLoad,
                    serialFraction * Arrays.stream(loadsByPart.get(index)).max().orElseThrow());
        }
        return highestLoad;
    }

    /** Returns, for each shard, the mean load of the shards of its task. */
    private double[] shareLoads(List<double[]> loadsByPart) {
        int shardCount = tasksByShard.size();
        double[] taskLoads = new double[Collections.max(tasksByShard) + 1];
        int[] shardCounts = new int[taskLoads.length];
        for (int shard = 0; shard < shardCount; shard++) {
            shardCounts[tasksByShard.get(shard)]++;
            for (double[] loads : loadsByPart) {
                taskLoads[tasksByShard.get(shard)] += loads[shard];
            }
        }
        return tasksByShard.stream()
                .mapToDouble(task -> evenNanos / shardCount + taskLoads[task] / shardCounts[task])
                .toArray();
    }

    /** Returns the load from slices for each task, which raises the lowest {@code ownerLoads} to a common value. */
    private double[] distributeSlices(double[] ownerLoads, List<Optional<KeySplit>> splits) {
        double totalLoad = IntStream.range(0, parts.size())
                .mapToDouble(index ->
                        splits.get(index).map(parts.get(index)::sumSliceLoads).orElse(0.0))
                .sum();
        double maxTaskLoad = MAX_TASK_WEIGHT * totalLoad / ownerLoads.length;
        DoubleFunction<DoubleStream> sliceLoadsAt =
                target -> Arrays.stream(ownerLoads).map(load -> Math.clamp(target - load, 0, maxTaskLoad));
        double low = 0;
        double high = Arrays.stream(ownerLoads).max().orElseThrow() + maxTaskLoad;
        for (int i = 0; i < BISECTION_COUNT; i++) {
            double middle = (low + high) / 2;
            if (sliceLoadsAt.apply(middle).sum() < totalLoad) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return sliceLoadsAt.apply(high).toArray();
    }
}
