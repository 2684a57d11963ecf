package io.bullpen.formats;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;

import io.bullpen.data.TypeKind;
import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;

/**
 * Appends one field to each of several {@link StagedRecords}. One implementation is generated per class of writer and
 * kind of type, so that the JIT compiler inlines its {@code put} method. The body of its loop is:
 *
 * {@snippet :
 * int row = rows[first + i];
 * ends[i] = writer.isWord(row) ? writer.putDecimal(bytes, ends[i], row) : writer.putNullOrWide(bytes, ends[i], row);
 * }
 */
interface FieldLoop {
    GeneratedClasses<Shape, FieldLoop> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), FieldLoop.class, FieldLoop::emitLoop);

    int WRITER_SLOT = 1;
    int ROWS_SLOT = 2;
    int FIRST_SLOT = 3;
    int COUNT_SLOT = 4;
    int BYTES_SLOT = 5;
    int ENDS_SLOT = 6;

    /** What distinguishes the code of one loop. */
    record Shape(ClassDesc writerClass, TypeKind kind) {}

    void appendFields(FieldWriter writer, int[] rows, int first, int count, byte[] bytes, int[] ends);

    static FieldLoop of(Class<? extends FieldWriter> writerClass, TypeKind kind) {
        return CLASSES.getInstance(new Shape(ClassDesc.of(writerClass.getName()), kind));
    }

    private static void emitLoop(CodeBuilder code, Shape shape) {
        int counterSlot = code.allocateLocal(java.lang.classfile.TypeKind.INT);
        int rowSlot = code.allocateLocal(java.lang.classfile.TypeKind.INT);
        code.aload(WRITER_SLOT).checkcast(shape.writerClass()).astore(WRITER_SLOT);
        code.iconst_0().istore(counterSlot);
        Label start = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(counterSlot).iload(COUNT_SLOT).if_icmpge(end);
        code.aload(ROWS_SLOT)
                .iload(FIRST_SLOT)
                .iload(counterSlot)
                .iadd()
                .iaload()
                .istore(rowSlot);
        emitField(code, shape, counterSlot, rowSlot);
        code.iinc(counterSlot, 1).goto_(start);
        code.labelBinding(end).return_();
    }

    private static void emitField(CodeBuilder code, Shape shape, int counterSlot, int rowSlot) {
        String putWord = switch (shape.kind()) {
            case BOOLEAN -> "putBoolean";
            case INT, BIGINT, INTERVAL -> "putInteger";
            case DOUBLE -> "putDouble";
            case DECIMAL -> "putDecimal";
            case TIMESTAMP -> "putTimestamp";
            case VARCHAR -> "putString";
        };
        MethodTypeDesc putType = MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int, CD_int);
        int argumentSlot = shape.kind() == TypeKind.VARCHAR ? counterSlot : rowSlot;
        code.aload(ENDS_SLOT).iload(counterSlot);
        code.aload(WRITER_SLOT).aload(BYTES_SLOT);
        code.aload(ENDS_SLOT).iload(counterSlot).iaload();
        code.aload(WRITER_SLOT).iload(rowSlot);
        code.invokevirtual(shape.writerClass(), "isWord", MethodTypeDesc.of(CD_boolean, CD_int));
        code.ifThenElse(
                block -> block.iload(argumentSlot).invokevirtual(shape.writerClass(), putWord, putType),
                block -> block.iload(rowSlot).invokevirtual(shape.writerClass(), "putNullOrWide", putType));
        code.iastore();
    }
}
