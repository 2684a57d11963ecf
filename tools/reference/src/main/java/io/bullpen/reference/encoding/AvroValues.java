package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Parses the values of one Avro record. */
final class AvroValues {
    private static final int MAX_DEPTH = 100;

    private final BinaryDecoder decoder;
    private final boolean lenient;

    AvroValues(byte[] bytes) {
        this(bytes, /* lenient= */ false);
    }

    private AvroValues(byte[] bytes, boolean lenient) {
        this.lenient = lenient;
        decoder = DecoderFactory.get().binaryDecoder(bytes, null);
    }

    static ReferenceFormat.Parser createParser(String schemaText, boolean lenient) {
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(schemaText);
        return bytes -> {
            AvroValues values = new AvroValues(bytes, lenient);
            FieldValue value = values.readValue(schema, 0);
            values.checkEnd();
            return value;
        };
    }

    void checkEnd() throws IOException {
        if (!decoder.isEnd()) {
            throw new IOException("the record has bytes after its last field");
        }
    }

    /** Reads the field that {@code column} implies, in which a timestamp counts units of {@code unitNanos}. */
    @Nullable
    FieldValue readColumn(Column column, long unitNanos) throws IOException {
        if (column.nullable() && readIndex(2) == 0) {
            return null;
        }
        return switch (column.type().kind()) {
            case BOOLEAN -> readBoolean();
            case INT, BIGINT, INTERVAL -> new FieldValue.Integral(BigDecimal.valueOf(decoder.readLong()));
            case DOUBLE -> new FieldValue.FloatingPoint(decoder.readDouble());
            case DECIMAL -> FieldValue.ofUnscaled(readBytes(), column.type().scale());
            case VARCHAR -> FieldValue.ofUtf8(readBytes());
            case TIMESTAMP -> readTime(unitNanos);
        };
    }

