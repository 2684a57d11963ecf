package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An OVER operator, with the calls of all queries that share it, and the keys for which each call is needed. */
final class SharedOver {
    private final Segment.Over first;
    private final PlanNode node;
    private final Map<String, PhysicalOperator.StartedCall> callsByName = new TreeMap<>();

    /** By the name of a call, the predicate that each of its queries applies first. */
    private final Map<String, List<List<Expression>>> conjunctsByName = new HashMap<>();

    SharedOver(Segment.Over first, PlanNode rows) {
        this.first = first;
        node = rows.addChild(
                first.stateId(),
                this::createOperator,
                new StreamProperties(first.input().placement(), first.input().order()));
    }

    PlanNode getNode() {
        return node;
    }

    /** Adds the calls of a query, in which {@code next} follows them. */
    void addCalls(List<PhysicalOperator.StartedCall> calls, RowPipeline next) {
        for (PhysicalOperator.StartedCall call : calls) {
            String name = call.call().aggregate().name();
            callsByName.put(name, call);
            conjunctsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(listFirstConjuncts(next));
        }
    }

    /** An operator that can report an error needs the results of all rows that reach it. */
    private List<Expression> listFirstConjuncts(RowPipeline pipeline) {
        if (pipeline.fixed().isEmpty()) {
            return pipeline.conjuncts();
        }
        return pipeline.fixed().getFirst() instanceof PhysicalOperator.Filter(Expression predicate)
                        && RowPipeline.isDetermined(predicate, first.input().keys())
                        && !Expressions.canFail(predicate)
                ? Expressions.splitConjuncts(predicate)
                : List.of();
    }

    private PhysicalOperator createOperator() {
        Segment.Input input = first.input();
        Map<String, Expression> demands = new TreeMap<>();
        conjunctsByName.forEach((name, alternatives) -> DemandPushdown.deriveKeyPredicate(alternatives, input.keys())
                .ifPresent(demand -> demands.put(name, demand)));
        return new PhysicalOperator.Over(
                input.keys(),
                List.copyOf(callsByName.values()),
                input.placement(),
                first.keyTimeoutNanos(),
                first.groupId(),
                demands);
    }
}
