package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.Position;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JoinLimitTest {
    @Test
    void failsTheQueriesOfAJoinWhoseStepWouldNotEnd() throws IOException {
        Random random = new Random(1);
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), 20_000);
        LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of("""
                SELECT 1 FROM trades l JOIN trades r
                ON r.trade_time BETWEEN l.trade_time - INTERVAL '1' HOUR AND l.trade_time + INTERVAL '1' HOUR WHERE FALSE
                """), workload.listTables());
        var query = new StandingQuery(7, "pairs", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.AVRO, 1);
        TaskGraph graph = OperatorGraph.create(Planner.buildPlan(workload.stream(), List.of(query)), Map.of(), 0, 1);
        BoxedSource source = BoxedSource.createWithRows(workload, random);
        Step step = new Step(Position.BEGINNING, Position.atTime(Long.MAX_VALUE), false);

        assertThatThrownBy(() -> graph.runStage(
                        1, step, graph.runSourceStage(step, source).messages()))
                .hasMessageContaining("equate more columns")
                .isInstanceOfSatisfying(
                        OperatorException.class,
                        failure -> assertThat(failure.getQueryIds()).containsExactly(7));
    }
}
