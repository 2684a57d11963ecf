package io.bullpen.plan.physical;

import org.jspecify.annotations.Nullable;

/**
 * One operator of a {@link PhysicalPlan}. Every task runs every node.
 *
 * @param id for a stateful operator, the name of its state. It is derived from the meaning of the input rows and the
 *     keys, so it stays the same when other queries, or calls of this operator, come and go.
 * @param inputId null for the scan
 */
public record PhysicalNode(String id, @Nullable String inputId, PhysicalOperator operator) {}
