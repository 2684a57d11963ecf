package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SourceGap;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.ValueText;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The start of {@code SUBSCRIBE ... FROM TIMESTAMP} or of a {@code SELECT} with a lower time bound: the results whose column {@code columnIndex} is at least {@code minValue}. A
 * record has no event time of its own, so a result column must have a fixed distance from it.
 */
public record StartTime(int columnIndex, Column column, long minValue) {
    /** Every definition that has written the topic of {@code entry} must have the column. */
    public static StartTime of(Catalog catalog, QueryEntry entry, long startNanos) {
        LogicalPlan plan = entry.query().plan();
        for (int index = 0; index < plan.columns().size(); index++) {
            Column column = plan.columns().get(index);
            OptionalLong offset = findOffset(catalog, entry, column.name());
            if (offset.isPresent()) {
                long minValue = BigInteger.valueOf(startNanos)
                        .add(BigInteger.valueOf(offset.getAsLong()))
                        .max(BigInteger.valueOf(Long.MIN_VALUE))
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValue();
                return new StartTime(index, column, minValue);
            }
        }
        throw new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "FROM TIMESTAMP needs the stream's event time or window_end among the columns of every definition of \"%s\"; use FROM EARLIEST with a filter"
                        .formatted(entry.query().name()));
    }

    /** Returns the condition that removes the earlier rows of the first transaction. */
    public String formatCondition() {
        return "%s >= TIMESTAMP '%s'"
                .formatted(SqlScript.quoteIdentifier(column.name()), ValueText.formatTimestamp(minValue));
    }

    /** Returns the latest start that a conjunct of {@code predicate}, over the results of {@code entry}, implies. */
    static Optional<StartTime> ofLowerBound(Catalog catalog, QueryEntry entry, Expression predicate) {
        return listBounds(catalog, entry, predicate, /* upper= */ false).stream()
                .max(Comparator.comparingLong(StartTime::minValue));
    }

    /** Returns the earliest start from which a conjunct of {@code predicate} excludes all results of {@code entry}. */
    static Optional<StartTime> ofUpperBound(Catalog catalog, QueryEntry entry, Expression predicate) {
        return listBounds(catalog, entry, predicate, /* upper= */ true).stream()
                .filter(bound -> bound.minValue < Long.MAX_VALUE)
                .map(bound -> new StartTime(bound.columnIndex, bound.column, bound.minValue + 1))
                .min(Comparator.comparingLong(StartTime::minValue));
    }

    private static List<StartTime> listBounds(Catalog catalog, QueryEntry entry, Expression predicate, boolean upper) {
        List<Column> columns = entry.query().plan().columns();
        List<StartTime> starts = new ArrayList<>();
        // A gap removes definitions from the catalog, whose columns are then unknown.
        for (Expression conjunct : catalog.gaps().stream().noneMatch(SourceGap::affectsResults)
                ? Expressions.splitConjuncts(predicate)
                : List.<Expression>of()) {
            List<Expression> operands = orderOperands(conjunct, upper);
            if (!operands.isEmpty()
                    && operands.getFirst() instanceof ColumnReference column
                    && findOffset(catalog, entry, column.name()).isPresent()
                    && Expressions.collectColumns(operands.getLast()).isEmpty()
                    && TimeConditions.evaluateConstant(operands.getLast()) instanceof Long minValue) {
                int index = columns.stream().map(Column::name).toList().indexOf(column.name());
                starts.add(new StartTime(index, columns.get(index), minValue));
            }
        }
        return starts;
    }

    /** Returns the operands of a comparison that only holds if the first is at least the second, or at most if {@code upper}, or else nothing. */
    private static List<Expression> orderOperands(Expression conjunct, boolean upper) {
        if (!(conjunct instanceof Call call)) {
            return List.of();
        }
        return switch (call.function()) {
            case EQUAL -> call.arguments();
            case GREATER, GREATER_OR_EQUAL -> upper ? call.arguments().reversed() : call.arguments();
            case LESS, LESS_OR_EQUAL ->
                upper ? call.arguments() : call.arguments().reversed();
            default -> List.of();
        };
    }

    /** Returns the distance of a column from the event time, if it is the same in all rows of all definitions. */
    private static OptionalLong findOffset(Catalog catalog, QueryEntry entry, String columnName) {
        OptionalLong offset = findOffset(entry.query().plan(), columnName);
        return QueryLineage.of(catalog, entry).listWriters().stream()
                        .allMatch(writer ->
                                findOffset(writer.query().plan(), columnName).equals(offset))
                ? offset
                : OptionalLong.empty();
    }

    private static OptionalLong findOffset(LogicalPlan plan, String columnName) {
        int index = plan.columns().stream().map(Column::name).toList().indexOf(columnName);
        return index < 0 ? OptionalLong.empty() : TimeAnalysis.findColumnOffset(plan, index);
    }
}
