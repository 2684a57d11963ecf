package io.bullpen.session;

import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.value.BatchReceiver;
import io.bullpen.session.value.ResultCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the open reads of one session against the latest catalog: before each batch, and while they wait for rows. */
final class OpenReads {
    private final ClusterControl control;

    // Guarded by this.
    private @Nullable ReadAccess waitingAccess;
    private @Nullable Thread waitingThread;
    private @Nullable QueryException denial;

    OpenReads(ClusterControl control) {
        this.control = control;
    }

    /** Returns a cursor that fails once {@code access} is no longer permitted. It owns {@code source}. */
    <T> ResultCursor<T> guardCursor(ResultCursor<T> source, ReadAccess access) {
        return new ResultCursor<>() {
            @Override
            public List<T> readBatch() throws InterruptedException {
                return guardRead(source);
            }

            @Override
            public List<T> readBatch(BatchReceiver<T> receiver) throws InterruptedException {
                return guardRead(() -> source.readBatch(receiver.composeWith(this::checkBatch)));
            }

            private List<T> guardRead(ResultCursor<T> read) throws InterruptedException {
                List<T> batch;
                beginRead(access);
                try {
                    batch = read.readBatch();
                } finally {
                    endRead();
                }
                return checkBatch(batch);
            }

            private List<T> checkBatch(List<T> batch) {
                checkPermitted();
                return batch;
            }

            @Override
            public void checkPermitted() {
                access.checkStillPermitted(control.getCatalog());
                source.checkPermitted();
            }

            @Override
            public void discardRemaining() {
                source.discardRemaining();
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }

    /** Makes a read that waits for rows fail, if its right was revoked. Any thread may call it. */
    synchronized void interruptIfDenied() {
        if (waitingAccess != null && waitingThread != null && denial == null) {
            try {
                waitingAccess.checkStillPermitted(control.getCatalog());
            } catch (QueryException failure) {
                denial = failure;
                waitingThread.interrupt();
            }
        }
    }

    private synchronized void beginRead(ReadAccess access) {
        waitingAccess = access;
        waitingThread = Thread.currentThread();
    }

    /** A denial replaces the outcome of the read, which is usually the interruption that it has caused. */
    private synchronized void endRead() {
        waitingAccess = null;
        waitingThread = null;
        QueryException failure = denial;
        if (failure != null) {
            denial = null;
            Thread.interrupted();
            throw failure;
        }
    }
}
