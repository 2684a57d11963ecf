package io.bullpen.formats;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;

import io.bullpen.runtime.GeneratedClasses;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;

/** Runs a list of steps. It is generated with one call site per step, which the JIT compiler inlines. */
public interface DecodeRunner {
    GeneratedClasses<List<Shape>, DecodeRunner> CLASSES =
            new GeneratedClasses<>(MethodHandles.lookup(), DecodeRunner.class, (code, shapes) -> {
                emitSteps(code, shapes, 0, shapes.size());
                code.iload(DecodeRunner.INDEX_SLOT).ireturn();
            });

    ClassDesc STEP = ClassDesc.of(DecodeStep.class.getName());
    ClassDesc PROBLEM = ClassDesc.of(InvalidRecordException.class.getName());
    int STEPS_SLOT = 1;
    int SOURCE_SLOT = 2;
    int INDEX_SLOT = 3;
    int END_SLOT = 4;
    int ROW_SLOT = 5;

    /** What distinguishes the code for one step. */
    record Shape(ClassDesc stepClass, String methodName, int guardedCount) {}

    /** Returns the index after the value of the last step. */
    int runSteps(DecodeStep[] steps, byte[] source, int index, int end, int row) throws InvalidRecordException;

    static DecodeRunner of(List<? extends DecodeStep> steps) {
        return CLASSES.getInstance(steps.stream()
                .map(step -> new Shape(
                        ClassDesc.of(step.getClass().getName()), step.getMethodName(), step.getGuardedCount()))
                .toList());
    }

    /** Emits {@code index = step(...)}, and after a guard {@code if (index >= 0) guardedSteps else index = ~index}. */
    private static void emitSteps(CodeBuilder code, List<Shape> shapes, int first, int end) {
        for (int i = first; i < end; i += 1 + shapes.get(i).guardedCount()) {
            int step = i;
            Shape shape = shapes.get(step);
            code.trying(
                    block -> emitCall(block, step, shape),
                    catches -> catches.catching(
                            PROBLEM,
                            block -> loadStep(block, step)
                                    .swap()
                                    .invokevirtual(STEP, "describeProblem", MethodTypeDesc.of(PROBLEM, PROBLEM))
                                    .athrow()));
            if (shape.guardedCount() > 0) {
                code.iload(INDEX_SLOT)
                        .ifThenElse(
                                Opcode.IFGE,
                                block -> emitSteps(block, shapes, step + 1, step + 1 + shape.guardedCount()),
                                block -> block.iload(INDEX_SLOT)
                                        .iconst_m1()
                                        .ixor()
                                        .istore(INDEX_SLOT));
            }
        }
    }

    private static void emitCall(CodeBuilder code, int step, Shape shape) {
        loadStep(code, step).checkcast(shape.stepClass());
        code.aload(SOURCE_SLOT).iload(INDEX_SLOT).iload(END_SLOT).iload(ROW_SLOT);
        code.invokevirtual(
                shape.stepClass(),
                shape.methodName(),
                MethodTypeDesc.of(CD_int, CD_byte.arrayType(), CD_int, CD_int, CD_int));
        code.istore(INDEX_SLOT);
    }

    private static CodeBuilder loadStep(CodeBuilder code, int step) {
        return code.aload(STEPS_SLOT).loadConstant(step).aaload();
    }
}
