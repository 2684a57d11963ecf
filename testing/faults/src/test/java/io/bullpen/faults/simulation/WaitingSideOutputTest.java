package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.promise.WaitingSideOutputFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 1 is silent, and partition 0 has more rows than its reader buffers. */
class WaitingSideOutputTest extends WaitingSideOutputFixture implements ClusterInternals {
    private static final int MAX_DELAY_MILLIS = 10_000;

    @ParameterizedTest
    @ValueSource(strings = {"none", "worker", "coordinator", "standby"})
    void commitsEachRecordOnceWithoutTheWatermark(String fault) {
        if (fault.equals("standby")) {
            cluster.startWorker("spare", 2);
            runFeed(5000);
        }
        appendBacklog();
        appendExcludedRecords();
        simulator.runFor(MAX_DELAY_MILLIS);
        assertSideOutputCounts(1);

        switch (fault) {
            case "worker", "coordinator" -> {
                cluster.getProcess(fault).kill();
                cluster.restartNode(fault);
            }
            case "standby" -> cluster.getProcess("worker").kill();
            default -> {}
        }
        appendBacklog();
        appendExcludedRecords();
        simulator.runFor(2 * MAX_DELAY_MILLIS);
        assertSideOutputCounts(2);
        assertThat(getProgress("totals").progress().listPartitions()).allMatch(reader -> reader.nextOffset() < 30_000);

        runFeed(5000);
        appendExcludedRecords();
        runFeed(5000);
        assertSideOutputCounts(3);
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
    }

    @Test
    void keepsOnePassDuringTheWholeStall() {
        appendBacklog();
        simulator.runFor(MAX_DELAY_MILLIS);
        long version = getCatalog().version();

        simulator.runFor(60_000);
        appendEvent(0, 0);
        appendExcludedRecords();
        simulator.runFor(2000);

        assertSideOutputCounts(1);
        assertThat(getCatalog().version()).isLessThanOrEqualTo(version + 1);
    }

    @Test
    void endsThePassWithTheLastQuery() {
        appendBacklog();
        appendExcludedRecords();
        simulator.runFor(MAX_DELAY_MILLIS);
        long lateOffset = log.listOffsets("events").getFirst().end() - 2;

        execute("DROP QUERY totals");
        simulator.runFor(MAX_DELAY_MILLIS);
        assertThat(getCatalog().dataflows()).isEmpty();
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), lateOffset));
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertSideOutputCounts(1);
        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
    }
}
