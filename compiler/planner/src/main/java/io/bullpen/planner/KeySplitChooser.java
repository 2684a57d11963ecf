package io.bullpen.planner;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values of a routing column to split. A <em>load</em> is the predicted number of rows of the busiest task,
 * as a multiple of the mean. It follows from the data alone, never from a worker's utilization.
 *
 * @param sampledRowCount the number of rows from which shares are estimated
 */
public record KeySplitChooser(int taskCount, int sampledRowCount) {
    /** Splitting adds stages and a second pass over the split rows, which a smaller imbalance does not repay. */
    public static final double MIN_LOAD_TO_SPLIT = 1.4;

    private static final double MIN_LOAD_TO_STAY_SPLIT = 1.3;
    private static final double MIN_GAIN_TO_REPLACE = 1.2;
    private static final double MAX_UNSPLIT_KEY_LOAD = 0.04;
    private static final int MIN_SAMPLED_ROWS_PER_TASK = 80;
    private static final int NOISE_STANDARD_DEVIATIONS = 5;

    /** Returns the source columns by which {@code query} is routed, or none if its keys cannot be split. */
    public static List<String> listRoutingColumns(StandingQuery query) {
        Segment segment = QueryNormalizer.normalizeQuery(query).getFirst();
        Routing placement = segment.input().placement();
        boolean splittable = segment instanceof Segment.Over over
                ? SlicePlanner.canSplitKeys(over.calls())
                : placement instanceof Routing.ByHash;
        List<String> columns = query.plan().findStream().columns().stream()
                .filter(column -> placement.keys().contains(new ColumnReference(column.name(), column.type())))
                .map(Column::name)
                .toList();
        return query.strategy() == Strategy.KEY
                        && splittable
                        && !SlicePlanner.isNarrow(placement)
                        && columns.size() == placement.keys().size()
                ? columns
                : List.of();
    }

    public boolean hasEnoughSamples() {
        return sampledRowCount >= MIN_SAMPLED_ROWS_PER_TASK * taskCount;
    }

    /** Returns the share from which a value belongs to a candidate split. */
    public double getMinShare() {
        return MAX_UNSPLIT_KEY_LOAD / taskCount;
    }

    /**
     * Returns the splits of {@code table} for the given {@link #listRoutingColumns}.
     *
     * @param frequentValues lists the values of the column at an index that have at least {@link #getMinShare}
     */
    public List<KeySplit> chooseSplits(
            StreamTable table,
            Set<List<String>> routings,
            IntFunction<List<KeySplit.SplitKey>> frequentValues,
            List<KeySplit> current) {
        Map<String, KeySplit> splitsByColumn = new TreeMap<>();
        for (int index = 0; index < table.columns().size(); index++) {
            String name = table.columns().get(index).name();
            if (routings.stream().anyMatch(routing -> routing.contains(name))) {
                KeySplit currentSplit = current.stream()
                        .filter(split -> split.column().equals(name))
                        .findFirst()
                        .orElse(null);
                chooseSplit(new KeySplit(name, frequentValues.apply(index)), currentSplit)
                        .ifPresent(split -> splitsByColumn.put(name, split));
            }
        }
        // The planner splits a compound key only if it has a split for each column.
        return splitsByColumn.values().stream()
                .filter(split -> routings.stream()
                        .anyMatch(routing -> routing.contains(split.column())
                                && splitsByColumn.keySet().containsAll(routing)))
                .toList();
    }

    /** Returns {@code candidate}, which has the recent frequent values, or {@code current}, or no split. */
    public Optional<KeySplit> chooseSplit(KeySplit candidate, @Nullable KeySplit current) {
        double unsplitLoad = predictLoad(List.of(), candidate.keys());
        if (unsplitLoad < (current == null ? MIN_LOAD_TO_SPLIT : MIN_LOAD_TO_STAY_SPLIT)) {
            return Optional.empty();
        }
        if (current != null
                && !hasVanishedKey(current, candidate)
                && predictLoad(current.keys(), candidate.keys())
                        < MIN_GAIN_TO_REPLACE * predictLoad(candidate.keys(), candidate.keys())) {
            return Optional.of(current);
        }
        return Optional.of(candidate);
    }

    /** A split that was chosen while the hot key changed reserves tasks for the former one, and they would stay idle. */
    private boolean hasVanishedKey(KeySplit current, KeySplit candidate) {
        return current.keys().stream()
                .filter(key -> removeNoise(key.share(), getMinShare()) < key.share())
                .anyMatch(
                        key -> candidate.keys().stream().noneMatch(other -> Objects.equals(other.text(), key.text())));
    }

    /**
     * Assumes that infrequent keys spread evenly. A split key covers tasks in proportion to its planned share, so their
     * load grows with the ratio of its observed share to that.
     */
    private double predictLoad(List<KeySplit.SplitKey> planned, List<KeySplit.SplitKey> observed) {
        Map<@Nullable String, Double> unsplitShares = new HashMap<>();
        observed.forEach(key -> unsplitShares.put(key.text(), key.share()));
        double plannedShare =
                planned.stream().mapToDouble(KeySplit.SplitKey::share).sum();
        double unsplitShare = 1;
        double sliceLoad = 0;
        for (KeySplit.SplitKey key : planned) {
            double share = removeNoise(key.share(), Objects.requireNonNullElse(unsplitShares.remove(key.text()), 0.0));
            unsplitShare -= share;
            // A key that covers less than one task is averaged with the others there.
            double coveredTaskCount =
                    Math.clamp(Slicing.LAYER_COUNT * taskCount * key.share() / plannedShare, 1, taskCount);
            sliceLoad = Math.max(sliceLoad, plannedShare + (share - key.share()) * taskCount / coveredTaskCount);
        }
        double largestShare = unsplitShares.values().stream().reduce(getMinShare(), Math::max);
        return sliceLoad + unsplitShare + (taskCount - 1) * removeNoise(getMinShare(), largestShare);
    }

    /** Returns {@code expectedShare} if sampling alone can explain its difference from {@code observedShare}. */
    private double removeNoise(double expectedShare, double observedShare) {
        double deviation = Math.sqrt((expectedShare + observedShare) / sampledRowCount);
        return Math.abs(observedShare - expectedShare) > NOISE_STANDARD_DEVIATIONS * deviation
                ? observedShare
                : expectedShare;
    }
}
