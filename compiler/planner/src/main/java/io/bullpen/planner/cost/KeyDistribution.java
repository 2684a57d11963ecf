package io.bullpen.planner.cost;

import java.util.function.DoubleUnaryOperator;

/**
 * How rows are distributed over the values of a key.
 *
 * @param keyCount gives the expected number of distinct keys among a number of rows
 * @param readerKeyCount likewise for distinct pairs of a key and the task that reads the row. It approaches {@code keyCount} as the key correlates with the source partition.
 * @param busiestOwnerShare the fraction of the rows that routing by hash sends to the busiest task
 * @param busiestReaderShare the fraction of the rows that the busiest task reads
 * @param matchProbability the probability that two rows have the same frequent key. Rare keys are left out, because their rows may come in bursts.
 */
public record KeyDistribution(
        DoubleUnaryOperator keyCount,
        DoubleUnaryOperator readerKeyCount,
        double busiestOwnerShare,
        double busiestReaderShare,
        double matchProbability) {
    /** Returns the distribution of {@code valueCount} equally frequent values, each of which every task reads. */
    static KeyDistribution createUniform(int valueCount, int taskCount) {
        return new KeyDistribution(
                countUniformValues(valueCount),
                countUniformValues((double) valueCount * taskCount),
                1.0 / Math.min(valueCount, taskCount),
                1.0 / taskCount,
                valueCount == 1 ? 1 : 0);
    }

    /** Returns the probability that two rows have the same key. Few rows have that times half their count squared fewer keys. */
    double estimateCollisionProbability() {
        double rowCount = 0.01;
        return Math.clamp(2 * (rowCount - keyCount.applyAsDouble(rowCount)) / (rowCount * rowCount), 0, 1);
    }

    private static DoubleUnaryOperator countUniformValues(double valueCount) {
        return rowCount -> -valueCount * Math.expm1(-rowCount / valueCount);
    }
}
