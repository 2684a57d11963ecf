package io.bullpen.exchange;

import io.bullpen.plan.expression.Expression;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The dictionaries through which the shards of one task exchange strings as codes: one per column. Any thread may call it. */
public final class TaskStrings {
    private static final long MIN_DICTIONARY_BYTES = 1 << 18;

    /** A dictionary may take this fraction of a thread's share of the memory, because expressions cache results for each entry. */
    private static final int DICTIONARY_DIVISOR = 32;

    /** An entry stays only while a graph uses it. */
    private final Map<Expression, WeakReference<ColumnStrings>> stringsByColumn = new HashMap<>();

    public synchronized long getRetainedBytes() {
        return stringsByColumn.values().stream()
                .map(WeakReference::get)
                .filter(Objects::nonNull)
                .mapToLong(ColumnStrings::getRetainedBytes)
                .sum();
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
