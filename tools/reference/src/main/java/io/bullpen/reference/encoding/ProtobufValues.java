package io.bullpen.reference.encoding;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import com.google.protobuf.WrappersProto;
import io.bullpen.plan.table.PathStep;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses Protobuf messages. A malformed nested message is only an invalid value, because no column may read it. */
final class ProtobufValues {
    /** A field as it lies on the wire: a {@code Long}, or the {@code ByteString} of a length-delimited field. */
    private record WireField(int number, int wireType, Object value) {
        boolean matches(FieldDescriptor field) {
            return number == field.getNumber()
                    && wireType == field.getLiteType().getWireType();
        }
    }

    private static final Pattern SCALAR_TYPES =
            Pattern.compile("\\.?(google\\.protobuf\\.(Timestamp|(Double|Float|U?Int(32|64)|Bool|String|Bytes)Value)"
                    + "|google\\.type\\.Date|confluent\\.type\\.Decimal)");

    private final boolean lenient;

    ProtobufValues(boolean lenient) {
        this.lenient = lenient;
    }

    @Nullable
    FieldValue parseMessage(Descriptor type, ByteString bytes, int depth) {
        try {
            return depth > PathStep.MAX_COUNT
                    ? new FieldValue.Invalid()
                    : convertMessage(type, splitFields(bytes), depth);
        } catch (IOException | DateTimeException _) {
            return new FieldValue.Invalid();
        }
    }

    private @Nullable FieldValue convertMessage(Descriptor type, List<WireField> fields, int depth) {
        String name = type.getFullName().replaceFirst("^\\.", "");
        for (Descriptor wrapper : WrappersProto.getDescriptor().getMessageTypes()) {
            if (wrapper.getFullName().equals(name)) {
                return convertSingular(wrapper.getFields().getFirst(), fields, depth);
            }
        }
        long first = (Long) findLast(fields, 1, WireFormat.WIRETYPE_VARINT, 0L);
        long second = (Long) findLast(fields, 2, WireFormat.WIRETYPE_VARINT, 0L);
        int third = ((Long) findLast(fields, 3, WireFormat.WIRETYPE_VARINT, 0L)).intValue();
        return switch (name) {
            case "google.protobuf.Timestamp" ->
                createTime(first, ChronoField.NANO_OF_SECOND.checkValidIntValue(second));
            case "google.type.Date" ->
                createTime(
                        LocalDate.of((int) first, (int) second, third)
                                .atStartOfDay(ZoneOffset.UTC)
                                .toEpochSecond(),
                        0);
            case "confluent.type.Decimal" ->
                FieldValue.ofUnscaled(
                        ((ByteString) findLast(fields, 1, WireFormat.WIRETYPE_LENGTH_DELIMITED, ByteString.EMPTY))
                                .toByteArray(),
                        third);
            default ->
                new FieldValue.Struct(
                        type.getFields().stream()
                                .map(field ->
                                        new FieldValue.Member(field.getName(), convertField(field, fields, depth)))
                                .toList(),
                        false);
        };
    }

    private @Nullable FieldValue convertField(FieldDescriptor field, List<WireField> fields, int depth) {
        boolean undefined = switch (field.getType()) {
            case ENUM -> field.getEnumType().isPlaceholder();
            case MESSAGE ->
                field.getMessageType().isPlaceholder()
                        && !SCALAR_TYPES
                                .matcher(field.getMessageType().getFullName())
                                .matches();
            default -> false;
        };
        if (undefined && !lenient) {
            return new FieldValue.Invalid();
        }
        return field.isRepeated() ? convertRepeated(field, fields, depth) : convertSingular(field, fields, depth);
    }

    private static FieldValue createTime(long seconds, int nanos) {
        return new FieldValue.Time(BigDecimal.valueOf(seconds).movePointRight(9).add(BigDecimal.valueOf(nanos)));
    }

    private static Object findLast(List<WireField> fields, int number, int wireType, Object absent) {
        return fields.stream()
                .filter(field -> field.number() == number && field.wireType() == wireType)
                .map(WireField::value)
                .reduce(absent, (_, later) -> later);
    }

    private @Nullable FieldValue convertSingular(FieldDescriptor field, List<WireField> fields, int depth) {
        List<FieldDescriptor> rivals = field.getContainingOneof() == null
                ? List.of()
                : field.getContainingOneof().getFields();
        Object value = null;
        boolean replaced = false;
        for (WireField wire : fields) {
            if (wire.matches(field)) {
                boolean merges = field.getType() == FieldDescriptor.Type.MESSAGE;
                value = merges && value instanceof ByteString earlier
                        ? earlier.concat((ByteString) wire.value())
                        : wire.value();
                replaced = false;
            } else {
                replaced |= rivals.stream().anyMatch(wire::matches);
            }
        }
        if (value != null && !replaced) {
            return convertWireValue(field, value, depth);
        }
        return field.hasPresence() && !field.hasDefaultValue() ? null : convertScalar(field, field.getDefaultValue());
    }

