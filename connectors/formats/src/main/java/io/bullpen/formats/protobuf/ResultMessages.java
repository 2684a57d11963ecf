package io.bullpen.formats.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.formats.SchemaNames;
import java.util.List;
import java.util.Locale;

/** Derives the message type of a result. Column i is the field with the number i + 1, which is absent for NULL. */
final class ResultMessages {
    private ResultMessages() {}

    static String formatSchema(String name, List<Column> columns) {
        StringBuilder text = new StringBuilder("syntax = \"proto3\"; package bullpen; ");
        List<FieldDescriptor> fields = createDescriptor(columns).getFields();
        if (fields.stream().anyMatch(field -> field.getType() == FieldDescriptor.Type.MESSAGE)) {
            text.append("import \"google/protobuf/timestamp.proto\"; ");
        }
        text.append("message ").append(SchemaNames.toIdentifier(name)).append(" {");
        for (FieldDescriptor field : fields) {
            boolean message = field.getType() == FieldDescriptor.Type.MESSAGE;
            text.append(" %s%s %s = %d;"
                    .formatted(
                            columns.get(field.getIndex()).nullable() && !message ? "optional " : "",
                            message
                                    ? WellKnownTypes.TIMESTAMP
                                    : field.getType().name().toLowerCase(Locale.ROOT),
                            field.getName(),
                            field.getNumber()));
        }
        return text.append(" }").toString();
    }

    /** Returns the type in proto2, in which every field has presence. */
    static Descriptor createDescriptor(List<Column> columns) {
        DescriptorProto.Builder message = DescriptorProto.newBuilder().setName("Result");
        List<String> names = SchemaNames.listFieldNames(columns);
        for (int index = 0; index < columns.size(); index++) {
            FieldDescriptorProto.Builder field = message.addFieldBuilder()
                    .setName(names.get(index))
                    .setNumber(index + 1)
                    .setType(getType(columns.get(index).type()).toProto());
            if (field.getType() == FieldDescriptorProto.Type.TYPE_MESSAGE) {
                field.setTypeName("." + WellKnownTypes.TIMESTAMP);
            }
        }
        FileDescriptorSet.Builder set = FileDescriptorSet.newBuilder();
        set.addFileBuilder().addMessageType(message);
        return DescriptorSets.parseSet(DescriptorSets.formatSet(set.build()))
                .getFirst()
                .getMessageTypes()
                .getFirst();
    }

    static FieldDescriptor.Type getType(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> FieldDescriptor.Type.BOOL;
            case INT -> FieldDescriptor.Type.SINT32;
            case BIGINT, INTERVAL -> FieldDescriptor.Type.SINT64;
            case DOUBLE -> FieldDescriptor.Type.DOUBLE;
            case VARCHAR, DECIMAL -> FieldDescriptor.Type.STRING;
            case TIMESTAMP -> type.isTimestamp() ? FieldDescriptor.Type.MESSAGE : FieldDescriptor.Type.STRING;
        };
    }
}
