package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Compares a query that is suspended and resumed with the query {@code expected}, which runs without a limit. */
class QuerySuspensionTest extends QuerySuspensionFixture {
    @Test
    void resumesAtAStalledWatermark() {
        execute("CREATE QUERY expected WITH ('partitioning' = 'single') AS " + TOTALS);
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(6000);
        simulator.runFor(2000);
        execute("CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 B') AS " + TOTALS);
        simulator.runFor(2000);
        assertThat(getState("actual")).isEqualTo("suspended");
        expireEvents(30);

        execute(RESUME);

        assertResultsAreComplete();
    }
}