    private FieldValue convertRepeated(FieldDescriptor field, List<WireField> fields, int depth) {
        List<@Nullable FieldValue> elements = new ArrayList<>();
        try {
            for (WireField wire : fields) {
                if (wire.matches(field)) {
                    elements.add(convertWireValue(field, wire.value(), depth));
                } else if (wire.number() == field.getNumber() && wire.value() instanceof ByteString packed) {
                    for (CodedInputStream input = packed.newCodedInput(); !input.isAtEnd(); ) {
                        elements.add(convertWireValue(
                                field, readWireValue(input, field.getLiteType().getWireType()), depth));
                    }
                }
            }
        } catch (IOException _) {
            return new FieldValue.Invalid();
        }
        return new FieldValue.Sequence(elements);
    }

    private @Nullable FieldValue convertWireValue(FieldDescriptor field, Object value, int depth) {
        if (!(value instanceof Long bits)) {
            return field.getType() == FieldDescriptor.Type.MESSAGE
                    ? parseMessage(field.getMessageType(), (ByteString) value, depth + 1)
                    : convertScalar(field, value);
        }
        return convertScalar(
                field,
                switch (field.getType()) {
                    case BOOL -> bits != 0;
                    case FLOAT -> Float.intBitsToFloat(bits.intValue());
                    case DOUBLE -> Double.longBitsToDouble(bits);
                    case SINT32 -> CodedInputStream.decodeZigZag32(bits.intValue());
                    case SINT64 -> CodedInputStream.decodeZigZag64(bits);
                    case INT32, SFIXED32, UINT32, FIXED32, ENUM -> bits.intValue();
                    default -> bits;
                });
    }

    /** {@code value} has the Java type that the library uses for {@code field}, or is the number of an enum. */
    private static FieldValue convertScalar(FieldDescriptor field, Object value) {
        return switch (field.getType()) {
            case BOOL -> new FieldValue.Flag((Boolean) value);
            case FLOAT, DOUBLE -> new FieldValue.FloatingPoint((Number) value);
            case UINT32, FIXED32 -> new FieldValue.Integral(new BigDecimal(Integer.toUnsignedString((Integer) value)));
            case UINT64, FIXED64 -> new FieldValue.Integral(new BigDecimal(Long.toUnsignedString((Long) value)));
            case STRING, BYTES -> {
                ByteString bytes = value instanceof String text ? ByteString.copyFromUtf8(text) : (ByteString) value;
                yield bytes.isEmpty() ? new FieldValue.TextOrOther("", null) : FieldValue.ofUtf8(bytes.toByteArray());
            }
            case ENUM -> {
                int number = value instanceof EnumValueDescriptor constant ? constant.getNumber() : (Integer) value;
                EnumValueDescriptor known = field.getEnumType().findValueByNumber(number);
                yield new FieldValue.TextOrOther(
                        known == null ? Integer.toString(number) : known.getName(),
                        new FieldValue.Integral(BigDecimal.valueOf(number)));
            }
            default -> new FieldValue.Integral(BigDecimal.valueOf(((Number) value).longValue()));
        };
    }

    private static List<WireField> splitFields(ByteString bytes) throws IOException {
        List<WireField> fields = new ArrayList<>();
        for (CodedInputStream input = CodedInputStream.newInstance(bytes.toByteArray()); !input.isAtEnd(); ) {
            long tag = readVarint(input);
            if (tag < 8 || tag >= 1L << Integer.SIZE) {
                throw new IOException("invalid tag " + tag);
            }
            int wireType = WireFormat.getTagWireType((int) tag);
            fields.add(
                    new WireField(WireFormat.getTagFieldNumber((int) tag), wireType, readWireValue(input, wireType)));
        }
        return fields;
    }

    private static Object readWireValue(CodedInputStream input, int wireType) throws IOException {
        return switch (wireType) {
            case WireFormat.WIRETYPE_VARINT -> readVarint(input);
            case WireFormat.WIRETYPE_FIXED64 -> input.readFixed64();
            case WireFormat.WIRETYPE_FIXED32 -> (long) input.readFixed32();
            case WireFormat.WIRETYPE_LENGTH_DELIMITED ->
                ByteString.copyFrom(input.readRawBytes(Math.clamp(readVarint(input), -1, Integer.MAX_VALUE)));
            default -> throw new IOException("unsupported wire type " + wireType);
        };
    }

    /** The library's result for an overlong tenth byte depends on the position in its buffer. */
    static long readVarint(CodedInputStream input) throws IOException {
        BigInteger value = BigInteger.ZERO;
        for (int index = 0; index < 10; index++) {
            byte next = input.readRawByte();
            value = value.add(BigInteger.valueOf(next & 0x7F).shiftLeft(7 * index));
            if (next >= 0) {
                return value.longValue();
            }
        }
        throw new IOException("a varint has more than 10 bytes");
    }
}
