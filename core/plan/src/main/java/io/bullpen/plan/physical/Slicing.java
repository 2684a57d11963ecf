package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The source rows that an exchange routes by their time within the step. The slices of a key go to increasing task
 * indexes, so concatenating what the tasks produce restores its event order.
 *
 * <p>The tasks divide the interval from 0 to 1 in proportion to their weights. The keys form layers of about equal shares,
 * and those of each layer divide that interval too. Keys differ in the work per row, which the layers average out.
 *
 * <pre>
 * layer 0: |             A, 8%               |  D, 3%     | F |
 * layer 1: | G |  E, 2% |    C, 4%      |        B, 5%        |
 * tasks:   |       0       |   1   |      2       |     3     |
 * </pre>
 *
 * @param column the column in which {@code keys} are looked up, or null if every row is sliced
 * @param taskWeights all tasks have the same weight unless this has one for each
 */
public record Slicing(
        @Nullable ColumnReference column, List<KeySplit.SplitKey> keys, List<Double> taskWeights, JoinSide joinSide) {
    public static final Slicing ALL_ROWS = new Slicing(null, List.of(), List.of());

    /** Each layer adds a slice per task, and a task among few already covers several keys. See journal/hot-keys.md. */
    private static final int TASKS_PER_LAYER = 16;

    private static final int MAX_LAYER_COUNT = 4;

    public Slicing(@Nullable ColumnReference column, List<KeySplit.SplitKey> keys, List<Double> taskWeights) {
        this(column, keys, taskWeights, JoinSide.NONE);
    }

    /** The input of an ASOF join that the rows are. Both inputs have the same slices. */
    public enum JoinSide {
        NONE,
        LEFT,
        /** A sender copies its last row of each slice to the key's other slices and to its owner, which need no earlier one. */
        RIGHT
    }

    /** A part of the interval from 0 to 1. */
    public record Range(double start, double end) {
        public double getWidth() {
            return end - start;
        }

        public double measureOverlap(Range other) {
            return Math.max(0, Math.min(end, other.end) - Math.max(start, other.start));
        }
    }

    /** Returns the most slices that {@code keyCount} split keys have in a step. */
    public static int countSlices(int keyCount, int taskCount) {
        return keyCount + Math.min(keyCount, countLayers(taskCount)) * (taskCount - 1);
    }

    /** Returns the range of each key, or one range if every row is sliced. */
    public List<Range> listKeyRanges(int taskCount) {
        if (column == null) {
            return List.of(new Range(0, 1));
        }
        double[] layerShares = new double[countLayers(taskCount)];
        int[] layers = new int[keys.size()];
        double[] precedingShares = new double[keys.size()];
        for (int key = 0; key < keys.size(); key++) {
            for (int layer = 1; layer < layerShares.length; layer++) {
                layers[key] = layerShares[layer] < layerShares[layers[key]] ? layer : layers[key];
            }
            precedingShares[key] = layerShares[layers[key]];
            layerShares[layers[key]] += keys.get(key).share();
        }
        List<Range> ranges = new ArrayList<>();
        for (int key = 0; key < keys.size(); key++) {
            double start = precedingShares[key] / layerShares[layers[key]];
            double end = (precedingShares[key] + keys.get(key).share()) / layerShares[layers[key]];
            // Every other layer is reversed, so that the most frequent keys do not all begin at task 0.
            ranges.add(layers[key] % 2 == 0 ? new Range(start, end) : new Range(1 - end, 1 - start));
        }
        return ranges;
    }

    /** Returns the range of each task. */
    public List<Range> listTaskRanges(int taskCount) {
        List<Double> weights = taskWeights.size() == taskCount ? taskWeights : Collections.nCopies(taskCount, 1.0);
        double totalWeight = weights.stream().reduce(0.0, Double::sum);
        List<Range> ranges = new ArrayList<>();
        double precedingWeight = 0;
        for (double weight : weights) {
            ranges.add(new Range(precedingWeight / totalWeight, (precedingWeight + weight) / totalWeight));
            precedingWeight += weight;
        }
        return ranges;
    }

    private static int countLayers(int taskCount) {
        return Math.clamp(taskCount / TASKS_PER_LAYER, 1, MAX_LAYER_COUNT);
    }
}
