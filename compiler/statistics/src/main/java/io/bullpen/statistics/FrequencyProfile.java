package io.bullpen.statistics;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Predicts distinct counts from how many values of a sample occur once, twice, and so on. */
final class FrequencyProfile {
    private static final double MIN_SCALE = 1e-6;
    private static final int MIN_FREQUENT_COUNT = 16;

    private final SortedMap<Integer, Integer> valueCountsByFrequency = new TreeMap<>();
    private final int sampleSize;
    private final int seenCount;

    /** Takes ownership of {@code hashes}, which has the hash of each sampled value. */
    FrequencyProfile(long[] hashes) {
        Arrays.sort(hashes);
        int runStart = 0;
        for (int index = 1; index <= hashes.length; index++) {
            if (index == hashes.length || hashes[index] != hashes[runStart]) {
                valueCountsByFrequency.merge(index - runStart, 1, Integer::sum);
                runStart = index;
            }
        }
        sampleSize = hashes.length;
        seenCount = valueCountsByFrequency.values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    /** Returns the expected number of distinct values among {@code rowCount} rows. */
    double estimateDistinctCount(double rowCount) {
        return rowCount < sampleSize ? interpolateCount(rowCount) : extrapolateCount(rowCount);
    }

    /** Returns the Chao1 lower estimate of all distinct values, or null if no sampled value repeats. */
    @Nullable
    Double estimateTotalCount() {
        return seenCount == sampleSize
                ? null
                : seenCount + countValues(1) * (countValues(1) - 1) / (2 * (countValues(2) + 1));
    }

    /** Returns the probability that two rows have the same value, counting only the frequent values. */
    double estimateMatchProbability() {
        return valueCountsByFrequency.tailMap(MIN_FREQUENT_COUNT).entrySet().stream()
                .mapToDouble(entry -> entry.getValue() * Math.pow((double) entry.getKey() / sampleSize, 2))
                .sum();
    }

    private double interpolateCount(double rowCount) {
        double logMissProbability = Math.log1p(-rowCount / sampleSize);
        return valueCountsByFrequency.entrySet().stream()
                .mapToDouble(entry -> -entry.getValue() * Math.expm1(entry.getKey() * logMissProbability))
                .sum();
    }

    /**
     * Fits a gamma distribution of value frequencies to the values seen once, twice and three times. New values then run
     * out exponentially if all are equally frequent, and keep appearing by a power law if there is a long tail.
     */
    private double extrapolateCount(double rowCount) {
        double secondRatio = 2 * (countValues(2) + 1) / (countValues(1) + 1);
        double thirdRatio = 3 * countValues(3) / (countValues(2) + 1);
        double scale = Math.clamp(thirdRatio - secondRatio, MIN_SCALE, 1);
        double shape = secondRatio / scale - 1;
        double logGrowth = Math.log1p(scale * (rowCount / sampleSize - 1));
        return seenCount + countValues(1) / scale * (shape == 0 ? logGrowth : -Math.expm1(-shape * logGrowth) / shape);
    }

    private double countValues(int frequency) {
        return valueCountsByFrequency.getOrDefault(frequency, 0);
    }
}
