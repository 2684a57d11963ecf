/**
 * Estimates the CPU time that a physical plan takes on its busiest task. It costs the plans that the planner builds, so
 * it has no rules of its own about what queries share.
 *
 * <pre>
 * RowSample --> RowEstimator --a RowEstimate per node--> CostModel --> nanoseconds per event
 * </pre>
 */
package io.bullpen.planner.cost;
