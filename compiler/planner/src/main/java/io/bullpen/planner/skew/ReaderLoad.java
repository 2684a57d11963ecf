package io.bullpen.planner.skew;

import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.RecentRows;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** The operators that run in the task that reads a row, unless {@link KeySplit#SOURCE} moves them. */
final class ReaderLoad implements SplittableLoad {
    private final PlanCosts costs;
    private final double[] readerShares;
    private final Optional<KeySplit> currentSplit;

    ReaderLoad(
            PlanCosts costs,
            RecentRows rows,
            int taskCount,
            IntUnaryOperator readerOfPartition,
            List<KeySplit> current) {
        this.costs = costs;
        readerShares = new double[taskCount];
        rows.findPartitionShares()
                .forEach((partition, share) -> readerShares[readerOfPartition.applyAsInt(partition)] += share);
        currentSplit = current.stream().filter(KeySplit::splitsSource).findFirst();
    }

    @Override
    public List<Optional<KeySplit>> listCandidates() {
        // The split costs an exchange, so it must relieve the readers of more than that.
        return costs.table().partitioning() == null
                        && costs.readerNanos() - costs.splitReaderNanos() > CostModel.EXCHANGE_NANOS
                ? List.of(Optional.empty(), Optional.of(KeySplit.SOURCE))
                : List.of(Optional.empty());
    }

    @Override
    public Optional<KeySplit> findCurrentSplit() {
        return currentSplit;
    }

    @Override
    public double getSerialFraction() {
        return 1;
    }

    @Override
    public boolean hasVanishedKey() {
        return false;
    }

    @Override
    public void addOwnerLoads(Optional<KeySplit> split, boolean ignoresNoise, double[] loads) {
        double rowNanos = split.isEmpty() ? costs.readerNanos() : costs.splitReaderNanos();
        Arrays.setAll(loads, task -> loads[task] + readerShares[task] * rowNanos);
    }

    @Override
    public double sumSliceLoads(KeySplit split) {
        return costs.readerNanos() + CostModel.EXCHANGE_NANOS - costs.splitReaderNanos();
    }

    @Override
    public void addSliceLoads(KeySplit split, double[] loads) {
        List<Slicing.Range> ranges = new Slicing(null, List.of(), split.taskWeights()).listTaskRanges(loads.length);
        Arrays.setAll(loads, task -> loads[task] + ranges.get(task).getWidth() * sumSliceLoads(split));
    }
}
