package io.bullpen.planner.skew;

import io.bullpen.data.Column;
import io.bullpen.data.Hashing;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.RecentRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Predicts the nanoseconds per event that the operators of one routing cost each task, with and without a split. */
final class RoutingLoad implements SplittableLoad {
    /** A split queues all rows of its exchange and repeats their filters. */
    private static final double SPLIT_COST_FACTOR = 1.1;
    /** That factor covers filters and joins up to this share of the costs. journal/work-items.md has the measurements. */
    private static final double COVERED_FILTER_SHARE = 0.25;

    /** The part of a task's fair share from which a key is considered. */
    private static final double MIN_KEY_LOAD = 0.04;

    /** The rows of a frequent key come in long runs, which cost this much of the mean. journal/work-items.md has the measurement. */
    private static final double FREQUENT_ROW_FACTOR = 0.6;

    private static final int NOISE_STANDARD_DEVIATIONS = 5;

    private final PlanCosts.RoutingCosts costs;
    private final int taskCount;
    private final int sampledRowCount;
    private final double minShare;
    private final List<OwnedKey> frequentKeys = new ArrayList<>();
    /** The split of every frequent key, or null if none can be split. */
    private final @Nullable KeySplit widestSplit;

    private final @Nullable KeySplit currentSplit;
    private final Map<@Nullable String, Double> sharesByValue = new HashMap<>();

    /** A value of all routing columns, of which the column to split has {@code splitValue}. */
    private record OwnedKey(@Nullable String splitValue, double share, int ownerTask) {}

    RoutingLoad(
            PlanCosts.RoutingCosts costs, StreamTable table, RecentRows rows, int taskCount, List<KeySplit> current) {
        this.costs = costs;
        this.taskCount = taskCount;
        sampledRowCount = rows.countRecentRows();
        minShare = MIN_KEY_LOAD / taskCount;
        List<String> names = PlanCosts.listColumnNames(costs.routing());
        List<Integer> columnIndexes = names.stream()
                .map(table.columns().stream().map(Column::name).toList()::indexOf)
                .toList();
        Map<List<@Nullable String>, Double> sharesByKey = rows.findFrequentKeys(columnIndexes, minShare);
        if (costs.slicedNanos() == 0) {
            sharesByKey.forEach((key, share) -> frequentKeys.add(new OwnedKey(null, share, findOwner(key))));
            widestSplit = null;
            currentSplit = null;
            return;
        }
        currentSplit = current.stream()
                .filter(split -> split.findSlicing(costs.routing()).isPresent())
                .findFirst()
                .orElse(null);
        List<List<KeySplit.SplitKey>> valuesByColumn = columnIndexes.stream()
                .map(index -> rows.listFrequentValues(index, minShare))
                .toList();
        int column = currentSplit == null ? findLeastSkewed(valuesByColumn) : names.indexOf(currentSplit.column());
        Set<@Nullable String> splitValues = new HashSet<>();
        sharesByKey.forEach((key, share) -> {
            frequentKeys.add(new OwnedKey(key.get(column), share, findOwner(key)));
            splitValues.add(key.get(column));
        });
        valuesByColumn.get(column).forEach(value -> sharesByValue.put(value.text(), value.share()));
        widestSplit = new KeySplit(
                names.get(column),
                valuesByColumn.get(column).stream()
                        .filter(value -> splitValues.contains(value.text()))
                        .toList(),
                names.stream().filter(name -> !name.equals(names.get(column))).toList(),
                List.of());
    }

    @Override
    public Optional<KeySplit> findCurrentSplit() {
        return Optional.ofNullable(currentSplit);
    }

    /** Returns no split, and then those of the 1, 2, 4 and so on most frequent values. */
    @Override
    public List<Optional<KeySplit>> listCandidates() {
        List<Optional<KeySplit>> candidates = new ArrayList<>(List.of(Optional.empty()));
        for (int count = 1;
                widestSplit != null && count < 2 * widestSplit.keys().size();
                count *= 2) {
            List<KeySplit.SplitKey> keys =
                    widestSplit.keys().stream().limit(count).toList();
            candidates.add(
                    Optional.of(new KeySplit(widestSplit.column(), keys, widestSplit.otherColumns(), List.of())));
        }
        return candidates;
    }

    @Override
    public double getSerialFraction() {
        return costs.unsplitNanos() == 0 ? 1 : FREQUENT_ROW_FACTOR * costs.serialNanos() / costs.unsplitNanos();
    }

