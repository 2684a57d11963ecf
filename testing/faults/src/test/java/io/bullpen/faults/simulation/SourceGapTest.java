package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourceGap;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SourceGapTest extends ClusterFixture {
    private static final String RESUME = "ALTER TABLE events RESUME AFTER GAP";
    private static final String COUNTS_TOPIC = "bullpen.results.counts";
    private static final LogPartition DAMAGED_PARTITION = new LogPartition("events", 1);

    enum Loss {
        RETENTION,
        ALL_RECORDS_EXPIRED,
        TRUNCATION,
        RECREATED_TOPIC,
        DELETED_CHECKPOINTS
    }

    @BeforeEach
    void runUntilCheckpointed() {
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

    @ParameterizedTest
    @EnumSource
    void keepsPublishedResultsAndContinuesWithCompleteWindows(Loss loss) {
        failQueries(loss);
        int publishedCount = countRecords(COUNTS_TOPIC);

        CompletableFuture<?> statement = cluster.executeStatement(RESUME);
        runFeedWithLateRecord(MAX_FUTURE_SKEW_MILLIS + 8000);

        assertThat(statement).isCompleted();
        assertThat(getProgress("totals").formatState()).isEqualTo("running");
        assertThat(readValues(new LogPartition(COUNTS_TOPIC, 0)))
                .hasSizeGreaterThan(publishedCount + 5)
                .containsOnly("{\"n\":20}");
        assertThat(getCatalog().gaps()).singleElement().matches(gap -> gap.startNanos() <= gap.endNanos());
        assertOutputEqualsReference();
        AuditSnapshot snapshot =
                simulator.awaitResult(AuditSnapshot.readSnapshot(client, Namespace.DEFAULT, getCatalog()));
        assertThat(new SimulatedStore(log)
                        .runAudit(simulator, snapshot, AuditPeriod.UNBOUNDED)
                        .partitions())
                .isNotEmpty()
                .allMatch(audit -> audit.problems().isEmpty());
    }

    @Test
    void readsTheRetainedRecordsAfterTheGap() {
        failQueries(Loss.RETENTION);
        execute(RESUME);

        SourceGap gap = getCatalog().gaps().getFirst();
        assertThat(Duration.ofNanos(gap.endNanos() - gap.startNanos()).minusMillis(MAX_FUTURE_SKEW_MILLIS))
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(6));
        assertThat(gap.cause()).contains(DAMAGED_PARTITION.toString());
        simulator.runFor(5000);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
    }

    @Test
    void keepsAStartThatFollowsTheGap() {
        execute("CREATE QUERY scheduled WITH ('start' = '2027-01-08 00:01:40') AS " + TOTALS);
        failQueries(Loss.RETENTION);
        execute(RESUME);
        runFeed(90_000);

        assertThat(readResults("scheduled")).contains("{\"name\":\"k0\",\"total\":1}");
        assertOutputEqualsReference();
    }

    @Test
    void verifierReportsAnExtraRowAfterTheGap() {
        failQueries(Loss.RETENTION);
        execute(RESUME);
        simulator.runFor(5000);
        log.appendRecord(new LogPartition(COUNTS_TOPIC, 0), null, ByteSlice.ofUtf8("{\"n\":1}"), Map.of());

        assertThatThrownBy(this::assertOutputEqualsReference).hasMessageContaining(COUNTS_TOPIC);
    }

    @Test
    void refusesATableWithoutFailedQueries() {
        assertThatThrownBy(() -> execute(RESUME)).hasMessageContaining("none of its queries has failed");
    }

    private void failQueries(Loss loss) {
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
        assertThat(getProgress("totals").formatState()).isEqualTo("failed");
        assertThat(getProgress("totals").explainState()).contains("RESUME AFTER GAP");
    }

    private void runFeedWithLateRecord(int durationMillis) {
        runFeed(durationMillis - 1000);
        appendEvent(1, 60_000);
        runFeed(1000);
    }

    private List<String> readValues(LogPartition partition) {
        List<String> values = new ArrayList<>();
        RecordCursor records = log.readCommitted(partition, 0).records();
        while (records.advance()) {
            values.add(records.getValue().decodeUtf8());
        }
        return values;
    }
}
