package io.bullpen.formats;

import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.REFERENCE;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.TypeKind;
import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates one {@link RecordLoop} per {@link Shape}. For one key and one column, the loop's body is equivalent to:
 *
 * {@snippet :
 * int row = rows[first];
 * ByteWriter target = selectTarget(targets, partitions, row);
 * byte[] bytes = target.reserve(maxBytes);
 * int start = target.getLength();
 * int index = beginKey(start);
 * index = key.isWord(row) ? key.putString(bytes, index, first) : key.putNullOrWide(bytes, index, row);
 * int valueStart = index = finishKey(bytes, start, index);
 * index = column.isWord(row) ? column.putDecimal(bytes, index, row) : column.putNullOrWide(bytes, index, row);
 * start = finishRecord(bytes, start, valueStart, index);
 * target.setLength(start);
 * }
 *
 * Loops over prefixes and suffixes do little per row, so they open their target before the loop and close it afterwards.
 */
final class RecordLoopGenerator {
    private static final GeneratedClasses<Shape, RecordLoop> LOOPS = new GeneratedClasses<>(
            MethodHandles.lookup(), RecordLoop.class, (code, shape) -> new RecordLoopGenerator(code, shape).emitLoop());

    private static final ClassDesc FRAMING = ClassDesc.of(RecordFraming.class.getName());
    private static final ClassDesc TARGET = ClassDesc.of(ByteWriter.class.getName());
    private static final ClassDesc PREFIXES = ClassDesc.of(RecordPrefixes.class.getName());
    private static final ClassDesc BYTES = CD_byte.arrayType();

    private static final int WRITERS_SLOT = 1;
    private static final int ROWS_SLOT = 2;
    private static final int FIRST_SLOT = 3;
    private static final int END_SLOT = 4;
    private static final int PARTITIONS_SLOT = 5;
    private static final int TARGETS_SLOT = 6;
    private static final int MAX_BYTES_SLOT = 7;
    private static final int PREFIXES_SLOT = 8;
    private static final int PREFIX_ROWS_SLOT = 9;
    private static final int HEADER_SLOT = 10;

    private final CodeBuilder code;
    private final Shape shape;
    private final int rowSlot;
    private final int targetSlot;
    private final int bytesSlot;
    private final int startSlot;
    private final int indexSlot;
    private final int valueStartSlot;
    private final int[] writerSlots;

    /** What a loop writes: a whole record, one of {@link RecordPrefixes}, or a record that starts with one of those. */
    enum Part {
        RECORD,
        PREFIX,
        SUFFIX,
        /** Is {@code SUFFIX} for rows whose target changes often. */
        SCATTERED_SUFFIX;

        boolean isSuffix() {
            return this == SUFFIX || this == SCATTERED_SUFFIX;
        }
    }

    /** What distinguishes the code of one loop. The first {@code keyCount} of {@code fields} form the key. */
    private record Shape(
            Part part,
            List<Field> fields,
            int keyCount,
            int lengthBytes,
            int headerLength,
            @Nullable Character terminator) {}

    private record Field(ClassDesc writerClass, TypeKind kind, boolean hasPrefix) {}

    private RecordLoopGenerator(CodeBuilder code, Shape shape) {
        this.code = code;
        this.shape = shape;
        rowSlot = shape.part() == Part.RECORD ? code.allocateLocal(INT) : FIRST_SLOT;
        targetSlot = code.allocateLocal(REFERENCE);
        bytesSlot = code.allocateLocal(REFERENCE);
        startSlot = code.allocateLocal(INT);
        indexSlot = code.allocateLocal(INT);
        valueStartSlot = code.allocateLocal(INT);
        writerSlots = shape.fields().stream()
                .mapToInt(_ -> code.allocateLocal(REFERENCE))
                .toArray();
    }

    static RecordLoop getLoop(Part part, FieldWriter[] writers, int keyCount, RecordFormat format) {
        List<Field> fields = Arrays.stream(writers)
                .map(writer ->
                        new Field(ClassDesc.of(writer.getClass().getName()), writer.type.kind(), writer.hasPrefix))
                .toList();
        return LOOPS.getInstance(new Shape(
                part,
                fields,
                keyCount,
                format.getExpectedLengthBytes(),
                format.createHeader(0).length,
                format.getTerminator()));
    }

    private void emitLoop() {
        for (int i = 0; i < writerSlots.length; i++) {
            code.aload(WRITERS_SLOT).loadConstant(i).aaload();
            code.checkcast(shape.fields().get(i).writerClass()).astore(writerSlots[i]);
        }
        if (shape.part() == Part.RECORD) {
            emitForEachRow(() -> {
                code.aload(ROWS_SLOT).iload(FIRST_SLOT).iaload().istore(rowSlot);
                emitWithTarget(this::emitRecord);
            });
        } else if (shape.part() == Part.SCATTERED_SUFFIX) {
            emitForEachRow(() -> emitWithTarget(this::emitRecord));
        } else {
            emitWithTarget(() -> emitForEachRow(this::emitRecord));
        }
        code.return_();
    }

    private void emitForEachRow(Runnable bodyEmitter) {
        Label start = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(FIRST_SLOT).iload(END_SLOT).if_icmpge(end);
        bodyEmitter.run();
        code.iinc(FIRST_SLOT, 1).goto_(start).labelBinding(end);
    }

