package io.bullpen.session.value;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.sql.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ResultTable} with one row per element, column by column. */
public final class ResultTableBuilder<T> {
    private static final SqlType TIME_TYPE = SqlType.ofTimestamp(6);
    private static final SqlType DECIMAL_TYPE = SqlType.ofDecimal(18, 2);

    private final List<T> elements;
    private final List<Column> columns = new ArrayList<>();
    private final List<Getter<T, ?>> getters = new ArrayList<>();

    /** Extracts the value of one column. */
    @FunctionalInterface
    public interface Getter<T, V> {
        @Nullable
        V getValue(T element);
    }

    public ResultTableBuilder(Collection<T> elements) {
        this.elements = List.copyOf(elements);
    }

    public ResultTableBuilder<T> addText(String name, Getter<T, String> getter) {
        return addColumn(name, SqlType.VARCHAR, getter);
    }

    public ResultTableBuilder<T> addBoolean(String name, Getter<T, Boolean> getter) {
        return addColumn(name, SqlType.BOOLEAN, getter);
    }

    public ResultTableBuilder<T> addInteger(String name, Getter<T, Number> getter) {
        return addColumn(name, SqlType.BIGINT, element -> {
            Number value = getter.getValue(element);
            return value == null ? null : value.longValue();
        });
    }

    /** Adds a number that is rounded to two fractional digits. */
    public ResultTableBuilder<T> addDecimal(String name, Getter<T, Double> getter) {
        return addColumn(name, DECIMAL_TYPE, element -> {
            Double value = getter.getValue(element);
            return value == null
                    ? null
                    : BigDecimal.valueOf(value).setScale(DECIMAL_TYPE.scale(), RoundingMode.HALF_UP);
        });
    }

    /** Adds epoch nanoseconds as a timestamp, which is NULL for the infinite times {@code Long.MIN_VALUE} and {@code MAX_VALUE}. */
    public ResultTableBuilder<T> addTime(String name, ToLongFunction<T> getter) {
        return addColumn(name, TIME_TYPE, element -> {
            long nanos = getter.applyAsLong(element);
            return nanos == Long.MIN_VALUE || nanos == Long.MAX_VALUE
                    ? null
                    : ValueText.truncateTimestamp(nanos, TIME_TYPE);
        });
    }

    public ResultTable build() {
        return new ResultTable(
                List.copyOf(columns), elements.stream().map(this::buildRow).toList());
    }

    private ResultTableBuilder<T> addColumn(String name, SqlType type, Getter<T, ?> getter) {
        columns.add(new Column(name, type, true));
        getters.add(getter);
        return this;
    }

    private List<@Nullable Object> buildRow(T element) {
        List<@Nullable Object> row = new ArrayList<>();
        getters.forEach(getter -> row.add(getter.getValue(element)));
        return row;
    }
}
