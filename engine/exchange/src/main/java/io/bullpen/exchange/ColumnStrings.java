package io.bullpen.exchange;

import io.bullpen.data.StringDictionary;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the dictionary in which the shards of one task keep the strings of a column. Any thread may call it.
 *
 * <p>A full dictionary is replaced. If its strings have rarely repeated, the shards have mostly waited for its lock, so each uses
 * dictionaries of its own for a while.
 */
final class ColumnStrings {
    private static final int MIN_ROWS_PER_STRING = 3;

    /** Strings that never repeat are shared for one row in about this many. */
    private static final int SUSPENSION_FACTOR = 16;

    /** The arrays by the codes of a smaller dictionary stay in the cache. */
    private static final long LARGE_BYTES = 1 << 20;

    private final long maxBytes;
    private @Nullable SharedDictionary current;

    /** The rows that have used {@code current}, or the negated number that must pass before there is one. */
    private long rowCount;

    ColumnStrings(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns the dictionary for {@code newRowCount} further rows, or null while none is shared. */
    synchronized @Nullable SharedDictionary acquireDictionary(int newRowCount) {
        if (current != null) {
            StringDictionary strings = current.getSnapshot();
            if (isFull(strings)) {
                rowCount = rowCount < (long) MIN_ROWS_PER_STRING * strings.size() ? -SUSPENSION_FACTOR * rowCount : 0;
                current = null;
            }
        }
        if (current == null && rowCount >= 0) {
            current = new SharedDictionary();
            rowCount = 0;
        }
        rowCount += newRowCount;
        return current;
    }

    boolean isLarge(StringDictionary strings) {
        return strings.exceeds(Math.min(LARGE_BYTES, maxBytes / 4));
    }

    boolean isFull(StringDictionary strings) {
        return strings.isFull() || strings.exceeds(maxBytes);
    }

    synchronized long getRetainedBytes() {
        return current == null ? 0 : current.getSnapshot().getRetainedBytes();
    }
}
