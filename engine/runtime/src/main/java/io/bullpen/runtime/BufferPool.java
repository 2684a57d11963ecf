package io.bullpen.runtime;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends buffers for the duration of a batch. A graph runs its branches one after another, so each branch writes to
 * memory that the previous one left in the cache. With buffers of their own, 300 queries far exceed the L2 cache.
 */
public final class BufferPool {
    private final Map<SqlType, Deque<Vector>> freeVectorsByType = new HashMap<>();
    private final Map<Class<?>, Deque<?>> freeBuffersByClass = new HashMap<>();

    private final StringResults stringResults;
    private final BatchLimit batchLimit = new BatchLimit();

    public BufferPool() {
        this(new StringResults());
    }

    public BufferPool(StringResults stringResults) {
        this.stringResults = stringResults;
    }

    public StringResults getStringResults() {
        return stringResults;
    }

    public BatchLimit getBatchLimit() {
        return batchLimit;
    }

    public Borrower createBorrower() {
        return new Borrower();
    }

    /** Discards the buffers that are not on loan, and with them whatever they refer to. */
    public void discardFreeBuffers() {
        freeVectorsByType.values().forEach(Deque::clear);
        freeBuffersByClass.values().forEach(Deque::clear);
    }

    /** Its suppliers take a buffer with unspecified contents on their first call, and keep it until all are returned. */
    public final class Borrower {
        private @Nullable Loan<?> latestLoan;

        public Supplier<Vector> bindVector(SqlType type) {
            return new Loan<>(freeVectorsByType.computeIfAbsent(type, _ -> new ArrayDeque<>()), () -> new Vector(type));
        }

        /** Returns a supplier of an array with an element for each row of any batch. */
        public Supplier<int[]> bindIndexArray() {
            return bindBuffer(int[].class, () -> new int[Vector.BATCH_CAPACITY]);
        }

        /** Returns a supplier of an instance of {@code type}, which all its users must create with the same {@code factory}. */
        @SuppressWarnings("unchecked") // The queue of a class holds only its instances.
        public <T> Supplier<T> bindBuffer(Class<T> type, Supplier<T> factory) {
            return new Loan<>((Deque<T>) freeBuffersByClass.computeIfAbsent(type, _ -> new ArrayDeque<>()), factory);
        }

        public void returnBuffers() {
            for (; latestLoan != null; latestLoan = latestLoan.previousLoan) {
                latestLoan.returnBuffer();
            }
        }

        private final class Loan<T> implements Supplier<T> {
            private final Deque<T> freeBuffers;
            private final Supplier<T> factory;
            private @Nullable T buffer;
            private @Nullable Loan<?> previousLoan;

            Loan(Deque<T> freeBuffers, Supplier<T> factory) {
                this.freeBuffers = freeBuffers;
                this.factory = factory;
            }

            @Override
            public T get() {
                if (buffer == null) {
                    buffer = freeBuffers.isEmpty() ? factory.get() : freeBuffers.pop();
                    previousLoan = latestLoan;
                    latestLoan = this;
                }
                return buffer;
            }

            void returnBuffer() {
                freeBuffers.push(Objects.requireNonNull(buffer));
                buffer = null;
            }
        }
    }
}
