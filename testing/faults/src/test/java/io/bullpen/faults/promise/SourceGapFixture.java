package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link SourceGapTest}, and of the tests of its mechanisms. */
public abstract class SourceGapFixture extends ClusterFixture {
    protected static final String RESUME = "ALTER TABLE events RESUME AFTER GAP";
    protected static final String COUNTS_TOPIC = "bullpen.results.counts";
    protected static final LogPartition DAMAGED_PARTITION = new LogPartition("events", 1);
    protected static final int REFILL_COUNT = 1000;

    public enum Loss {
        RETENTION,
        ALL_RECORDS_EXPIRED,
        TRUNCATION,
        RECREATED_TOPIC,
        DELETED_CHECKPOINTS
    }

    @BeforeEach
    protected void runUntilCheckpointed() {
        startCluster("off");
        runFeed(1000);
        // The feed continues during the statement, so that every second has 20 records.
        CompletableFuture<?> creation = cluster.executeStatement("""
                CREATE QUERY counts WITH ('partitions' = '1') AS SELECT COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end""");
        runFeedWithLateRecord(5000);
        assertThat(creation).isCompleted();
    }

    /** Only the first new record has a {@code venue}. Then resumes the table, and creates the query {@code replay} of all records that the feed has not written. */
    protected void restoreAndRefill(long backupOffset) {
        runFeed(70_000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        simulator.runFor(1000);
        log.restoreBackup(DAMAGED_PARTITION, backupOffset);
        String row = "{\"name\":\"refill\",\"venue\":\"XNYS\",\"event_time\":%d}".formatted(simulator.getEpochMillis());
        log.appendRecord(DAMAGED_PARTITION, null, ByteSlice.ofUtf8(row), Map.of());
        IntStream.range(1, REFILL_COUNT).forEach(_ -> appendEvent(DAMAGED_PARTITION.index(), "refill", 0));
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(15_000);
        execute(RESUME);
        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name NOT LIKE 'k%'");
        runFeed(10_000);
    }

    protected void failQueries(Loss loss) {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        runFeedWithLateRecord(5000);
        switch (loss) {
            case RETENTION -> {
                var _ = client.deleteRecords(DAMAGED_PARTITION, 95);
            }
            case ALL_RECORDS_EXPIRED -> log.expireRecords("events");
            case TRUNCATION -> log.truncateRecords(DAMAGED_PARTITION, 10);
            case RECREATED_TOPIC -> {
                log.deleteTopic("events");
                log.ensureTopic("events", 2);
            }
            case DELETED_CHECKPOINTS -> log.deleteTopic("bullpen.checkpoints.2");
        }
        cluster.listNodes().forEach(cluster::restartNode);
        runFeed(10_000);
        assertThat(getState("totals")).isEqualTo("failed");
        assertThat(explainState("totals")).contains("RESUME AFTER GAP");
    }

    protected void runFeedWithLateRecord(int durationMillis) {
        runFeed(durationMillis - 1000);
        appendEvent(1, 60_000);
        runFeed(1000);
    }
}