    @Override
    public boolean hasVanishedKey() {
        return currentSplit != null
                && currentSplit.keys().stream()
                        .anyMatch(key -> !sharesByValue.containsKey(key.text())
                                && removeNoise(key.share(), minShare) < key.share());
    }

    @Override
    public void addOwnerLoads(Optional<KeySplit> split, boolean ignoresNoise, double[] loads) {
        List<KeySplit.SplitKey> splitKeys = split.map(KeySplit::keys).orElse(List.of());
        Set<@Nullable String> splitValues = new HashSet<>();
        double evenShare = 1;
        for (KeySplit.SplitKey key : splitKeys) {
            splitValues.add(key.text());
            evenShare -= observeShare(key);
        }
        double unsplitNanos = split.isEmpty() ? costs.unsplitNanos() : estimateSlicedNanos() + costs.ownerNanos();
        for (OwnedKey key : frequentKeys) {
            if (splitValues.contains(key.splitValue())) {
                loads[key.ownerTask()] += key.share() * costs.ownerNanos();
            } else if (!ignoresNoise || removeNoise(minShare, key.share()) > minShare) {
                loads[key.ownerTask()] += key.share() * unsplitNanos;
                evenShare -= key.share();
            }
        }
        double evenNanos = Math.max(0, evenShare) * unsplitNanos
                + Slicing.countSlices(splitKeys.size(), taskCount) * costs.boundaryNanos();
        Arrays.setAll(loads, task -> loads[task] + evenNanos / taskCount);
    }

    @Override
    public double sumSliceLoads(KeySplit split) {
        return split.keys().stream().mapToDouble(this::estimateSliceLoad).sum();
    }

    /** A key covers tasks by its planned share, whatever share it has now. */
    @Override
    public void addSliceLoads(KeySplit split, double[] loads) {
        Slicing slicing = split.findSlicing(costs.routing()).orElseThrow();
        List<Slicing.Range> keyRanges = slicing.listKeyRanges(taskCount);
        List<Slicing.Range> taskRanges = slicing.listTaskRanges(taskCount);
        for (int key = 0; key < keyRanges.size(); key++) {
            Slicing.Range range = keyRanges.get(key);
            double density = estimateSliceLoad(split.keys().get(key)) / range.getWidth();
            Arrays.setAll(loads, task -> loads[task] + density * range.measureOverlap(taskRanges.get(task)));
        }
    }

    private double estimateSliceLoad(KeySplit.SplitKey key) {
        return observeShare(key) * estimateSlicedNanos();
    }

    /** Frames wait two stages for their boundaries, so they cannot share the filters and joins of the panes. */
    private double estimateSlicedNanos() {
        double repeatedNanos =
                costs.boundaryNanos() > 0 ? costs.filterNanos() - COVERED_FILTER_SHARE * costs.slicedNanos() : 0;
        return SPLIT_COST_FACTOR * costs.slicedNanos() + Math.max(0, repeatedNanos);
    }

    private double observeShare(KeySplit.SplitKey planned) {
        return removeNoise(planned.share(), sharesByValue.getOrDefault(planned.text(), 0.0));
    }

    /** Returns {@code expectedShare} if sampling alone can explain its difference from {@code observedShare}. */
    private double removeNoise(double expectedShare, double observedShare) {
        double deviation = Math.sqrt((expectedShare + observedShare) / sampledRowCount);
        return Math.abs(observedShare - expectedShare) > NOISE_STANDARD_DEVIATIONS * deviation
                ? observedShare
                : expectedShare;
    }

    /** Splitting any one column divides a compound key, so it takes the column whose values cover the fewest other rows. */
    private static int findLeastSkewed(List<List<KeySplit.SplitKey>> valuesByColumn) {
        return valuesByColumn.indexOf(Collections.min(
                valuesByColumn,
                Comparator.comparingDouble(
                        values -> values.isEmpty() ? 0 : values.getFirst().share())));
    }

    private int findOwner(List<@Nullable String> key) {
        Vector[] values = new Vector[key.size()];
        Arrays.setAll(values, index -> {
            SqlType type = costs.routing().keys().get(index).type();
            return Vector.of(type, Collections.singletonList(new Literal(key.get(index), type).toValue()));
        });
        int keyGroup = switch (costs.routing()) {
            case Routing.ByHash byHash -> {
                long[] hashes = new long[1];
                Hashing.hashRows(values, 1, hashes);
                yield byHash.toKeyGroup(hashes[0]);
            }
            case Routing.BySourcePartition source -> source.toKeyGroup(values[0], 0);
            case Routing.ToSingle single -> single.keyGroup();
        };
        return KeyGroups.getOwner(keyGroup, taskCount);
    }
}
