package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.Planner;
import io.bullpen.reference.execution.EventRow;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyCacheTest {
    private static final int KEY_COUNT = 50_000;
    private static final int STEP_ROWS = 500;

    @TempDir
    Path spillDirectory;

    @Test
    void reservesTheKeysThatASorterCaches() throws IOException {
        assertThat(measureReservedBufferBytes(1L << 30)).isGreaterThan(2L * KEY_COUNT * Long.BYTES);
    }

    @Test
    void clearsACacheThatExceedsItsShareOfTheAccount() throws IOException {
        assertThat(measureReservedBufferBytes(1 << 20)).isLessThan(1 << 19);
    }

    /** Returns what the graph reserves beyond its state, after steps in which each row has a new key. */
    private long measureReservedBufferBytes(long accountBytes) throws IOException {
        Random random = new Random(1);
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), KEY_COUNT);
        LogicalPlan plan = QueryTranslator.translateQuery(
                SqlText.of(
                        "SELECT COUNT(*) OVER (PARTITION BY trade_id ORDER BY trade_time RANGE INTERVAL '1' SECOND PRECEDING) AS total FROM trades"),
                workload.listTables());
        var query = new StandingQuery(7, "totals", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.AVRO, 1);
        BoxedSource source = new BoxedSource(workload.stream(), random);

        try (PageStore pages = new PageStore(new MemoryAccount(accountBytes, 1), new DiskAccount(spillDirectory, 1))) {
            TaskGraph graph =
                    OperatorGraph.create(Planner.buildPlan(workload.stream(), List.of(query)), Map.of(), 0, 1, pages);
            for (int firstRow = 0; firstRow < KEY_COUNT; firstRow += STEP_ROWS) {
                long startNanos = firstRow * 1_000_000_000L;
                for (int row = firstRow; row < firstRow + STEP_ROWS; row++) {
                    Object[] values = workload.rows().getFirst().toArray();
                    values[0] = (long) row;
                    values[values.length - 1] = startNanos;
                    source.addRow(EventRow.ofSource(startNanos, 0, row, values));
                }
                Step step = new Step(
                        Position.atTime(startNanos), Position.atTime(startNanos + STEP_ROWS * 1_000_000_000L), false);
                assertThat(graph.runStage(
                                        1,
                                        step,
                                        graph.runSourceStage(step, source).messages())
                                .takeChunks())
                        .isNotEmpty();
                graph.reconcileMemory();
            }
            return pages.getReservation().getReservedBytes() - graph.getRetainedBytes();
        }
    }
}
