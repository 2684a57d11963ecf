package io.bullpen.runtime.window.aggregate;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import io.bullpen.runtime.GeneratedClasses;
import io.bullpen.runtime.window.aggregate.UpdateLoop.UpdateCall;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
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
 * for (int i = 0; i < size; i++) {
 *     int row = rows[i];
 *     int group = groups[i];
 *     int start = group * 4;
 *     long presence = state[start];
 *     sum.addWord(state, start + 1, quantities[row], group);
 *     presence |= 0b01;
 *     if (priceMarks[row] == 0) {
 *         maximum.keepMaximum(state, start + 2, prices[row]);
 *         presence |= 0b10;
 *     }
 *     count.addRow(state, start + 3);
 *     state[start] = presence;
 * }
 * }
 *
 * The loop over runs copies a group to a new array, adds the rows of the run to that, and copies it back. All indexes
 * into that array are constants, so the JIT compiler replaces it by registers.
 */
final class UpdateLoopGenerator {
    private static final GeneratedClasses<UpdateLoop.Shape, UpdateLoop> LOOPS = new GeneratedClasses<>(
            MethodHandles.lookup(), UpdateLoop.class, (code, shape) -> new UpdateLoopGenerator(code, shape).emitLoop());

    private static final int ACCUMULATORS_SLOT = 1;
    private static final int COLUMNS_SLOT = 2;
    private static final int STATE_SLOT = 3;
    private static final int ROWS_SLOT = 4;
    private static final int RUN_STARTS_SLOT = 5;
    private static final int GROUPS_SLOT = 6;
    private static final int SIZE_SLOT = 7;

    private final CodeBuilder code;
    private final UpdateLoop.Shape shape;
    private final Map<Integer, ColumnSlots> slotsByColumn = new TreeMap<>();
    private final Map<Integer, Integer> presenceSlotsByOffset = new TreeMap<>();
    private final int indexSlot;

    /** Holds the row, or the start of the source group. */
    private final int sourceSlot;

    private final int groupSlot;
    private final int startSlot;

    /** Holds the copy of the group in a loop over runs. */
    private final int copySlot;

    /** The local variables that hold the arrays of a {@link LoopColumn}. */
    private record ColumnSlots(int words, int highBits, int marks) {}

    private UpdateLoopGenerator(CodeBuilder code, UpdateLoop.Shape shape) {
        this.code = code;
        this.shape = shape;
        indexSlot = code.allocateLocal(TypeKind.INT);
        sourceSlot = code.allocateLocal(TypeKind.INT);
        groupSlot = code.allocateLocal(TypeKind.INT);
        startSlot = code.allocateLocal(TypeKind.INT);
        copySlot = code.allocateLocal(TypeKind.REFERENCE);
    }

    static UpdateLoop getLoop(UpdateLoop.Shape shape) {
        return LOOPS.getInstance(shape);
    }

    private void emitLoop() {
        int[] accumulatorSlots =
                IntStream.range(0, shape.calls().size()).map(this::emitLocals).toArray();
        code.iconst_0().istore(indexSlot);
        emitCountedLoop(indexSlot, SIZE_SLOT, () -> {
            code.aload(GROUPS_SLOT).iload(indexSlot).iaload().istore(groupSlot);
            code.iload(groupSlot).loadConstant(shape.stride()).imul().istore(startSlot);
            if (shape.byRuns()) {
                emitRun(accumulatorSlots);
            } else {
                emitRow(indexSlot, accumulatorSlots);
            }
        });
        code.return_();
    }

    private void emitCountedLoop(int counterSlot, int endSlot, Runnable body) {
        Label next = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(counterSlot).iload(endSlot).if_icmpge(end);
        body.run();
        code.iinc(counterSlot, 1).goto_(next).labelBinding(end);
    }

    /** Loads the arrays and the accumulator of a call into local variables, and returns the slot of the latter. */
    private int emitLocals(int callIndex) {
        UpdateCall call = shape.calls().get(callIndex);
        for (int columnIndex : call.columnIndexes()) {
            slotsByColumn.computeIfAbsent(
                    columnIndex,
                    _ -> new ColumnSlots(
                            storeColumnArray(columnIndex, "words", CD_long),
                            storeColumnArray(columnIndex, "highBits", CD_long),
                            storeColumnArray(columnIndex, "marks", CD_byte)));
        }
        PresenceBit presence = call.update().presence();
        if (presence != null) {
            presenceSlotsByOffset.computeIfAbsent(presence.offset(), _ -> code.allocateLocal(TypeKind.LONG));
        }
        code.aload(ACCUMULATORS_SLOT)
                .loadConstant(callIndex)
                .aaload()
                .checkcast(describeClass(call.update().owner()));
        return storeReference();
    }

    private void emitRun(int[] accumulatorSlots) {
        code.loadConstant(shape.stride()).newarray(TypeKind.LONG).astore(copySlot);
        for (int offset = 0; offset < shape.stride(); offset++) {
            loadTargetAndIndex(offset);
            loadStateAndIndex(startSlot, offset).laload().lastore();
        }
        int counterSlot = code.allocateLocal(TypeKind.INT);
        int endSlot = code.allocateLocal(TypeKind.INT);
        code.aload(RUN_STARTS_SLOT).iload(indexSlot).iaload().istore(counterSlot);
        code.aload(RUN_STARTS_SLOT).iload(indexSlot).iconst_1().iadd().iaload().istore(endSlot);
        emitCountedLoop(counterSlot, endSlot, () -> emitRow(counterSlot, accumulatorSlots));
        for (int offset = 0; offset < shape.stride(); offset++) {
            loadStateAndIndex(startSlot, offset);
            loadTargetAndIndex(offset).laload().lastore();
        }
    }

