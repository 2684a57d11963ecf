package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ResultCursor;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Bounds the memory of all open cursors of a coordinator, so that readers cannot exhaust the heap of the leader. */
final class ReadBudget {
    private final Semaphore freeMebibytes;

    /** Creates a cursor. */
    @FunctionalInterface
    interface CursorFactory<T> {
        ResultCursor<T> openCursor() throws InterruptedException;
    }

    ReadBudget(int mebibytes) {
        freeMebibytes = new Semaphore(mebibytes);
    }

    /** Opens a cursor that holds {@code mebibytes} until it is closed. */
    <T> ResultCursor<T> openCursor(int mebibytes, CursorFactory<T> factory) throws InterruptedException {
        if (!freeMebibytes.tryAcquire(mebibytes)) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the statement needs %d MiB, and open previews, subscriptions and cursors leave %d MiB; close some or try again"
                            .formatted(mebibytes, freeMebibytes.availablePermits()));
        }
        try {
            return new ReservedCursor<>(factory.openCursor(), mebibytes);
        } catch (InterruptedException | RuntimeException e) {
            freeMebibytes.release(mebibytes);
            throw e;
        }
    }

    private final class ReservedCursor<T> implements ResultCursor<T> {
        private ResultCursor<T> source;
        private int mebibytes;

        ReservedCursor(ResultCursor<T> source, int mebibytes) {
            this.source = source;
            this.mebibytes = mebibytes;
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
