package io.bullpen.pgwire;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.ValueText;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a result and the encoding that the client requested for each.
 *
 * @param usesTimestamptz true if the client would read a timestamp without a zone as its local time
 */
record RowFormat(List<Column> columns, FormatCodes formats, boolean usesTimestamptz) {
    private static final int NULL_LENGTH = -1;

    void writeDescription(ByteBuf output) {
        output.writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            WireType type = getWireType(index);
            BackendMessage.writeString(output, column.name());
            output.writeInt(0).writeShort(0); // No source table or source column.
            output.writeInt(type.getOid())
                    .writeShort(type.getByteCount())
                    .writeInt(WireType.getTypeModifier(column.type()));
            output.writeShort(formats.isBinary(index) ? 1 : 0);
        }
    }

    void writeRow(ByteBuf output, List<@Nullable Object> row) {
        output.writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Object value = row.get(index);
            int start = output.writeInt(NULL_LENGTH).writerIndex();
            if (value == null) {
                continue;
            }
            if (formats.isBinary(index)) {
                writeBinary(output, value, columns.get(index).type());
            } else {
                writeText(output, value, columns.get(index).type());
            }
            if (needsZoneSuffix(index)) {
                output.writeCharSequence("+00", StandardCharsets.UTF_8);
            }
            output.setInt(start - Integer.BYTES, output.writerIndex() - start);
        }
    }

    /** A timestamp with nanoseconds has the type {@code text}, whose binary format is its text. */
    private boolean needsZoneSuffix(int index) {
        SqlType type = columns.get(index).type();
        return usesTimestamptz
                && type.isTimestamp()
                && (!formats.isBinary(index) || getWireType(index) == WireType.TEXT);
    }

    private WireType getWireType(int index) {
        WireType type = WireType.ofColumn(columns.get(index).type());
        return usesTimestamptz && type == WireType.TIMESTAMP ? WireType.TIMESTAMPTZ : type;
    }

    private static void writeBinary(ByteBuf output, Object value, SqlType type) {
        switch (WireType.ofColumn(type)) {
            case BOOL -> output.writeBoolean((Boolean) value);
            case INT4 -> output.writeInt(Math.toIntExact((Long) value));
            case INT8 -> output.writeLong((Long) value);
            case FLOAT8 -> output.writeDouble((Double) value);
            case NUMERIC ->
                NumericCodec.write(
                        output, value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value);
            case DATE ->
                output.writeInt(
                        Math.toIntExact(TimeUnit.MICROSECONDS.toDays((Long) value / 1_000 - WireType.EPOCH_MICROS)));
            case TIME -> output.writeLong((Long) value / 1_000);
            case TIMESTAMP -> output.writeLong(Math.floorDiv((Long) value, 1_000) - WireType.EPOCH_MICROS);
            case TEXT_ARRAY -> writeTextArray(output, (List<?>) value);
            default -> writeText(output, value, type);
        }
    }

    private static void writeText(ByteBuf output, Object value, SqlType type) {
        output.writeCharSequence(ValueText.formatValue(value, type), StandardCharsets.UTF_8);
    }

    private static void writeTextArray(ByteBuf output, List<?> elements) {
        boolean hasNulls = elements.stream().anyMatch(Objects::isNull);
        output.writeInt(1).writeInt(hasNulls ? 1 : 0).writeInt(WireType.TEXT.getOid()); // One dimension.
        output.writeInt(elements.size()).writeInt(1); // Its length and its first subscript.
        for (Object element : elements) {
            if (element == null) {
                output.writeInt(NULL_LENGTH);
            } else {
                byte[] bytes = element.toString().getBytes(StandardCharsets.UTF_8);
                output.writeInt(bytes.length).writeBytes(bytes);
            }
        }
    }
}
