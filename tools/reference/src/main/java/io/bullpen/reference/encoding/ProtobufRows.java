package io.bullpen.reference.encoding;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.UnknownFieldSet;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows as Protobuf messages. */
final class ProtobufRows implements ReferenceFormat {
    @Override
    public Parser createParser(StreamTable table, SchemaHistory history) {
        List<FileDescriptor> files = parseFiles(
                Objects.requireNonNull(history.schemas().get(SchemaHistory.FILE_SCHEMA_ID))
                        .text(),
                history.isLenient());
        String name = table.options().get(FormatOptions.PROTOBUF_MESSAGE);
        Deque<Descriptor> candidates = new ArrayDeque<>();
        files.reversed().forEach(file -> candidates.addAll(file.getMessageTypes()));
        while (name != null
                && !List.of(candidates.element().getName(), candidates.element().getFullName())
                        .contains(name)) {
            candidates.addAll(candidates.remove().getNestedTypes());
        }
        Descriptor message = candidates.element();
        return bytes -> new ProtobufValues(history.isLenient()).parseMessage(message, ByteString.copyFrom(bytes), 0);
    }

    /** Returns the parser of messages that follow the path to their type in the last file of {@code schema}. */
    static Parser createIndexedParser(String schema, boolean lenient) {
        FileDescriptor file = parseFiles(schema, lenient).getLast();
        return bytes -> {
            CodedInputStream input = CodedInputStream.newInstance(bytes);
            long pathLength = CodedInputStream.decodeZigZag64(ProtobufValues.readVarint(input));
            List<Descriptor> types = file.getMessageTypes();
            Descriptor message;
            long step = 0;
            do {
                long index = pathLength == 0 ? 0 : CodedInputStream.decodeZigZag64(ProtobufValues.readVarint(input));
                if (index < 0 || index >= types.size()) {
                    throw new IOException("message type " + index + " does not exist");
                }
                message = types.get((int) index);
                types = message.getNestedTypes();
            } while (++step < pathLength);
            if (!lenient && message.getOptions().getMapEntry()) {
                throw new IOException("a map entry is not the type of a record");
            }
            return new ProtobufValues(lenient)
                    .parseMessage(message, ByteString.copyFrom(bytes).substring(input.getTotalBytesRead()), 0);
        };
    }

    @Override
    public byte[] encodeResult(@Nullable Object[] row, List<Column> columns, int schemaId) {
        UnknownFieldSet.Builder message = UnknownFieldSet.newBuilder();
        for (int index = 0; index < row.length; index++) {
            Object value = row[index];
            if (value != null) {
                message.addField(
                        index + 1, encodeField(value, columns.get(index).type()).build());
            }
        }
        return message.build().toByteArray();
    }

    @Override
    public List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException {
        UnknownFieldSet message = UnknownFieldSet.parseFrom(bytes);
        List<@Nullable FieldValue> values = new ArrayList<>();
        for (Column column : columns) {
            values.add(decodeField(message.getField(values.size() + 1), getWireKind(column.type())));
        }
        return values;
    }

    private static TypeKind getWireKind(SqlType type) {
        return type.isDate() || type.isTime() ? TypeKind.VARCHAR : type.kind();
    }

    private static UnknownFieldSet.Field.Builder encodeField(Object value, SqlType type) {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        return switch (getWireKind(type)) {
            case BOOLEAN -> field.addVarint((Boolean) value ? 1 : 0);
            case INT, BIGINT, INTERVAL -> field.addVarint(CodedOutputStream.encodeZigZag64((Long) value));
            case DOUBLE -> field.addFixed64(Double.doubleToRawLongBits((Double) value));
            case VARCHAR, DECIMAL ->
                field.addLengthDelimited(ByteString.copyFromUtf8(JsonRows.formatValue(value, type)));
            case TIMESTAMP -> {
                Instant time = TimeValues.toInstant((Long) value);
                yield field.addLengthDelimited(UnknownFieldSet.newBuilder()
                        .addField(
                                1,
                                UnknownFieldSet.Field.newBuilder()
                                        .addVarint(time.getEpochSecond())
                                        .build())
                        .mergeVarintField(2, time.getNano())
                        .build()
                        .toByteString());
            }
        };
    }

    private static @Nullable FieldValue decodeField(UnknownFieldSet.Field field, TypeKind kind) {
        if (!field.getVarintList().isEmpty()) {
            long bits = field.getVarintList().getLast();
            return kind == TypeKind.BOOLEAN
                    ? new FieldValue.Flag(bits != 0)
                    : new FieldValue.Integral(BigDecimal.valueOf(CodedInputStream.decodeZigZag64(bits)));
        }
        if (!field.getLengthDelimitedList().isEmpty()) {
            ByteString bytes = field.getLengthDelimitedList().getLast();
            return kind == TypeKind.TIMESTAMP
                    ? new ProtobufValues(/* lenient= */ false)
                            .parseMessage(
                                    TimestampProto.getDescriptor()
                                            .getMessageTypes()
                                            .getFirst(),
                                    bytes,
                                    0)
                    : FieldValue.ofUtf8(bytes.toByteArray());
        }
        return field.getFixed64List().isEmpty()
                ? null
                : new FieldValue.FloatingPoint(
                        Double.longBitsToDouble(field.getFixed64List().getLast()));
    }

    private static List<FileDescriptor> parseFiles(String schema, boolean lenient) {
        List<FileDescriptor> files = new ArrayList<>(lenient ? List.of() : StandardProtobufFiles.ALL);
        int standardCount = files.size();
        try {
            for (FileDescriptorProto file : FileDescriptorSet.parseFrom(
                            Base64.getDecoder().decode(schema))
                    .getFileList()) {
                files.add(FileDescriptor.buildFrom(file, files.toArray(FileDescriptor[]::new), true));
            }
        } catch (IOException | DescriptorValidationException failure) {
            if (lenient) {
                return parseFiles(schema, /* lenient= */ false);
            }
            throw new IllegalStateException("the catalog has an invalid Protobuf schema", failure);
        }
        return files.subList(standardCount, files.size());
    }
}
