package io.bullpen.statistics;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.datasketches.frequencies.FrequentItemsSketch;

/** The reports of all readers for one interval. A row's weight is the number of source rows that it stands for. */
final class SampleInterval {
    static final int MAX_RETAINED_ROWS = 2048;

    /** Bounds the error of a share at 0.02%, which is below a tenth of the fair share of one task in 200. */
    private static final int SKETCH_SLOT_COUNT = 1 << 14;

    /** The sketches take integer weights. */
    private static final int WEIGHT_SCALE = 64;

    private final List<FrequentItemsSketch<Optional<Object>>> sketches;

    /** A weighted reservoir: the rows with the lowest priorities, with the highest of them first. */
    private final Queue<Candidate> reservoir =
            new PriorityQueue<>(Comparator.comparingDouble(Candidate::priority).reversed());

    private int sampledCount;

    private record Candidate(SampledRow row, double priority) {}

    SampleInterval(int columnCount) {
        sketches =
                Stream.generate(SampleInterval::createSketch).limit(columnCount).toList();
    }

    static FrequentItemsSketch<Optional<Object>> createSketch() {
        return new FrequentItemsSketch<>(SKETCH_SLOT_COUNT);
    }

    void addRow(SampledRow row, double weight, RandomGenerator random) {
        sampledCount++;
        for (int index = 0; index < sketches.size(); index++) {
            sketches.get(index).update(Optional.ofNullable(row.values().get(index)), Math.round(weight * WEIGHT_SCALE));
        }
        reservoir.add(new Candidate(row, random.nextExponential() / weight));
        if (reservoir.size() > MAX_RETAINED_ROWS) {
            reservoir.remove();
        }
    }

    int getSampledCount() {
        return sampledCount;
    }

    FrequentItemsSketch<Optional<Object>> getSketch(int columnIndex) {
        return sketches.get(columnIndex);
    }

    List<SampledRow> listRows() {
        return reservoir.stream().map(Candidate::row).toList();
    }
}