    private @Nullable FieldValue readValue(Schema schema, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw new IOException("the record has more than " + MAX_DEPTH + " levels of nesting");
        }
        return switch (schema.getType()) {
            case NULL -> null;
            case BOOLEAN -> readBoolean();
            case INT, LONG ->
                readInteger(
                        schema.getLogicalType() == null
                                ? ""
                                : schema.getLogicalType().getName());
            case FLOAT -> new FieldValue.FloatingPoint(decoder.readFloat());
            case DOUBLE -> new FieldValue.FloatingPoint(decoder.readDouble());
            case STRING, BYTES, FIXED -> {
                byte[] bytes = schema.getType() == Schema.Type.FIXED ? readFixed(schema.getFixedSize()) : readBytes();
                yield schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
                        ? FieldValue.ofUnscaled(bytes, decimal.getScale())
                        : convertBytes(bytes, schema);
            }
            case ENUM -> {
                long index = decoder.readLong();
                List<String> symbols = schema.getEnumSymbols();
                yield index >= 0 && index < symbols.size()
                        ? new FieldValue.Text(symbols.get((int) index))
                        : new FieldValue.Invalid();
            }
            case UNION ->
                readValue(schema.getTypes().get(readIndex(schema.getTypes().size())), depth);
            case RECORD -> {
                List<FieldValue.Member> members = new ArrayList<>();
                for (Schema.Field field : schema.getFields()) {
                    FieldValue value = readValue(field.schema(), depth + 1);
                    boolean misannotated = !lenient && isAnnotated(field) && hasPlainBytes(field.schema());
                    members.add(new FieldValue.Member(
                            field.name(), field.aliases(), misannotated ? new FieldValue.Invalid() : value));
                }
                yield new FieldValue.Struct(members, false);
            }
            case ARRAY -> readArray(schema.getElementType(), depth + 1);
            case MAP -> readMap(schema.getValueType(), depth + 1);
        };
    }

    /** Converts a value that the library does not regard as a decimal. */
    private FieldValue convertBytes(byte[] bytes, Schema schema) {
        if (lenient || schema.getType() == Schema.Type.STRING || !isAnnotated(schema)) {
            return FieldValue.ofUtf8(bytes);
        }
        String scale = String.valueOf(schema.getObjectProps().getOrDefault("scale", 0));
        return "decimal".equals(schema.getProp("logicalType")) && scale.matches("-?[0-9]{1,9}")
                ? FieldValue.ofUnscaled(bytes, Integer.parseInt(scale))
                : new FieldValue.Invalid();
    }

    private static boolean isAnnotated(JsonProperties properties) {
        return properties.getProp("logicalType") != null || properties.getProp("connect.name") != null;
    }

    private static boolean hasPlainBytes(Schema schema) {
        return switch (schema.getType()) {
            case BYTES, FIXED -> !isAnnotated(schema);
            case UNION -> schema.getTypes().stream().anyMatch(AvroValues::hasPlainBytes);
            default -> false;
        };
    }

    private static boolean hasNoBytes(Schema schema, int depth) {
        return switch (schema.getType()) {
            case NULL -> true;
            case FIXED -> schema.getFixedSize() == 0;
            case RECORD ->
                depth <= MAX_DEPTH
                        && schema.getFields().stream().allMatch(field -> hasNoBytes(field.schema(), depth + 1));
            default -> false;
        };
    }

    private FieldValue readArrayOfEmptyItems(Schema element, int depth) throws IOException {
        long total = 0;
        for (long count = readUncheckedCount(); count != 0; count = readUncheckedCount()) {
            if (count < 0) {
                throw new IOException("the count of a block overflows");
            }
            total += Math.min(count, Integer.MAX_VALUE - total);
        }
        return new FieldValue.Sequence(
                Collections.<@Nullable FieldValue>nCopies((int) total, readValue(element, depth)));
    }

    private FieldValue readArray(Schema element, int depth) throws IOException {
        if (!lenient && hasNoBytes(element, depth)) {
            return readArrayOfEmptyItems(element, depth);
        }
        List<@Nullable FieldValue> elements = new ArrayList<>();
        for (long count = readBlockCount(); count > 0; count = count == 1 ? readBlockCount() : count - 1) {
            elements.add(readValue(element, depth));
        }
        return new FieldValue.Sequence(elements);
    }

    private FieldValue readMap(Schema valueType, int depth) throws IOException {
        List<FieldValue.Member> entries = new ArrayList<>();
        for (long count = readBlockCount(); count > 0; count = count == 1 ? readBlockCount() : count - 1) {
            FieldValue key = FieldValue.ofUtf8(readBytes());
            FieldValue value = readValue(valueType, depth);
            if (key instanceof FieldValue.Text(String name)) {
                entries.add(new FieldValue.Member(name, value));
            }
        }
        return new FieldValue.Struct(entries, true);
    }

    private long readBlockCount() throws IOException {
        return checkCount(readUncheckedCount());
    }

    private long readUncheckedCount() throws IOException {
        long count = decoder.readLong();
        if (count < 0) {
            decoder.readLong();
        }
        return count < 0 ? -count : count;
    }

    private FieldValue readBoolean() throws IOException {
        byte bit = readFixed(1)[0];
        return bit == 0 || bit == 1 ? new FieldValue.Flag(bit == 1) : new FieldValue.Invalid();
    }

    private FieldValue readInteger(String logicalType) throws IOException {
        return switch (logicalType.replace("local-", "")) {
            case "date" -> readTime(ColumnValues.DAY_NANOS);
            case "time-millis" -> new FieldValue.TimeOfDay(decoder.readLong(), 1_000_000);
            case "time-micros" -> new FieldValue.TimeOfDay(decoder.readLong(), 1_000);
            case "timestamp-millis" -> readTime(1_000_000);
            case "timestamp-micros" -> readTime(1_000);
            case "timestamp-nanos" -> readTime(1);
            default -> new FieldValue.Integral(BigDecimal.valueOf(decoder.readLong()));
        };
    }

    private FieldValue readTime(long unitNanos) throws IOException {
        return new FieldValue.Time(BigDecimal.valueOf(decoder.readLong()).multiply(BigDecimal.valueOf(unitNanos)));
    }

    private int readIndex(int count) throws IOException {
        long index = decoder.readLong();
        if (index < 0 || index >= count) {
            throw new IOException("union branch " + index + " does not exist");
        }
        return (int) index;
    }

    private byte[] readBytes() throws IOException {
        return readFixed(decoder.readLong());
    }

    private byte[] readFixed(long length) throws IOException {
        byte[] bytes = new byte[checkCount(length)];
        decoder.readFixed(bytes);
        return bytes;
    }

    /** Keeps a corrupt record from causing a large allocation. */
    private int checkCount(long count) throws IOException {
        if (count < 0 || count > decoder.inputStream().available()) {
            throw new IOException("count " + count + " exceeds the rest of the record");
        }
        return (int) count;
    }
}
