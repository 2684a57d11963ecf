package io.bullpen.sql.binder;

import static io.bullpen.plan.expression.ScalarFunction.ADD;
import static io.bullpen.plan.expression.ScalarFunction.DIVIDE;
import static io.bullpen.plan.expression.ScalarFunction.MOD;
import static io.bullpen.plan.expression.ScalarFunction.MULTIPLY;
import static io.bullpen.plan.expression.ScalarFunction.SUBTRACT;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** The ranks that also depend on the number of rows in the partition. */
final class RelativeRanks {
    static final Set<String> NAMES = Set.of("NTILE", "PERCENT_RANK", "CUME_DIST");

    private static final Expression ONE = Literals.ofInt(1);

    private RelativeRanks() {}

    /** {@code rankBinder} returns the column of a ranking of the partition, which has {@code rowCount} rows. */
    static Expression buildCall(
            Arguments arguments,
            List<SortKey> order,
            Expression rowCount,
            BiFunction<RankFunction, List<SortKey>, Expression> rankBinder) {
        if (arguments.function().equals("NTILE")) {
            Expression bucketCount = Literals.ofInt(arguments.requireCount(1).getIntConstant(0, 1, Integer.MAX_VALUE));
            return buildBucket(
                    compute(SUBTRACT, rankBinder.apply(RankFunction.ROW_NUMBER, order), ONE), rowCount, bucketCount);
        }
        arguments.requireCount(0);
        if (arguments.function().equals("PERCENT_RANK")) {
            return buildRatio(
                    compute(SUBTRACT, rankBinder.apply(RankFunction.RANK, order), ONE),
                    Conditions.buildExtreme(ScalarFunction.GREATEST, List.of(compute(SUBTRACT, rowCount, ONE), ONE)));
        }
        List<SortKey> reversed = order.stream()
                .map(key -> new SortKey(key.expression(), !key.descending(), !key.nullsFirst()))
                .toList();
        Expression laterCount = compute(SUBTRACT, rankBinder.apply(RankFunction.RANK, reversed), ONE);
        return buildRatio(compute(SUBTRACT, rowCount, laterCount), rowCount);
    }

    /** The first buckets have one row more than the others. */
    private static Expression buildBucket(Expression rowIndex, Expression rowCount, Expression bucketCount) {
        Expression smallSize = compute(DIVIDE, rowCount, bucketCount);
        Expression largeSize = compute(ADD, smallSize, ONE);
        Expression largeCount = compute(MOD, rowCount, bucketCount);
        Expression isInLargeBucket =
                Conditions.buildComparison(ScalarFunction.LESS, rowIndex, compute(MULTIPLY, largeCount, largeSize));
        Expression bucketIndex = Conditions.buildCase(
                List.of(isInLargeBucket),
                List.of(
                        compute(DIVIDE, rowIndex, largeSize),
                        compute(DIVIDE, compute(SUBTRACT, rowIndex, largeCount), smallSize)));
        return compute(ADD, bucketIndex, ONE);
    }

    private static Expression buildRatio(Expression dividend, Expression divisor) {
        return compute(DIVIDE, Coercions.convertValue(dividend, SqlType.DOUBLE), divisor);
    }

    private static Expression compute(ScalarFunction function, Expression left, Expression right) {
        return Arithmetic.buildBinary(function, function.name(), left, right);
    }
}
