package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.PositionSnapshot;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointStore;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.promise.StorageFaultFixture;
import io.bullpen.simulation.SimulatedLog;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageFaultTest extends StorageFaultFixture implements ClusterInternals {
    private static final int DATAFLOW_ID = 2;
    private static final String CHECKPOINT_TOPIC = Namespace.DEFAULT.getCheckpointTopic(DATAFLOW_ID);
    private static final LogPartition POSITIONS = Namespace.DEFAULT.getPositionPartition(DATAFLOW_ID);

    /** A record that this release must refuse. */
    enum Damage {
        CORRUPT(1, "is corrupt"),
        NEWER(0, "has format version 9");

        private final int checksumError;
        private final String expectedText;

        Damage(int checksumError, String expectedText) {
            this.checksumError = checksumError;
            this.expectedText = expectedText;
        }

        void appendRecord(SimulatedLog log, LogPartition partition, String key) {
            byte[] body = {9, 1, '{', '}'};
            CRC32C checksum = new CRC32C();
            checksum.update(body);
            ByteWriter value = new ByteWriter();
            value.writeInt((int) checksum.getValue() + checksumError);
            value.writeBytes(body, 0, body.length);
            log.appendRecord(partition, ByteSlice.ofUtf8(key), value.toSlice(), Map.of());
        }
    }

    @Test
    void failsWhenRetentionHasRemovedANeededOffset() {
        killWorkers();
        runFeed(1000);
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 1), 55));

        assertRecoveryFails("source records are no longer available", new LogPartition("events", 1).toString());
    }

    @Test
    void failsWhenTheSourceTopicIsRecreated() {
        killWorkers();
        log.deleteTopic("events");
        log.ensureTopic("events", 2);
        runFeed(10_000);

        assertRecoveryFails("source records are no longer available", "events");
    }

    /** Offset 10 is below the checkpoint and offset 49 above it. Task N reads partition N. */
    @ParameterizedTest
    @CsvSource({"false, 10", "true, 10", "true, 49"})
    void failsWhenTheSourceIsTruncatedAndGrowsAgain(boolean readByWriter, long offset) {
        int writerTask = findWriterTask();
        LogPartition partition = new LogPartition("events", readByWriter ? writerTask : 1 - writerTask);
        // Offset 49 makes the 47th row of each partition final, so its commit stores the writer's read position 50.
        assertThat(simulator.runUntil(() -> countRecords("bullpen.results.totals") == 2 * 47, 1000))
                .isTrue();
        killWorkers();
        log.truncateRecords(partition, offset);
        runFeed(10_000);
        assertRecoveryFails("source records are no longer available", partition.toString());
    }

    /** The task without output stores its read position only with a checkpoint, which is at offset 50 at most. */
    @Test
    void failsWhenOnlyRecordsBeyondTheStoredReadPositionAreTruncated() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(3000);
        LogPartition partition = new LogPartition("events", 1 - findWriterTask());
        killWorkers();
        log.truncateRecords(partition, 65);
        appendEvent(partition.index(), 1500);
        runFeed(1000);

        assertRecoveryFails("source records are no longer available", partition + " was truncated at offset 65");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsWhenTheWatermarkOfATruncatedPartitionIsAdvanced(boolean workerRuns) {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(3000);
        LogPartition partition = new LogPartition("events", 1 - findWriterTask());
        killWorkers();
        log.truncateRecords(partition, 65);
        if (workerRuns) {
            WORKERS.forEach(cluster::restartNode);
        }
        simulator.runFor(10_000);
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:15'");

        assertRecoveryFails("source records are no longer available", partition + " was truncated at offset 65");
    }

    /** The new leader must neither create the topic again, nor hide the loss by its copies. */
    @ParameterizedTest
    @CsvSource({"deleted, has been deleted", "recreated, has been deleted", "emptied, has lost its records"})
    void failsWhenThePositionsAreLost(String loss, String expectedText) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(20_000);
        switch (loss) {
            case "emptied" -> log.expireRecords(POSITIONS.topic());
            default -> log.deleteTopic(POSITIONS.topic());
        }
        if (loss.equals("recreated")) {
            log.ensureTopic(POSITIONS.topic(), 1);
        }
        cluster.restartNode("coordinator");
        simulator.runFor(30_000);

        assertThat(log.listOffsets(POSITIONS.topic()).isEmpty()).isEqualTo(loss.equals("deleted"));
        assertRecoveryFails(POSITIONS.topic(), expectedText);
    }

    @Test
    void failsAtTheNextRecoveryWhenPositionsAreLostWhileItRuns() {
        log.expireRecords(POSITIONS.topic());
        runFeed(80_000);
        killWorkers();

        assertRecoveryFails(POSITIONS.topic(), "has lost its records");
    }

    @Test
    void deletesThePositionTopicThatAnEarlierLeaderHasLeft() {
        execute("DROP QUERY totals");
        cluster.getProcess("coordinator").kill();
        assertThat(log.listOffsets(POSITIONS.topic())).isNotEmpty();

        cluster.restartNode("coordinator");
        simulator.runFor(30_000);

        assertThat(log.listOffsets(POSITIONS.topic())).isEmpty();
    }

    @Test
    void failsWhenTheCheckpointTopicIsDeleted() {
        killWorkers();
        log.deleteTopic(CHECKPOINT_TOPIC);

        assertRecoveryFails("state file", CHECKPOINT_TOPIC);
    }

    @ParameterizedTest
    @EnumSource
    void refusesAnUnreadablePosition(Damage damage) {
        killWorkers();
        damage.appendRecord(log, POSITIONS, DATAFLOW_ID + "/0");

        assertRecoveryFails("position record", damage.expectedText);
    }

    @ParameterizedTest
    @EnumSource
    void refusesAnUnreadableCheckpoint(Damage damage) {
        killWorkers();
        simulator.runFor(500);
        int unusedPartition = CheckpointStore.PARTITION_COUNT - 1;
        damage.appendRecord(log, new LogPartition(CHECKPOINT_TOPIC, unusedPartition), "file");
        Checkpoint.StateFile file = new Checkpoint.StateFile("file", unusedPartition, new OffsetRange(0, 1), 2);
        var progress = new PositionLog.CheckpointProgress(
                1, new Checkpoint(Position.BEGINNING, List.of(), List.of(List.of(file)), List.of()));
        simulator.awaitResult(client.openWriter("test")
                .thenCompose(writer ->
                        writer.commit(List.of(PositionLog.encodeProgress(Namespace.DEFAULT, DATAFLOW_ID, progress)))));

        assertRecoveryFails("checkpoint record", damage.expectedText);
    }

    @ParameterizedTest
    @EnumSource
    void stopsANodeAtAnUnreadableCatalog(Damage damage) {
        damage.appendRecord(log, Namespace.DEFAULT.getCatalogPartition(), "0");

        assertThatThrownBy(() -> simulator.runFor(2000))
                .rootCause()
                .hasMessageContainingAll("catalog record", damage.expectedText);
    }

    @Test
    void boundsCheckpointAndPositionStorage() {
        IntSummaryStatistics earlyCounts = sampleCheckpointRecords(20_000);
        IntSummaryStatistics lateCounts = sampleCheckpointRecords(60_000);

        assertThat(lateCounts.getMin()).isBetween(2, earlyCounts.getMin() + 2);
        assertThat(lateCounts.getMax()).isLessThanOrEqualTo(2 * earlyCounts.getMin() + 2);
        assertThat(simulator
                        .awaitResult(PositionSnapshot.readSnapshot(client, POSITIONS))
                        .listKeys())
                .isEqualTo(Map.of(DATAFLOW_ID, List.of("2/0", "2/1", "2/checkpoint")));
        OffsetRange positions =
                simulator.awaitResult(client.listOffsets(POSITIONS.topic())).getFirst();
        assertThat(positions.start()).isGreaterThan(500);
        assertThat(positions.end() - positions.start()).isLessThan(700);
    }

    @Test
    void prefersAPositionToALaterCopyOfAnOlderOne() {
        PositionSnapshot outdated = simulator.awaitResult(PositionSnapshot.readSnapshot(client, POSITIONS));
        runFeed(2000);
        killWorkers();
        simulator.awaitResult(client.openWriter("test")
                .thenCompose(writer -> writer.commit(List.of(outdated.encodeCopies(Set.of())))));
        WORKERS.forEach(cluster::restartNode);
        runFeed(10_000);

        assertOutputEqualsReference();
    }

    @Test
    void recoversFromCopiedPositions() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        PositionSnapshot snapshot = simulator.awaitResult(PositionSnapshot.readSnapshot(client, POSITIONS));
        simulator.awaitResult(client.openWriter("test")
                .thenCompose(writer -> writer.commit(List.of(snapshot.encodeCopies(Set.of())))));
        simulator.awaitResult(client.deleteRecords(POSITIONS, snapshot.getEndOffset()));
        cluster.listNodes().forEach(cluster::restartNode);
        runFeed(10_000);

        assertOutputEqualsReference();
    }

    /** Runs the feed, and counts the records throughout its last 3 s. The previous checkpoint exists until the next sweep. */
    private IntSummaryStatistics sampleCheckpointRecords(int durationMillis) {
        runFeed(durationMillis - 3000);
        IntSummaryStatistics counts = new IntSummaryStatistics();
        for (int sample = 0; sample < 30; sample++) {
            runFeed(100);
            counts.accept(countRecords(CHECKPOINT_TOPIC));
        }
        return counts;
    }

    private int findWriterTask() {
        List<OffsetRange> outputs = log.listOffsets("bullpen.results.totals");
        int usedOutput = outputs.indexOf(Collections.max(outputs, Comparator.comparingLong(OffsetRange::end)));
        return getProgress("totals").entry().query().getWriterShard(usedOutput, 2);
    }

    /** Expects that the query commits nothing more, reports the cause, and can be dropped. */
    private void assertRecoveryFails(String... expectedTexts) {
        simulator.runFor(500);
        int rowCount = countRecords("bullpen.results.totals");
        WORKERS.forEach(cluster::restartNode);
        runFeed(10_000);

        assertThat(getState("totals")).isEqualTo("failed");
        assertThat(explainState("totals")).contains(expectedTexts);
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(rowCount);
        execute("DROP QUERY totals");
        assertThat(getCatalog().dataflows()).isEmpty();
    }
}
