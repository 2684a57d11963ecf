package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Planner;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import io.bullpen.state.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateFilesTest {
    private TaskGraph graph;

    @BeforeEach
    void createGraph() throws IOException {
        GraphWorkload workload =
                new TradeWorkloads(new Random(1)).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), 0);
        List<StandingQuery> queries = new ArrayList<>();
        for (int seconds = 1; seconds <= 6; seconds++) {
            String sql =
                    "SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 5 PRECEDING) AS mean FROM trades WHERE quantity > "
                            + seconds;
            LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of(sql), List.of(workload.stream()));
            queries.add(new StandingQuery(seconds, "bars", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.JSON, 1));
        }
        graph = OperatorGraph.create(Planner.buildPlan(workload.stream(), queries), Map.of(), 0, 1);
    }

    @Test
    void rejectsAnUnknownVersion() {
        ByteSlice file = graph.writeState(1).readBytes(0, Integer.MAX_VALUE);
        ByteWriter.putVarint(file.array(), file.offset(), 9);
        assertThatThrownBy(() -> graph.restoreState(
                        new StoredState(StateStore.createUnlimited(), 0, 1).addFile(PageList.of(file))))
                .hasMessageContaining("version 9");
    }
}
