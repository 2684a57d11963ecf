package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.generator.MemoryFeed;
import io.bullpen.generator.options.Destination;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.StrategyReviser;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.skew.KeySplitChooser;
import io.bullpen.planner.skew.PlanCosts;
import io.bullpen.statistics.RowSampler;
import io.bullpen.statistics.SampleAnalyzer;
import io.bullpen.statistics.SampleWindow;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the coordinator would know of a feed: the samples of its readers, and the statistics that follow from them. */
record FeedSample(int taskCount, SampleWindow window, StreamStatistics statistics) {
    private static final int INTERVAL_COUNT = 8;
    private static final int MIN_INTERVAL_ROWS = 4096;
    private static final int INTERVAL_ROWS_PER_TASK = 200;

    /** Samples the first rows of {@code feed}, which has {@code eventsPerSecond}. */
    static FeedSample sampleFeed(
            StreamTable stream,
            Map<String, ReferenceRows> referenceRows,
            MemoryFeed feed,
            int taskCount,
            double eventsPerSecond) {
        SampleWindow window = new SampleWindow(stream);
        RowSampler sampler = new RowSampler(stream, /* taskIndex= */ 0, taskCount, /* readerCount= */ 1);
        DecodedRows rows = new DecodedRows(stream);
        for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
            int remainingCount = Math.max(MIN_INTERVAL_ROWS, INTERVAL_ROWS_PER_TASK * taskCount);
            while (remainingCount > 0) {
                decodeMillisecond(feed, rows);
                remainingCount -= sampleRows(rows, stream.columns().size(), sampler);
            }
            sampler.takeReport().ifPresent(window::addReport);
            window.closeInterval();
        }
        int plannedTaskCount = Math.max(StreamStatistics.MIN_TASK_COUNT, taskCount);
        StreamStatistics analyzed = SampleAnalyzer.analyzeSample(
                window.createSample(),
                plannedTaskCount,
                partition -> GraphTasks.getReaderTask(partition, plannedTaskCount),
                table -> Objects.requireNonNull(referenceRows.get(table.name())).getVersion(Long.MAX_VALUE));
        // The sample spans too little time to show the rate.
        return new FeedSample(
                taskCount,
                window,
                new StreamStatistics(plannedTaskCount, eventsPerSecond, analyzed.sampledRowCount(), analyzed.sample()));
    }

    /** Returns the choices on which the coordinator would settle for {@code queries}. */
    PlanChoices reviseChoices(List<StandingQuery> queries, Set<Integer> revisableIds, int workerCount) {
        PlanChoices choices = PlanChoices.NONE;
        Optional<PlanChoices> revised = Optional.of(choices);
        while (revised.isPresent()) {
            choices = revised.get();
            revised = StrategyReviser.reviseStrategies(
                    new PlanningContext(window.getTable(), queries, choices, statistics), revisableIds);
        }
        PlanCosts costs = PlanCosts.estimateCosts(new PlanningContext(window.getTable(), queries, choices, statistics));
        return choices.withKeySplits(KeySplitChooser.chooseSplits(
                costs,
                window,
                IntStream.range(0, taskCount)
                        .mapToObj(shard -> shard % workerCount)
                        .toList(),
                partition -> GraphTasks.getReaderTask(partition, taskCount),
                List.of(),
                /* hasHeadroom= */ false));
    }

    static ByteWriter[] createPartitions() {
        return Stream.generate(ByteWriter::new)
                .limit(Destination.DEFAULT.partitionCount())
                .toArray(ByteWriter[]::new);
    }

    private static void decodeMillisecond(MemoryFeed feed, DecodedRows rows) {
        ByteWriter[] partitions = createPartitions();
        feed.writeMillisecond(partitions);
        for (int partition = 0; partition < partitions.length; partition++) {
            rows.decodeRecords(partition, partitions[partition].toSlice());
        }
    }

    /** Passes all of {@code rows} to {@code sampler}, and returns their number. */
    private static int sampleRows(DecodedRows rows, int columnCount, RowSampler sampler) {
        int totalCount = 0;
        for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
            Vector[] columns =
                    IntStream.range(0, columnCount).mapToObj(rows::getColumn).toArray(Vector[]::new);
            for (int row = 0; row < rowCount; row++) {
                if (sampler.countRow()) {
                    sampler.sampleRow(columns, row, rows.getColumn(columnCount).getWords()[row]);
                }
            }
            totalCount += rowCount;
        }
        return totalCount;
    }
}
