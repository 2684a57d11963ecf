package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;
import static io.bullpen.functions.Parameter.Value.INTEGER;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import java.util.function.LongBinaryOperator;

/** Functions of the two's complement bits of integers. */
public final class BitFunctions {
    public static final FunctionDefinition BITAND = defineBitwise("BITAND", (left, right) -> left & right);
    public static final FunctionDefinition BITOR = defineBitwise("BITOR", (left, right) -> left | right);
    public static final FunctionDefinition BITXOR = defineBitwise("BITXOR", (left, right) -> left ^ right);

    /** Drops the bits that leave the type, as PostgreSQL does. */
    public static final FunctionDefinition SHIFTLEFT = defineShift("SHIFTLEFT", (value, count) -> value << count);

    public static final FunctionDefinition SHIFTRIGHT = defineShift("SHIFTRIGHT", (value, count) -> value >> count);

    private BitFunctions() {}

    private static FunctionDefinition defineBitwise(String name, LongBinaryOperator operator) {
        return defineFunction(name)
                .withParameters(INTEGER, INTEGER)
                .withResultType(arguments ->
                        arguments.stream().allMatch(argument -> argument.type().equals(SqlType.INT))
                                ? SqlType.INT
                                : SqlType.BIGINT)
                .withoutFailures()
                .buildWithKernel(_ -> (arguments, row, result) -> {
                    result.getWords()[row] = operator.applyAsLong(
                            arguments[0].getWords()[row], arguments[1].getWords()[row]);
                });
    }

    /** A count outside the bits of the type is an invalid argument. */
    private static FunctionDefinition defineShift(String name, LongBinaryOperator operator) {
        return defineFunction(name).withParameters(INTEGER, INTEGER).buildWithKernel(call -> {
            int bitCount = call.type().equals(SqlType.INT) ? Integer.SIZE : Long.SIZE;
            return (arguments, row, result) -> {
                long count = arguments[1].getWords()[row];
                if (count < 0 || count >= bitCount) {
                    result.setObject(row, EvaluationError.INVALID_ARGUMENT);
                } else {
                    long shifted = operator.applyAsLong(arguments[0].getWords()[row], count);
                    result.getWords()[row] = bitCount == Integer.SIZE ? (int) shifted : shifted;
                }
            };
        });
    }
}
