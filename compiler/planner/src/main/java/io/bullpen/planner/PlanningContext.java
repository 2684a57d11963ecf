package io.bullpen.planner;

import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.sharing.PlanBuilder;
import java.util.List;
import java.util.stream.Stream;

/**
 * Everything besides its own text that determines the cost of a query on {@code table}.
 *
 * @param running the queries with which it shares a plan
 */
public record PlanningContext(
        StreamTable table, List<StandingQuery> running, PlanChoices choices, StreamStatistics statistics) {

    public PlanningContext withChoices(PlanChoices newChoices) {
        return new PlanningContext(table, running, newChoices, statistics);
    }

    PlanningContext toPeakRate() {
        return new PlanningContext(table, running, choices, statistics.toPeakRate());
    }

    PlanningContext addQuery(StandingQuery query) {
        return addQueries(List.of(query));
    }

    public PlanningContext addQueries(List<StandingQuery> queries) {
        return withRunning(Stream.concat(running.stream(), queries.stream()).toList());
    }

    PlanningContext removeQuery(int queryId) {
        return withRunning(
                running.stream().filter(query -> query.id() != queryId).toList());
    }

    public PhysicalPlan buildPlan() {
        return PlanBuilder.buildPlan(List.of(table), running, choices);
    }

    double estimateNanosPerEvent() {
        return CostModel.estimateNanosPerEvent(buildPlan(), statistics);
    }

    PlanningContext withRunning(List<StandingQuery> queries) {
        return new PlanningContext(table, queries, choices, statistics);
    }
}
