package io.bullpen.planner.skew;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.RowEstimator;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nanoseconds per event of a plan in all tasks together, divided by what determines the task that bears them.
 *
 * @param readerNanos the part that follows the source partitions
 * @param splitReaderNanos what remains of that with {@link KeySplit#SOURCE}
 * @param evenNanos the part that depends on the number of keys or aggregates, and not on their rows
 * @param resultRows the rows that all queries write per event
 */
public record PlanCosts(
        StreamTable table,
        double readerNanos,
        double splitReaderNanos,
        double evenNanos,
        double resultRows,
        List<RoutingCosts> routings) {
    /**
     * The operators that receive source rows by {@code routing}, which reads only source columns.
     *
     * @param unsplitNanos their cost for a row of a key that is not split
     * @param serialNanos the largest part of {@code unsplitNanos} that a shard cannot divide among threads
     * @param slicedNanos the cost of a split key's row for the task of its slice; 0 if no key can be split
     * @param filterNanos the part of {@code slicedNanos} that is filters and joins; 0 if no pane needs them for all rows in the first stage
     * @param ownerNanos the cost of that row for the owner of its key
     * @param boundaryNanos the cost per event of one more slice in each step
     */
    record RoutingCosts(
            Routing routing,
            double unsplitNanos,
            double serialNanos,
            double slicedNanos,
            double filterNanos,
            double ownerNanos,
            double boundaryNanos) {}

    /** Prices the running queries of {@code context}. Balance matters when tasks are busy, so it assumes the peak rate. */
    public static PlanCosts estimateCosts(PlanningContext context) {
        StreamTable table = context.table();
        StreamStatistics statistics = context.statistics().toPeakRate();
        PhysicalPlan plan =
                context.withChoices(context.choices().withKeySplits(List.of())).buildPlan();
        Attribution unsplit = new Attribution(table, plan, statistics);
        List<KeySplit> allSplits = unsplit.ownerNanos.keySet().stream()
                .map(PlanCosts::listColumnNames)
                .filter(names -> !names.isEmpty())
                .map(names -> new KeySplit(names.getFirst(), List.of(), names.subList(1, names.size()), List.of()))
                .toList();
        Attribution split = new Attribution(
                table,
                context.withChoices(context.choices().withKeySplits(allSplits)).buildPlan(),
                statistics);
        List<RoutingCosts> routings = new ArrayList<>();
        unsplit.ownerNanos.forEach((routing, nanos) -> routings.add(new RoutingCosts(
                routing,
                nanos,
                Collections.max(
                        Objects.requireNonNull(unsplit.unitNanos.get(routing)).values()),
                split.slicedNanos.getOrDefault(routing, 0.0),
                split.paneRoutings.contains(routing) ? split.filterNanos.getOrDefault(routing, 0.0) : 0,
                split.ownerNanos.getOrDefault(routing, 0.0),
                split.boundaryNanos.getOrDefault(routing, 0.0))));
        double routedNanos =
                routings.stream().mapToDouble(RoutingCosts::unsplitNanos).sum();
        RowEstimator rows = new RowEstimator(plan, statistics);
        return new PlanCosts(
                table,
                unsplit.readerNanos,
                unsplit.model.estimateTotalNanos(plan.nodes().getFirst()) + CostModel.EXCHANGE_NANOS / 2,
                unsplit.totalNanos - unsplit.readerNanos - routedNanos,
                plan.nodes().stream()
                        .filter(node -> node.operator() instanceof PhysicalOperator.Output)
                        .mapToDouble(node -> rows.getOutput(node).rowsPerEvent())
                        .sum(),
                routings);
    }

    /** Returns the cost of an event in all tasks together, without split keys. */
    public double sumNanos() {
        return readerNanos
                + evenNanos
                + routings.stream().mapToDouble(RoutingCosts::unsplitNanos).sum();
    }

    static List<String> listColumnNames(Routing routing) {
        return routing.keys().stream()
                .map(key -> ((ColumnReference) key).name())
                .toList();
    }

    /** Sums the costs of one plan by where its source rows are. */
    private static final class Attribution {
        private final StreamTable table;
        private final CostModel model;
        private final Map<String, List<PhysicalNode>> consumersByNodeId;
        private final Map<Routing, Double> ownerNanos = new LinkedHashMap<>();

        /** The costs of the operators that must share a work item, by an ID of theirs. */
        private final Map<Routing, Map<String, Double>> unitNanos = new HashMap<>();

        private final Map<Routing, Double> slicedNanos = new HashMap<>();
        private final Map<Routing, Double> filterNanos = new HashMap<>();
        private final Set<Routing> paneRoutings = new HashSet<>();
        private final Map<Routing, Double> boundaryNanos = new HashMap<>();
        private final double totalNanos;
        private double readerNanos;

        Attribution(StreamTable table, PhysicalPlan plan, StreamStatistics statistics) {
            this.table = table;
            model = new CostModel(plan, statistics);
            consumersByNodeId = plan.groupConsumers();
            totalNanos =
                    plan.nodes().stream().mapToDouble(model::estimateTotalNanos).sum();
            addReaderNode(plan.nodes().getFirst());
        }

        private void addReaderNode(PhysicalNode node) {
            double rowNanos = model.estimateSourceRowNanos(node);
            if (!(node.operator() instanceof PhysicalOperator.Exchange)) {
                readerNanos += rowNanos;
                getConsumers(node).forEach(this::addReaderNode);
            } else if (rowNanos > 0) {
                readerNanos += model.estimateTotalNanos(node) - rowNanos;
                addRoutedNode(node, StreamProperties.ofSource(table).routing(), /* inputSliced= */ false, null);
            }
        }

        /** {@code inputUnit} is null after an exchange and its filters, which each work item can repeat. */
        private void addRoutedNode(
                PhysicalNode node, @Nullable Routing inputRouting, boolean inputSliced, @Nullable String inputUnit) {
            boolean repeatable = node.operator() instanceof PhysicalOperator.Exchange
                    || (inputUnit == null && node.operator() instanceof PhysicalOperator.RowWise);
            String ownUnit = node.operator() instanceof PhysicalOperator.Over over ? over.groupId() : node.id();
            String unit = inputUnit == null || repeatable ? ownUnit : inputUnit;
            Routing routing = inputRouting;
            boolean sliced = inputSliced;
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                sliced = exchange.slicing() != null;
                routing = exchange.routing() != null || Slicing.ALL_ROWS.equals(exchange.slicing())
                        ? exchange.routing()
                        : inputRouting;
            }
            if (routing != null && routing.keys().stream().allMatch(this::isSourceColumn)) {
                (sliced ? slicedNanos : ownerNanos).merge(routing, model.estimateSourceRowNanos(node), Double::sum);
                unitNanos
                        .computeIfAbsent(routing, _ -> new HashMap<>())
                        .merge(unit, model.estimateSourceRowNanos(node), Double::sum);
                if (sliced && node.operator() instanceof PhysicalOperator.RowWise) {
                    filterNanos.merge(routing, model.estimateSourceRowNanos(node), Double::sum);
                } else if (sliced && node.operator() instanceof PhysicalOperator.PaneAggregate) {
                    paneRoutings.add(routing);
                }
                boundaryNanos.merge(routing, sliced ? model.estimateSliceNanos(node, routing) : 0, Double::sum);
            }
            for (PhysicalNode consumer : getConsumers(node)) {
                addRoutedNode(consumer, routing, sliced, repeatable ? null : unit);
            }
        }

        private boolean isSourceColumn(Expression key) {
            return key instanceof ColumnReference reference
                    && table.columns().stream().anyMatch(column -> column.name().equals(reference.name()));
        }

        private List<PhysicalNode> getConsumers(PhysicalNode node) {
            return consumersByNodeId.getOrDefault(node.id(), List.of());
        }
    }
}
