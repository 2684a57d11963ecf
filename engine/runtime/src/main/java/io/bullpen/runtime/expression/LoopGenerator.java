package io.bullpen.runtime.expression;

import static java.lang.constant.ConstantDescs.CD_long;

import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.Map;

/**
 * Generates one hidden class per {@link Shape}. For {@code quantity * 2 < 100}, its method is equivalent to:
 *
 * {@snippet :
 * long[] input0 = inputs[0];
 * long parameter0 = parameters[0];
 * long parameter1 = parameters[1];
 * for (int row = 0; row < rowCount; row++) {
 *     results[row] = isLess(multiply(input0[row], parameter0), parameter1);
 * }
 * }
 */
final class LoopGenerator {
    private static final GeneratedClasses<Shape, WordLoop> LOOPS = new GeneratedClasses<>(
            MethodHandles.lookup(), WordLoop.class, (code, shape) -> new LoopGenerator(code).emitLoop(shape));

    private static final ClassDesc FUNCTIONS_CLASS = ClassDesc.of(WordFunctions.class.getName());
    private static final MethodTypeDesc FUNCTION_TYPE = MethodTypeDesc.of(CD_long, CD_long, CD_long);

    private static final int INPUTS_SLOT = 1;
    private static final int PARAMETERS_SLOT = 2;
    private static final int RESULTS_SLOT = 3;
    private static final int ROW_COUNT_SLOT = 4;

    private final CodeBuilder code;
    private final int rowSlot;
    private final Map<Shape, Integer> leafSlots = new HashMap<>();

    private LoopGenerator(CodeBuilder code) {
        this.code = code;
        rowSlot = code.allocateLocal(TypeKind.INT);
    }

    /** Returns the loop of {@code shape}, which all queries and tasks of the process share. */
    static WordLoop getLoop(Shape shape) {
        return LOOPS.getInstance(shape);
    }

    private void emitLoop(Shape shape) {
        emitLocals(shape);
        code.iconst_0().istore(rowSlot);
        Label start = code.newBoundLabel();
        Label end = code.newLabel();
        code.iload(rowSlot).iload(ROW_COUNT_SLOT).if_icmpge(end);
        code.aload(RESULTS_SLOT).iload(rowSlot);
        emitValue(shape);
        code.lastore().iinc(rowSlot, 1).goto_(start);
        code.labelBinding(end).return_();
    }

    /** Loads inputs and parameters ahead of the loop, where a store to the results could alias them. */
    private void emitLocals(Shape shape) {
        switch (shape) {
            case Shape.Input(int index) ->
                code.aload(INPUTS_SLOT).loadConstant(index).aaload().astore(getSlot(shape, TypeKind.REFERENCE));
            case Shape.Parameter(int index) ->
                code.aload(PARAMETERS_SLOT).loadConstant(index).laload().lstore(getSlot(shape, TypeKind.LONG));
            case Shape.Constant _ -> {}
            case Shape.Binary binary -> {
                emitLocals(binary.left());
                emitLocals(binary.right());
            }
        }
    }

    private void emitValue(Shape shape) {
        switch (shape) {
            case Shape.Input _ ->
                code.aload(getSlot(shape, TypeKind.REFERENCE)).iload(rowSlot).laload();
            case Shape.Parameter _ -> code.lload(getSlot(shape, TypeKind.LONG));
            case Shape.Constant(long word) -> code.loadConstant(word);
            case Shape.Binary binary -> {
                emitValue(binary.left());
                emitValue(binary.right());
                code.invokestatic(FUNCTIONS_CLASS, binary.operation().getMethodName(), FUNCTION_TYPE);
            }
        }
    }

    private int getSlot(Shape leaf, TypeKind kind) {
        return leafSlots.computeIfAbsent(leaf, _ -> code.allocateLocal(kind));
    }
}
