package io.bullpen.session.index;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ReadBudget;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/** Bounds the rows of all indexes of a coordinator. Any thread may call it. */
final class IndexMemory {
    private final ReadBudget budget;
    private final long capacityBytes;

    // Guarded by this, as are the fields of the accounts.
    private final Set<Account> accounts = new HashSet<>();
    private long totalBytes;

    /** The share of one table. */
    final class Account implements AutoCloseable {
        private long byteCount;
        private boolean serving;
        private boolean evicted;

        /**
         * Records the table's size, and throws if the table must be discarded. When the indexes do not fit, that is the largest one that
         * is not {@code isServing} yet, or else the largest, so that one growing index does not end the others.
         */
        void setBytes(long newByteCount, boolean isServing) {
            synchronized (IndexMemory.this) {
                serving = isServing;
                addBytes(newByteCount - byteCount);
                if (totalBytes > capacityBytes && accounts.stream().noneMatch(account -> account.evicted)) {
                    Comparator<Account> order = Comparator.<Account, Boolean>comparing(
                                    account -> !account.serving && account.byteCount >= totalBytes - capacityBytes)
                            .thenComparingLong(account -> account.byteCount);
                    Collections.max(accounts, order).evicted = true;
                }
                if (evicted) {
                    throw new QueryException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "it needs more than %d MiB, and all indexes may take %d MiB, a quarter of the coordinator's heap; choose fewer keys or columns, drop an index, or add heap"
                                    .formatted(byteCount >> 20, capacityBytes >> 20));
                }
            }
        }

        boolean isEvicted() {
            synchronized (IndexMemory.this) {
                return evicted;
            }
        }

        @Override
        public void close() {
            synchronized (IndexMemory.this) {
                accounts.remove(this);
                addBytes(-byteCount);
            }
        }

        private void addBytes(long change) {
            byteCount += change;
            totalBytes += change;
            // Readers must not end an index, so it takes its share even if they have exhausted the budget.
            budget.releaseBytes(-change);
        }
    }

    /** The indexes may take half of {@code budget}. */
    IndexMemory(ReadBudget budget) {
        this.budget = budget;
        this.capacityBytes = budget.getCapacityBytes() / 2;
    }

    synchronized Account openAccount() {
        Account account = new Account();
        accounts.add(account);
        return account;
    }

    synchronized long getTotalBytes() {
        return totalBytes;
    }

    synchronized long getFreeBytes() {
        return capacityBytes - totalBytes;
    }
}
