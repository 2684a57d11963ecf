package io.bullpen.reference.source;

import io.bullpen.environment.log.LogException;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.store.TopicCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a stream once, and returns its final rows in batches that are consecutive intervals of event time. */
public final class OrderedScan implements AutoCloseable {
    private static final int BATCH_ROW_COUNT = 8192;
    private static final int PREFETCH_ROW_COUNT = 2048;
    private static final int MAX_FETCHES_PER_ROUND = 8;

    /** The next round of fetches runs in the background once no more batches than this are left. */
    private static final int READ_AHEAD_BATCH_COUNT = 24;

    private static final int FETCH_WAIT_MILLIS = 100;
    private static final int MAX_EMPTY_FETCH_COUNT = 1200;

    private final TopicCursor cursor;

    private final Parallelism parallelism;
    private final List<PartitionBuffer> partitions = new ArrayList<>();
    private final Deque<Batch> batches = new ArrayDeque<>();
    private @Nullable Supplier<List<Batch>> nextRound;
    private SourceSnapshot source;
    private @Nullable Extender extender;
    private boolean finished;
    private int emptyFetchCount;

    /**
     * All remaining rows below {@code watermarkNanos}, in event order.
     *
     * @param excludedRecords the late and rejected records that were read since the previous batch
     */
    public record Batch(List<EventRow> rows, long watermarkNanos, List<RecordOutcome.Excluded> excludedRecords) {}

    /** Supplies the input of a live feed. */
    @FunctionalInterface
    public interface Extender {
        /** Returns a snapshot that includes {@code source}, possibly after a wait, or nothing if {@code source} is the last. */
        Optional<SourceSnapshot> extendSource(SourceSnapshot source);
    }

    public OrderedScan(RecordStore store, SourceSnapshot source, SourceSelector selector, Parallelism parallelism) {
        this(store, source, selector, parallelism, Runtime.getRuntime().maxMemory() / 4);
    }

    /** At most about {@code maxBytes} of rows wait for the watermarks of their partitions. Further ones are read again. */
    OrderedScan(
            RecordStore store, SourceSnapshot source, SourceSelector selector, Parallelism parallelism, long maxBytes) {
        this.source = source;

        this.parallelism = parallelism;
        cursor = new TopicCursor(store, source.table().topic(), source.ranges());
        for (int index = 0; index < source.ranges().size(); index++) {
            partitions.add(new PartitionBuffer(
                    source,
                    index,
                    selector,
                    Math.ceilDiv(maxBytes, source.ranges().size())));
        }
    }

    /** Must precede the first batch. */
    void setExtender(Extender newExtender) {
        extender = newExtender;
    }

    /** Returns the next batch, or null after the last one, whose watermark is the table watermark of the snapshot. */
    public @Nullable Batch readBatch() {
        if (batches.isEmpty()) {
            startRoundIfDue();
            finishRound();
        }
        startRoundIfDue();
        return batches.pollFirst();
    }

    /** Waits for the fetches in the background, so that the store can be closed. */
    @Override
    public void close() {
        finishRound();
    }

    private void startRoundIfDue() {
        if (nextRound == null && !finished && batches.size() <= READ_AHEAD_BATCH_COUNT) {
            nextRound = parallelism.startTask(this::readRound);
        }
    }

    private void finishRound() {
        Supplier<List<Batch>> round = nextRound;
        nextRound = null;
        if (round != null) {
            batches.addAll(round.get());
        }
    }

    private List<Batch> readRound() {
        cursor.listPartitions(index -> !cursor.isUnfinished(index, source.ranges()))
                .forEach(index -> partitions.get(index).applyFinalAdvances());
        partitions.forEach(partition -> partition.rewindIfDue(cursor));
        List<Integer> unfinished = cursor.listUnfinishedPartitions(source.ranges());
        List<Integer> completed = cursor.listPartitions(index -> !unfinished.contains(index));
        if (unfinished.isEmpty()) {
            finished = !tryExtendSource();
        } else {
            fetchPartitions(unfinished, extender == null ? findMinimumWatermark(completed) : Long.MAX_VALUE);
        }
        return releaseRows(findMinimumWatermark(cursor.listPartitions(_ -> true)));
    }

    private boolean tryExtendSource() {
        Optional<SourceSnapshot> later = extender == null ? Optional.empty() : extender.extendSource(source);
        later.ifPresent(snapshot -> {
            source = snapshot;
            partitions.forEach(partition -> partition.extendSource(snapshot, cursor));
        });
        return later.isPresent();
    }

    /**
     * Fetches those of {@code unfinished} that hold the watermark or have few rows, so that none gets far ahead. Rows at
     * or above {@code limitNanos} can never become final, and are dropped.
     */
    private void fetchPartitions(List<Integer> unfinished, long limitNanos) {
        long lowestNanos = findMinimumWatermark(unfinished);
        List<Integer> selected = unfinished.stream()
                .filter(index -> getWatermark(index) == lowestNanos || needsRows(index))
                .toList();
        Map<Integer, List<Integer>> groups = selected.stream()
                .collect(Collectors.groupingBy(index -> selected.indexOf(index) % parallelism.getThreadCount()));
        AtomicBoolean advanced = new AtomicBoolean();
        parallelism.forEach(groups.values(), group -> {
            List<Integer> remaining = new ArrayList<>(group);
            for (int fetchCount = 0; fetchCount < MAX_FETCHES_PER_ROUND; fetchCount++) {
                if (!cursor.fetchRecords(
                        remaining,
                        FETCH_WAIT_MILLIS,
                        (index, records) ->
                                partitions.get(index).addRecords(records, cursor.getNextOffset(index), limitNanos))) {
                    break;
                }
                advanced.set(true);
                remaining.removeIf(index -> !needsRows(index));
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

    private boolean needsRows(int index) {
        return cursor.isUnfinished(index, source.ranges())
                && !partitions.get(index).hasRowsBelowWatermark(PREFETCH_ROW_COUNT);
    }

    private List<Batch> releaseRows(long watermarkNanos) {
        List<EventRow> released = new ArrayList<>();
        List<RecordOutcome.Excluded> excludedRecords = new ArrayList<>();
        parallelism.forEach(partitions, partition -> {
            List<EventRow> finalRows = partition.takeRows(watermarkNanos);
            synchronized (released) {
                released.addAll(finalRows);
            }
        });
        partitions.forEach(partition -> partition.drainExcludedRecords(excludedRecords));
        List<EventRow> rows = parallelism.sortItems(released, EventRow.EVENT_ORDER);
        List<Batch> round = new ArrayList<>();
        int start = 0;
        for (int end = BATCH_ROW_COUNT; end < rows.size(); end++) {
            if (end - start >= BATCH_ROW_COUNT
                    && rows.get(end).timeNanos() > rows.get(end - 1).timeNanos()) {
                round.add(new Batch(rows.subList(start, end), rows.get(end).timeNanos(), List.of()));
                start = end;
            }
        }
        round.add(new Batch(rows.subList(start, rows.size()), watermarkNanos, excludedRecords));
        return round;
    }

    private long findMinimumWatermark(List<Integer> indexes) {
        return indexes.stream().mapToLong(this::getWatermark).min().orElse(Long.MAX_VALUE);
    }

    private long getWatermark(int index) {
        return partitions.get(index).getWatermarkNanos();
    }
}
