package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;

import io.bullpen.data.Vector;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaMethod;
import java.util.Objects;

/** Calls a scalar function of an administrator. */
public final class JavaKernel implements StrictKernel {
    /** Takes the ID of a routine as a literal, and then its arguments. */
    public static final FunctionDefinition JAVA_CALL = defineFunction()
            .withResultType(arguments ->
                    JavaCode.getRoutine(getId(arguments.getFirst())).resultType())
            .buildWithKernel(call -> new JavaKernel(JavaCode.resolveMethod(getId(call.getArgument(0)))));

    private final JavaMethod method;
    private final double[] state;
    private final Object[] values;

    private JavaKernel(JavaMethod method) {
        this.method = method;
        state = method.createState();
        values = new Object[method.getParameterCount()];
    }

    @Override
    public void computeRow(Vector[] arguments, int row, Vector result) {
        for (int index = 0; index < values.length; index++) {
            values[index] = Objects.requireNonNull(arguments[index + 1].getObject(row));
        }
        result.setObject(row, method.computeResult(state, values));
    }

    private static long getId(FunctionCall.Argument argument) {
        return (Long) Objects.requireNonNull(argument.constant());
    }
}