    private void emitRow(int counterSlot, int[] accumulatorSlots) {
        code.aload(ROWS_SLOT).iload(counterSlot).iaload();
        code.loadConstant(shape.kind() == InputKind.GROUPS ? shape.stride() : 1)
                .imul()
                .istore(sourceSlot);
        presenceSlotsByOffset.forEach(
                (offset, slot) -> loadTargetAndIndex(offset).laload().lstore(slot));
        for (int i = 0; i < accumulatorSlots.length; i++) {
            Label afterCall = code.newLabel();
            emitGuard(shape.calls().get(i), afterCall);
            emitCall(shape.calls().get(i), accumulatorSlots[i]);
            code.labelBinding(afterCall);
        }
        presenceSlotsByOffset.forEach(
                (offset, slot) -> loadTargetAndIndex(offset).lload(slot).lastore());
    }

    /** Jumps to {@code afterCall} if the source has no value for {@code call}. */
    private void emitGuard(UpdateCall call, Label afterCall) {
        PresenceBit presence = call.update().presence();
        if (call.marked()) {
            code.aload(getInputSlots(call, 0).marks())
                    .iload(sourceSlot)
                    .baload()
                    .ifne(afterCall);
        } else if (shape.kind() == InputKind.GROUPS && presence != null) {
            loadStateAndIndex(sourceSlot, presence.offset()).laload();
            code.loadConstant(presence.mask()).land().lconst_0().lcmp().ifeq(afterCall);
        }
    }

    private void emitCall(UpdateCall call, int accumulatorSlot) {
        WordUpdate update = call.update();
        code.aload(accumulatorSlot);
        loadTargetAndIndex(update.offset());
        List<ClassDesc> parameters = new ArrayList<>(List.of(CD_long.arrayType(), CD_int));
        for (Operand operand : update.operands()) {
            loadOperand(call, operand);
            parameters.add(operand == Operand.GROUP ? CD_int : CD_long);
        }
        code.invokevirtual(describeClass(update.owner()), update.methodName(), MethodTypeDesc.of(CD_void, parameters));
        PresenceBit presence = update.presence();
        if (presence != null) {
            int slot = getPresenceSlot(presence);
            code.lload(slot).loadConstant(presence.mask()).lor().lstore(slot);
        }
    }

    private void loadOperand(UpdateCall call, Operand operand) {
        switch (operand) {
            case FIRST_WORD -> loadSourceWord(call, 0);
            case SECOND_WORD -> loadSourceWord(call, 1);
            case THIRD_WORD -> loadSourceWord(call, 2);
            case HIGH_WORD -> {
                loadSourceWord(call, 0);
                code.loadConstant(Long.SIZE - 1).lshr();
                code.aload(getInputSlots(call, 0).highBits())
                        .iload(sourceSlot)
                        .laload()
                        .lxor();
            }
            case ABSENCE_MASK -> {
                PresenceBit presence = Objects.requireNonNull(call.update().presence());
                code.lload(getPresenceSlot(presence)).loadConstant(Long.numberOfTrailingZeros(presence.mask()));
                code.lushr().lconst_1().land().lconst_1().lsub();
            }
            case GROUP -> code.iload(groupSlot);
        }
    }

    private void loadSourceWord(UpdateCall call, int input) {
        if (shape.kind() == InputKind.GROUPS) {
            loadStateAndIndex(sourceSlot, call.update().offset() + input).laload();
        } else {
            code.aload(getInputSlots(call, input).words()).iload(sourceSlot).laload();
        }
    }

    private ColumnSlots getInputSlots(UpdateCall call, int input) {
        return Objects.requireNonNull(slotsByColumn.get(call.columnIndexes().get(input)));
    }

    private int getPresenceSlot(PresenceBit presence) {
        return Objects.requireNonNull(presenceSlotsByOffset.get(presence.offset()));
    }

    private CodeBuilder loadTargetAndIndex(int offset) {
        return shape.byRuns() ? code.aload(copySlot).loadConstant(offset) : loadStateAndIndex(startSlot, offset);
    }

    private CodeBuilder loadStateAndIndex(int groupStartSlot, int offset) {
        return code.aload(STATE_SLOT).iload(groupStartSlot).loadConstant(offset).iadd();
    }

    private int storeColumnArray(int columnIndex, String fieldName, ClassDesc elementType) {
        code.aload(COLUMNS_SLOT).loadConstant(columnIndex).aaload();
        code.getfield(describeClass(LoopColumn.class), fieldName, elementType.arrayType());
        return storeReference();
    }

    /** Moves the reference on top of the operand stack to a new local variable, and returns its slot. */
    private int storeReference() {
        int slot = code.allocateLocal(TypeKind.REFERENCE);
        code.astore(slot);
        return slot;
    }

    private static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.of(type.getName());
    }
}
