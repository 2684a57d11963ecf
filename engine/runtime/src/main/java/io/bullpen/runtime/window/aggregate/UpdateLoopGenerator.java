package io.bullpen.runtime.window.aggregate;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bullpen.runtime.GeneratedClasses;
import io.bullpen.runtime.window.aggregate.UpdateLoop.UpdateCall;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Generates {@link UpdateLoop}s. With a pass per accumulator, each would wait in turn for a group's cache lines and
 * for its own store of the previous row; in one pass those delays overlap. For SUM, MAX and COUNT(*) the loop is:
 *
 * {@snippet :
 * for (int row = 0; row < rowCount; row++) {
 *     int start = groups[row] * 4;
 *     long quantity = quantities[row];
 *     sum.addWord(state, start + 1, quantity);
 *     maximum.keepMaximum(state, start + 2, quantity);
 *     count.addRow(state, start + 3);
 *     state[start] |= 0b11;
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
    private final Map<Integer, ColumnSlots> slotsByColumn = new TreeMap<>();
    private final int rowSlot;
    private final int startSlot;

    /** The local variables of an input column: its two arrays, and the word of the current row. */
    private record ColumnSlots(int words, int marks, int rowWord) {}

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
        int[] accumulatorSlots =
                IntStream.range(0, shape.calls().size()).map(this::emitLocals).toArray();
        code.iconst_0().istore(rowSlot);
        Label nextRow = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(rowSlot).iload(ROW_COUNT_SLOT).if_icmpge(end);
        emitRow(accumulatorSlots);
        code.iinc(rowSlot, 1).goto_(nextRow);
        code.labelBinding(end).return_();
    }

    /** Loads the arrays and the accumulator of a call into local variables, and returns the slot of the latter. */
    private int emitLocals(int callIndex) {
        UpdateCall call = shape.calls().get(callIndex);
        for (int columnIndex : call.columnIndexes()) {
            slotsByColumn.computeIfAbsent(
                    columnIndex,
                    _ -> new ColumnSlots(
                            storeLocal(loadElement(WORDS_SLOT, columnIndex)),
                            storeLocal(loadElement(MARKS_SLOT, columnIndex)),
                            code.allocateLocal(TypeKind.LONG)));
        }
        return storeLocal(loadElement(ACCUMULATORS_SLOT, callIndex).checkcast(describeOwner(call.update())));
    }

    private void emitRow(int[] accumulatorSlots) {
        code.aload(GROUPS_SLOT).iload(rowSlot).iaload();
        code.loadConstant(shape.stride()).imul().istore(startSlot);
        slotsByColumn
                .values()
                .forEach(slots ->
                        code.aload(slots.words()).iload(rowSlot).laload().lstore(slots.rowWord()));
        Map<Integer, Long> presenceMasksByOffset = new TreeMap<>();
        for (int i = 0; i < accumulatorSlots.length; i++) {
            UpdateCall call = shape.calls().get(i);
            PresenceBit presence = call.update().presence();
            Label afterCall = code.newLabel();
            emitGuards(call, afterCall);
            emitCall(call, accumulatorSlots[i]);
            if (presence != null && shape.marked()) {
                emitSetBits(presence.offset(), presence.mask());
            } else if (presence != null) {
                presenceMasksByOffset.merge(presence.offset(), presence.mask(), (left, right) -> left | right);
            }
            code.labelBinding(afterCall);
        }
        presenceMasksByOffset.forEach(this::emitSetBits);
    }

    private void emitGuards(UpdateCall call, Label afterCall) {
        if (shape.marked() && !call.columnIndexes().isEmpty()) {
            code.aload(getInputSlots(call, 0).marks()).iload(rowSlot).baload().ifne(afterCall);
        }
        PresenceBit presence = call.update().presence();
        if (presence != null && call.update().onlyIfAbsent()) {
            loadStateAndIndex(presence.offset())
                    .laload()
                    .loadConstant(presence.mask())
                    .land();
            code.lconst_0().lcmp().ifne(afterCall);
        }
    }

    private void emitCall(UpdateCall call, int accumulatorSlot) {
        WordUpdate update = call.update();
        code.aload(accumulatorSlot);
        loadStateAndIndex(update.offset());
        List<ClassDesc> parameters = new ArrayList<>(List.of(CD_long.arrayType(), CD_int));
        for (int input = 0; input < update.wordCount(); input++) {
            code.lload(getInputSlots(call, input).rowWord());
            parameters.add(CD_long);
        }
        code.invokevirtual(describeOwner(update), update.methodName(), MethodTypeDesc.of(CD_void, parameters));
    }

    private void emitSetBits(int offset, long mask) {
        loadStateAndIndex(offset).dup2().laload().loadConstant(mask).lor().lastore();
    }

    private ColumnSlots getInputSlots(UpdateCall call, int input) {
        return Objects.requireNonNull(slotsByColumn.get(call.columnIndexes().get(input)));
    }

    private CodeBuilder loadStateAndIndex(int offset) {
        return code.aload(STATE_SLOT).iload(startSlot).loadConstant(offset).iadd();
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

    private static ClassDesc describeOwner(WordUpdate update) {
        return ClassDesc.of(update.owner().getName());
    }
}
