package io.bullpen.planner.normalization;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The distribution and order of rows, as an operator provides or requires them.
 *
 * @param routing null if a row may be in any task
 * @param order null if the rows may be in any order. An order makes the rows of each key adjacent, so it implies no order with other keys.
 */
public record StreamProperties(
        @Nullable Routing routing, @Nullable MergeOrder order) {
    public static StreamProperties ofSource(StreamTable table) {
        SourcePartitioning partitioning = table.partitioning();
        if (partitioning == null) {
            return new StreamProperties(null, null);
        }
        Column column = table.columns().get(partitioning.columnIndex());
        return new StreamProperties(
                new Routing.BySourcePartition(new ColumnReference(column.name(), column.type()), partitioning), null);
    }

    /** Returns true if the two routings map equal values of their keys to the same key group. */
    static boolean areAlike(Routing first, Routing second) {
        if (first instanceof Routing.BySourcePartition one && second instanceof Routing.BySourcePartition other) {
            return one.partitioning().partitioner() == other.partitioning().partitioner()
                    && one.partitioning().partitionCount()
                            == other.partitioning().partitionCount();
        }
        return first.keys().size() == second.keys().size()
                && first.withKeys(second.keys()).equals(second);
    }

    /** Returns the routing if it already brings rows with equal {@code keys} to one task. */
    public Optional<Routing> findGrouping(Collection<Expression> keys) {
        return Optional.ofNullable(routing).filter(provided -> keys.containsAll(provided.keys()));
    }

    /** Returns the exchange that establishes what these properties lack, if they lack anything. */
    public Optional<Exchange> findMismatch(Routing requiredRouting, @Nullable MergeOrder requiredOrder) {
        if (!requiredRouting.equals(routing)) {
            return Optional.of(new Exchange(requiredRouting, requiredOrder));
        }
        return requiredOrder == null || requiredOrder.equals(order)
                ? Optional.empty()
                : Optional.of(new Exchange(null, requiredOrder));
    }

    public StreamProperties deriveAfterExchange(Exchange exchange) {
        if (exchange.slicing() != null) {
            return new StreamProperties(null, exchange.order());
        }
        return new StreamProperties(exchange.routing() == null ? routing : exchange.routing(), exchange.order());
    }

    public StreamProperties deriveAfterAggregation(GroupKeys keys) {
        return new StreamProperties(
                findGrouping(keys.listExpressions()).map(keys::translateRouting).orElse(null), null);
    }
}
