package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryFailureTest extends QueryFailureFixture {
    @Test
    void failsOnlyTheQueryWhoseSplitTransactionCannotBeRepaired() {
        log.markUnverified(TOPIC);
        cluster.getProcess("worker").kill();
        cluster.startWorker("spare", 2);
        runFeed(30_000);
        assertFailsAlone("sums", "can be missing or repeat");

        execute("ALTER QUERY sums RESUME");
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
    }

    /** The feed has 20 events per second, and {@code totals} has a row for each. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOtherQueriesCurrentWhenATopicRefusesWrites(boolean deleted) {
        if (deleted) {
            log.deleteTopic(TOPIC);
        } else {
            log.setWritable(TOPIC, false);
        }

        for (int round = 0; round < 40; round++) {
            runFeed(100);
            assertThat(countRecords("events") - countRecords("bullpen.results.totals"))
                    .isLessThan(2 * 20);
        }

        assertThat(getState("sums")).isEqualTo("failed");
    }

    @Test
    void verifiesTheErrorsOfAResumedQueryWithAChosenTopic() {
        execute("""
                CREATE QUERY ratios WITH ('topic' = 'chosen', 'partitions' = '4') AS
                SELECT name, 1 / MOD(COUNT(*) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING), 2) AS ratio
                FROM events""");
        runFeed(5500);
        log.setWritable("chosen", false);
        assertFailsAlone("ratios", "denies writes");

        log.setWritable("chosen", true);
        execute("ALTER QUERY ratios RESUME");
        runFeed(10_000);
        assertOutputEqualsReference();
        // The rows of each of the two keys alternate between a result and an error.
        int difference = countRecords("chosen") - countRecords("bullpen.errors");
        assertThat(difference).isBetween(0, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesEachRowOnceIfATopicIsCreatedAgainWhileNoWorkerRuns(boolean hasForeignRecord) {
        simulator.runFor(2000);
        cluster.getProcess("worker").kill();
        int deletedCount = countRecords(TOPIC);
        int partitionCount = log.listOffsets(TOPIC).size();
        log.deleteTopic(TOPIC);
        log.ensureTopic(TOPIC, partitionCount);
        if (hasForeignRecord) {
            log.appendRecord(new LogPartition(TOPIC, 0), null, null, Map.of());
        }

        cluster.restartNode("worker");
        runFeed(10_000);
        simulator.runFor(3000);

        assertThat(deletedCount).isPositive();
        assertThat(deletedCount + countRecords(TOPIC) - (hasForeignRecord ? 1 : 0))
                .isEqualTo(countRecords("bullpen.results.totals"));
    }
}
