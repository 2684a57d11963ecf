package io.bullpen.formats;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;

import io.bullpen.data.TypeKind;
import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Writes the fields of a row. Its implementations are generated without a loop or a switch, so that every field has a
 * call site of its own, which the JIT compiler inlines.
 */
interface FieldSequence {
    GeneratedClasses<List<Shape>, FieldSequence> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), FieldSequence.class, FieldSequence::emitFields);

    /** What distinguishes the code for one field. */
    record Shape(Class<?> writerClass, TypeKind kind) {}

    /** Returns the index after the last field. */
    int putFields(FieldWriter[] writers, byte[] target, int index, int row);

    static FieldSequence of(FieldWriter[] writers) {
        return CLASSES.getInstance(Arrays.stream(writers)
                .map(writer -> new Shape(writer.getClass(), writer.type.kind()))
                .toList());
    }

    /** Emits {@code index = w.isNull(row) ? w.putNull(target, index, row) : w.putKind(target, index, row)}. */
    private static void emitFields(CodeBuilder code, List<Shape> shapes) {
        int index = code.parameterSlot(2);
        int row = code.parameterSlot(3);
        var putSignature = MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int, CD_int);
        for (int i = 0; i < shapes.size(); i++) {
            ClassDesc writer = ClassDesc.of(shapes.get(i).writerClass().getName());
            String putValue = switch (shapes.get(i).kind()) {
                case BOOLEAN -> "putBoolean";
                case INT, BIGINT, INTERVAL -> "putInteger";
                case DOUBLE -> "putDouble";
                case DECIMAL -> "putDecimal";
                case TIMESTAMP -> "putTimestamp";
                case VARCHAR -> "putString";
            };
            BiConsumer<CodeBuilder, String> emitPut = (block, method) -> block.aload(code.parameterSlot(1))
                    .iload(index)
                    .iload(row)
                    .invokevirtual(writer, method, putSignature);
            code.aload(code.parameterSlot(0)).loadConstant(i).aaload().checkcast(writer);
            code.dup().iload(row).invokevirtual(writer, "isNull", MethodTypeDesc.of(CD_boolean, CD_int));
            code.ifThenElse(block -> emitPut.accept(block, "putNull"), block -> emitPut.accept(block, putValue));
            code.istore(index);
        }
        code.iload(index).ireturn();
    }
}
