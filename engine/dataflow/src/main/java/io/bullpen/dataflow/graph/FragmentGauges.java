package io.bullpen.dataflow.graph;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets the thread that drives a graph measure the operators of a fragment without waiting for a work item. While one runs, a gauge
 * returns its previous value, and that item refreshes it.
 */
final class FragmentGauges {
    private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
    private final Queue<Gauge<?>> staleGauges = new ConcurrentLinkedQueue<>();

    private final class Gauge<T> implements Supplier<T> {
        private final Supplier<T> measurement;
        private final AtomicBoolean stale = new AtomicBoolean();
        private volatile T value;

        Gauge(T initialValue, Supplier<T> measurement) {
            this.measurement = measurement;
            value = initialValue;
            markStale();
        }

        @Override
        public T get() {
            if (!lock.tryLock()) {
                markStale();
                return value;
            }
            try {
                refresh();
                return value;
            } finally {
                lock.unlock();
            }
        }

        void markStale() {
            if (!stale.getAndSet(true)) {
                staleGauges.add(this);
            }
        }

        void refresh() {
            value = measurement.get();
        }
    }

    /** Returns a gauge that has {@code initialValue} only until the fragment's first work item begins. */
    <T> Supplier<T> addGauge(T initialValue, Supplier<T> measurement) {
        return new Gauge<>(initialValue, measurement);
    }

    /** Runs {@code action}, which may use the operators, once no other thread does. */
    <T> T runExclusively(Supplier<T> action) {
        lock.lock();
        try {
            refreshGauges();
            T result = action.get();
            refreshGauges();
            return result;
        } finally {
            lock.unlock();
        }
    }

    private void refreshGauges() {
        for (Gauge<?> gauge = staleGauges.poll(); gauge != null; gauge = staleGauges.poll()) {
            gauge.stale.set(false);
            gauge.refresh();
        }
    }
}
