package io.bullpen.runtime.window.aggregate;

import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_long;

import io.bullpen.runtime.GeneratedClasses;
import io.bullpen.runtime.window.aggregate.UpdateLoop.UpdateCall;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
 *     state[start + 1] = sum.addWord(state[start + 1], quantities[row], group);
 *     presence |= 0b01;
 *     if (priceMarks[row] == 0) {
 *         state[start + 2] = maximum.keepMaximum(state[start + 2], prices[row]);
 *         presence |= 0b10;
 *     }
 *     state[start + 3] = count.addRow(state[start + 3]);
 *     state[start] = presence;
 * }
 * }
 */
final class UpdateLoopGenerator {
    private static final GeneratedClasses<UpdateLoop.Shape, UpdateLoop> LOOPS = new GeneratedClasses<>(
            MethodHandles.lookup(), UpdateLoop.class, (code, shape) -> new UpdateLoopGenerator(code, shape).emitLoop());

    private static final int ACCUMULATORS_SLOT = 1;
    private static final int COLUMNS_SLOT = 2;
    private static final int STATE_SLOT = 3;
    private static final int ROWS_SLOT = 4;
    private static final int GROUPS_SLOT = 5;
    private static final int SIZE_SLOT = 6;

    private final CodeBuilder code;
    private final UpdateLoop.Shape shape;
    private final Map<Integer, ColumnSlots> slotsByColumn = new TreeMap<>();
    private final Map<Integer, StateWord> presenceWordsByOffset = new TreeMap<>();
    private final Map<UpdateCall, List<StateWord>> wordsByCall = new LinkedHashMap<>();
    private final int indexSlot;

    private final int rowSlot;

    private final int groupSlot;
    private final int startSlot;

    /** The local variables that hold the arrays of a {@link LoopColumn}. */
    private record ColumnSlots(int words, int highBits, int marks) {}

    /** The local variable of the word at {@code offset} of the group. */
    private record StateWord(int offset, TypeKind kind, int slot) {}

    private UpdateLoopGenerator(CodeBuilder code, UpdateLoop.Shape shape) {
        this.code = code;
        this.shape = shape;
        indexSlot = code.allocateLocal(TypeKind.INT);
        rowSlot = code.allocateLocal(TypeKind.INT);
        groupSlot = code.allocateLocal(TypeKind.INT);
        startSlot = code.allocateLocal(TypeKind.INT);
    }

    static UpdateLoop getLoop(UpdateLoop.Shape shape) {
        return LOOPS.getInstance(shape);
    }

