package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ResultCursor;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/** Bounds the memory of all open cursors of a coordinator, so that readers cannot exhaust the heap of the leader. */
final class ReadBudget {
    private final Semaphore freeMebibytes;

    /** Creates a cursor. */
    @FunctionalInterface
    interface CursorFactory<T> {
        ResultCursor<T> openCursor() throws InterruptedException;
    }

    /** Creates a cursor that passes each change of its retained bytes to {@code reservation}. */
    @FunctionalInterface
    interface GrowingCursorFactory<T> {
        ResultCursor<T> openCursor(LongConsumer reservation) throws InterruptedException;
    }

    ReadBudget(int mebibytes) {
        freeMebibytes = new Semaphore(mebibytes);
    }

    /** Opens a cursor that holds {@code mebibytes} until it is closed. */
    <T> ResultCursor<T> openCursor(int mebibytes, CursorFactory<T> factory) throws InterruptedException {
        return openGrowingCursor(mebibytes, _ -> factory.openCursor());
    }

    /** Opens a cursor that holds {@code mebibytes}, or the most that it has reported, until it is closed. */
    <T> ResultCursor<T> openGrowingCursor(int mebibytes, GrowingCursorFactory<T> factory) throws InterruptedException {
        acquireMebibytes(mebibytes);
        ReservedCursor<T> cursor = new ReservedCursor<>(mebibytes);
        try {
            cursor.source = factory.openCursor(cursor::addBytes);
            return cursor;
        } catch (InterruptedException | RuntimeException e) {
            cursor.close();
            throw e;
        }
    }

    private void acquireMebibytes(int mebibytes) {
        if (!freeMebibytes.tryAcquire(mebibytes)) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the statement needs another %d MiB, and open previews, subscriptions and cursors leave %d MiB; close some or try again"
                            .formatted(mebibytes, freeMebibytes.availablePermits()));
        }
    }

    private final class ReservedCursor<T> implements ResultCursor<T> {
        private ResultCursor<T> source = List::of;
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
            freeMebibytes.release(mebibytes);
            mebibytes = 0;
        }
    }
}
