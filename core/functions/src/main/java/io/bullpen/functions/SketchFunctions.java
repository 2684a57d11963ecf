package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;

import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;

/** The arguments of the approximate aggregates. Each maps its values to a small set, whatever their order and partitioning. */
public final class SketchFunctions {
    public static final int REGISTER_BITS = 12;
    public static final int RANK_BITS = 6;
    public static final int MAX_RANK = 50;

    private static final int SIGNIFICAND_BITS = 52;
    private static final int RETAINED_BITS = 9;

    /** Yields {@code register << RANK_BITS | rank} of HyperLogLog, for a value of any type. */
    public static final FunctionDefinition REGISTER_RANK = defineFunction()
            .withParameters(Parameter.Value.ANY)
            .withResultType(SqlType.INT)
            .withoutFailures()
            .buildWithKernel(_ -> SketchFunctions::computeRegisterRank);

    /** Rounds half away from zero to 10 significant bits, or toward zero where that would overflow. */
    public static final FunctionDefinition ROUND_SIGNIFICAND = defineFunction()
            .withParameters(Parameter.Value.DOUBLE)
            .withoutFailures()
            .buildWithKernel(_ -> SketchFunctions::roundSignificand);

    private SketchFunctions() {}

    private static void computeRegisterRank(Vector[] arguments, int row, Vector result) {
        Vector values = arguments[0];
        long word = values.getWords()[row];
        long digest = values.getType().kind() == TypeKind.VARCHAR
                ? values.getDictionary().getHash((int) word)
                : word + Hashing.mixWord(values.getHighWord(row));
        long hash = Hashing.mixWord(Hashing.mixWord(digest + 1));
        int rank = Math.min(Long.numberOfLeadingZeros(hash << REGISTER_BITS) + 1, MAX_RANK);
        result.getWords()[row] = (hash >>> (Long.SIZE - REGISTER_BITS)) << RANK_BITS | rank;
    }

    private static void roundSignificand(Vector[] arguments, int row, Vector result) {
        long unit = 1L << (SIGNIFICAND_BITS - RETAINED_BITS);
        long bits = arguments[0].getWords()[row];
        double rounded = Double.longBitsToDouble((bits + unit / 2) & -unit);
        VectorRows.setDouble(result, row, Double.isFinite(rounded) ? rounded : Double.longBitsToDouble(bits & -unit));
    }
}
