package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Filter;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.planner.normalization.Digest;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.ValueList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Removes rows that no query needs before they are exchanged or stored. Predicates on keys follow shared operators, so
 * without this pass two watchlists alone would keep state for every key. With it, they keep it for their union.
 *
 * <p>When a new query widens the union, state lacks the earlier rows of the new keys. That is harmless, because a query
 * sees no row before its start.
 */
public final class DemandPushdown {
    private final Set<ColumnReference> aggregateColumns = new HashSet<>();
    private final Map<String, Domain> inputDemandsByNodeId = new HashMap<>();

    /** The rows in which each listed column has one of its listed values. */
    private record Domain(Map<Expression, Set<Expression>> valuesByColumn) {
        static final Domain ALL = new Domain(Map.of());

        Domain uniteWith(Domain other) {
            Map<Expression, Set<Expression>> united = new LinkedHashMap<>();
            valuesByColumn.forEach((column, values) -> {
                Set<Expression> otherValues = other.valuesByColumn.get(column);
                if (otherValues != null) {
                    united.computeIfAbsent(column, _ -> new LinkedHashSet<>(values))
                            .addAll(otherValues);
                }
            });
            return new Domain(united);
        }

        /** Returns a domain that includes the intersection with the rows for which {@code predicate} is TRUE. */
        Domain restrictBy(Expression predicate) {
            Map<Expression, Set<Expression>> restricted = new LinkedHashMap<>(valuesByColumn);
            for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
                ValueList.matchPredicate(conjunct)
                        .filter(list -> list.operand() instanceof ColumnReference)
                        .ifPresent(list -> restricted.put(list.operand(), new LinkedHashSet<>(list.values())));
            }
            return new Domain(restricted);
        }

        Domain retainColumns(Predicate<Expression> condition) {
            Map<Expression, Set<Expression>> retained = new LinkedHashMap<>(valuesByColumn);
            retained.keySet().removeIf(condition.negate());
            return new Domain(retained);
        }

        /** Returns a domain of input rows that includes those whose {@code columns} are in this one. */
        Domain renameColumns(List<NamedExpression> columns) {
            Map<Expression, Set<Expression>> renamed = new LinkedHashMap<>();
            for (NamedExpression column : columns) {
                Set<Expression> values = valuesByColumn.get(column.toReference());
                if (values != null && column.expression() instanceof ColumnReference) {
                    renamed.put(column.expression(), values);
                }
            }
            return new Domain(renamed);
        }

