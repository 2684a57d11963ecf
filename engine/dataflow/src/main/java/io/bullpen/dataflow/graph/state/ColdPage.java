package io.bullpen.dataflow.graph.state;

import io.bullpen.data.Hashing;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.runtime.StatefulOperator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** A snapshot of a few evicted keys. It never changes: a key that returns to its operator is only noted as removed. */
final class ColdPage {
    private final Page bytes;
    private final int keyCount;
    private final long residentBytes;
    private final long evictionNanos;
    private final long pendingNanos;
    private int[] removedHashes = IntArrays.EMPTY_ARRAY;
    private boolean checkpointed;

    /** {@code residentBytes} estimates the memory of the keys in an operator, which had no row after {@code evictionNanos}. */
    ColdPage(Page bytes, int keyCount, long residentBytes, long evictionNanos, long pendingNanos) {
        this.pendingNanos = pendingNanos;
        this.bytes = bytes;
        this.keyCount = keyCount;
        this.residentBytes = residentBytes;
        this.evictionNanos = evictionNanos;
    }

    /** Returns a filter that applies {@code hashFilter} to the keys that {@code filter} selects. */
    static StatefulOperator.KeyFilter filterByHash(StatefulOperator.KeyFilter filter, IntPredicate hashFilter) {
        return (keys, count) -> {
            long[] hashes = new long[count];
            Hashing.hashRows(keys, count, hashes);
            int[] rows = filter.selectKeys(keys, count);
            int selectedCount = 0;
            for (int row : rows) {
                if (hashFilter.test((int) hashes[row])) {
                    rows[selectedCount++] = row;
                }
            }
            return IntArrays.trim(rows, selectedCount);
        };
    }

    /** Returns {@code filter} without the keys whose hashes are in {@code sortedHashes}. */
    static StatefulOperator.KeyFilter excludeHashes(StatefulOperator.KeyFilter filter, int[] sortedHashes) {
        return sortedHashes.length == 0
                ? filter
                : filterByHash(filter, hash -> Arrays.binarySearch(sortedHashes, hash) < 0);
    }

    Page getBytes() {
        return bytes;
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Returns the sorted hashes of the removed keys. */
    int[] getRemovedHashes() {
        return removedHashes;
    }

    long getResidentBytes() {
        return residentBytes;
    }

    long getEvictionNanos() {
        return evictionNanos;
    }

    /** Returns the time of the first result that the keys have without further input. */
    long getPendingNanos() {
        return pendingNanos;
    }

    void removeHashes(int[] hashes) {
        int[] merged = Arrays.copyOf(removedHashes, removedHashes.length + hashes.length);
        System.arraycopy(hashes, 0, merged, removedHashes.length, hashes.length);
        Arrays.sort(merged);
        removedHashes = merged;
    }

    /** Notes that a state file has the page, and returns true if an earlier one had it. */
    boolean markCheckpointed() {
        boolean earlier = checkpointed;
        checkpointed = true;
        return earlier;
    }
}
