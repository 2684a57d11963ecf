package io.bullpen.runtime.window.aggregate;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Generates {@link UpdateLoop}s. With a pass per accumulator, each would wait in turn for a group's cache lines and
 * for its own store of the previous row; in one pass those delays overlap. For SUM and COUNT(*) the loop is:
 *
 * {@snippet :
 * for (int row = 0; row < rowCount; row++) {
 *     int start = groups[row] * 3;
 *     sum.addWord(state, start + 0, quantities[row]);
 *     count.addRow(state, start + 2);
 * }
 * }
 */
final class UpdateLoopGenerator {
    private static final GeneratedClasses<UpdateLoop.Shape, UpdateLoop> LOOPS = new GeneratedClasses<>(
            MethodHandles.lookup(), UpdateLoop.class, (code, shape) -> new UpdateLoopGenerator(code, shape).emitLoop());

    private static final int ACCUMULATORS_SLOT = 1;
    private static final int WORDS_SLOT = 2;
    private static final int MARKS_SLOT = 3;
    private static final int STATE_SLOT = 4;
    private static final int GROUPS_SLOT = 5;
    private static final int ROW_COUNT_SLOT = 6;

    private final CodeBuilder code;
    private final UpdateLoop.Shape shape;
    private final int rowSlot;
    private final int startSlot;

    private UpdateLoopGenerator(CodeBuilder code, UpdateLoop.Shape shape) {
        this.code = code;
        this.shape = shape;
        rowSlot = code.allocateLocal(TypeKind.INT);
        startSlot = code.allocateLocal(TypeKind.INT);
    }

    static UpdateLoop getLoop(UpdateLoop.Shape shape) {
        return LOOPS.getInstance(shape);
    }

    private void emitLoop() {
        List<CallSite> calls = IntStream.range(0, shape.updates().size())
                .mapToObj(this::emitLocals)
                .toList();
        code.iconst_0().istore(rowSlot);
        Label nextRow = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(rowSlot).iload(ROW_COUNT_SLOT).if_icmpge(end);
        code.aload(GROUPS_SLOT).iload(rowSlot).iaload();
        code.loadConstant(shape.stride()).imul().istore(startSlot);
        calls.forEach(this::emitCall);
        code.iinc(rowSlot, 1).goto_(nextRow);
        code.labelBinding(end).return_();
    }

    private CallSite emitLocals(int updateIndex) {
        WordUpdate update = shape.updates().get(updateIndex);
        ClassDesc owner = ClassDesc.of(update.owner().getName());
        int accumulatorSlot =
                storeLocal(loadElement(ACCUMULATORS_SLOT, updateIndex).checkcast(owner));
        int marksSlot = storeLocal(loadElement(MARKS_SLOT, updateIndex));
        int[] wordSlots = new int[update.wordCount()];
        Arrays.setAll(
                wordSlots,
                i -> storeLocal(
                        loadElement(WORDS_SLOT, updateIndex).loadConstant(i).aaload()));
        return new CallSite(update, owner, accumulatorSlot, marksSlot, wordSlots);
    }

    private void emitCall(CallSite call) {
        Label afterCall = code.newLabel();
        if (shape.marked()) {
            code.aload(call.marksSlot()).iload(rowSlot).baload().ifne(afterCall);
        }
        code.aload(call.accumulatorSlot()).aload(STATE_SLOT);
        code.iload(startSlot).loadConstant(call.update().offset()).iadd();
        List<ClassDesc> parameters = new ArrayList<>(List.of(CD_long.arrayType(), CD_int));
        for (int wordSlot : call.wordSlots()) {
            code.aload(wordSlot).iload(rowSlot).laload();
            parameters.add(CD_long);
        }
        code.invokevirtual(call.owner(), call.update().methodName(), MethodTypeDesc.of(CD_void, parameters));
        code.labelBinding(afterCall);
    }

    private CodeBuilder loadElement(int arraySlot, int index) {
        return code.aload(arraySlot).loadConstant(index).aaload();
    }

    /** Moves the reference on top of the operand stack to a new local variable, and returns its slot. */
    private static int storeLocal(CodeBuilder code) {
        int slot = code.allocateLocal(TypeKind.REFERENCE);
        code.astore(slot);
        return slot;
    }

    private record CallSite(WordUpdate update, ClassDesc owner, int accumulatorSlot, int marksSlot, int[] wordSlots) {}
}
