package io.bullpen.formats;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** Reads the fields of an Avro record. Like {@link RecordLoop}, it is generated with one call site per field. */
interface AvroFieldSequence {
    GeneratedClasses<List<Shape>, AvroFieldSequence> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), AvroFieldSequence.class, AvroFieldSequence::emitFields);

    /** What distinguishes the code for one field. */
    record Shape(TypeKind kind, boolean nullable) {}

    void readFields(AvroRowDecoder decoder, byte[] source, Vector[] columns, int row) throws InvalidRecordException;

    static AvroFieldSequence of(List<Column> columns) {
        return CLASSES.getInstance(columns.stream()
                .map(column -> new Shape(column.type().kind(), column.nullable()))
                .toList());
    }

    /** Emits {@code field = i; if (readPresence(source, columns[i], row)) readKind(source, columns[i], row)}. */
    private static void emitFields(CodeBuilder code, List<Shape> shapes) {
        for (int i = 0; i < shapes.size(); i++) {
            int field = i;
            String readValue = switch (shapes.get(i).kind()) {
                case BOOLEAN -> "readBoolean";
                case INT -> "readInt";
                case BIGINT, INTERVAL -> "readBigint";
                case DOUBLE -> "readDouble";
                case DECIMAL -> "readDecimal";
                case TIMESTAMP -> "readTimestamp";
                case VARCHAR -> "readString";
            };
            code.aload(code.parameterSlot(0))
                    .loadConstant(i)
                    .putfield(ClassDesc.of(AvroRowDecoder.class.getName()), "field", CD_int);
            if (shapes.get(i).nullable()) {
                emitCall(code, field, "readPresence", CD_boolean);
                code.ifThen(block -> emitCall(block, field, readValue, CD_void));
            } else {
                emitCall(code, field, readValue, CD_void);
            }
        }
        code.return_();
    }

    private static void emitCall(CodeBuilder code, int field, String method, ClassDesc result) {
        code.aload(code.parameterSlot(0)).aload(code.parameterSlot(1));
        code.aload(code.parameterSlot(2)).loadConstant(field).aaload().iload(code.parameterSlot(3));
        code.invokevirtual(
                ClassDesc.of(AvroRowDecoder.class.getName()),
                method,
                MethodTypeDesc.of(result, CD_byte.arrayType(), ClassDesc.of(Vector.class.getName()), CD_int));
    }
}
