package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.WorkQueue;
import io.bullpen.exchange.ExchangeResources;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedWindowTest {
    @Test
    void yieldsTheThreadDuringAWindowEndOverEvictedKeys(@TempDir Path spillDirectory) throws IOException {
        Random random = new Random(1);
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), 50_000);
        LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of("""
                SELECT SUM(quantity) AS total FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' DAY))
                GROUP BY trade_id, window_start, window_end
                """), workload.listTables());
        var query = new StandingQuery(7, "totals", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.AVRO, 1);
        BoxedSource source = BoxedSource.createWithRows(workload, random);
        Step step = new Step(Position.BEGINNING, Position.atTime(Long.MAX_VALUE / 2), false);

        try (PageStore pages = new PageStore(new MemoryAccount(1 << 16, 1), new DiskAccount(spillDirectory, 1))) {
            AtomicInteger itemCount = new AtomicInteger();
            WorkQueue queue = WorkQueue.ofExecutor(item -> {
                itemCount.incrementAndGet();
                item.run();
            });
            var context = new GraphContext(
                    TaskLocation.ofSeparateProcess(0, 1), pages, new ExchangeResources(), queue, queue, () -> 0);
            TaskGraph graph =
                    OperatorGraph.create(Planner.buildPlan(workload.stream(), List.of(query)), Map.of(), context);
            List<StageMessage> messages = graph.runSourceStage(step, source).messages();
            itemCount.set(0);
            graph.runStage(1, step, messages);

            assertThat(itemCount.get() - 1).isGreaterThan(5);
        }
    }
}
