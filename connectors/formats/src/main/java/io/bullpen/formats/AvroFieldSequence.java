package io.bullpen.formats;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;

import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** Reads the fields of an Avro record. Like {@link RecordLoop}, it is generated with one call site per field. */
interface AvroFieldSequence {
    GeneratedClasses<List<Shape>, AvroFieldSequence> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), AvroFieldSequence.class, AvroFieldSequence::emitFields);

    ClassDesc READER = ClassDesc.of(AvroFieldReader.class.getName());
    int READERS_SLOT = 1;
    int SOURCE_SLOT = 2;
    int INDEX_SLOT = 3;
    int END_SLOT = 4;
    int ROW_SLOT = 5;

    /** What distinguishes the code for one field. */
    record Shape(TypeKind kind, boolean nullable) {}

    /** Reads the record in {@code [index, end)} into {@code row}, and returns the index after its last field. */
    int readFields(AvroFieldReader[] readers, byte[] source, int index, int end, int row) throws InvalidRecordException;

    static AvroFieldSequence of(List<Column> columns) {
        return CLASSES.getInstance(columns.stream()
                .map(column -> new Shape(column.type().kind(), column.nullable()))
                .toList());
    }

    private static void emitFields(CodeBuilder code, List<Shape> shapes) {
        ClassDesc problem = ClassDesc.of(InvalidRecordException.class.getName());
        for (int i = 0; i < shapes.size(); i++) {
            int field = i;
            code.trying(
                    block -> emitField(block, field, shapes.get(field)),
                    catches -> catches.catching(
                            problem,
                            block -> loadReader(block, field)
                                    .swap()
                                    .invokevirtual(READER, "describeProblem", MethodTypeDesc.of(problem, problem))
                                    .athrow()));
        }
        code.iload(INDEX_SLOT).ireturn();
    }

    /** Emits {@code index = readPresence(...); index = index >= 0 ? readKind(...) : ~index}, or only the second call. */
    private static void emitField(CodeBuilder code, int field, Shape shape) {
        String readValue = switch (shape.kind()) {
            case BOOLEAN -> "readBoolean";
            case INT -> "readInt";
            case BIGINT, INTERVAL -> "readBigint";
            case DOUBLE -> "readDouble";
            case DECIMAL -> "readDecimal";
            case TIMESTAMP -> "readTimestamp";
            case VARCHAR -> "readString";
        };
        if (shape.nullable()) {
            emitCall(code, field, "readPresence");
            code.iload(INDEX_SLOT)
                    .ifThenElse(
                            Opcode.IFGE,
                            block -> emitCall(block, field, readValue),
                            block -> block.iload(INDEX_SLOT).iconst_m1().ixor().istore(INDEX_SLOT));
        } else {
            emitCall(code, field, readValue);
        }
    }

    private static void emitCall(CodeBuilder code, int field, String method) {
        loadReader(code, field)
                .aload(SOURCE_SLOT)
                .iload(INDEX_SLOT)
                .iload(END_SLOT)
                .iload(ROW_SLOT);
        code.invokevirtual(READER, method, MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int, CD_int, CD_int));
        code.istore(INDEX_SLOT);
    }

    private static CodeBuilder loadReader(CodeBuilder code, int field) {
        return code.aload(READERS_SLOT).loadConstant(field).aaload();
    }
}
