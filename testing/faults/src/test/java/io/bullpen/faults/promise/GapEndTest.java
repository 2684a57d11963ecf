package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the results after a gap with every record that was appended, including the lost ones. */
class GapEndTest extends GapEndFixture {
    private static final LogPartition DAMAGED_PARTITION = new LogPartition("events", 1);

    @Test
    void resumesAboveTheLastCompactedRecord() {
        runAndStopNodes();
        runFeed(150_000);
        log.compactRecord(DAMAGED_PARTITION, 60);
        log.compactRecord(DAMAGED_PARTITION, 400);
        log.compactRecord(new LogPartition("events", 0), 1400);

        assertResultsAreCompleteAfterGap();
    }

    @Test
    void resumesAboveAPartitionWithoutRemainingRecords() {
        runAndStopNodes();
        runFeed(100_000);
        expireEvents(70);
        simulator.awaitResult(client.deleteRecords(DAMAGED_PARTITION, Long.MAX_VALUE));

        assertResultsAreCompleteAfterGap();
    }

    @Test
    void resumesAboveALostRecordThatWasAheadOfItsTimestamp() {
        runAndStopNodes();
        appendEvent(1, -50_000);
        runFeed(5000);
        expireEvents(70);

        assertResultsAreCompleteAfterGap();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAboveLostRecordsThatPrecedeALateBurst(boolean usesCreateTime) {
        if (usesCreateTime) {
            log.useCreateTime("events");
        }
        runAndStopNodes();
        long lateMillis = simulator.getEpochMillis();
        runFeed(100_000);
        long lostEndOffset = log.listOffsets("events").get(1).end();
        ByteSlice row = ByteSlice.ofUtf8("{\"event_time\":%d}".formatted(lateMillis));
        IntStream.range(0, 200).forEach(_ -> log.appendRecord(DAMAGED_PARTITION, lateMillis, null, row, Map.of()));
        simulator.awaitResult(client.deleteRecords(DAMAGED_PARTITION, lostEndOffset));

        assertResultsAreCompleteAfterGap();
    }

    @Test
    void resumesWithinTheBacklogOfACreateTimeTopicAfterExpiry() {
        log.useCreateTime("events");
        runAndStopNodes();
        runFeed(300_000);
        log.declareRetention("events", 240_000);
        expireEvents(500);
        long backlogMillis = eventTimesMillis.getLast() - 120_000;

        assertResultsAreCompleteAfterGap();
        assertThat(readResults("names"))
                .as("results of the retained backlog")
                .contains("{\"name\":\"%d\"}".formatted(backlogMillis));
    }

    @Test
    void resumesAboveDeletedRecordsThatPrecedeABackfillAcrossTheRetention() {
        log.useCreateTime("events");
        runAndStopNodes();
        runFeed(200_000);
        long lostEndOffset = log.listOffsets("events").get(1).end();
        for (int second = 0; second < 600; second++) {
            long lateMillis = simulator.getEpochMillis() - 3_900_000 + 1000L * second;
            ByteSlice row = ByteSlice.ofUtf8("{\"event_time\":%d}".formatted(lateMillis));
            log.appendRecord(DAMAGED_PARTITION, lateMillis, null, row, Map.of());
        }
        runFeed(100_000);
        log.declareRetention("events", 3_600_000);
        simulator.awaitResult(client.deleteRecords(DAMAGED_PARTITION, lostEndOffset));

        assertResultsAreCompleteAfterGap();
    }

    @Test
    void resumesAboveDeletedRecordsThatPrecedeABurstBeyondTheRetention() {
        log.useCreateTime("events");
        runAndStopNodes();
        runFeed(200_000);
        long lostEndOffset = log.listOffsets("events").get(1).end();
        long lateMillis = simulator.getEpochMillis() - 7_200_000;
        ByteSlice row = ByteSlice.ofUtf8("{\"event_time\":%d}".formatted(lateMillis));
        IntStream.range(0, 200).forEach(_ -> log.appendRecord(DAMAGED_PARTITION, lateMillis, null, row, Map.of()));
        runFeed(100_000);
        log.declareRetention("events", 3_600_000);
        simulator.awaitResult(client.deleteRecords(DAMAGED_PARTITION, lostEndOffset));

        assertResultsAreCompleteAfterGap();
    }

    @Test
    void endsTheGapBeforeTheStartThatAnotherDataflowAwaits() {
        startClusterWithoutQuery("off");
        runFeed(1000);
        // A start that is not in the coordinator's future becomes that of the dataflow.
        cluster.getProcess("coordinator").setClockErrorMillis(7_200_000);
        execute("CREATE QUERY scheduled WITH ('start' = '2027-01-08 01:00:00') AS " + TOTALS);
        cluster.getProcess("coordinator").setClockErrorMillis(0);
        execute("CREATE QUERY names AS SELECT name FROM events");
        runFeed(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        runFeed(10_000);
        expireEvents(100);

        assertResultsAreCompleteAfterGap();
        assertThat(readResults("scheduled")).isEmpty();
    }

    private void runAndStopNodes() {
        startClusterWithoutQuery("off");
        execute("CREATE QUERY names AS SELECT name FROM events");
        runFeed(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
    }

    private void assertResultsAreCompleteAfterGap() {
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(20_000);
        assertThat(getState("names")).isEqualTo("failed");
        execute("ALTER TABLE events RESUME AFTER GAP");
        long gapEndMillis = TimeUnit.NANOSECONDS.toMillis(getFirstGapEndNanos());
        runFeed(65_000);
        List<String> expected = eventTimesMillis.stream()
                .filter(timeMillis -> timeMillis >= gapEndMillis)
                .map("{\"name\":\"%d\"}"::formatted)
                .sorted()
                .toList();
        runFeed(3000);

        assertThat(getState("names")).isEqualTo("running");
        assertThat(expected).isNotEmpty();
        assertThat(readResults("names")).containsSequence(expected);
        assertOutputEqualsReference();
    }
}
