package io.bullpen.statistics;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/** Predicts distinct counts from how many values of a sample occur once, twice, and so on. */
final class FrequencyProfile {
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

    /** Returns the expected number of distinct values among {@code rowCount} rows, which may be infinite. */
    double estimateDistinctCount(double rowCount) {
        return rowCount < sampleSize ? interpolateCount(rowCount) : extrapolateCount(rowCount);
    }

    private double interpolateCount(double rowCount) {
        double logMissProbability = Math.log1p(-rowCount / sampleSize);
        return valueCountsByFrequency.entrySet().stream()
                .mapToDouble(entry -> -entry.getValue() * Math.expm1(entry.getKey() * logMissProbability))
                .sum();
    }

    /** New values appear at the rate of the singletons, and run out at the Chao1 estimate, which is low for a long tail. */
    private double extrapolateCount(double rowCount) {
        double singletonCount = valueCountsByFrequency.getOrDefault(1, 0);
        double unseenCount =
                singletonCount * (singletonCount - 1) / (2 * (valueCountsByFrequency.getOrDefault(2, 0) + 1));
        return unseenCount <= 0
                ? seenCount
                : seenCount - unseenCount * Math.expm1((1 - rowCount / sampleSize) * singletonCount / unseenCount);
    }
}
