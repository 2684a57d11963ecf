package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLifecycleTest extends ClusterFixture {
    /** A RANGE frame needs steps of whole timestamps, but the earlier generation has committed a part of one. */
    @Test
    void repeatsNoRowWhenARangeFrameIsAddedDuringAReplay() {
        int rowCount = 100_000;
        startCluster("off");
        for (int index = 0; index < rowCount; index++) {
            appendEvent(0, 1000);
        }
        appendEvent(0, 0);
        appendEvent(1, 0);
        simulator.runUntil(() -> countRecords("bullpen.results.totals") > 10_000, 20_000);
        cluster.getProcess("worker").kill();
        simulator.runFor(100);
        assertThat(countRecords("bullpen.results.totals")).isBetween(10_000, rowCount - 1);

        cluster.startWorker("worker", 2);
        cluster.getProcess("worker").delayRequests("events", 5000);
        execute("CREATE QUERY ranged AS " + TOTALS.replace("ROWS UNBOUNDED", "RANGE INTERVAL '1' SECOND"));
        simulator.runFor(8000);

        assertThat(countRecords("bullpen.results.totals")).isEqualTo(rowCount);
    }

    @Test
    void reusesTheNameOfAQueryThatWasDroppedAtAStalledWatermark() {
        startCluster("off");
        execute("CREATE QUERY other AS " + TOTALS);
        runFeed(3000);
        simulator.runFor(3000);

        execute("DROP QUERY other");
        simulator.runFor(1000);
        execute("DROP QUERY other PURGE");
        execute("CREATE QUERY other AS SELECT name FROM events");
        runFeed(3000);

        assertThat(countRecords("bullpen.results.other")).isPositive();
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-COUNT(*)", "COUNT(DISTINCT event_time)"})
    void replacesOverlappingWindowsWithoutAGapOrADuplicate(String total) {
        String select =
                " AS SELECT name, window_end, COUNT(*) AS total FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time),"
                        + " INTERVAL '1' SECOND, INTERVAL '3' SECOND)) GROUP BY name, window_start, window_end";
        startCluster("off");
        execute("CREATE QUERY unchanged" + select);
        execute("CREATE QUERY replaced" + select);
        runFeed(5000);

        execute("CREATE OR REPLACE QUERY replaced" + select.replace("COUNT(*)", total));
        runFeed(8000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.replaced"))
                .isPositive()
                .isEqualTo(countRecords("bullpen.results.unchanged"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'max-state' = '1 B'", "'max-output-rate' = '2'"})
    void resumesASuspendedQueryWithoutAGap(String limit) {
        String option = limit.substring(0, limit.indexOf(' '));
        startCluster("off");
        execute("CREATE QUERY limited WITH (" + limit + ") AS " + TOTALS);
        runFeed(10_000);

        assertThat(getState("limited")).isEqualTo("suspended");
        assertThat(explainState("limited")).contains(option);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.limited")).isLessThan(countRecords("bullpen.results.totals"));

        execute("ALTER QUERY limited RESUME WITH (" + option + " = 'unlimited')");
        runFeed(8000);

        assertThat(getState("limited")).isEqualTo("running");
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.limited")).isEqualTo(countRecords("bullpen.results.totals"));
    }
}
