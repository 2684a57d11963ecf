package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.promise.ExpiredStartFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic has one row per partition and second from two hours ago, so a whole window of ten minutes has 1,200 rows. */
class ExpiredStartTest extends ExpiredStartFixture implements ClusterInternals {
    @Test
    void acceptsTheTimeOfACheckpointAfterLaterCheckpoints() {
        startTable(true);
        execute("CREATE QUERY totals AS " + TOTALS);
        appendAndExpireRows();
        appendRows(EXPIRED_SECONDS, 590);
        simulator.runFor(3000);
        String accepted = parseAcceptedStart(catchThrowable(() -> createCounts(formatSecond(0))));
        appendRows(590, 1202);
        simulator.runFor(10_000);

        createCounts(accepted);
        simulator.runFor(5000);

        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW);
        assertOutputEqualsReference(new SimulatedStore(log, /* includesExpired= */ true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsThePartialWindowsOfAnEarliestQuery(boolean joinsDataflow) {
        startTable(true);
        appendRows(0, 1802);
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), EXPIRED_SECONDS));
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 1), 700));
        if (joinsDataflow) {
            execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        }

        createCounts("earliest");
        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        simulator.runFor(10_000);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertThat(readResults("counts")).containsExactly(WHOLE_WINDOW);
        if (joinsDataflow) {
            assertThat(readResults("totals")).hasSize(2 * 1801 - EXPIRED_SECONDS - 700);
        }
        assertOutputEqualsReference();
    }
}
