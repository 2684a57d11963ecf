package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.data.SqlType;
import io.bullpen.formats.FieldType;
import java.util.List;

/** Derives SQL types from Protobuf descriptors. */
final class ProtobufFieldTypes {
    /** Each value of a {@code confluent.type.Decimal} has its own scale. */
    private static final SqlType DECIMAL = SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, 18);

    private ProtobufFieldTypes() {}

    /** {@code enclosing} names the messages that contain the value. */
    static FieldType describeMessage(Descriptor message, List<String> enclosing) {
        FieldDescriptor wrapped = WellKnownTypes.findWrappedField(message);
        return switch (WellKnownTypes.getName(message)) {
            case WellKnownTypes.TIMESTAMP -> new FieldType.Scalar(SqlType.ofTimestamp(9));
            case WellKnownTypes.DATE -> new FieldType.Scalar(SqlType.DATE);
            case WellKnownTypes.DECIMAL -> new FieldType.Scalar(DECIMAL);
            default ->
                wrapped != null
                        ? describeValue(wrapped, enclosing)
                        : FieldType.describeRow(
                                message.getFullName(),
                                enclosing,
                                message.getFields(),
                                FieldDescriptor::getName,
                                (field, path) -> field.isRepeated()
                                        ? new FieldType.Array(describeValue(field, path))
                                        : describeValue(field, path));
        };
    }

    private static FieldType describeValue(FieldDescriptor field, List<String> enclosing) {
        if (WellKnownTypes.hasUndefinedType(field)) {
            return new FieldType.Unsupported();
        }
        return switch (field.getType()) {
            case BOOL -> new FieldType.Scalar(SqlType.BOOLEAN);
            case INT32, SINT32, SFIXED32 -> new FieldType.Scalar(SqlType.INT);
            case INT64, SINT64, SFIXED64, UINT32, FIXED32 -> new FieldType.Scalar(SqlType.BIGINT);
            case UINT64, FIXED64 -> new FieldType.Scalar(SqlType.ofDecimal(20, 0));
            case FLOAT, DOUBLE -> new FieldType.Scalar(SqlType.DOUBLE);
            case STRING, ENUM -> new FieldType.Scalar(SqlType.VARCHAR);
            case MESSAGE -> describeMessage(field.getMessageType(), enclosing);
            case BYTES, GROUP -> new FieldType.Unsupported();
        };
    }
}
