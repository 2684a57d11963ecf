package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The Parquet type of a column, and the conversion of its boxed values. Every column is optional. */
record ParquetColumn(PrimitiveType type, Function<Object, Object> converter) {
    private static final int MAX_INT64_PRECISION = 18;
    private static final int WIDE_DECIMAL_BYTES = 16;
    private static final int MAX_MICROSECOND_PRECISION = 6;
    private static final int PRESENT_LEVEL = 1;

    static ParquetColumn of(Column column) {
        SqlType type = column.type();
        String name = column.name();
        return switch (type.kind()) {
            case BOOLEAN ->
                new ParquetColumn(Types.optional(PrimitiveTypeName.BOOLEAN).named(name), value -> value);
            case INT ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.INT32).named(name), value -> ((Long) value).intValue());
            case BIGINT, INTERVAL ->
                new ParquetColumn(Types.optional(PrimitiveTypeName.INT64).named(name), value -> value);
            case DOUBLE ->
                new ParquetColumn(Types.optional(PrimitiveTypeName.DOUBLE).named(name), value -> value);
            case VARCHAR ->
                new ParquetColumn(
                        Types.optional(PrimitiveTypeName.BINARY)
                                .as(LogicalTypeAnnotation.stringType())
                                .named(name),
                        value -> Binary.fromString((String) value));
            case DECIMAL -> ofDecimal(name, type);
            case TIMESTAMP -> ofTimestamp(name, type);
        };
    }

    void writeValue(ColumnWriter writer, @Nullable Object value) {
        switch (value == null ? null : converter.apply(value)) {
            case null -> writer.writeNull(0, 0);
            case Boolean flag -> writer.write(flag, 0, PRESENT_LEVEL);
            case Integer number -> writer.write(number.intValue(), 0, PRESENT_LEVEL);
            case Long number -> writer.write(number.longValue(), 0, PRESENT_LEVEL);
            case Double number -> writer.write(number.doubleValue(), 0, PRESENT_LEVEL);
            case Object bytes -> writer.write((Binary) bytes, 0, PRESENT_LEVEL);
        }
    }

    private static ParquetColumn ofDecimal(String name, SqlType type) {
        var annotation = LogicalTypeAnnotation.decimalType(type.scale(), type.precision());
        Function<Object, BigInteger> unscaled =
                value -> ((BigDecimal) value).setScale(type.scale()).unscaledValue();
        return type.precision() <= MAX_INT64_PRECISION
                ? new ParquetColumn(
                        Types.optional(PrimitiveTypeName.INT64).as(annotation).named(name),
                        unscaled.andThen(BigInteger::longValueExact))
                : new ParquetColumn(
                        Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                                .length(WIDE_DECIMAL_BYTES)
                                .as(annotation)
                                .named(name),
                        unscaled.andThen(number -> Binary.fromConstantByteArray(ByteBuffer.allocate(WIDE_DECIMAL_BYTES)
                                .putLong(number.shiftRight(Long.SIZE).longValue())
                                .putLong(number.longValue())
                                .array())));
    }

    /** Like its SQL type, a timestamp has no time zone. Microseconds are the unit that most readers take. */
    private static ParquetColumn ofTimestamp(String name, SqlType type) {
        if (type.isDate()) {
            return new ParquetColumn(
                    Types.optional(PrimitiveTypeName.INT32)
                            .as(LogicalTypeAnnotation.dateType())
                            .named(name),
                    value -> (int) Math.floorDiv((Long) value, TimeUnit.DAYS.toNanos(1)));
        }
        if (type.isTime()) {
            return new ParquetColumn(
                    Types.optional(PrimitiveTypeName.INT64)
                            .as(LogicalTypeAnnotation.timeType(
                                    /* isAdjustedToUTC= */ false, LogicalTypeAnnotation.TimeUnit.MICROS))
                            .named(name),
                    value -> TimeUnit.NANOSECONDS.toMicros((Long) value));
        }
        boolean hasNanos = type.precision() > MAX_MICROSECOND_PRECISION;
        var unit = hasNanos ? LogicalTypeAnnotation.TimeUnit.NANOS : LogicalTypeAnnotation.TimeUnit.MICROS;
        return new ParquetColumn(
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(/* isAdjustedToUTC= */ false, unit))
                        .named(name),
                value -> Math.floorDiv((Long) value, hasNanos ? 1 : TimeUnit.MICROSECONDS.toNanos(1)));
    }
}
