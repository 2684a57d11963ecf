package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.output.DownstreamQueries;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.runtime.over.FrameGroup;
import io.bullpen.runtime.over.OverOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Adds the OVER operators of a graph. Those with one group ID get one {@link FrameGroup}, which is their stateful node. */
final class OverGroups {
    private final OperatorFactory operators;
    private final DownstreamQueries queries;
    private final Map<String, List<PhysicalNode>> membersByGroupId = new HashMap<>();
    private final Map<String, Group> groupsById = new HashMap<>();

    /** {@code guard} is that of the queries of all {@code plans}. */
    record Group(List<PhysicalOperator.Over> plans, FrameGroup frames, StatefulNode node, OperatorGuard guard) {}

    record Member(Group group, OverOperator operator, OperatorGuard guard) {}

    OverGroups(PhysicalPlan plan, OperatorFactory operators, DownstreamQueries queries) {
        this.operators = operators;
        this.queries = queries;
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PhysicalOperator.Over over) {
                membersByGroupId
                        .computeIfAbsent(over.groupId(), _ -> new ArrayList<>())
                        .add(node);
            }
        }
    }

    /** Takes the nodes in plan order. A group follows its last member, so that it gets each batch after all of them. */
    Member addOperator(PhysicalNode node, Fragment fragment, NodeOutput input, NodeOutput output, OperatorGuard guard) {
        String groupId = ((PhysicalOperator.Over) node.operator()).groupId();
        Group group = groupsById.computeIfAbsent(groupId, _ -> createGroup(groupId, fragment, input));
        OverOperator operator = group.frames().addOperator(input.getScope(), output.getScope(), guard::guardConsumer);
        fragment.getStages().addOperator(input, operator, output);
        guard.addStopAction(operator::stop);
        if (group.frames().isComplete()) {
            input.getScope().getOriginScope().addConsumer(group.guard().guardConsumer(group.node()));
            fragment.getStages()
                    .getStage(input.getStageIndex())
                    .addListener(group.guard().guardListener(group.node()));
            fragment.getStages().addFailureAction(group.frames()::abandonAddresses);
        }
        return new Member(group, operator, guard);
    }

    private Group createGroup(String groupId, Fragment fragment, NodeOutput input) {
        List<PhysicalNode> members = Objects.requireNonNull(membersByGroupId.get(groupId));
        List<PhysicalOperator.Over> plans = members.stream()
                .map(member -> (PhysicalOperator.Over) member.operator())
                .toList();
        OperatorGuard guard = fragment.createGuard(members.stream()
                .flatMap(member -> queries.listQueryIds(member).stream())
                .distinct()
                .toList());
        fragment.getTimer().assignCounter(guard.queryIds(), members.getFirst().id());
        var frames = new FrameGroup(plans, input.getScope().getOriginScope(), guard::guardConsumer);
        List<String> memberIds = members.stream().map(PhysicalNode::id).toList();
        return new Group(
                plans, frames, operators.addGroupNode(plans.getFirst(), memberIds, frames, fragment, input), guard);
    }
}
