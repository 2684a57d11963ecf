package io.bullpen.formats.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.ScalarKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads a Protobuf scalar or enum into a column. */
final class ScalarReader implements WireValueReader {
    private final FieldDescriptor.Type type;
    private final FieldReader reader;
    private final boolean text;
    private final Int2ObjectMap<byte[]> enumNames = new Int2ObjectOpenHashMap<>();

    ScalarReader(FieldDescriptor field, FieldReader reader) {
        this.reader = reader;
        type = field.getType();
        text = reader.getColumn().type().kind() == TypeKind.VARCHAR;
        if (type == FieldDescriptor.Type.ENUM) {
            field.getEnumType()
                    .getValues()
                    .forEach(value -> enumNames.putIfAbsent(
                            value.getNumber(), value.getName().getBytes(StandardCharsets.UTF_8)));
        }
    }

    /** An enum is its name in a VARCHAR, and otherwise its number. Returns null for a message. */
    static @Nullable ScalarKind findScalarKind(FieldDescriptor field, TypeKind column) {
        return switch (field.getJavaType()) {
            case BOOLEAN -> ScalarKind.BOOLEAN;
            case INT, LONG -> ScalarKind.INTEGER;
            case FLOAT, DOUBLE -> ScalarKind.FLOATING_POINT;
            case STRING, BYTE_STRING -> ScalarKind.TEXT;
            case ENUM -> column == TypeKind.VARCHAR ? ScalarKind.TEXT : ScalarKind.INTEGER;
            case MESSAGE -> null;
        };
    }

    /** Returns a reader that ignores its input and reads the default value of {@code field}. */
    static WireValueReader readDefault(FieldDescriptor field, WireValueReader reader) {
        byte[] bytes = switch (field.getDefaultValue()) {
            case String string -> string.getBytes(StandardCharsets.UTF_8);
            case ByteString string -> string.toByteArray();
            default -> new byte[0];
        };
        boolean zigzag =
                field.getType() == FieldDescriptor.Type.SINT32 || field.getType() == FieldDescriptor.Type.SINT64;
        long value = switch (field.getDefaultValue()) {
            case Boolean flag -> flag ? 1 : 0;
            case Float number -> Float.floatToRawIntBits(number);
            case Double number -> Double.doubleToRawLongBits(number);
            case Number number -> zigzag ? ByteWriter.encodeZigzag(number.longValue()) : number.longValue();
            case EnumValueDescriptor constant -> constant.getNumber();
            default -> WireCursor.toRange(0, bytes.length);
        };
        return (_, _, row) -> reader.readValue(bytes, value, row);
    }

    @Override
    public void readValue(byte[] source, long value, int row) throws InvalidRecordException {
        try {
            switch (type) {
                case STRING, BYTES -> storeText(source, WireCursor.getStart(value), WireCursor.getEnd(value), row);
                case DOUBLE -> reader.storeDouble(Double.longBitsToDouble(value), row);
                case FLOAT -> reader.storeFloat(Float.intBitsToFloat((int) value), row);
                case BOOL -> reader.storeWord(value == 0 ? 0 : 1, row);
                case INT64, SFIXED64 -> reader.storeInteger(value, row);
                case INT32, SFIXED32 -> reader.storeInteger((value << Integer.SIZE) >> Integer.SIZE, row);
                case UINT32, FIXED32 -> reader.storeInteger(Integer.toUnsignedLong((int) value), row);
                case SINT64 -> reader.storeInteger(ByteReader.decodeZigzag(value), row);
                case SINT32 -> reader.storeInteger(CodedInputStream.decodeZigZag32((int) value), row);
                case UINT64, FIXED64 -> storeUnsigned(value, row);
                case ENUM -> storeEnum((int) value, row);
                case MESSAGE, GROUP -> throw new IllegalStateException(type + " is not a scalar");
            }
        } catch (InvalidRecordException e) {
            throw e.addSubject(reader.getSubject());
        }
    }

    /** An unset string is empty, and so denotes no number or time. */
    private void storeText(byte[] source, int start, int end, int row) throws InvalidRecordException {
        if (text || start < end) {
            reader.storeText(source, start, end, row);
        } else {
            FieldReader.storeNulls(new FieldReader[] {reader}, row);
        }
    }

    private void storeUnsigned(long value, int row) throws InvalidRecordException {
        if (value >= 0) {
            reader.storeInteger(value, row);
        } else {
            storeNumeral(Long.toUnsignedString(value), row);
        }
    }

    private void storeEnum(int number, int row) throws InvalidRecordException {
        byte[] name = enumNames.get(number);
        if (!text) {
            reader.storeInteger(number, row);
        } else if (name == null) {
            storeNumeral(Integer.toString(number), row);
        } else {
            reader.storeString(name, 0, name.length, row);
        }
    }

    private void storeNumeral(String numeral, int row) throws InvalidRecordException {
        reader.storeText(numeral.getBytes(StandardCharsets.US_ASCII), 0, numeral.length(), row);
    }
}
