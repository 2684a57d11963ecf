package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.PlanEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.planner.skew.KeySplitChooser;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records a new plan version for a dataflow when its recent frequent keys call for other key splits. */
public record PlanAdapter(
        ClusterControl control,
        LogService log,
        SampleCollector samples,
        LatencyMonitor latency,
        PlanCostCache costCache,
        Scope term) {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlanAdapter.class);
    private static final int POLL_MILLIS = 250;
    private static final int MIN_AGE_MILLIS_PER_TASK = 250;

    /** The share of a dataflow's threads that may be busy while it has headroom. */
    private static final double MAX_LIGHT_UTILIZATION = 0.5;

    public void start() {
        term.repeatWithDelay(POLL_MILLIS, this::adaptNextDataflow);
    }

    private CompletableFuture<?> adaptNextDataflow() {
        // Under a quota the tasks are not the bottleneck, and a hold lasts until a delayed fetch of the catalog.
        if (log.isQuotaExceeded()) {
            return CompletableFuture.completedFuture(null);
        }
        Catalog catalog = control.getCatalog();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            List<KeySplit> current =
                    catalog.getPlan(dataflow.id()).getLatest().choices().keySplits();
            List<KeySplit> chosen = chooseSplits(catalog, dataflow, current);
            // A dataflow that misses the latency target may need the split urgently.
            LatencyEstimate estimate = latency.getEstimate(dataflow);
            if (!chosen.equals(current)
                    && !estimate.isRecovering()
                    && !estimate.isWarmingUp()
                    && !estimate.hasRecentCut()
                    && (current.isEmpty() || !estimate.hasCutWithin(computeMinAgeMillis(dataflow)))) {
                estimate.recordCut();
                return recordSplits(dataflow.id(), chosen).exceptionally(failure -> {
                    LOGGER.warn("Dataflow {} keeps its plan version: {}", dataflow.id(), failure.toString());
                    return catalog;
                });
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the time for which a split stays. A change pauses the steps until the slowest task has built its graph. */
    private static long computeMinAgeMillis(DataflowEntry dataflow) {
        return (long) MIN_AGE_MILLIS_PER_TASK
                * Objects.requireNonNull(dataflow.generation()).tasks().size();
    }

    private List<KeySplit> chooseSplits(Catalog catalog, DataflowEntry dataflow, List<KeySplit> current) {
        Generation generation = dataflow.generation();
        if (generation == null || !control.getStatus().isRunning(dataflow)) {
            return current;
        }
        int shardCount = generation.countShards();
        double busyThreads = control.getStatus().listTasks(dataflow).stream()
                .mapToDouble(task -> task.performance().busyThreads())
                .sum();
        StreamEntry stream = control.getStatistics().findBusiestStream(catalog, dataflow);
        return samples.findRecentRows(dataflow.id(), stream.table())
                .filter(rows -> KeySplitChooser.hasEnoughSamples(rows, shardCount))
                .flatMap(rows -> costCache
                        .findInformedCosts(catalog, dataflow)
                        .map(costs -> KeySplitChooser.chooseSplits(
                                costs,
                                rows,
                                IntStream.range(0, shardCount)
                                        .mapToObj(generation.createShardMap()::getTask)
                                        .toList(),
                                partition -> stream.getReaderShard(partition, shardCount),
                                current,
                                busyThreads <= MAX_LIGHT_UTILIZATION * shardCount)))
                .orElse(current);
    }

    private CompletableFuture<Catalog> recordSplits(int dataflowId, List<KeySplit> splits) {
        return recordVersion(control, dataflowId, choices -> choices.withKeySplits(splits));
    }

    /** Records a plan version with the choices that {@code change} derives from the latest ones, at the next cut. */
    public static CompletableFuture<Catalog> recordVersion(
            ClusterControl control, int dataflowId, UnaryOperator<PlanChoices> change) {
        ClusterControl.Update update = (catalog, cutNanos) -> {
            DataflowEntry dataflow = catalog.dataflows().get(dataflowId);
            if (dataflow == null) {
                return CompletableFuture.completedFuture(List.of());
            }
            PlanEntry plan = catalog.getPlan(dataflowId);
            PlanChoices choices = change.apply(plan.getLatest().choices());
            PlanEntry next = plan.withVersion(
                    cutNanos,
                    choices,
                    control.getStatus().findCheckpoint(dataflow).timeNanos());
            LOGGER.info(
                    "Plan version {} of dataflow {} splits {} keys",
                    next.getLatest().number(),
                    dataflowId,
                    choices.keySplits().stream()
                            .mapToInt(split -> split.keys().size())
                            .sum());
            return CompletableFuture.completedFuture(List.of(next));
        };
        return control.updateCatalog(new ClusterControl.Hold.Steps(dataflow -> dataflow.id() == dataflowId), update);
    }
}
