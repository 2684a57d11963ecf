package io.bullpen.session.fanout;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import io.bullpen.session.value.ValueConstraint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code WHERE} clause of a subscription.
 *
 * @param keys the conjunct by which the feed dispatches, or null
 * @param remainder the other conjuncts, or null
 */
public record SubscriptionFilter(
        List<Column> columns,
        @Nullable KeyFilter keys,
        @Nullable Expression remainder) {
    /** Dispatches by the conjunct of {@code predicate} that has the most values, since a column with few values selects many rows. */
    public static SubscriptionFilter of(List<Column> columns, @Nullable Expression predicate) {
        List<Expression> conjuncts =
                new ArrayList<>(predicate == null ? List.of() : Expressions.splitConjuncts(predicate));
        Expression dispatched = conjuncts.stream()
                .filter(conjunct -> ValueConstraint.of(conjunct).isPresent())
                .max(Comparator.comparingInt(conjunct ->
                        ValueConstraint.of(conjunct).orElseThrow().values().size()))
                .orElse(null);
        if (dispatched == null) {
            return new SubscriptionFilter(columns, null, predicate);
        }
        conjuncts.remove(dispatched);
        ValueConstraint constraint = ValueConstraint.of(dispatched).orElseThrow();
        int columnIndex = columns.stream().map(Column::name).toList().indexOf(constraint.columnName());
        return new SubscriptionFilter(
                columns,
                new KeyFilter(columnIndex, constraint.values()),
                conjuncts.isEmpty() ? null : Expressions.combineConjuncts(conjuncts));
    }

    /** Returns those {@code rows} that satisfy the whole filter. */
    public List<List<@Nullable Object>> filterRows(List<List<@Nullable Object>> rows) {
        return applyRemainder(
                keys == null ? rows : rows.stream().filter(keys::acceptsRow).toList());
    }

    /** Returns those {@code rows} that satisfy the remainder. They may have further values after those of the columns. */
    List<List<@Nullable Object>> applyRemainder(List<List<@Nullable Object>> rows) {
        return remainder == null || rows.isEmpty()
                ? rows
                : RowEvaluator.filterRows(new ResultTable(columns, rows), remainder)
                        .rows();
    }
}
