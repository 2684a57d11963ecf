package io.bullpen.reference.source;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.store.TopicCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads evenly spaced runs of records. It does not wait for watermarks, so its memory does not depend on the event rate. */
public final class SourceSample {
    private static final int RUN_COUNT = 16;
    private static final int FETCH_WAIT_MILLIS = 200;

    /** An open transaction can block a run, which then stays incomplete. */
    private static final int MAX_EMPTY_FETCH_COUNT = 10;

    private SourceSample() {}

    /** Returns about {@code rowCount} rows in event order, from each partition in proportion to its size. */
    public static List<EventRow> readRows(RecordStore store, SourceSnapshot source, int rowCount) {
        double fraction = Math.min(1, (double) rowCount / source.countRecords());
        return IntStream.range(0, RUN_COUNT)
                .mapToObj(runIndex -> source.withRanges(source.ranges().stream()
                        .map(range -> selectRun(range, runIndex, fraction))
                        .toList()))
                .flatMap(runs -> readRuns(store, runs).stream())
                .sorted(EventRow.EVENT_ORDER)
                .toList();
    }

    private static OffsetRange selectRun(OffsetRange range, int runIndex, double fraction) {
        long length = range.end() - range.start();
        long start = range.start() + length * runIndex / RUN_COUNT;
        long nextStart = range.start() + length * (runIndex + 1) / RUN_COUNT;
        return new OffsetRange(start, start + (long) Math.ceil((nextStart - start) * fraction));
    }

    private static List<EventRow> readRuns(RecordStore store, SourceSnapshot runs) {
        TopicCursor cursor = new TopicCursor(store, runs.table().topic(), runs.ranges());
        List<EventRow> rows = new ArrayList<>();
        int emptyFetchCount = 0;
        List<Integer> unfinished = cursor.listUnfinishedPartitions(runs.ranges());
        while (!unfinished.isEmpty() && emptyFetchCount < MAX_EMPTY_FETCH_COUNT) {
            boolean advanced = cursor.fetchRecords(unfinished, FETCH_WAIT_MILLIS, (partition, records) -> {
                PartitionBuffer buffer = new PartitionBuffer(runs, partition, SourceSelector.ALL_ROWS, Long.MAX_VALUE);
                buffer.addRecords(records, cursor.getNextOffset(partition), Long.MAX_VALUE);
                rows.addAll(buffer.takeRows(Long.MAX_VALUE));
            });
            emptyFetchCount += advanced ? 0 : 1;
            unfinished = cursor.listUnfinishedPartitions(runs.ranges());
        }
        return rows;
    }
}
