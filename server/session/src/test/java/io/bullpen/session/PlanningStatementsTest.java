package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanningStatementsTest extends SessionFixture {
    @Test
    void analyzesTopicWithoutDataflow() throws Exception {
        appendTradesByPartition();
        execute(CREATE_TRADES);

        assertThat(queryRows("ANALYZE trades").getFirst())
                .isEqualTo("trades|symbol|4000|1000|2|0|100|A (75.0%), B (25.0%)");
    }

    @Test
    void analyzesEmptyTopicAndSkipsReferenceTable() throws Exception {
        execute(CREATE_TRADES + ";" + CREATE_SYMBOLS);

        assertThat(queryRows("ANALYZE")).containsExactly("trades|symbol|0|0|NULL|0|0|", "trades|ts|0|0|NULL|0|0|");
        assertThat(queryRows("EXPLAIN SELECT symbol FROM trades")).anyMatch(line -> line.endsWith("(no statistics)"));
        assertFails("ANALYZE absent", SqlState.UNDEFINED_TABLE, "absent");
    }

    @Test
    void samplesTopicForFirstQuery() throws Exception {
        appendTradesByPartition();
        execute(
                CREATE_TRADES
                        + "; CREATE QUERY q AS SELECT LAG(ts) OVER (PARTITION BY symbol ORDER BY ts) AS v FROM trades WHERE symbol = 'A'");

        assertThat(getQuery("q").query().partitionCount()).isEqualTo(8);
        assertThat(queryRows("EXPLAIN QUERY q")).anyMatch(line -> line.contains("estimate: rows_per_event=0.750"));
    }

    @Test
    void combinesOperatorCountersOfTasks() throws Exception {
        execute(CREATE_TRADES + "; CREATE QUERY q AS SELECT symbol FROM trades");
        control.profiles =
                List.of(Map.of("scan", new OperatorProfile(30, 8)), Map.of("scan", new OperatorProfile(10, 16)));

        assertThat(queryRows("EXPLAIN ANALYZE QUERY q"))
                .anyMatch(line -> line.endsWith("actual: rows=40 skew=1.50 retained_bytes=24"));
    }

    private void appendTradesByPartition() {
        for (int millis = 0; millis < 4000; millis++) {
            int partition = millis % 4 / 3;
            appendValue(
                    "trades",
                    partition,
                    "{\"symbol\":\"%c\",\"ts\":%d}"
                            .formatted('A' + partition, Simulator.START_EPOCH_MILLIS - 4000 + millis));
        }
    }
}
