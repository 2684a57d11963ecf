package io.bullpen.dataflow.graph;

import io.bullpen.plan.physical.PhysicalOperator;
import java.util.Objects;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.Set;
import io.bullpen.runtime.expression.SignatureColumn;
import io.bullpen.runtime.Origin;
import java.util.HashSet;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;
import java.util.List;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Map;
import io.bullpen.plan.physical.PhysicalNode;
import java.util.function.BiFunction;
/**
 * Evaluates the filters and joins that follow an exchange in its sender. The exchange then carries one bit for each, in place
 * of the columns that only they read. The plan is unchanged, so this choice affects no node ID.
 */
final class SenderFilters {
/** With fewer columns, the signature costs as much as it can save. */
private static final int MIN_COLUMN_COUNT = Integer.getInteger("hoist", 4);

private final SignatureColumn signatures;
private final Set<String> nodeIds;
private final Map<String, NodeOutput> senderRowsByNodeId = new HashMap<>();
private final Map<String, Sender> sendersByNodeId = new HashMap<>();

private record Sender(FilterOperator operator, int bitIndex) {}

private SenderFilters(String exchangeId, NodeOutput input, Set<String> nodeIds) {
this.nodeIds = nodeIds;
signatures = new SignatureColumn("$filters" + exchangeId, input.getScope().getOriginScope());
senderRowsByNodeId.put(exchangeId, input);
}

/** Returns null unless the filters after {@code exchange} fit one word, and read enough columns to pay for it. */
static @Nullable SenderFilters tryCreate(PhysicalPlan plan, PhysicalNode exchange, NodeOutput input) {
Set<String> nodeIds = new HashSet<>();
Set<Expression> readColumns = new HashSet<>();
Set<String> joinedNames = new HashSet<>();
for (PhysicalNode node : plan.nodes()) {
if (node.operator() instanceof PhysicalOperator.RowWise filter && !(filter instanceof PhysicalOperator.RankFilter)
  && (node.getOnlyInputId().equals(exchange.id()) || nodeIds.contains(node.getOnlyInputId()))) {
nodeIds.add(node.id());
Expressions.collectColumns(listExpressions(filter)).stream().filter(column -> !joinedNames.contains(column.name())).forEach(readColumns::add);
if (filter instanceof PhysicalOperator.LookupJoin join) {
joinedNames.addAll(join.columnNames());
}
}
}
PhysicalOperator.MergeOrder order = ((PhysicalOperator.Exchange) exchange.operator()).order();
if (order != null) {
order.keys().forEach(readColumns::remove);
}
return nodeIds.size() <= Long.SIZE && readColumns.size() >= MIN_COLUMN_COUNT ? new SenderFilters(exchange.id(), input, nodeIds) : null;
}

Set<String> getNodeIds() {
return nodeIds;
}

/** Adds the sending half of {@code node}, which {@code factory} creates from its input and output. */
void addSender(PhysicalNode node, OperatorGuard guard, BiFunction<NodeOutput, ExpressionScope, FilterOperator> factory) {
NodeOutput input = Objects.requireNonNull(senderRowsByNodeId.get(node.getOnlyInputId()));
NodeOutput output = input.deriveOutput(node.operator());
FilterOperator operator = factory.apply(input, output.getScope());
Origin keptRows = output.getScope().getOrigin();
int bitIndex = signatures.addMask(() -> {
guard.runAction(keptRows::readRowCount);
return keptRows.readMask();
});
senderRowsByNodeId.put(node.id(), output);
sendersByNodeId.put(node.id(), new Sender(operator, bitIndex));
}

/** Returns a receiving half of the node {@code nodeId}. */
Operator createReceiver(String nodeId, NodeOutput input, ExpressionScope output) {
Sender sender = Objects.requireNonNull(sendersByNodeId.get(nodeId));
return sender.operator().createReceiver(signatures.bindMask(sender.bitIndex(), input.getScope().getOriginScope()), input.getScope(), output);
}

private static List<Expression> listExpressions(PhysicalOperator.RowWise operator) {
return switch (operator) {
case PhysicalOperator.Filter filter -> List.of(filter.predicate());
case PhysicalOperator.ErrorFilter filter -> filter.expressions();
case PhysicalOperator.RankFilter filter -> filter.keys();
case PhysicalOperator.LookupJoin join -> join.keys();
};
}
}
