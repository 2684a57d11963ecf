package io.bullpen.reference.source;

import io.bullpen.environment.log.LogException;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.store.TopicCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a stream once, and returns its final rows in batches that are consecutive intervals of event time. */
public final class OrderedScan {
    private static final int BATCH_ROW_COUNT = 8192;
    private static final int PREFETCH_ROW_COUNT = 2048;
    private static final int FETCH_WAIT_MILLIS = 100;
    private static final int MAX_EMPTY_FETCH_COUNT = 1200;

    private final SourceSnapshot source;
    private final TopicCursor cursor;
    private final UnaryOperator<List<EventRow>> selector;
    private final Parallelism parallelism;
    private final List<Partition> partitions = new ArrayList<>();
    private final Deque<Batch> batches = new ArrayDeque<>();
    private boolean finished;
    private int emptyFetchCount;

    /**
     * All remaining rows below {@code watermarkNanos}, in event order.
     *
     * @param excludedRecords the late and rejected records that were read since the previous batch
     */
    public record Batch(List<EventRow> rows, long watermarkNanos, List<RecordOutcome.Excluded> excludedRecords) {}

    private record Partition(
            PartitionClassifier classifier, List<EventRow> rows, List<RecordOutcome.Excluded> excludedRecords) {}

    /** {@code selector} chooses the accepted rows to keep, from some rows of one partition. */
    public OrderedScan(
            RecordStore store, SourceSnapshot source, UnaryOperator<List<EventRow>> selector, Parallelism parallelism) {
        this.source = source;
        this.selector = selector;
        this.parallelism = parallelism;
        cursor = new TopicCursor(store, source.table().topic(), source.ranges());
        for (int index = 0; index < source.ranges().size(); index++) {
            PartitionClassifier classifier = new PartitionClassifier(source.table(), index, source.advances());
            partitions.add(new Partition(classifier, new ArrayList<>(), new ArrayList<>()));
        }
    }

    /** Returns the next batch, or null after the last one, whose watermark is the table watermark of the snapshot. */
    public @Nullable Batch readBatch() {
        if (batches.isEmpty() && !finished) {
            List<Integer> unfinished = cursor.listUnfinishedPartitions(source.ranges());
            List<Integer> completed = cursor.listPartitions(index -> !unfinished.contains(index));
            completed.forEach(index -> partitions
                    .get(index)
                    .classifier()
                    .applyAdvances(source.ranges().get(index).end()));
            finished = unfinished.isEmpty();
            if (!finished) {
                fetchPartitions(unfinished, findMinimumWatermark(completed));
            }
            releaseRows(findMinimumWatermark(cursor.listPartitions(_ -> true)));
        }
        return batches.pollFirst();
    }

    /**
     * Fetches those of {@code unfinished} that hold the watermark or have few rows, so that none gets far ahead. Rows at
     * or above {@code limitNanos} can never become final, and are dropped.
     */
    private void fetchPartitions(List<Integer> unfinished, long limitNanos) {
        long lowestNanos = findMinimumWatermark(unfinished);
        List<Integer> selected = unfinished.stream()
                .filter(index -> getWatermark(index) == lowestNanos
                        || partitions.get(index).rows().size() < PREFETCH_ROW_COUNT)
                .toList();
        Map<Integer, List<Integer>> groups = selected.stream()
                .collect(Collectors.groupingBy(index -> selected.indexOf(index) % parallelism.getThreadCount()));
        AtomicBoolean advanced = new AtomicBoolean();
        parallelism.forEach(groups.values(), group -> {
            if (cursor.fetchRecords(
                    group, FETCH_WAIT_MILLIS, (index, records) -> classifyRecords(index, records, limitNanos))) {
                advanced.set(true);
            }
        });
        emptyFetchCount = advanced.get() ? 0 : emptyFetchCount + 1;
        if (emptyFetchCount == MAX_EMPTY_FETCH_COUNT) {
            throw new LogException(
                    LogException.Reason.UNAVAILABLE,
                    "partitions %s of topic \"%s\" cannot be read to their end; a producer's transaction may still be open"
                            .formatted(selected, source.table().topic()),
                    null);
        }
    }

    private void classifyRecords(int index, List<CommittedRecord> records, long limitNanos) {
        Partition partition = partitions.get(index);
        List<EventRow> rows = new ArrayList<>();
        for (CommittedRecord record : records) {
            if (record.offset() >= source.ranges().get(index).end()) {
                break;
            }
            switch (partition.classifier().classifyRecord(record)) {
                case RecordOutcome.Accepted accepted -> rows.add(accepted.row());
                case RecordOutcome.Excluded excluded ->
                    partition.excludedRecords().add(excluded);
                case RecordOutcome.Heartbeat _ -> {}
            }
        }
        rows.removeIf(row -> row.timeNanos() >= limitNanos);
        for (EventRow row : selector.apply(rows)) {
            // Every query compares the same few strings, and would otherwise keep copies of them in its state.
            Arrays.asList(row.values()).replaceAll(value -> value instanceof String text ? text.intern() : value);
            partition.rows().add(row);
        }
    }

    private void releaseRows(long watermarkNanos) {
        List<EventRow> released = new ArrayList<>();
        List<RecordOutcome.Excluded> excludedRecords = new ArrayList<>();
        Predicate<EventRow> isFinal = row -> row.timeNanos() < watermarkNanos;
        for (Partition partition : partitions) {
            partition.rows().stream().filter(isFinal).forEach(released::add);
            partition.rows().removeIf(isFinal);
            excludedRecords.addAll(partition.excludedRecords());
            partition.excludedRecords().clear();
        }
        List<EventRow> rows = parallelism.sortItems(released, EventRow.EVENT_ORDER);
        int start = 0;
        for (int end = BATCH_ROW_COUNT; end < rows.size(); end++) {
            if (end - start >= BATCH_ROW_COUNT
                    && rows.get(end).timeNanos() > rows.get(end - 1).timeNanos()) {
                batches.add(new Batch(rows.subList(start, end), rows.get(end).timeNanos(), List.of()));
                start = end;
            }
        }
        batches.add(new Batch(rows.subList(start, rows.size()), watermarkNanos, excludedRecords));
    }

    private long findMinimumWatermark(List<Integer> indexes) {
        return indexes.stream().mapToLong(this::getWatermark).min().orElse(Long.MAX_VALUE);
    }

    private long getWatermark(int index) {
        return partitions.get(index).classifier().getWatermarkNanos();
    }
}