    private void emitLoop() {
        int[] accumulatorSlots =
                IntStream.range(0, shape.calls().size()).map(this::emitLocals).toArray();
        code.iconst_0().istore(indexSlot);
        Label next = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(indexSlot).iload(SIZE_SLOT).if_icmpge(end);
        code.aload(GROUPS_SLOT).iload(indexSlot).iaload().istore(groupSlot);
        code.iload(groupSlot).loadConstant(shape.stride()).imul().istore(startSlot);
        presenceWordsByOffset.values().forEach(this::loadFromGroup);
        emitRow(accumulatorSlots);
        presenceWordsByOffset.values().forEach(this::storeToGroup);
        code.iinc(indexSlot, 1).goto_(next).labelBinding(end).return_();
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
            presenceWordsByOffset.computeIfAbsent(presence.offset(), offset -> allocateWord(offset, long.class));
        }
        List<StateWord> words = new ArrayList<>();
        for (WordFunction function : call.update().functions()) {
            words.add(allocateWord(
                    call.update().offset() + words.size(), function.method().getReturnType()));
        }
        wordsByCall.put(call, words);
        code.aload(ACCUMULATORS_SLOT)
                .loadConstant(callIndex)
                .aaload()
                .checkcast(describeClass(call.update().getOwner()));
        return storeReference();
    }

    private void emitRow(int[] accumulatorSlots) {
        code.aload(ROWS_SLOT).iload(indexSlot).iaload().istore(rowSlot);
        for (int i = 0; i < accumulatorSlots.length; i++) {
            Label afterCall = code.newLabel();
            emitGuard(shape.calls().get(i), afterCall);
            emitCall(shape.calls().get(i), accumulatorSlots[i]);
            code.labelBinding(afterCall);
        }
    }

    /** Jumps to {@code afterCall} if the row has no value for {@code call}. */
    private void emitGuard(UpdateCall call, Label afterCall) {
        if (call.marked()) {
            code.aload(getInputSlots(call, 0).marks()).iload(rowSlot).baload().ifne(afterCall);
        }
    }

    private void emitCall(UpdateCall call, int accumulatorSlot) {
        List<StateWord> words = getStateWords(call);
        words.forEach(this::loadFromGroup);
        for (WordFunction function : call.update().functions()) {
            Method method = function.method();
            code.aload(accumulatorSlot);
            for (int i = 0; i < function.operands().size(); i++) {
                loadOperand(call, function.operands().get(i), TypeKind.from(method.getParameterTypes()[i]));
            }
            MethodType type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
            code.invokevirtual(
                    describeClass(method.getDeclaringClass()),
                    method.getName(),
                    type.describeConstable().orElseThrow());
        }
        words.reversed().forEach(word -> code.storeLocal(word.kind(), word.slot()));
        words.forEach(this::storeToGroup);
        PresenceBit presence = call.update().presence();
        if (presence != null) {
            int slot = getPresenceSlot(presence);
            code.lload(slot).loadConstant(presence.mask()).lor().lstore(slot);
        }
    }

    private void loadOperand(UpdateCall call, Operand operand, TypeKind kind) {
        switch (operand) {
            case STATE_0 -> code.loadLocal(kind, getStateWords(call).get(0).slot());
            case STATE_1 -> code.loadLocal(kind, getStateWords(call).get(1).slot());
            case STATE_2 -> code.loadLocal(kind, getStateWords(call).get(2).slot());
            case INPUT_0 -> loadSourceWord(call, 0, kind);
            case INPUT_1 -> loadSourceWord(call, 1, kind);
            case INPUT_2 -> loadSourceWord(call, 2, kind);
            case INPUT_HIGH -> {
                loadSourceWord(call, 0, kind);
                code.loadConstant(Long.SIZE - 1).lshr();
                code.aload(getInputSlots(call, 0).highBits())
                        .iload(rowSlot)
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

    private void loadSourceWord(UpdateCall call, int input, TypeKind kind) {
        code.aload(getInputSlots(call, input).words()).iload(rowSlot).laload();
        convertFromBits(kind);
    }

    private StateWord allocateWord(int offset, Class<?> type) {
        return new StateWord(offset, TypeKind.from(type), code.allocateLocal(TypeKind.from(type)));
    }

    private void loadFromGroup(StateWord word) {
        loadStateAndIndex(startSlot, word.offset()).laload();
        convertFromBits(word.kind());
        code.storeLocal(word.kind(), word.slot());
    }

    private void storeToGroup(StateWord word) {
        loadStateAndIndex(startSlot, word.offset()).loadLocal(word.kind(), word.slot());
        if (word.kind() == TypeKind.DOUBLE) {
            code.invokestatic(CD_Double, "doubleToRawLongBits", MethodTypeDesc.of(CD_long, CD_double));
        }
        code.lastore();
    }

    private void convertFromBits(TypeKind kind) {
        if (kind == TypeKind.DOUBLE) {
            code.invokestatic(CD_Double, "longBitsToDouble", MethodTypeDesc.of(CD_double, CD_long));
        }
    }

    private List<StateWord> getStateWords(UpdateCall call) {
        return Objects.requireNonNull(wordsByCall.get(call));
    }

    private ColumnSlots getInputSlots(UpdateCall call, int input) {
        return Objects.requireNonNull(slotsByColumn.get(call.columnIndexes().get(input)));
    }

    private int getPresenceSlot(PresenceBit presence) {
        return Objects.requireNonNull(presenceWordsByOffset.get(presence.offset()))
                .slot();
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
