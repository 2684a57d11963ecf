package io.bullpen.runtime.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides an inequality by interval arithmetic on doubles. It computes exact values only for the rows that are near the
 * threshold or may be errors, so the result is the exact one.
 */
final class EstimatedComparison implements ColumnReader {
    private static final Set<ScalarFunction> FUNCTIONS = EnumSet.of(
            ScalarFunction.ADD,
            ScalarFunction.SUBTRACT,
            ScalarFunction.MULTIPLY,
            ScalarFunction.DIVIDE,
            ScalarFunction.ABS,
            ScalarFunction.SQRT,
            ScalarFunction.CAST);
    private static final Set<TypeKind> NUMBER_KINDS =
            EnumSet.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DECIMAL, TypeKind.DOUBLE);

    private final ExpressionScope scope;
    private final Call comparison;
    private final Supplier<Vector> resultBuffer;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<Vector> exactBuffer;
    private final List<Operand> operands = new ArrayList<>();
    private final Estimator lesserSide;
    private final Estimator greaterSide;
    private boolean avoidsSlowEvaluation;
    private @Nullable SubsetEvaluator exactEvaluator;

    @FunctionalInterface
    private interface Estimator {
        /** Returns the intervals of a chunk, which the caller may overwrite. */
        ValueIntervals estimateRows(int firstRow, int count);
    }

    EstimatedComparison(ExpressionScope scope, Call comparison, Supplier<Vector> resultBuffer) {
        this.scope = scope;
        this.comparison = comparison;
        this.resultBuffer = resultBuffer;
        borrower = scope.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
        exactBuffer = borrower.bindVector(SqlType.BOOLEAN);
        boolean greater =
                Objects.requireNonNull(Inequality.find(comparison.function())).greater();
        lesserSide = createEstimator(comparison.arguments().get(greater ? 1 : 0));
        greaterSide = createEstimator(comparison.arguments().get(greater ? 0 : 1));
    }

    static boolean canDecide(Call call) {
        return Inequality.find(call.function()) != null
                && call.arguments().stream().allMatch(EstimatedComparison::isNumber);
    }

    /** Returns true if the exact evaluation needs more than one generated loop over columns that exist anyway. */
    boolean avoidsSlowEvaluation() {
        return avoidsSlowEvaluation;
    }

    @Override
    public Vector read() {
        int rowCount = scope.getRowCount();
        Vector result = resultBuffer.get();
        result.reset(rowCount);
        for (Operand operand : operands) {
            operand.beginBatch(result);
        }
        int undecidedCount = 0;
        for (int firstRow = 0; firstRow < rowCount; firstRow += ValueIntervals.CAPACITY) {
            int count = Math.min(ValueIntervals.CAPACITY, rowCount - firstRow);
            undecidedCount = decideRows(firstRow, count, result.getWords(), undecidedCount);
        }
        if (undecidedCount > 0) {
            computeExactly(rowBuffer.get(), undecidedCount, result);
        }
        borrower.returnBuffers();
        return result;
    }

    /** Appends the undecided rows of a chunk to the {@code listedCount} in {@code rowBuffer}, and returns the total. */
    private int decideRows(int firstRow, int count, long[] conditions, int listedCount) {
        ValueIntervals differences = lesserSide.estimateRows(firstRow, count);
        differences.add(greaterSide.estimateRows(firstRow, count), -1);
        int[] undecidedRows = rowBuffer.get();
        int undecidedCount = listedCount;
        for (int i = 0; i < count; i++) {
            double difference = differences.centers[i];
            conditions[firstRow + i] = Double.doubleToRawLongBits(difference) >>> 63;
            // The factor covers the rounding of the subtraction. NaN fails the comparison.
            boolean decided = Math.abs(difference) > 1.01 * differences.radii[i];
            if (!decided) {
                undecidedRows[undecidedCount++] = firstRow + i;
            }
        }
        return undecidedCount;
    }

    private void computeExactly(int[] rows, int count, Vector result) {
        if (exactEvaluator == null) {
            exactEvaluator = new SubsetEvaluator(scope, comparison);
        }
        Vector exact = exactBuffer.get();
        exactEvaluator.computeRows(rows, count, exact);
        for (int i = 0; i < count; i++) {
            result.getWords()[rows[i]] = exact.getWords()[i];
            result.setMark(rows[i], exact.getMark(i));
        }
    }

    private Estimator createEstimator(Expression expression) {
        if (expression instanceof Call call
                && FUNCTIONS.contains(call.function())
                && call.arguments().stream().allMatch(EstimatedComparison::isNumber)) {
            avoidsSlowEvaluation |= !Fusion.isFusible(call);
            List<Estimator> arguments =
                    call.arguments().stream().map(this::createEstimator).toList();
            return (firstRow, count) -> estimateCall(call, arguments, firstRow, count);
        }
        Supplier<ValueIntervals> buffer = borrower.bindBuffer(ValueIntervals.class, ValueIntervals::new);
        if (expression instanceof Literal literal && literal.toValue() instanceof Number number) {
            double value = number.doubleValue();
            return (_, count) -> {
                buffer.get().loadConstant(value, count);
                return buffer.get();
            };
        }
        ColumnReader column = scope.bind(expression);
        avoidsSlowEvaluation |= column.canEstimate();
        operands.add(new Operand(column, buffer));
        return operands.getLast();
    }

    private static ValueIntervals estimateCall(Call call, List<Estimator> arguments, int firstRow, int count) {
        ValueIntervals result = arguments.getFirst().estimateRows(firstRow, count);
        switch (call.function()) {
            case ADD -> result.add(arguments.getLast().estimateRows(firstRow, count), 1);
            case SUBTRACT -> result.add(arguments.getLast().estimateRows(firstRow, count), -1);
            case MULTIPLY -> result.multiply(arguments.getLast().estimateRows(firstRow, count));
            case DIVIDE -> result.divide(arguments.getLast().estimateRows(firstRow, count));
            case ABS -> result.takeMagnitudes();
            case SQRT -> result.takeSquareRoots();
            case CAST -> {}
            default -> throw new IllegalArgumentException(call.function() + " has no interval arithmetic");
        }
        result.roundToType(call.type());
        return result;
    }

    private static boolean isNumber(Expression expression) {
        return NUMBER_KINDS.contains(expression.type().kind());
    }

    /** A subexpression that the scope supplies, as estimates if it has them. */
    private final class Operand implements Estimator {
        private final ColumnReader column;
        private final Supplier<ValueIntervals> buffer;
        private @Nullable Estimates estimates;

        Operand(ColumnReader column, Supplier<ValueIntervals> buffer) {
            this.column = column;
            this.buffer = buffer;
        }

        /** All the functions are strict, so a decided row of {@code result} has the largest mark of the operands. */
        void beginBatch(Vector result) {
            estimates = column.readEstimates();
            if (estimates == null) {
                VectorRows.mergeMarks(new Vector[] {column.read()}, scope.getRowCount(), result);
            }
        }

        @Override
        public ValueIntervals estimateRows(int firstRow, int count) {
            if (estimates == null) {
                buffer.get().loadColumn(column.read(), firstRow, count);
            } else {
                buffer.get().loadEstimates(estimates, firstRow, count);
            }
            return buffer.get();
        }
    }
}
