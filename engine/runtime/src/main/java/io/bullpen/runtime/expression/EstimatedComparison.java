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
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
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
    private final Supplier<RowMask> trueBuffer;
    private final Supplier<RowMask> undecidedBuffer;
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
        trueBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        undecidedBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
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
        RowMask trueRows = trueBuffer.get();
        int undecidedCount = decideRows(trueRows);
        Vector result = resultBuffer.get();
        result.reset(rowCount);
        long[] words = result.getWords();
        long[] maskWords = trueRows.getWords();
        for (int row = 0; row < rowCount; row++) {
            words[row] = (maskWords[row >> 6] >>> row) & 1;
        }
        for (Operand operand : operands) {
            operand.mergeMarks(result);
        }
        for (int i = 0; i < undecidedCount; i++) {
            int row = rowBuffer.get()[i];
            words[row] = exactBuffer.get().getWords()[i];
            result.setMark(row, exactBuffer.get().getMark(i));
        }
        borrower.returnBuffers();
        return result;
    }

    /** Selects the TRUE rows without computing the column, and returns false if a row is an error. */
    boolean trySelectTrue(RowMask trueRows) {
        int undecidedCount = decideRows(trueRows);
        boolean errorFree = true;
        for (Operand operand : operands) {
            errorFree &= operand.tryRemoveNulls(trueRows);
        }
        for (int i = 0; i < undecidedCount; i++) {
            Vector exact = exactBuffer.get();
            int row = rowBuffer.get()[i];
            errorFree &= exact.getMark(i) <= Vector.NULL;
            trueRows.getWords()[row >> 6] |= exact.getMark(i) == Vector.PRESENT ? exact.getWords()[i] << row : 0;
        }
        borrower.returnBuffers();
        return errorFree;
    }

    /**
     * Selects the rows that are TRUE unless an operand is marked. Lists the undecided rows in {@code rowBuffer}, computes them in
     * {@code exactBuffer}, and returns their count.
     */
    private int decideRows(RowMask trueRows) {
        int rowCount = scope.getRowCount();
        operands.forEach(Operand::beginBatch);
        RowMask undecidedRows = undecidedBuffer.get();
        undecidedRows.selectAll(rowCount);
        trueRows.selectAll(rowCount);
        for (int firstRow = 0; firstRow < rowCount; firstRow += ValueIntervals.CAPACITY) {
            int count = Math.min(ValueIntervals.CAPACITY, rowCount - firstRow);
            ValueIntervals lesser = lesserSide.estimateRows(firstRow, count);
            lesser.combine(ValueIntervals.Operation.COMPARE, greaterSide.estimateRows(firstRow, count));
            for (int index = 0; index < RowMask.countWords(count); index++) {
                trueRows.getWords()[firstRow / Long.SIZE + index] &= lesser.lessRows[index] & lesser.decidedRows[index];
                undecidedRows.getWords()[firstRow / Long.SIZE + index] &= ~lesser.decidedRows[index];
            }
        }
        int undecidedCount = undecidedRows.listRows(rowBuffer.get());
        if (undecidedCount > 0) {
            if (exactEvaluator == null) {
                exactEvaluator = new SubsetEvaluator(scope, comparison);
            }
            exactEvaluator.computeRows(rowBuffer.get(), undecidedCount, exactBuffer.get());
        }
        return undecidedCount;
    }

    private Estimator createEstimator(Expression expression) {
        if (expression instanceof Call call
                && FUNCTIONS.contains(call.function())
                && call.arguments().stream().allMatch(EstimatedComparison::isNumber)) {
            avoidsSlowEvaluation |= !Fusion.isFusible(call);
            List<Estimator> arguments =
                    call.arguments().stream().map(this::createEstimator).toList();
            ValueIntervals.Rounding rounding = ValueIntervals.Rounding.ofType(call.type());
            return (firstRow, count) -> {
                ValueIntervals result = estimateCall(call.function(), arguments, firstRow, count);
                result.applyRounding(rounding);
                return result;
            };
        }
        Supplier<ValueIntervals> buffer = borrower.bindBuffer(ValueIntervals.class, ValueIntervals::new);
        if (expression instanceof Literal literal && literal.toValue() instanceof Number number) {
            double value = number.doubleValue();
            return (_, count) -> {
                buffer.get().loadConstant(value, count);
                return buffer.get();
            };
        }
        ScopeColumn column = scope.bindColumn(expression);
        avoidsSlowEvaluation |= column.canEstimate();
        operands.add(new Operand(column, buffer));
        return operands.getLast();
    }

    private static ValueIntervals estimateCall(
            ScalarFunction function, List<Estimator> arguments, int firstRow, int count) {
        ValueIntervals result = arguments.getFirst().estimateRows(firstRow, count);
        ValueIntervals other = arguments.size() > 1 ? arguments.getLast().estimateRows(firstRow, count) : result;
        switch (function) {
            case ADD -> result.combine(ValueIntervals.Operation.ADD, other);
            case SUBTRACT -> {
                other.negate();
                result.combine(ValueIntervals.Operation.ADD, other);
            }
            case MULTIPLY -> result = result.multiply(other);
            case DIVIDE -> result.divide(other);
            case ABS -> result.takeMagnitudes();
            case SQRT -> result.combine(ValueIntervals.Operation.SQUARE_ROOT, other);
            case CAST -> {}
            default -> throw new IllegalArgumentException(function + " has no interval arithmetic");
        }
        return result;
    }

    private static boolean isNumber(Expression expression) {
        return NUMBER_KINDS.contains(expression.type().kind());
    }

    /** A subexpression that the scope supplies, as estimates if it has them. */
    private final class Operand implements Estimator {
        private final ScopeColumn column;
        private final Supplier<ValueIntervals> buffer;
        private @Nullable Estimates estimates;

        Operand(ScopeColumn column, Supplier<ValueIntervals> buffer) {
            this.column = column;
            this.buffer = buffer;
        }

        void beginBatch() {
            estimates = column.readEstimates();
        }

        /** All the functions are strict, so a decided row of {@code result} has the largest mark of the operands. */
        void mergeMarks(Vector result) {
            if (estimates == null) {
                VectorRows.mergeMarks(new Vector[] {column.read()}, scope.getRowCount(), result);
            }
        }

        /** Returns false if the operand has an error. */
        boolean tryRemoveNulls(RowMask rows) {
            if (estimates != null) {
                return true;
            }
            MaskKernels.keepMark(column.read(), Vector.PRESENT, rows);
            return !column.hasErrors();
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
