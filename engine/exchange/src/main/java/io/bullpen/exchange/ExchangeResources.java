package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * What the exchanges of all shards of one task share: a dictionary per column, through which they pass strings as codes, and the
 * buffers of which only the running work items need one. Any thread may call it.
 */
public final class ExchangeResources {
    private static final long MIN_DICTIONARY_BYTES = 1 << 18;

    /** A dictionary may take this fraction of a thread's share of the memory, because expressions cache results for each entry. */
    private static final int DICTIONARY_DIVISOR = 32;

    /** An entry stays only while a graph uses it. */
    private final Map<Expression, WeakReference<ColumnStrings>> stringsByColumn = new HashMap<>();

    private final WordPool pool = new WordPool();
    private final Deque<SortBuffers> freeSortBuffers = new ArrayDeque<>();

    /** {@code words} holds one word of all rows. The sequences, the times and each packed word take turns in it, so it stays in the cache. */
    record SortBuffers(Vector words, WordSorter sorter) {
        long countBytes() {
            return words.getArrayBytes() + sorter.getRetainedBytes();
        }
    }

    /** Sets the task's current share of the memory, a part of which may hold free arrays. */
    public void setShareBytes(LongSupplier byteCount) {
        pool.setShareBytes(byteCount);
    }

    public synchronized long getRetainedBytes() {
        return pool.getFreeBytes()
                + freeSortBuffers.stream().mapToLong(SortBuffers::countBytes).sum()
                + stringsByColumn.values().stream()
                        .map(WeakReference::get)
                        .filter(Objects::nonNull)
                        .mapToLong(ColumnStrings::getRetainedBytes)
                        .sum();
    }

    WordPool getPool() {
        return pool;
    }

    synchronized SortBuffers takeSortBuffers() {
        return freeSortBuffers.isEmpty()
                ? new SortBuffers(new Vector(SqlType.BIGINT), new WordSorter())
                : freeSortBuffers.pop();
    }

    synchronized void returnSortBuffers(SortBuffers buffers) {
        freeSortBuffers.push(buffers);
    }

    synchronized ColumnStrings shareColumn(Expression column, long threadShareBytes) {
        ColumnStrings strings = Optional.ofNullable(stringsByColumn.get(column))
                .map(WeakReference::get)
                .orElse(null);
        if (strings == null) {
            stringsByColumn.values().removeIf(entry -> entry.refersTo(null));
            strings = new ColumnStrings(Math.max(MIN_DICTIONARY_BYTES, threadShareBytes / DICTIONARY_DIVISOR));
            stringsByColumn.put(column, new WeakReference<>(strings));
        }
        return strings;
    }
}
