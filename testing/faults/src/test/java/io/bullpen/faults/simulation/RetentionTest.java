package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionFetch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest extends ClusterFixture {
    private static final String ARCHIVE_TOPIC = "bullpen.archive.2";
    private static final String RESULT_TOPIC = "bullpen.results.totals";

    /** A reader of this heap stops fetching a partition at about 8,000 waiting rows. */
    RetentionTest() {
        super(1 << 24);
    }

    @BeforeEach
    void runUntilCheckpointed() {
        startCluster("off");
        runFeed(5000);
    }

    @Test
    void confirmsOnlyTheReadPositionsThatRetentionHasKept() {
        expireEvents(10);
        var reader = new FallbackReader(client, new ArchiveTopic(ARCHIVE_TOPIC), new DataflowInput(0, "events"));
        PartitionFetch expired = new PartitionFetch(new LogPartition("events", 0), null, 5, 1);
        PartitionFetch truncated = new PartitionFetch(new LogPartition("events", 1), null, 1000, 1);

        assertThatNoException().isThrownBy(() -> simulator.awaitResult(reader.confirmPositions(List.of(expired))));
        assertThatThrownBy(() -> simulator.awaitResult(reader.confirmPositions(List.of(expired, truncated))))
                .hasMessageContaining("events-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 s", "1 h"})
    void keepsRowsAboveTheWatermarkOfAQuietFeed(String checkpointInterval) {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '%s')".formatted(checkpointInterval));
        runFeed(2000);
        appendEvent(0, 5000);
        expireSourceAfter(10_000);
        restartNodes();
        runFeed(10_000);

        assertNothingIsLost();
        assertThat(countRecords("bullpen.late.events")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheUnreadBacklogBehindASilentPartition(boolean restart) {
        for (int round = 0; round < 40; round++) {
            IntStream.range(0, 500).forEach(_ -> appendEvent(0, 0));
            simulator.runFor(250);
        }
        expireSourceAfter(5000);
        assertThat(getProgress("totals").progress().listPartitions().getFirst().nextOffset())
                .isLessThan(15_000);
        if (restart) {
            restartNodes();
        }
        runFeed(15_000);

        assertNothingIsLost();
        assertThat(countRecords(RESULT_TOPIC)).isGreaterThan(20_000);
    }

    @Test
    void keepsTheRecordsThatArriveWhileNoWorkerRuns() {
        cluster.getProcess("worker").kill();
        runFeed(10_000);
        expireSourceAfter(5000);
        cluster.restartNode("worker");
        runFeed(10_000);

        assertNothingIsLost();
    }

    @Test
    void keepsTheRecordsOfACheckpointIntervalAboveTheRetention() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        log.setRetention("events", 30_000);
        runFeed(60_000);
        restartNodes();
        runFeed(15_000);

        assertNothingIsLost();
    }

    @Test
    void continuesTheArchiveOfAnEarlierLeader() {
        expireSourceAfter(10_000);
        restartNodes();
        appendEvent(0, 0);
        expireSourceAfter(15_000);
        restartNodes();
        runFeed(10_000);

        assertNothingIsLost();
    }

    @Test
    void copiesNothingWhileTheFeedRuns() {
        log.setRetention("events", 30_000);
        runFeed(60_000);

        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
    }

    @Test
    void deletesCopiesThatNoReplayNeeds() {
        simulator.runFor(10_000);
        assertThat(countRecords(ARCHIVE_TOPIC)).as("two blocks and the summary").isEqualTo(3);

        restartNodes();
        runFeed(15_000);
        assertThat(countRecords(ARCHIVE_TOPIC)).isOne();

        execute("DROP QUERY totals");
        simulator.runFor(5000);
        assertThat(log.listOffsets(ARCHIVE_TOPIC)).isEmpty();
    }

    private void expireSourceAfter(int durationMillis) {
        simulator.runFor(durationMillis);
        log.expireRecords("events");
    }

    private void restartNodes() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.listNodes().forEach(cluster::restartNode);
    }

    private void assertNothingIsLost() {
        assertThat(getProgress("totals").formatState()).isEqualTo("running");
        assertOutputEqualsReference(new SimulatedStore(log, /* includesExpired= */ true));
    }
}
