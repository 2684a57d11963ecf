package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every stage ends with a round of messages that waits for the slowest task, so the count determines latency. */
class StageCountTest {
    private static final List<KeySplit> SPLITS =
            List.of(new KeySplit("symbol", List.of(new KeySplit.SplitKey("A", 0.5))));

    @ParameterizedTest
    @CsvSource({"SELECT, false, 3", "SELECT, true, 4", "TUMBLE, false, 3", "TUMBLE, true, 3"})
    void addsOneStageOnlyForSplitFrames(String queryKeyword, boolean split, int expectedCount) throws IOException {
        TaskGraph graph = OperatorGraph.create(buildPlan(queryKeyword, split), createReferenceRows(), 0, 4);

        assertThat(graph.getStageCount()).isEqualTo(expectedCount);
    }

    @Test
    void splitsKeysBeforeAPaneThatIsDerivedFromAFinerOne() throws IOException {
        GraphWorkload workload =
                new TradeWorkloads(new Random(0)).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), 1);
        List<StandingQuery> queries = new ArrayList<>();
        for (String clauses :
                List.of("WHERE quantity > 100 GROUP BY symbol", "GROUP BY symbol, quantity", "GROUP BY symbol")) {
            SqlText sql = SqlText.of("""
                    SELECT symbol, MAX(price) AS high
                    FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
                    %s, window_start, window_end""".formatted(clauses));
            LogicalPlan plan = QueryTranslator.translateQuery(sql, List.of(workload.stream()));
            Strategy strategy = queries.isEmpty() ? Strategy.KEY : Strategy.TWO_PHASE;
            queries.add(new StandingQuery(queries.size(), "q" + queries.size(), plan, 0, strategy, DataFormat.AVRO, 1));
        }
        PhysicalPlan plan = Planner.buildPlan(workload.stream(), queries, PlanChoices.NONE.withKeySplits(SPLITS));

        assertThat(OperatorGraph.create(plan, Map.of(), 0, 4).getStageCount()).isEqualTo(3);
    }

    @Test
    void releasesTheStagesOfEarlierPlans() throws IOException {
        PhysicalPlan plan = buildPlan("SELECT", true);
        TaskGraph graph = OperatorGraph.create(plan, createReferenceRows(), 0, 4);
        // Only the second graph has these rows, so they are reachable for as long as it is.
        ReferenceRows rows = createSymbols();
        WeakReference<ReferenceRows> weakRows = new WeakReference<>(rows);
        graph = graph.switchPlan(plan, Map.of("symbols", rows));

        rows = createSymbols();
        graph = graph.switchPlan(plan, Map.of("symbols", rows));
        System.gc();

        assertThat(weakRows.get()).isNull();
        assertThat(graph.getStageCount()).isEqualTo(4);
    }

    @Test
    void releasesAGraphThatHasRunAndWhoseOperatorsContinue() throws IOException {
        Random random = new Random(0);
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), 500);
        BoxedSource source = new BoxedSource(workload.stream(), random);
        GraphScenario scenario = new GraphScenario(workload, random);
        scenario.getRows().forEach(source::addRow);
        ReferenceRows rows = createSymbols();
        WeakReference<ReferenceRows> weakRows = new WeakReference<>(rows);
        TaskGraph graph = OperatorGraph.create(buildPlan("SELECT", false), Map.of("symbols", rows), 0, 1);
        Step step = new Step(Position.BEGINNING, Position.atTime(scenario.getEndNanos()), /* cut= */ true);
        List<StageMessage> messages = graph.runSourceStage(step, source).messages();
        for (int stage = 1; stage < graph.getStageCount(); stage++) {
            messages = graph.runStage(stage, step, messages).messages();
        }

        rows = createSymbols();
        graph = graph.switchPlan(buildPlan("TUMBLE", false), Map.of("symbols", rows));
        System.gc();

        assertThat(weakRows.get()).isNull();
        assertThat(graph.getStageCount()).isEqualTo(3);
    }

    private static Map<String, ReferenceRows> createReferenceRows() {
        return Map.of("symbols", createSymbols());
    }

    private static ReferenceRows createSymbols() {
        List<Column> columns = Stream.of("symbol", "sector", "industry")
                .map(name -> new Column(name, SqlType.VARCHAR, false))
                .toList();
        return ReferenceVersion.of(
                new ReferenceTable("symbols", columns, List.of(0)), List.of(List.of("A", "sector", "industry")));
    }

    private static PhysicalPlan buildPlan(String queryKeyword, boolean split) throws IOException {
        GraphWorkload workload =
                new TradeWorkloads(new Random(0)).createWorkload(TradeWorkloads.DIRECTORY.resolve("standard.sql"), 1);
        List<StandingQuery> queries = new ArrayList<>();
        workload.queriesByName().forEach((name, sql) -> {
            if (sql.text().contains(queryKeyword)) {
                LogicalPlan plan =
                        QueryTranslator.translateQuery(sql, List.of(workload.stream(), workload.reference()));
                // Two-phase windows reuse the panes by symbol, and add an exchange after them.
                Strategy strategy = sql.text().contains("JOIN") && sql.text().contains("GROUP BY")
                        ? Strategy.TWO_PHASE
                        : Strategy.KEY;
                queries.add(new StandingQuery(queries.size(), name, plan, 0, strategy, DataFormat.AVRO, 1));
            }
        });
        List<KeySplit> splits = split ? SPLITS : List.of();
        return Planner.buildPlan(workload.stream(), queries, PlanChoices.NONE.withKeySplits(splits));
    }
}
