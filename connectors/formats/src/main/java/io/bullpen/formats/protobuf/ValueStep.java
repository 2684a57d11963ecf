package io.bullpen.formats.protobuf;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.formats.BinaryKernels;
import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.Selection;

/** Reads the value after a {@link TagStep}. The usual pairs of types have a method that tests neither type. */
public final class ValueStep extends DecodeStep {
    private final WireCursor cursor = new WireCursor();
    private final FieldDescriptor field;
    private final int tag;
    private final WireValueReader general;
    private final FieldReader reader;
    private final boolean scalar;
    private final EpochUnit unit;

    /** {@code general} reads any value of {@code field} into {@code selection}. */
    ValueStep(FieldDescriptor field, Selection selection, WireValueReader general) {
        this.field = field;
        this.general = general;
        tag = MessageIndex.getTag(field);
        reader = selection.listReaders().getFirst();
        scalar = selection instanceof Selection.Value;
        unit = reader.createDeclaredUnit(1);
    }

    @Override
    public String getMethodName() {
        TypeKind kind = scalar ? reader.getColumn().type().kind() : null;
        return switch (field.getType()) {
            case INT64 -> kind == TypeKind.BIGINT ? "readInt64" : "readValue";
            case SINT64 -> kind == TypeKind.BIGINT ? "readSint64" : "readValue";
            case DOUBLE -> kind == TypeKind.DOUBLE || kind == TypeKind.DECIMAL ? "readDouble" : "readValue";
            case STRING -> kind == TypeKind.VARCHAR ? "readString" : "readValue";
            case MESSAGE ->
                kind == TypeKind.TIMESTAMP
                                && WellKnownTypes.getName(field.getMessageType())
                                        .equals(WellKnownTypes.TIMESTAMP)
                        ? "readTimestamp"
                        : "readValue";
            default -> "readValue";
        };
    }

    @Override
    protected RecordScan.Kernel createKernel() {
        SqlType type = reader.getColumn().type();
        if (!(general instanceof ScalarReader)) {
            return RecordScan.Kernel.NONE;
        }
        return switch (field.getType()) {
            case INT64, UINT64, SINT64 ->
                type.isInteger()
                        ? BinaryKernels.createIntegerKernel(reader, field.getType() == FieldDescriptor.Type.SINT64)
                        : RecordScan.Kernel.NONE;
            case INT32, UINT32, SINT32 ->
                type.kind() == TypeKind.INT
                        ? BinaryKernels.createIntegerKernel(reader, field.getType() == FieldDescriptor.Type.SINT32)
                        : RecordScan.Kernel.NONE;
            case BOOL -> BinaryKernels.createBooleanKernel(reader);
            case DOUBLE ->
                type.kind() == TypeKind.DOUBLE ? BinaryKernels.createDoubleKernel(reader) : RecordScan.Kernel.NONE;
            case STRING, BYTES ->
                type.kind() == TypeKind.VARCHAR ? BinaryKernels.createStringKernel(reader, 0) : RecordScan.Kernel.NONE;
            default -> RecordScan.Kernel.NONE;
        };
    }

    public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
        cursor.openRange(source, WireCursor.toRange(index, end));
        general.readValue(source, cursor.readValue(tag), row);
        return cursor.getIndex();
    }

    public int readSint64(byte[] source, int index, int end, int row) throws InvalidRecordException {
        long word = peekWord(source, index);
        int length = ByteReader.getVarintLength(word);
        if (length > Long.BYTES) {
            return readValue(source, index, end, row);
        }
        reader.storeWord(ByteReader.decodeVarint(word, length), row);
        return checkLength(index, end, length);
    }

    public int readInt64(byte[] source, int index, int end, int row) throws InvalidRecordException {
        long word = peekWord(source, index);
        int length = ByteReader.getVarintLength(word);
        if (length > Long.BYTES) {
            return readValue(source, index, end, row);
        }
        reader.storeWord(WireCursor.decodeUnsigned(word, length), row);
        return checkLength(index, end, length);
    }

    public int readDouble(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = checkLength(index, end, Double.BYTES);
        reader.storeDouble(Double.longBitsToDouble(ByteReader.getLong(source, index)), row);
        return next;
    }

    public int readString(byte[] source, int index, int end, int row) throws InvalidRecordException {
        if (index == end || source[index] < 0) {
            return readValue(source, index, end, row);
        }
        int next = checkLength(index + 1, end, source[index]);
        reader.storeString(source, index + 1, next, row);
        return next;
    }

    /** Reads {@code | length | tag | seconds | tag | nanoseconds |}, whose second field is optional. */
    public int readTimestamp(byte[] source, int index, int end, int row) throws InvalidRecordException {
        long head = peekWord(source, index);
        long seconds = peekWord(source, index + 2);
        int secondsLength = ByteReader.getVarintLength(seconds);
        long tail = peekWord(source, index + 2 + secondsLength);
        int nanosLength = ByteReader.getVarintLength(tail >> Byte.SIZE);
        boolean hasNanos = (byte) head == 2 + secondsLength + nanosLength
                && (byte) tail == WellKnownTypes.NANOS_TAG
                && nanosLength < Long.BYTES;
        long nanos = hasNanos ? WireCursor.decodeUnsigned(tail >> Byte.SIZE, nanosLength) : 0;
        if ((byte) (head >> Byte.SIZE) != WellKnownTypes.SECONDS_TAG
                || secondsLength > Long.BYTES
                || !(hasNanos || (byte) head == 1 + secondsLength)
                || nanos >= EpochUnit.NANOS_PER_SECOND) {
            return readValue(source, index, end, row);
        }
        reader.storeWord(unit.convertInstant(WireCursor.decodeUnsigned(seconds, secondsLength), (int) nanos), row);
        return checkLength(index, end, 1 + (byte) head);
    }

    /** Near the end of the array, returns a word in which no varint ends. */
    private static long peekWord(byte[] source, int index) {
        return index <= source.length - Long.BYTES ? ByteReader.getLong(source, index) : -1;
    }
}
