package io.bullpen.session;

import java.util.Iterator;
import java.util.List;

/** A possibly unbounded sequence that the client pulls, so that a slow client applies backpressure to its source. */
@FunctionalInterface
public interface ResultCursor<T> extends AutoCloseable {
    static <T> ResultCursor<T> of(List<T> elements) {
        Iterator<List<T>> batches = List.of(elements).iterator();
        return () -> batches.hasNext() ? batches.next() : List.of();
    }

    /** Blocks until at least one element is available, or returns an empty list at the end of the sequence. */
    List<T> readBatch() throws InterruptedException;

    @Override
    default void close() {}
}
