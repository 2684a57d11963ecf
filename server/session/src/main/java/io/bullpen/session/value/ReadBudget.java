package io.bullpen.session.value;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Bounds the memory of all open cursors and indexes of a coordinator, so that readers cannot exhaust its heap. */
public final class ReadBudget {
    private final long capacityBytes;
    private final AtomicLong freeBytes;

    /** The number of open cursors by the object that they share. Guarded by this. */
    private final IdentityHashMap<Object, Integer> cursorCounts = new IdentityHashMap<>();

    /** Creates a cursor. */
    @FunctionalInterface
    public interface CursorFactory<T> {
        ResultCursor<T> openCursor() throws InterruptedException;
    }

    /** Creates a cursor that passes each change of its retained bytes to {@code reservation}. */
    @FunctionalInterface
    public interface GrowingCursorFactory<T> {
        ResultCursor<T> openCursor(LongConsumer reservation) throws InterruptedException;
    }

    public ReadBudget(int mebibytes) {
        capacityBytes = (long) mebibytes << 20;
        freeBytes = new AtomicLong(capacityBytes);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Reserves {@code byteCount} until {@link #releaseBytes}, or throws. */
    public void reserveBytes(long byteCount) {
        if (!tryReserveBytes(byteCount, 0)) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the statement needs another %d MiB, and indexes, previews, subscriptions and cursors leave %d MiB; close some or try again"
                            .formatted(Math.ceilDiv(byteCount, 1 << 20), freeBytes.get() >> 20));
        }
    }

    /** Reserves {@code byteCount} if at least {@code minFreeBytes} remain afterwards. */
    public boolean tryReserveBytes(long byteCount, long minFreeBytes) {
        long requiredBytes = byteCount + minFreeBytes;
        return freeBytes.getAndUpdate(free -> free < requiredBytes ? free : free - byteCount) >= requiredBytes;
    }

    public void releaseBytes(long byteCount) {
        freeBytes.addAndGet(byteCount);
    }

    /** Opens a cursor that holds {@code mebibytes} until it is closed. */
    public <T> ResultCursor<T> openCursor(int mebibytes, CursorFactory<T> factory) throws InterruptedException {
        return openGrowingCursor(mebibytes, _ -> factory.openCursor());
    }

    /** Opens a cursor that holds {@code mebibytes}, or the most that it has reported, until it is closed. */
    public <T> ResultCursor<T> openGrowingCursor(int mebibytes, GrowingCursorFactory<T> factory)
            throws InterruptedException {
        return openSharingCursor(this, 0, mebibytes, factory);
    }

    /** Is {@link #openGrowingCursor} for a cursor that retains {@code shared}. All such cursors together hold {@code sharedMebibytes} once. */
    public <T> ResultCursor<T> openSharingCursor(
            Object shared, int sharedMebibytes, int mebibytes, GrowingCursorFactory<T> factory)
            throws InterruptedException {
        acquireMebibytes(mebibytes);
        ReservedCursor<T> cursor = new ReservedCursor<>(mebibytes);
        try {
            retainShared(shared, sharedMebibytes);
            cursor.closeAction = () -> releaseShared(shared, sharedMebibytes);
            cursor.source = factory.openCursor(cursor::addBytes);
            return cursor;
        } catch (InterruptedException | RuntimeException e) {
            cursor.close();
            throw e;
        }
    }

    private synchronized void retainShared(Object shared, int mebibytes) {
        acquireMebibytes(cursorCounts.containsKey(shared) ? 0 : mebibytes);
        cursorCounts.merge(shared, 1, Integer::sum);
    }

    private synchronized void releaseShared(Object shared, int mebibytes) {
        if (cursorCounts.merge(shared, -1, Integer::sum) == 0) {
            cursorCounts.remove(shared);
            releaseBytes((long) mebibytes << 20);
        }
    }

    private void acquireMebibytes(int mebibytes) {
        reserveBytes((long) mebibytes << 20);
    }

    private final class ReservedCursor<T> implements ResultCursor<T> {
        private ResultCursor<T> source = List::of;
        private Runnable closeAction = () -> {};
        private int mebibytes;
        private long byteCount;

        ReservedCursor(int mebibytes) {
            this.mebibytes = mebibytes;
        }

        void addBytes(long change) {
            byteCount += change;
            int requiredMebibytes = (int) (byteCount >> 20);
            if (requiredMebibytes > mebibytes) {
                acquireMebibytes(requiredMebibytes - mebibytes);
                mebibytes = requiredMebibytes;
            }
        }

        @Override
        public List<T> readBatch() throws InterruptedException {
            List<T> batch = source.readBatch();
            if (batch.isEmpty()) {
                close();
            }
            return batch;
        }

        @Override
        public void close() {
            source.close();
            source = List::of;
            releaseBytes((long) mebibytes << 20);
            mebibytes = 0;
            closeAction.run();
            closeAction = () -> {};
        }
    }
}
