package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinLimitTest {
    @Test
    void failsTheQueriesOfAJoinWhoseStepWouldNotEnd() {
        assertThatThrownBy(() -> runSelfJoin("FALSE"))
                .hasMessageContaining("equate more columns")
                .isInstanceOfSatisfying(
                        OperatorException.class,
                        failure -> assertThat(failure.getQueryIds()).containsExactly(7));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "l.quantity = 2",
                "r.quantity = 2 OR l.quantity = 3",
                "l.trade_id > r.trade_id + 19990",
                "ABS(l.trade_id * 1.0 - r.trade_id) >= 19990",
                "l.trade_id BETWEEN r.trade_id + 19990 AND r.trade_id + 19991 AND 1 / l.quantity > 0"
            })
    void staysBelowTheLimitIfTheConditionKeepsFewPairs(String condition) {
        assertThatNoException().isThrownBy(() -> runSelfJoin(condition));
    }

    /** The one key has several times the pairs after which the join yields, and no summary can exclude any. */
    @ParameterizedTest
    @ValueSource(strings = {"", "LEFT"})
    void continuesAKeyAfterYielding(String joinType) throws IOException {
        int rowCount = 2000;
        long expectedCount = LongStream.range(0, (long) rowCount * rowCount)
                .filter(pair -> (pair / rowCount + 3 * (pair % rowCount)) % 7 == 0)
                .count();

        assertThat(runSelfJoin(joinType, "AND MOD(l.trade_id + 3 * r.trade_id, 7) = 0", rowCount))
                .isEqualTo(expectedCount);
    }

    /** Runs one step in which 400 million pairs are within the interval. */
    private static void runSelfJoin(String condition) throws IOException {
        runSelfJoin("", "WHERE " + condition, 20_000);
    }

    /** Returns the number of results of one step in which all pairs are within the interval. */
    private static long runSelfJoin(String joinType, String suffix, int rowCount) throws IOException {
        Random random = new Random(1);
        GraphWorkload workload =
                new TradeWorkloads(random).createWorkload(TradeWorkloads.DIRECTORY.resolve("basic.sql"), rowCount);
        LogicalPlan plan =
                QueryTranslator.translateQuery(SqlText.of("""
                SELECT 1 FROM trades l %s JOIN trades r
                ON r.trade_time BETWEEN l.trade_time - INTERVAL '1' HOUR AND l.trade_time + INTERVAL '1' HOUR %s
                """.formatted(joinType, suffix)), workload.listTables());
        var query = new StandingQuery(7, "pairs", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.AVRO, 1);
        TaskGraph graph = OperatorGraph.create(Planner.buildPlan(workload.stream(), List.of(query)), Map.of(), 0, 1);
        BoxedSource source = BoxedSource.createWithRows(workload, random);
        Step step = new Step(Position.BEGINNING, Position.atTime(Long.MAX_VALUE), false);

        TaskGraph.StageOutput output = graph.runSourceStage(step, source);
        long resultCount = 0;
        for (int stage = 1; stage < graph.getStageCount(); stage++) {
            output = graph.runStage(stage, step, output.messages());
            resultCount += output.takeChunks().stream()
                    .mapToLong(chunk -> chunk.rowCount())
                    .sum();
        }
        return resultCount;
    }
}
