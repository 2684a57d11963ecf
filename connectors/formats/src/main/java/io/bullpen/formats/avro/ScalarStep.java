package io.bullpen.formats.avro;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.BinaryKernels;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import java.nio.charset.StandardCharsets;
import org.apache.avro.Schema;

/** Reads an Avro scalar into a column. The usual pairs of types have a method that tests neither type. */
public final class ScalarStep extends AvroStep {
    private final Schema schema;
    private final FieldReader reader;
    private final EpochUnit unit;
    private final boolean decimal;
    private final int scale;
    private final byte[][] symbols;

    /** {@code unit} applies if {@code schema} is a date or a timestamp. */
    ScalarStep(Schema schema, FieldReader reader, EpochUnit unit) {
        this.schema = schema;
        this.reader = reader;
        this.unit = unit;
        Integer decimalScale = AvroSchemas.findDecimalScale(schema);
        decimal = decimalScale != null;
        scale = decimalScale == null ? -1 : decimalScale;
        symbols = schema.getType() == Schema.Type.ENUM
                ? schema.getEnumSymbols().stream()
                        .map(symbol -> symbol.getBytes(StandardCharsets.UTF_8))
                        .toArray(byte[][]::new)
                : new byte[0][];
    }

    @Override
    public String getMethodName() {
        SqlType type = reader.getColumn().type();
        return switch (schema.getType()) {
            case BOOLEAN -> "readBoolean";
            case INT, LONG ->
                AvroSchemas.findUnitNanos(schema, type) != null
                        ? "readTimestamp"
                        : type.kind() == TypeKind.BIGINT ? "readBigint" : "readInteger";
            case FLOAT -> "readFloat";
            case DOUBLE -> "readDouble";
            case STRING, BYTES ->
                type.kind() == TypeKind.VARCHAR
                        ? "readString"
                        : type.kind() == TypeKind.DECIMAL && type.scale() == scale ? "readDecimal" : "readBytes";
            case FIXED -> "readFixed";
            case ENUM -> "readEnum";
            case RECORD, ARRAY, MAP, UNION, NULL -> throw new IllegalStateException(schema + " is not a scalar");
        };
    }

    @Override
    public InvalidRecordException describeProblem(InvalidRecordException cause) {
        return cause.addSubject(reader.getSubject());
    }

    @Override
    protected RecordScan.Kernel createKernel() {
        TypeKind kind = reader.getColumn().type().kind();
        return switch (getMethodName()) {
            case "readBoolean" -> BinaryKernels.createBooleanKernel(reader);
            case "readTimestamp" -> BinaryKernels.createEpochKernel(reader, unit);
            case "readBigint", "readInteger" ->
                reader.getColumn().type().isInteger()
                        ? BinaryKernels.createIntegerKernel(reader, /* zigzag= */ true)
                        : RecordScan.Kernel.NONE;
            case "readDouble" ->
                kind == TypeKind.DOUBLE ? BinaryKernels.createDoubleKernel(reader) : RecordScan.Kernel.NONE;
            case "readString" -> BinaryKernels.createStringKernel(reader, BinaryKernels.ZIGZAG_LENGTH_SHIFT);
            case "readDecimal" -> BinaryKernels.createDecimalKernel(reader);
            default -> RecordScan.Kernel.NONE;
        };
    }

    public int readBoolean(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = checkLength(index, end, 1);
        if ((source[index] & ~1) != 0) {
            throw InvalidRecordException.ofRange(source[index], SqlType.BOOLEAN);
        }
        reader.storeWord(source[index], row);
        return next;
    }

    public int readBigint(byte[] source, int index, int end, int row) throws InvalidRecordException {
        if (index <= source.length - Long.BYTES) {
            long word = ByteReader.getLong(source, index);
            int length = ByteReader.getVarintLength(word);
            if (length <= Long.BYTES) {
                reader.storeWord(ByteReader.decodeVarint(word, length), row);
                return checkLength(index, end, length);
            }
        }
        int next = skipLong(source, index, end);
        reader.storeWord(decodeLong(source, index, next), row);
        return next;
    }

    public int readInteger(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = readBigint(source, index, end, row);
        reader.storeInteger(reader.getWord(row), row);
        return next;
    }

    public int readTimestamp(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = readBigint(source, index, end, row);
        reader.storeWord(unit.convertEpoch(reader.getWord(row)), row);
        return next;
    }

    public int readFloat(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = checkLength(index, end, Float.BYTES);
        reader.storeFloat(Float.intBitsToFloat(ByteReader.getInt(source, index)), row);
        return next;
    }

    public int readDouble(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = checkLength(index, end, Double.BYTES);
        reader.storeDouble(Double.longBitsToDouble(ByteReader.getLong(source, index)), row);
        return next;
    }

    public int readString(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        int next = checkLength(start, end, decodeLong(source, index, start));
        reader.storeString(source, start, next, row);
        return next;
    }

    /** Reads a decimal with the column's scale. */
    public int readDecimal(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        int next = checkLength(start, end, decodeLong(source, index, start));
        int length = next - start;
        if (length > 0 && length <= Long.BYTES && start <= source.length - Long.BYTES) {
            reader.storeUnscaled(
                    Long.reverseBytes(ByteReader.getLong(source, start)) >> (Long.SIZE - Byte.SIZE * length), row);
        } else {
            storeBytes(source, start, next, row);
        }
        return next;
    }

    public int readBytes(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        int next = checkLength(start, end, decodeLong(source, index, start));
        storeBytes(source, start, next, row);
        return next;
    }

    public int readFixed(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = checkLength(index, end, schema.getFixedSize());
        storeBytes(source, index, next, row);
        return next;
    }

    public int readEnum(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = skipLong(source, index, end);
        byte[] symbol = symbols[decodeIndex(source, index, next, symbols.length)];
        reader.storeText(symbol, 0, symbol.length, row);
        return next;
    }

    private void storeBytes(byte[] source, int start, int end, int row) throws InvalidRecordException {
        if (!decimal) {
            reader.storeText(source, start, end, row);
        } else {
            reader.storeDecimalBytes(source, start, end, scale, row);
        }
    }
}
