package io.bullpen.session.read;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.session.value.RowEvaluator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the conditions that select rows by their event time, whether or not {@link TimeAnalysis} can bound them. */
public final class TimeConditions {
    private final Set<String> streamColumns = new HashSet<>();

    private TimeConditions(LogicalPlan plan) {
        plan.getStreams().forEach(table -> table.columns().forEach(column -> streamColumns.add(column.name())));
    }

    /** Throws if {@code plan} has such a condition, because the rows that it selects need not be among the recent ones. */
    public static void refusePreview(LogicalPlan plan) {
        TimeConditions conditions = new TimeConditions(plan);
        for (LogicalNode node : plan.listNodes()) {
            Expression condition = node instanceof FilterNode filter
                    ? filter.predicate()
                    : node instanceof StreamJoinNode join ? join.condition() : null;
            if (condition != null
                    && conditions.dependsOnTime(removeUnusedOperands(condition), conditions.collectTimeColumns(node))) {
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the condition %s depends on the event time, but gives no time range to read; add, with AND, a comparison of the event time or a window column with a constant"
                                .formatted(Expressions.formatExpression(condition)));
            }
        }
    }

    /** Resolves each {@code COALESCE}, {@code CASE}, {@code AND} and {@code OR} that a constant decides, such as an optional parameter. */
    static Expression removeUnusedOperands(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        List<Expression> operands = call.arguments().stream()
                .map(TimeConditions::removeUnusedOperands)
                .toList();
        ScalarFunction function = call.function();
        if (function == ScalarFunction.AND || function == ScalarFunction.OR) {
            for (Expression operand : operands) {
                if (isConstant(operand) && Objects.equals(evaluateConstant(operand), function == ScalarFunction.OR)) {
                    return operand;
                }
            }
        } else if (function == ScalarFunction.COALESCE || function == ScalarFunction.CASE) {
            int branchLength = function == ScalarFunction.CASE ? 2 : 1;
            while (operands.size() > 1 && isConstant(operands.getFirst())) {
                Object value = evaluateConstant(operands.getFirst());
                if (function == ScalarFunction.CASE ? Objects.equals(value, true) : value != null) {
                    return operands.get(branchLength - 1);
                }
                operands = operands.subList(branchLength, operands.size());
            }
            if (operands.size() == 1) {
                return operands.getFirst();
            }
        }
        return new Call(function, operands, call.type());
    }

    /** Returns true if {@code expression} has one value in all rows, which is not an error. */
    static boolean isConstant(Expression expression) {
        if (!Expressions.collectColumns(expression).isEmpty()) {
            return false;
        }
        try {
            var _ = evaluateConstant(expression);
            return true;
        } catch (QueryException _) {
            return false;
        }
    }

    static @Nullable Object evaluateConstant(Expression expression) {
        return expression instanceof Literal literal
                ? literal.toValue()
                : RowEvaluator.evaluateRows(RowEvaluator.SINGLE_ROW, List.of(expression))
                        .getFirst()
                        .getFirst();
    }

    private boolean dependsOnTime(Expression expression, Set<String> timeColumns) {
        return switch (expression) {
            case Literal _, Lambda _ -> false;
            case ColumnReference column -> timeColumns.contains(column.name());
            case Call call ->
                !isTimeInvariant(call, timeColumns)
                        && call.arguments().stream().anyMatch(operand -> dependsOnTime(operand, timeColumns));
        };
    }

    /** Returns true for a test of a column for NULL, and for the order or the difference of two times of a row. */
    private boolean isTimeInvariant(Call call, Set<String> timeColumns) {
        if (call.function() == ScalarFunction.IS_NULL) {
            return call.arguments().getFirst() instanceof ColumnReference;
        }
        List<Expression> times = call.arguments().stream()
                .map(operand -> call.function() == ScalarFunction.SUBTRACT ? unwrapEpoch(operand) : operand)
                .filter(TimeConditions::isTimestamp)
                .toList();
        return !isTimestamp(call) && times.size() == 2 && times.stream().allMatch(time -> isRowTime(time, timeColumns));
    }

    /** Returns the timestamp of {@code EXTRACT(EPOCH ...)}, or else {@code expression}. */
    private static Expression unwrapEpoch(Expression expression) {
        return expression instanceof Call call && call.function() == ScalarFunction.EPOCH_SECONDS
                ? call.arguments().getFirst()
                : expression;
    }

    /** A column of a reference table is as fixed in time as a constant. */
    private boolean isRowTime(Expression time, Set<String> timeColumns) {
        return !containsConstantTime(time)
                && Expressions.collectColumns(time).stream()
                        .allMatch(
                                column -> timeColumns.contains(column.name()) || streamColumns.contains(column.name()));
    }

    private static boolean containsConstantTime(Expression expression) {
        return (isTimestamp(expression) && isConstant(expression) && evaluateConstant(expression) != null)
                || (expression instanceof Call call
                        && call.arguments().stream().anyMatch(TimeConditions::containsConstantTime));
    }

    private static boolean isTimestamp(Expression expression) {
        return expression.type().kind() == TypeKind.TIMESTAMP;
    }

    /** Returns the names of the columns of {@code node} that depend on an event time. */
    private Set<String> collectTimeColumns(LogicalNode node) {
        Set<String> inputNames = new HashSet<>();
        node.getInputs().forEach(input -> inputNames.addAll(collectTimeColumns(input)));
        Set<String> names = new HashSet<>(node instanceof ProjectNode ? Set.of() : inputNames);
        names.add(PhysicalOperator.TIME.name());
        inputNames.add(PhysicalOperator.TIME.name());
        for (NamedExpression column : listDefinedColumns(node)) {
            if (dependsOnTime(column.expression(), inputNames)) {
                names.add(column.name());
            } else {
                names.remove(column.name());
            }
        }
        return names;
    }

    /** Returns each column that {@code node} adds, with an expression from which it is derived. */
    private static List<NamedExpression> listDefinedColumns(LogicalNode node) {
        return switch (node) {
            case ScanNode(StreamTable table) ->
                List.of(new NamedExpression(
                        table.columns().get(table.timeColumnIndex()).name(), PhysicalOperator.TIME));
            case ProjectNode project -> project.columns();
            case WindowAggregateNode groups ->
                listColumns(groups.keys(), groups.calls(), groups.windowStart(), groups.windowEnd());
            case SessionAggregateNode groups ->
                listColumns(groups.keys(), groups.calls(), groups.windowStart(), groups.windowEnd());
            case RowTopNNode topN -> listColumns(List.of(), List.of(), topN.windowStart(), topN.windowEnd());
            case OverNode over ->
                listColumns(
                        List.of(),
                        over.calls().stream().map(OverCall::aggregate).toList());
            case GapFillNode fill -> fill.carried();
            case ChangesNode changes -> listColumns(List.of(), List.of(), changes.changeTime());
            case FilterNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    WindowTopNNode _,
                    LatestNode _,
                    UnionNode _,
                    StreamJoinNode _ -> List.of();
        };
    }

    private static List<NamedExpression> listColumns(
            List<NamedExpression> keys, List<AggregateCall> calls, ColumnReference... windowColumns) {
        List<NamedExpression> columns = new ArrayList<>(keys);
        for (ColumnReference column : windowColumns) {
            columns.add(new NamedExpression(column.name(), PhysicalOperator.TIME));
        }
        for (AggregateCall call : calls) {
            List<Expression> operands = new ArrayList<>();
            // A count of times does not depend on their values, nor does ARG_MAX or CORR. Conditions within them decide
            // any
            // result.
            Expression argument = call.argument();
            if (argument != null
                    && (argument.type().kind() == call.type().kind()
                            || (!isTimestamp(argument) && call.listInputs().size() == 1))) {
                operands.add(argument);
            }
            call.listArguments().stream()
                    .flatMap(TimeConditions::listConditions)
                    .forEach(operands::add);
            columns.add(new NamedExpression(call.name(), new Call(ScalarFunction.COALESCE, operands, call.type())));
        }
        return columns;
    }

    /** Returns the outermost {@code BOOLEAN} parts of {@code expression}, such as the condition of a {@code FILTER}. */
    private static Stream<Expression> listConditions(Expression expression) {
        if (expression.type().kind() == TypeKind.BOOLEAN) {
            return Stream.of(expression);
        }
        return expression instanceof Call call
                ? call.arguments().stream().flatMap(TimeConditions::listConditions)
                : Stream.empty();
    }
}
