package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.statistics.SampleAnalyzer;
import io.bullpen.statistics.SampledRow;
import io.bullpen.statistics.StreamSample;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Samples the topic of a stream, which needs no running dataflow, and stores the sample for the planner. */
public record StreamSampler(StatisticsStore store, LogService log, InstantSource clock, Executor executor) {
    /** Adjacent records span too little time to show the rate, so each partition is read at several offsets. */
    private static final int BLOCK_COUNT = 4;

    /** The blocks are spread over this many of the topic's newest records. */
    private static final long SPANNED_RECORD_COUNT = 4_000_000;

    private static final int MAX_SAMPLE_AGE_MILLIS = 60_000;

    /** Samples the streams of {@code plan} that have no recent sample. Planning can do without one, so a failure of the log is ignored. */
    public CompletableFuture<?> ensureSamples(Catalog catalog, LogicalPlan plan) {
        return CompletableFuture.allOf(DataflowInput.listInputs(plan).stream()
                .map(input -> ensureSample(catalog, input.table()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> ensureSample(Catalog catalog, String table) {
        StreamEntry stream = catalog.getStream(table);
        // Readers replace a small sample as soon as rows arrive.
        boolean hasReaders = !catalog.listDataflows(table).isEmpty();
        if (store.findSample(stream, clock.millis() - MAX_SAMPLE_AGE_MILLIS)
                .filter(sample -> hasReaders || sample.rows().size() >= SampleAnalyzer.MIN_ROW_COUNT)
                .isPresent()) {
            return CompletableFuture.completedFuture(null);
        }
        return log.listOffsets(stream.table().topic())
                .thenCompose(offsets -> countRecords(offsets) < SampleAnalyzer.MIN_ROW_COUNT
                        ? CompletableFuture.completedFuture(storeSample(stream, List.of()))
                        : readSample(stream, offsets))
                .exceptionallyCompose(failure -> Scope.unwrapFailure(failure) instanceof LogException
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }

    public CompletableFuture<StreamSample> refreshSample(StreamEntry stream) {
        return log.listOffsets(stream.table().topic()).thenCompose(offsets -> readSample(stream, offsets));
    }

    private CompletableFuture<StreamSample> readSample(StreamEntry stream, List<OffsetRange> offsets) {
        List<SampledRow> rows = new ArrayList<>();
        Vector[] columns = TopicScanner.createColumns(stream);
        TopicScanner.Visitor visitor = (partition, record, kind, _) -> {
            if (kind == RecordClassifier.Kind.ROW) {
                rows.add(SampledRow.copyRow(columns, Position.toSequence(partition, record.getOffset())));
            }
        };
        CompletableFuture<?> scan = CompletableFuture.completedFuture(null);
        for (int block = 0; block < BLOCK_COUNT; block++) {
            List<OffsetRange> ranges = selectRanges(offsets, block);
            scan = scan.thenComposeAsync(
                    _ -> TopicScanner.scanRanges(log, executor, stream, ranges, columns, visitor), executor);
        }
        return scan.thenApply(_ -> storeSample(stream, rows));
    }

    private StreamSample storeSample(StreamEntry stream, List<SampledRow> rows) {
        Map<Integer, Double> distinctCounts = store.findSample(stream, clock.millis() - MAX_SAMPLE_AGE_MILLIS)
                .map(StreamSample::distinctCounts)
                .orElse(Map.of());
        StreamSample sample = new StreamSample(stream.table(), List.copyOf(rows), distinctCounts);
        store.putSample(stream, sample, clock.millis());
        return sample;
    }

    /** Returns one of {@link #BLOCK_COUNT} disjoint ranges per partition, with a length in proportion to the partition's. */
    private static List<OffsetRange> selectRanges(List<OffsetRange> offsets, int block) {
        double recordCount = (double) Math.max(1, countRecords(offsets));
        return offsets.stream()
                .map(range -> {
                    double blockShare = (double) (range.end() - range.start()) / recordCount / BLOCK_COUNT;
                    long end = range.end()
                            - block * (long) Math.ceil(blockShare * Math.min(recordCount, SPANNED_RECORD_COUNT));
                    long start =
                            end - (long) Math.ceil(blockShare * Math.min(recordCount, StreamSample.TARGET_ROW_COUNT));
                    return new OffsetRange(Math.max(range.start(), start), Math.max(range.start(), end));
                })
                .toList();
    }

    private static long countRecords(List<OffsetRange> offsets) {
        return offsets.stream().mapToLong(range -> range.end() - range.start()).sum();
    }
}
