package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import com.google.protobuf.WrappersProto;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.ScalarKind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;

/** The messages that stand for one scalar. They are known by name, because registries omit their definitions. */
final class WellKnownTypes {
    static final String TIMESTAMP = "google.protobuf.Timestamp";
    static final String DATE = "google.type.Date";
    static final String DECIMAL = "confluent.type.Decimal";

    static final byte SECONDS_TAG = (byte) MessageIndex.getTag(1, WireFormat.WIRETYPE_VARINT);
    static final byte NANOS_TAG = (byte) MessageIndex.getTag(2, WireFormat.WIRETYPE_VARINT);

    private WellKnownTypes() {}

    /** Returns the full name, which starts with a dot in the descriptor of an omitted type. */
    static String getName(Descriptor message) {
        return message.getFullName().replaceFirst("^\\.", "");
    }

    /** Returns the only field of a wrapper such as {@code google.protobuf.Int64Value}, or null for another message. */
    static @Nullable FieldDescriptor findWrappedField(Descriptor message) {
        Descriptor wrapper = WrappersProto.getDescriptor().findMessageTypeByName(message.getName());
        return wrapper != null && wrapper.getFullName().equals(getName(message)) ? wrapper.findFieldByNumber(1) : null;
    }

    /** Returns true if the type of {@code field} is neither defined nor known by its name. */
    static boolean hasUndefinedType(FieldDescriptor field) {
        if (field.getType() == FieldDescriptor.Type.ENUM) {
            return field.getEnumType().isPlaceholder();
        }
        return field.getType() == FieldDescriptor.Type.MESSAGE
                && field.getMessageType().isPlaceholder()
                && findScalarKind(field.getMessageType()) == null
                && findWrappedField(field.getMessageType()) == null;
    }

    static @Nullable ScalarKind findScalarKind(Descriptor message) {
        return switch (getName(message)) {
            case TIMESTAMP, DATE -> ScalarKind.TIMESTAMP;
            case DECIMAL -> ScalarKind.DECIMAL;
            default -> null;
        };
    }

    /** Requires a message that has a {@link #findScalarKind kind}. */
    static WireValueReader createReader(Descriptor message, FieldReader reader) {
        boolean decimal = getName(message).equals(DECIMAL);
        boolean date = getName(message).equals(DATE);
        MessageIndex index = new MessageIndex();
        int first = index.addTag(
                MessageIndex.getTag(1, decimal ? WireFormat.WIRETYPE_LENGTH_DELIMITED : WireFormat.WIRETYPE_VARINT));
        int second = index.addTag(MessageIndex.getTag(2, WireFormat.WIRETYPE_VARINT));
        int third = index.addTag(MessageIndex.getTag(3, WireFormat.WIRETYPE_VARINT));
        EpochUnit days = reader.createDeclaredUnit(EpochUnit.NANOS_PER_DAY);
        return (source, range, row) -> {
            try {
                index.scanMessage(source, range);
                long value = index.getValue(first);
                if (decimal) {
                    reader.storeDecimalBytes(
                            source,
                            WireCursor.getStart(value),
                            WireCursor.getEnd(value),
                            (int) index.getValue(third),
                            row);
                } else if (date) {
                    LocalDate day =
                            LocalDate.of((int) value, (int) index.getValue(second), (int) index.getValue(third));
                    reader.storeWord(days.convertEpoch(day.toEpochDay()), row);
                } else {
                    int nanos = ChronoField.NANO_OF_SECOND.checkValidIntValue(index.getValue(second));
                    reader.storeWord(days.convertInstant(value, nanos), row);
                }
            } catch (InvalidRecordException | DateTimeException e) {
                throw new InvalidRecordException(reader.getSubject() + ": " + e.getMessage());
            }
        };
    }
}
