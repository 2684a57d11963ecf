/**
 * Derives one shared physical plan from the logical plans of all queries on the same streams.
 *
 * <pre>
 * LogicalPlan --QueryNormalizer--> Segments --PlanBuilder, WindowPlanner--> tree --DemandPushdown--> PhysicalPlan
 *               (one query)                    (all queries)
 * </pre>
 *
 * <p>Everything that names or places state is decided by the first step, which sees one query. The second step decides
 * only what has no state at a cut: exchanges, filters, joins and panes. So queries come and go without moving state.
 *
 * <p>A join of streams or a union is the first segment of its query, and holds the segments of its inputs as branches.
 */
package io.bullpen.planner;
