package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Rows in Avro's binary encoding. A nullable column is the union {@code ["null", T]}. */
final class AvroRows implements ReferenceFormat {
    @Override
    public Parser createParser(StreamTable table, SchemaHistory history) {
        String schema = table.options().get(FormatOptions.AVRO_SCHEMA);
        return schema == null
                ? bytes -> parsePositionally(bytes, table)
                : AvroValues.createParser(schema, history.isLenient());
    }

    @Override
    public List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException {
        AvroValues input = new AvroValues(bytes);
        List<@Nullable FieldValue> values = new ArrayList<>();
        for (Column column : columns) {
            values.add(input.readColumn(column, getUnitNanos(column.type())));
        }
        input.checkEnd();
        return values;
    }

    @Override
    public byte[] encodeResult(@Nullable Object[] row, List<Column> columns, int schemaId) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            for (int index = 0; index < row.length; index++) {
                Object value = row[index];
                if (columns.get(index).nullable()) {
                    encoder.writeIndex(value == null ? 0 : 1);
                } else if (value == null) {
                    throw new IllegalStateException("NULL in NOT NULL result column "
                            + columns.get(index).name());
                }
                if (value != null) {
                    writeValue(encoder, value, columns.get(index).type());
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return bytes.toByteArray();
    }

    private static FieldValue parsePositionally(byte[] bytes, StreamTable table) throws IOException {
        AvroValues input = new AvroValues(bytes);
        List<FieldValue.Member> members = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.sources().get(index) instanceof ColumnSource.Field(List<PathStep> path)) {
                Column column = table.columns().get(index);
                FieldValue value = input.readColumn(column, getUnitNanos(column.type(), table));
                if (table.timestampUnitNanos() == null
                        && column.type().isTimestamp()
                        && value instanceof FieldValue.Time(BigDecimal nanos)
                        && nanos.signum() > 0
                        && ColumnValues.isUnitError(nanos.longValue(), 1970)) {
                    throw new IOException("column \"%s\" is in 1970".formatted(column.name()));
                }
                members.add(new FieldValue.Member(((PathStep.Member) path.getFirst()).name(), value));
            }
        }
        input.checkEnd();
        return new FieldValue.Struct(members, false);
    }

    private static void writeValue(Encoder encoder, Object value, SqlType type) throws IOException {
        switch (type.kind()) {
            case BOOLEAN -> encoder.writeBoolean((Boolean) value);
            case INT, BIGINT, INTERVAL -> encoder.writeLong((Long) value);
            case DOUBLE -> encoder.writeDouble((Double) value);
            case DECIMAL ->
                encoder.writeBytes(((BigDecimal) value).unscaledValue().toByteArray());
            case VARCHAR -> encoder.writeString((String) value);
            case TIMESTAMP -> encoder.writeLong(Math.floorDiv((Long) value, getUnitNanos(type)));
        }
    }

    static long getUnitNanos(SqlType type, StreamTable table) {
        return type.isDate() || type.isTime()
                ? getUnitNanos(type)
                : Objects.requireNonNullElse(table.timestampUnitNanos(), getUnitNanos(type));
    }

    static long getUnitNanos(SqlType type) {
        return switch (type.isTime() ? type.getFractionDigits() : type.precision()) {
            case -1 -> ColumnValues.DAY_NANOS;
            case 0, 1, 2, 3 -> 1_000_000;
            case 4, 5, 6 -> 1_000;
            default -> 1;
        };
    }
}
