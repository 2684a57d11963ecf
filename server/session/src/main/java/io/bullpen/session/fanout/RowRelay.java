package io.bullpen.session.fanout;

import io.bullpen.session.value.BatchReceiver;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lends a cursor that has read all rows to the thread of a {@link BatchReceiver}, for as long as the client keeps up. */
final class RowRelay {
    private final FeedCursor cursor;
    private final Supplier<List<List<@Nullable Object>>> batchSupplier;
    private final BatchReceiver<List<@Nullable Object>> receiver;
    private final Thread owner = Thread.currentThread();
    private final Runnable wakeAction;

    // This object's monitor guards these and the cursor.
    private volatile boolean isWaiting;
    private @Nullable RuntimeException failure;

    /** {@code batchSupplier} takes the next rows of {@code cursor} without blocking. */
    RowRelay(
            FeedCursor cursor,
            Supplier<List<List<@Nullable Object>>> batchSupplier,
            BatchReceiver<List<@Nullable Object>> receiver) {
        this.cursor = cursor;
        this.batchSupplier = batchSupplier;
        this.receiver = receiver;
        Runnable delivery = this::deliverRows;
        wakeAction = () -> receiver.execute(delivery);
    }

    /** Blocks until the calling thread must read the next rows itself. */
    void relayRows() throws InterruptedException {
        synchronized (this) {
            isWaiting = cursor.beginWait(wakeAction);
        }
        while (isWaiting && !owner.isInterrupted()) {
            LockSupport.park(this);
        }
        synchronized (this) {
            if (isWaiting) {
                isWaiting = false;
                cursor.finishWait();
            }
            if (failure != null) {
                throw failure;
            }
        }
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    private synchronized void deliverRows() {
        if (!isWaiting) {
            return;
        }
        boolean waitsAgain = false;
        try {
            cursor.finishWait();
            if (receiver.hasCapacity()) {
                receiver.receiveBatch(batchSupplier.get());
                waitsAgain = cursor.hasReachedTarget() && cursor.beginWait(wakeAction);
            }
        } catch (RuntimeException e) {
            failure = e;
        } finally {
            if (!waitsAgain) {
                isWaiting = false;
                LockSupport.unpark(owner);
            }
        }
    }
}
