package io.bullpen.session.value;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/** A possibly unbounded sequence that the client pulls, so that a slow client applies backpressure to its source. */
@FunctionalInterface
public interface ResultCursor<T> extends AutoCloseable {
    /** The most rows that a cursor over a topic decodes at once. */
    int BATCH_SIZE = 1024;

    /** The bytes after which such a cursor ends a batch. */
    int BATCH_BYTES = 1 << 20;

    static <T> ResultCursor<T> of(List<T> elements) {
        Iterator<List<T>> batches = List.of(elements).iterator();
        return () -> batches.hasNext() ? batches.next() : List.of();
    }

    /** Removes the next batch from {@code elements}. */
    static <T> List<T> takeBatch(Queue<T> elements) {
        List<T> batch = new ArrayList<>();
        while (!elements.isEmpty() && batch.size() < BATCH_SIZE) {
            batch.add(elements.remove());
        }
        return batch;
    }

    /** Lets other sessions run between the batches of a cursor that does not block, because virtual threads are not preempted. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void yieldThread() {
        Thread.yield();
    }

    /** Blocks until at least one element is available, or returns an empty list at the end of the sequence. */
    List<T> readBatch() throws InterruptedException;

    /** Is {@link #readBatch()}, but {@code receiver} may get any number of batches before the returned one. That saves two thread switches each. */
    default List<T> readBatch(BatchReceiver<T> receiver) throws InterruptedException {
        return readBatch();
    }

    /** Returns a cursor over the transformed batches, which may have fewer elements or none. It owns this cursor. */
    default <R> ResultCursor<R> mapBatches(Function<List<T>, List<R>> transformation) {
        ResultCursor<T> source = this;
        return new ResultCursor<>() {
            @Override
            public List<R> readBatch() throws InterruptedException {
                for (List<T> batch = source.readBatch(); !batch.isEmpty(); batch = source.readBatch()) {
                    List<R> result = transformation.apply(batch);
                    if (!result.isEmpty()) {
                        return result;
                    }
                }
                return List.of();
            }

            @Override
            public List<R> readBatch(BatchReceiver<R> receiver) throws InterruptedException {
                List<T> batch = source.readBatch(receiver.composeWith(transformation));
                if (batch.isEmpty()) {
                    return List.of();
                }
                List<R> result = transformation.apply(batch);
                return result.isEmpty() ? readBatch() : result;
            }

            @Override
            public void checkPermitted() {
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

    /** Throws if the user may no longer read this cursor. A caller that has buffered its elements calls it before it uses them. */
    default void checkPermitted() {}

    /** Precedes {@link #close} if the client has stopped reading by choice, and not after a failure. */
    default void discardRemaining() {}

    @Override
    default void close() {}
}
