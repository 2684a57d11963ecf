package io.bullpen.session.select;

import io.bullpen.plan.expression.SortKey;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The order of boxed rows by the terms of an {@code ORDER BY}. */
record RowComparator(List<SortKey> keys) implements Comparator<RowComparator.KeyedRow> {
    /** A row with the values of the terms. */
    record KeyedRow(List<@Nullable Object> key, List<@Nullable Object> values) {
        long estimateBytes() {
            return MemoryCharge.estimateBytes(key) + MemoryCharge.estimateBytes(values);
        }
    }

    List<KeyedRow> computeKeys(ResultTable batch) {
        List<List<@Nullable Object>> values = RowEvaluator.evaluateRows(
                batch, keys.stream().map(SortKey::expression).toList());
        return IntStream.range(0, values.size())
                .mapToObj(index -> new KeyedRow(values.get(index), batch.rows().get(index)))
                .toList();
    }

    @Override
    public int compare(KeyedRow left, KeyedRow right) {
        int result = 0;
        for (int index = 0; result == 0 && index < keys.size(); index++) {
            SortKey key = keys.get(index);
            Comparator<Object> ascending = RowComparator::compareValues;
            Comparator<Object> order = key.descending() ? ascending.reversed() : ascending;
            result = (key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order))
                    .compare(left.key().get(index), right.key().get(index));
        }
        return result;
    }

    private static int compareValues(Object left, Object right) {
        return switch (left) {
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Long integer -> integer.compareTo((Long) right);
            case Double number -> number.compareTo((Double) right);
            case BigDecimal decimal -> decimal.compareTo((BigDecimal) right);
            default ->
                Arrays.compareUnsigned(
                        ((String) left).getBytes(StandardCharsets.UTF_8),
                        ((String) right).getBytes(StandardCharsets.UTF_8));
        };
    }
}