    private void emitWithTarget(Runnable bodyEmitter) {
        code.aload(TARGETS_SLOT).aload(PARTITIONS_SLOT).iload(rowSlot);
        emitFraming("selectTarget", TARGET, TARGET.arrayType(), CD_int.arrayType(), CD_int);
        code.dup().astore(targetSlot).iload(MAX_BYTES_SLOT);
        code.invokevirtual(TARGET, "reserve", MethodTypeDesc.of(BYTES, CD_int)).astore(bytesSlot);
        code.aload(targetSlot).invokevirtual(TARGET, "getLength", MethodTypeDesc.of(CD_int));
        code.istore(startSlot);
        bodyEmitter.run();
        code.aload(targetSlot).iload(startSlot);
        code.invokevirtual(TARGET, "setLength", MethodTypeDesc.of(CD_void, CD_int));
    }

    private void emitRecord() {
        if (shape.part().isSuffix()) {
            emitPrefixCopy();
        } else {
            emitKey();
        }
        if (shape.headerLength() > 0) {
            emitHeader();
        }
        IntStream.range(shape.keyCount(), writerSlots.length).forEach(this::emitField);
        emitFinish();
    }

    /** A prefix has room for a header, which each query that shares it replaces with its own. */
    private void emitHeader() {
        code.aload(bytesSlot).iload(valueStartSlot).lload(HEADER_SLOT).loadConstant(shape.headerLength());
        emitFraming("putHeader", CD_void, BYTES, CD_int, CD_long, CD_int);
        if (!shape.part().isSuffix()) {
            code.iinc(indexSlot, shape.headerLength());
        }
    }

    private void emitKey() {
        code.iload(startSlot);
        emitFraming("beginKey", CD_int, CD_int);
        code.istore(indexSlot);
        IntStream.range(0, shape.keyCount()).forEach(this::emitField);
        code.aload(bytesSlot).iload(startSlot);
        if (shape.keyCount() == 0) {
            emitFraming("putNullKey", CD_int, BYTES, CD_int);
        } else {
            code.iload(indexSlot);
            emitFraming("finishKey", CD_int, BYTES, CD_int, CD_int);
        }
        code.loadConstant(shape.lengthBytes()).iadd();
        code.dup().istore(indexSlot).istore(valueStartSlot);
    }

    private void emitPrefixCopy() {
        int prefixRowSlot = code.allocateLocal(INT);
        code.aload(PREFIX_ROWS_SLOT).iload(rowSlot).iaload().istore(prefixRowSlot);
        code.aload(PREFIXES_SLOT).iload(startSlot).iload(prefixRowSlot);
        code.invokevirtual(PREFIXES, "getValueStart", MethodTypeDesc.of(CD_int, CD_int, CD_int));
        code.istore(valueStartSlot);
        code.aload(PREFIXES_SLOT).aload(bytesSlot).iload(startSlot).iload(prefixRowSlot);
        code.invokevirtual(PREFIXES, "copyPrefix", MethodTypeDesc.of(CD_int, BYTES, CD_int, CD_int));
        code.istore(indexSlot);
    }

    private void emitFinish() {
        if (shape.part() == Part.PREFIX) {
            code.aload(PREFIXES_SLOT).aload(bytesSlot).iload(startSlot);
            code.iload(valueStartSlot).iload(indexSlot).iload(rowSlot);
            code.invokevirtual(
                    PREFIXES, "finishPrefix", MethodTypeDesc.of(CD_int, BYTES, CD_int, CD_int, CD_int, CD_int));
        } else {
            if (shape.terminator() != null) {
                code.aload(bytesSlot)
                        .iload(indexSlot)
                        .loadConstant((int) shape.terminator())
                        .bastore();
                code.iinc(indexSlot, 1);
            }
            code.aload(bytesSlot).iload(startSlot).iload(valueStartSlot).iload(indexSlot);
            code.loadConstant(shape.lengthBytes());
            emitFraming("finishRecord", CD_int, BYTES, CD_int, CD_int, CD_int, CD_int);
        }
        code.istore(startSlot);
    }

    private void emitField(int fieldIndex) {
        Field field = shape.fields().get(fieldIndex);
        String putWord = switch (field.kind()) {
            case BOOLEAN -> "putBoolean";
            case INT, BIGINT, INTERVAL -> "putInteger";
            case DOUBLE -> "putDouble";
            case DECIMAL -> "putDecimal";
            case TIMESTAMP -> "putTimestamp";
            case VARCHAR -> "putString";
        };
        code.aload(writerSlots[fieldIndex]).dup().iload(rowSlot);
        code.invokevirtual(field.writerClass(), "isWord", MethodTypeDesc.of(CD_boolean, CD_int));
        int wordSlot = field.kind() == TypeKind.VARCHAR ? FIRST_SLOT : rowSlot;
        code.ifThenElse(
                block -> {
                    if (field.hasPrefix()) {
                        block.dup().aload(bytesSlot).iload(indexSlot);
                        block.invokevirtual(field.writerClass(), "putPrefix", MethodTypeDesc.of(CD_int, BYTES, CD_int));
                        block.istore(indexSlot);
                    }
                    emitPut(block, field, putWord, wordSlot);
                },
                block -> emitPut(block, field, "putNullOrWide", rowSlot));
        code.istore(indexSlot);
    }

    private void emitPut(CodeBuilder block, Field field, String method, int argumentSlot) {
        block.aload(bytesSlot).iload(indexSlot).iload(argumentSlot);
        block.invokevirtual(field.writerClass(), method, MethodTypeDesc.of(CD_int, BYTES, CD_int, CD_int));
    }

    private void emitFraming(String method, ClassDesc result, ClassDesc... parameters) {
        code.invokestatic(FRAMING, method, MethodTypeDesc.of(result, parameters));
    }
}
