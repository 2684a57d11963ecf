package io.bullpen.reference.execution;

import io.bullpen.reference.expression.BoxedValues;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of boxed values and its position in event order.
 *
 * @param table the stream of a source row, once a scan has read it
 * @param partition the source partition, or -1 for the result of a window, a union or an interval join
 * @param offset the source offset, or -1 for the result of a window, a union or an interval join
 * @param key the values of the keys of the last keyed node that the row passed
 */
public record EventRow(
        long timeNanos,
        @Nullable String table,
        int partition,
        long offset,
        List<@Nullable Object> key,
        @Nullable Object[] values) {
    /** The order of source rows. Those of one record can be equal, and stay in the order of their array, because every sort is stable. */
    public static final Comparator<EventRow> EVENT_ORDER = (left, right) -> {
        int order = Long.compare(left.timeNanos, right.timeNanos);
        if (order != 0) {
            return order;
        }
        return left.partition != right.partition
                ? Integer.compare(left.partition, right.partition)
                : Long.compare(left.offset, right.offset);
    };

    /** The order of the groups of windows. */
    static final Comparator<EventRow> WINDOW_ORDER =
            Comparator.comparingLong(EventRow::timeNanos).thenComparing(EventRow::key, BoxedValues::compareKeys);

    public static EventRow ofSource(long timeNanos, int partition, long offset, @Nullable Object[] values) {
        return new EventRow(timeNanos, null, partition, offset, List.of(), values);
    }

    static EventRow ofWindow(long endNanos, List<@Nullable Object> key, @Nullable Object[] values) {
        return new EventRow(endNanos - 1, null, -1, -1, key, values);
    }

    public boolean isWindowResult() {
        return partition < 0;
    }

    EventRow withValues(@Nullable Object[] newValues) {
        return new EventRow(timeNanos, table, partition, offset, key, newValues);
    }

    EventRow withTime(long newTimeNanos) {
        return new EventRow(newTimeNanos, table, partition, offset, key, values);
    }

    EventRow withTable(String newTable) {
        return new EventRow(timeNanos, newTable, partition, offset, key, values);
    }

    EventRow withoutSource() {
        return new EventRow(timeNanos, null, -1, -1, key, values);
    }

    EventRow withKey(List<@Nullable Object> newKey) {
        return new EventRow(timeNanos, table, partition, offset, newKey, values);
    }

    EventRow appendValues(@Nullable Object[] appended) {
        @Nullable Object[] all = Arrays.copyOf(values, values.length + appended.length);
        System.arraycopy(appended, 0, all, values.length, appended.length);
        return withValues(all);
    }
}
