package io.bullpen.session.fanout;

import io.bullpen.data.QueryException;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code CONFLATE}: it returns the last row of each key that has changed, and then pauses for an interval. The rows are in
 * the order of the topic, so a client that continues from the position of one of them misses only rows that a later one replaces.
 */
public final class ConflatedRows implements ResultCursor<List<@Nullable Object>> {
    private final SubscriptionRows source;
    private final int[] keyIndexes;
    private final long intervalNanos;
    private final MemoryCharge memory;
    private final SequencedMap<List<@Nullable Object>, List<@Nullable Object>> rowsByKey = new LinkedHashMap<>();
    private long lastBatchBytes;
    private boolean releasing;
    private boolean startsWithPause;
    private long releasedNanos;

    /** Ends the subscription after the rows that preceded it. */
    private @Nullable QueryException failure;

    /** Takes ownership of {@code source}. With {@code followsSnapshot}, the first rows wait for one interval from the first read. */
    public ConflatedRows(
            SubscriptionRows source, int[] keyIndexes, long intervalNanos, boolean followsSnapshot, ReadBudget budget) {
        this.source = source;
        this.keyIndexes = keyIndexes;
        this.intervalNanos = intervalNanos;
        this.startsWithPause = followsSnapshot;
        this.releasedNanos = System.nanoTime() - intervalNanos;
        memory = new MemoryCharge(QueryPreview.MAX_MEBIBYTES, "the rows of one interval of CONFLATE", change -> {
            if (change > 0) {
                budget.reserveBytes(change);
            } else {
                budget.releaseBytes(-change);
            }
        });
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        memory.addBytes(-lastBatchBytes);
        lastBatchBytes = 0;
        releasedNanos = startsWithPause ? System.nanoTime() : releasedNanos;
        startsWithPause = false;
        if (!releasing) {
            collectRows();
        }
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (!rowsByKey.isEmpty() && rows.size() < BATCH_SIZE && lastBatchBytes < BATCH_BYTES) {
            var entry = rowsByKey.pollFirstEntry();
            rows.add(entry.getValue());
            lastBatchBytes += estimateBytes(entry.getKey(), entry.getValue());
        }
        if (rows.isEmpty() && failure != null) {
            throw failure;
        }
        releasing = !rowsByKey.isEmpty();
        releasedNanos = System.nanoTime();
        return rows;
    }

    @Override
    public void close() {
        source.close();
        rowsByKey.clear();
        memory.setBytes(0);
        lastBatchBytes = 0;
    }

    private void collectRows() throws InterruptedException {
        while (failure == null
                && source.isOpen()
                && (rowsByKey.isEmpty() || getRemainingNanos() > 0 || !source.isCurrent())) {
            List<List<@Nullable Object>> rows;
            try {
                rows = source.pollBatch(rowsByKey.isEmpty() ? Long.MAX_VALUE : getRemainingNanos());
            } catch (QueryException cause) {
                failure = cause;
                TimeUnit.NANOSECONDS.sleep(rowsByKey.isEmpty() ? 0 : getRemainingNanos());
                return;
            }
            rows.forEach(this::addRow);
        }
    }

    private void addRow(List<@Nullable Object> row) {
        List<@Nullable Object> key = new ArrayList<>(keyIndexes.length);
        for (int index : keyIndexes) {
            key.add(row.get(index));
        }
        List<@Nullable Object> replaced = rowsByKey.putLast(key, row);
        memory.addBytes(estimateBytes(key, row) - (replaced == null ? 0 : estimateBytes(key, replaced)));
    }

    private long getRemainingNanos() {
        return Math.max(0, intervalNanos - (System.nanoTime() - releasedNanos));
    }

    private static long estimateBytes(List<@Nullable Object> key, List<@Nullable Object> row) {
        return MemoryCharge.estimateBytes(key) + MemoryCharge.estimateBytes(row);
    }
}
