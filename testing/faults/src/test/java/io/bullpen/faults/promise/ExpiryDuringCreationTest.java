package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

/** Retention removes every source record during a {@code CREATE QUERY} that is queued for 500 ms. */
class ExpiryDuringCreationTest extends ClusterFixture {
    /** The record that makes the other one late is above the last checkpoint. */
    @Test
    void excludesARecordThatWasLateBecauseOfOneThatWaitedAtTheDrop() {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(10_000);
        appendEvent(0, 0);
        long lateOffset = log.listOffsets("events").getFirst().end();
        appendEvent(0, "late", 3000);
        simulator.runFor(5000);
        execute("DROP QUERY totals");
        simulator.runFor(10_000);
        assertThat(countRecords("bullpen.late.events")).isOne();
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), lateOffset));

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertThat(readResults("history")).as("results of the new query").noneMatch(row -> row.contains("late"));
    }

    /** The final mark of the dropped query lies between the two marks of the running one. */
    @Test
    void excludesARecordThatWasLateForTheSuccessorOfADroppedQuery() {
        startCluster("off");
        runFeed(10_000);
        execute("DROP QUERY totals");
        runFeed(10_000);
        execute("CREATE QUERY live WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);
        long lateOffset = log.listOffsets("events").getFirst().end();
        appendEvent(0, "late", 3000);
        runFeed(5000);
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), lateOffset));

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
    }
}