        /** Returns the conjuncts that reduce {@code enforced} to this domain. */
        List<Expression> listMissingConjuncts(Domain enforced) {
            List<Expression> conjuncts = new ArrayList<>();
            valuesByColumn.forEach((column, values) -> {
                Set<Expression> enforcedValues = enforced.valuesByColumn.get(column);
                if (enforcedValues == null || !values.containsAll(enforcedValues)) {
                    conjuncts.add(new ValueList(column, List.copyOf(values)).toPredicate());
                }
            });
            return conjuncts;
        }
    }

    private DemandPushdown(List<PhysicalNode> nodes) {
        nodes.forEach(node -> collectAggregateColumns(node.operator()));
        deriveDemands(nodes);
    }

    static List<PhysicalNode> insertFilters(List<PhysicalNode> nodes) {
        DemandPushdown pushdown = new DemandPushdown(nodes);
        return JoinDemands.addDemands(pushdown.enforceDemands(nodes), pushdown.aggregateColumns);
    }

    /** Returns true if node {@code nodeId} receives, in plan {@code wide}, every key that it needs in plan {@code narrow}. */
    public static boolean coversDemand(PhysicalPlan wide, PhysicalPlan narrow, String nodeId) {
        return deriveDemand(wide, nodeId)
                .listMissingConjuncts(deriveDemand(narrow, nodeId))
                .isEmpty();
    }

    /** Returns a predicate on {@code keys} that is TRUE whenever all conjuncts of one of {@code alternatives} are, if that excludes any key. */
    static Optional<Expression> deriveKeyPredicate(List<List<Expression>> alternatives, List<Expression> keys) {
        List<Domain> domains = new ArrayList<>();
        for (List<Expression> conjuncts : alternatives) {
            Domain domain = Domain.ALL;
            for (Expression conjunct : conjuncts) {
                domain = domain.restrictBy(conjunct);
            }
            domains.add(domain.retainColumns(keys::contains));
        }
        return Optional.of(uniteDomains(domains).listMissingConjuncts(Domain.ALL))
                .filter(conjuncts -> !conjuncts.isEmpty())
                .map(Expressions::combineConjuncts);
    }

    private static Domain deriveDemand(PhysicalPlan plan, String nodeId) {
        return Objects.requireNonNull(new DemandPushdown(plan.nodes()).inputDemandsByNodeId.get(nodeId));
    }

    private void collectAggregateColumns(PhysicalOperator operator) {
        if (operator instanceof PhysicalOperator.Over over) {
            over.calls()
                    .forEach(
                            call -> aggregateColumns.add(call.call().aggregate().toReference()));
        } else if (operator instanceof PhysicalOperator.WindowMerge merge) {
            merge.calls().forEach(call -> aggregateColumns.add(call.toReference()));
        } else if (operator instanceof PhysicalOperator.WholeKey keyed
                && !(keyed instanceof TopRows || keyed instanceof LatestRows)) {
            aggregateColumns.addAll(keyed.listStateParts());
        } else if (operator instanceof PhysicalOperator.Combining combining) {
            combining.inputColumns().stream()
                    .flatMap(List::stream)
                    .filter(column -> Expressions.canFail(column.expression(), aggregateColumns))
                    .forEach(column -> aggregateColumns.add(column.toReference()));
        }
        if (operator instanceof PhysicalOperator.TableJoin join && join.search().fallible()) {
            aggregateColumns.add(join.matched());
        }
    }

    private void deriveDemands(List<PhysicalNode> nodes) {
        Map<String, List<Domain>> consumerDemandsByNodeId = new HashMap<>();
        for (PhysicalNode node : nodes.reversed()) {
            Domain output = uniteDomains(consumerDemandsByNodeId.getOrDefault(node.id(), List.of(Domain.ALL)));
            Domain input = deriveInputDemand(node.operator(), output);
            inputDemandsByNodeId.put(node.id(), input);
            for (int index = 0; index < node.inputIds().size(); index++) {
                consumerDemandsByNodeId
                        .computeIfAbsent(node.inputIds().get(index), _ -> new ArrayList<>())
                        .add(
                                node.operator() instanceof PhysicalOperator.Combining combining
                                        ? input.renameColumns(
                                                combining.inputColumns().get(index))
                                        : input);
            }
        }
    }

    private Domain deriveInputDemand(PhysicalOperator operator, Domain output) {
        return switch (operator) {
            // An operator that reports errors needs every row, also those that no consumer needs.
            case Filter filter ->
                Expressions.canFail(filter.predicate(), aggregateColumns)
                        ? Domain.ALL
                        : output.restrictBy(filter.predicate());
            case PhysicalOperator.ErrorFilter _, PhysicalOperator.Output _, PhysicalOperator.Scan _ -> Domain.ALL;
            case PhysicalOperator.Exchange _,
                    PhysicalOperator.Union _,
                    PhysicalOperator.TableJoin _,
                    PhysicalOperator.TileSort _ -> output;
            case PhysicalOperator.Join join -> output.retainColumns(join.keys()::contains);
            case PhysicalOperator.LookupJoin join ->
                output.retainColumns(column -> !RowPipeline.listColumns(join).contains(column));
            case PhysicalOperator.Over over -> output.retainColumns(over.keys()::contains);
            case LatestRows latest when latest.time() != null -> Domain.ALL;
            case PhysicalOperator.WholeKey keyed -> output.retainColumns(keyed.keys()::contains);
            case PhysicalOperator.RankFilter filter -> output.retainColumns(filter.keys()::contains);
            case PhysicalOperator.RowNumber rowNumber -> output.retainColumns(rowNumber.keys()::contains);
            case PhysicalOperator.PaneAggregate pane ->
                output.retainColumns(new GroupKeys(pane.keys()).listExpressions()::contains);
            case PhysicalOperator.WindowMerge merge ->
                output.retainColumns(new GroupKeys(merge.keys()).listExpressions()::contains);
        };
    }

    private List<PhysicalNode> enforceDemands(List<PhysicalNode> nodes) {
        List<PhysicalNode> result = new ArrayList<>();
        Map<String, Domain> enforcedByNodeId = new HashMap<>();
        for (PhysicalNode node : nodes) {
            List<String> inputIds = node.inputIds();
            Domain enforced = inputIds.stream()
                    .map(inputId -> enforcedByNodeId.getOrDefault(inputId, Domain.ALL))
                    .reduce(Domain::uniteWith)
                    .orElse(Domain.ALL);
            Domain demand =
                    isCostly(node.operator()) ? inputDemandsByNodeId.getOrDefault(node.id(), Domain.ALL) : Domain.ALL;
            List<Expression> conjuncts = demand.listMissingConjuncts(enforced);
            if (!conjuncts.isEmpty()) {
                Filter filter = new Filter(Expressions.combineConjuncts(conjuncts));
                result.add(new PhysicalNode(Digest.createName("demand", node.id()), inputIds, filter));
                inputIds = List.of(result.getLast().id());
                enforced = enforced.restrictBy(filter.predicate());
            }
            result.add(node.withInputs(inputIds));
            enforcedByNodeId.put(
                    node.id(),
                    node.operator() instanceof Filter filter ? enforced.restrictBy(filter.predicate()) : enforced);
        }
        return List.copyOf(result);
    }

    private static boolean isCostly(PhysicalOperator operator) {
        return switch (operator) {
            case PhysicalOperator.Exchange _,
                    PhysicalOperator.Over _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.WholeKey _,
                    PhysicalOperator.WindowMerge _ -> true;
            case PhysicalOperator.Scan _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> false;
        };
    }

    /** Unites by halves, because adding one domain at a time would copy the growing union each time. */
    private static Domain uniteDomains(List<Domain> domains) {
        int middle = domains.size() / 2;
        return middle == 0
                ? domains.getFirst()
                : uniteDomains(domains.subList(middle, domains.size()))
                        .uniteWith(uniteDomains(domains.subList(0, middle)));
    }
}
