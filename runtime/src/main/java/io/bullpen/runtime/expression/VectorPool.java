package io.bullpen.runtime.expression;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import io.bullpen.data.SqlType;
import java.util.function.Supplier;
import io.bullpen.data.Vector;

/**
 * Lends vectors for the duration of a batch. A graph runs its branches one after another, so each branch writes to
 * memory that the previous one left in the cache. With vectors of their own, 300 queries exceed the L2 cache many times.
 */
public final class VectorPool {
    private final Map<SqlType, Deque<Vector>> freeVectorsByType = new HashMap<>();

    public Borrower createBorrower() {
        return new Borrower();
    }

    /** Vectors that are returned together. */
    public final class Borrower {
        private final Deque<Loan> openLoans = new ArrayDeque<>();

        /** Returns a supplier of a vector with unspecified contents, which is the same until {@link #returnVectors}. */
        public Supplier<Vector> bindVector(SqlType type) {
            return new Loan(type);
        }

        public void returnVectors() {
            while (!openLoans.isEmpty()) {
                openLoans.pop().returnVector();
            }
        }

        private final class Loan implements Supplier<Vector> {
            private final SqlType type;
private final Deque<Vector> freeVectors;
            private @Nullable Vector vector;

            Loan(SqlType type) {
this.type = type;
freeVectors = freeVectorsByType.computeIfAbsent(type, _ -> new ArrayDeque<>());
            }

            @Override
            public Vector get() {
                if (vector == null) {
                    vector = freeVectors.isEmpty() ? new Vector(type) : freeVectors.pop();
                    openLoans.push(this);
                }
                return vector;
            }

            void returnVector() {
                freeVectors.push(Objects.requireNonNull(vector));
                vector = null;
            }
        }
    }
}
