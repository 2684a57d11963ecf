package io.bullpen.session.fanout;

import io.bullpen.data.QueryException;
import io.bullpen.session.value.BatchReceiver;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a subscription, each followed by its position. It retains only its last batch. */
public final class SubscriptionRows implements ResultCursor<List<@Nullable Object>> {
    /** A batch is this small while half of the budget is in use, so that many subscribers can catch up at once. */
    private static final int MIN_BATCH_BYTES = 32 << 10;

    private final FeedCursor cursor;
    private final ResumePositions positions;
    private final SubscriptionFilter filter;
    private final ReadBudget budget;
    private final long baseBytes;

    /** What is reserved for the last batch beyond {@code MIN_BATCH_BYTES}. */
    private long addedBytes;

    private long batchBytes;
    private boolean closed;

    /** Takes ownership of {@code cursor}, also if it throws. */
    SubscriptionRows(FeedCursor cursor, ResumePositions positions, SubscriptionFilter filter, ReadBudget budget) {
        this.cursor = cursor;
        this.positions = positions;
        this.filter = filter;
        this.budget = budget;
        KeyFilter keys = filter.keys();
        baseBytes = MIN_BATCH_BYTES + (keys == null ? 0 : keys.estimateBytes());
        try {
            budget.reserveBytes(baseBytes);
        } catch (QueryException refusal) {
            cursor.close();
            throw refusal;
        }
    }

    /** Returns the position after the rows that have been returned. */
    public String formatPosition() {
        return positions.formatPosition(cursor.getOffsets());
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        List<List<@Nullable Object>> rows = List.of();
        while (rows.isEmpty() && !closed) {
            rows = pollBatch(Long.MAX_VALUE);
        }
        return rows;
    }

    /** Only a filter by keys alone bounds the time that a batch takes from the other users of the receiver's thread. */
    @Override
    public List<List<@Nullable Object>> readBatch(BatchReceiver<List<@Nullable Object>> receiver)
            throws InterruptedException {
        if (filter.keys() == null || filter.remainder() != null) {
            return readBatch();
        }
        List<List<@Nullable Object>> rows = List.of();
        while (rows.isEmpty() && !closed) {
            if (cursor.hasReachedTarget()) {
                new RowRelay(cursor, this::takeRows, receiver).relayRows();
            }
            rows = pollBatch(0);
        }
        return rows;
    }

    /** Returns the next rows. If there are none, it waits up to {@code timeoutNanos} for them, and returns an empty list. */
    List<List<@Nullable Object>> pollBatch(long timeoutNanos) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        List<List<@Nullable Object>> rows = takeRows();
        if (rows.isEmpty()) {
            cursor.awaitRows(timeoutNanos);
        } else if (batchBytes >= MIN_BATCH_BYTES) {
            ResultCursor.yieldThread();
        }
        return filter.applyRemainder(rows);
    }

    boolean isOpen() {
        return !closed;
    }

    /** Returns false while older rows than those that the feed has read last remain. */
    boolean isCurrent() {
        return cursor.hasReachedTarget();
    }

    /** Fetches the first records, so that the statement fails if they have expired. */
    void loadFirstRows() throws InterruptedException {
        if (!cursor.hasReachedTarget()) {
            cursor.awaitRows(0);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            releaseBatch();
            budget.releaseBytes(baseBytes);
            cursor.close();
        }
    }

    private List<List<@Nullable Object>> takeRows() {
        releaseBatch();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        cursor.visitRows((chunk, row) -> addRow(chunk.readRow(row), rows));
        return rows;
    }

    private boolean addRow(List<@Nullable Object> row, List<List<@Nullable Object>> rows) {
        KeyFilter keys = filter.keys();
        if (keys != null && !keys.acceptsRow(row)) {
            return true;
        }
        row.add(formatPosition());
        rows.add(row);
        long rowBytes = MemoryCharge.estimateBytes(row);
        batchBytes += rowBytes;
        long missingBytes = batchBytes - MIN_BATCH_BYTES - addedBytes;
        if (missingBytes > 0) {
            budget.reserveBytes(missingBytes);
            addedBytes += missingBytes;
        }
        if (rows.size() == BATCH_SIZE || batchBytes >= BATCH_BYTES) {
            return false;
        }
        if (batchBytes + 2 * rowBytes > MIN_BATCH_BYTES + addedBytes) {
            if (!budget.tryReserveBytes(MIN_BATCH_BYTES, budget.getCapacityBytes() / 2)) {
                return false;
            }
            addedBytes += MIN_BATCH_BYTES;
        }
        return true;
    }

    private void releaseBatch() {
        if (addedBytes > 0) {
            budget.releaseBytes(addedBytes);
        }
        addedBytes = 0;
        batchBytes = 0;
    }
}
