package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.session.Result;
import io.bullpen.session.SqlEngine;
import io.bullpen.simulation.SynchronousLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention removes every source record during a {@code CREATE QUERY} that is queued for 500 ms. */
class ExpiryDuringCreationTest extends ClusterFixture implements ClusterInternals {
    private Instant expiredTime;

    @Test
    void startsAtTheFirstRetainedRecord() {
        expireDuringCreation(0);

        assertThat(readResults("history")).hasSize(readResults("totals").size() - 100);
    }

    /** Each delay exceeds the requests with which the statement lists the offsets. */
    @ParameterizedTest
    @ValueSource(ints = {300, 490, 510, 550})
    void failsOnlyTheNewQueryIfItsFirstRecordsExpire(int delayMillis) {
        expireDuringCreation(delayMillis);

        assertNewQueryFailed();
    }

    /** The latency of the requests decides whether the statement lists the offsets before the expiry. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 10, 15, 20, 30, 50, 100})
    void failsOrOmitsNoRetainedRecordIfRecordsExpireDuringTheListing(int delayMillis) {
        expireDuringCreation(delayMillis);

        if (getState("history").equals("failed")) {
            assertNewQueryFailed();
        } else {
            assertThat(readResults("history")).hasSize(readResults("totals").size() - 100);
            assertQueryEqualsReference("history", new SimulatedStore(log));
        }
    }

    private void assertNewQueryFailed() {
        assertThat(getState("history")).isEqualTo("failed");
        assertThat(CatalogLookup.getDataflow(
                                getCatalog(), getProgress("history").entry())
                        .error())
                .contains("no longer available", "offset 0");
        assertThat(readResults("history")).isEmpty();
    }

    @Test
    void keepsTheRecordsThatItHasRead() {
        expireDuringCreation(3000);

        assertThat(readResults("history")).isEqualTo(readResults("totals"));
    }

    @Test
    void excludesARecordThatWasLateForADroppedQuery() {
        startCluster("off");
        runFeed(20_000);
        long lateOffset = log.listOffsets("events").getFirst().end();
        appendEvent(0, "late", 3000);
        runFeed(5000);
        execute("DROP QUERY totals");
        simulator.runFor(10_000);
        assertThat(getCatalog().dataflows()).isEmpty();
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), lateOffset));

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertThat(countRecords("bullpen.late.events")).isOne();
        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
    }

    @Test
    void excludesARecordThatIsLateBecauseOfAnExpiredOne() {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(10_000);
        appendEvent(0, 0);
        simulator.runFor(40_000);
        log.expireRecords("events");
        appendEvent(0, "late", 45_000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);
        simulator.runFor(3000);

        assertThat(countRecords("bullpen.late.events")).isOne();
        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
        assertQueryEqualsReference("history", new SimulatedStore(log));
    }

    /** With {@code resumesFeed}, newer records follow the late one, and the other partition holds the checkpoint. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesARecordThatIsLateBecauseOfAnUnarchivedOne(boolean resumesFeed) {
        expireWaitingRecord(1000);
        if (resumesFeed) {
            appendEvent(0, 0);
        }
        simulator.runFor(1000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(10_000);
        simulator.runFor(3000);

        assertThat(countRecords("bullpen.late.events")).isOne();
        assertThat(readResults("history")).isNotEmpty().noneMatch(row -> row.contains("late"));
        assertQueryEqualsReference("history", new SimulatedStore(log));
    }

    @Test
    void startsANewDataflowAtLatestAboveExpiredRecords() {
        expireWaitingRecord(40_000);
        log.ensureTopic("others", 1);
        execute("""
                CREATE TABLE others (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
                WITH ('connector' = 'kafka', 'topic' = 'others', 'format' = 'json')""");
        execute("CREATE QUERY merged AS SELECT name FROM events UNION ALL SELECT name FROM others");
        appendEvent(0, "late", 42_000);
        execute("ALTER TABLE others ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:50'");
        runFeed(10_000);

        assertThat(getCommittedNanos("merged")).isPositive();
        assertThat(readResults("merged")).isEmpty();
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
        assertThat(Instant.EPOCH.plusNanos(getProgress("merged").entry().query().startNanos()))
                .isAfter(expiredTime);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 40_000})
    void previewsNoRecordThatIsLateBecauseOfAnExpiredOne(int waitMillis) throws InterruptedException {
        expireWaitingRecord(waitMillis);
        simulator.runFor(1000);

        assertThat(selectRows("SELECT name FROM events LIMIT 10")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 40_000, 200_000})
    void refusesATimeRangeThatDependsOnAnExpiredRecord(int waitMillis) {
        expireWaitingRecord(waitMillis);
        simulator.runFor(1000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(5000);

        assertThatThrownBy(
                        () -> selectRows("SELECT name FROM events WHERE event_time >= TIMESTAMP '2027-01-08 00:00:10'"))
                .hasMessageContaining("retention has removed");
    }

    /** Expires a record that has waited for {@code waitMillis}, and appends one that only it makes late. */
    private void expireWaitingRecord(int waitMillis) {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(10_000);
        if (waitMillis < 5000) {
            log.setWritable(
                    Namespace.DEFAULT.getArchiveTopic(
                            getProgress("totals").progress().dataflow().getArchiveId()),
                    false);
        }
        expiredTime = Instant.ofEpochMilli(simulator.getEpochMillis());
        appendEvent(0, 0);
        simulator.runFor(waitMillis);
        log.expireRecords("events");
        appendEvent(0, "late", waitMillis + 5000);
    }

    private List<List<Object>> selectRows(String sql) throws InterruptedException {
        var engine = new SqlEngine(
                cluster.findLeader().orElseThrow(),
                new SynchronousLog(simulator, _ -> {}).wrapService(client),
                Namespace.DEFAULT,
                () -> Instant.ofEpochMilli(simulator.getEpochMillis()));
        var command = engine.openSession("analyst", _ -> {}).parseCommands(sql).getFirst();
        List<List<Object>> rows = new ArrayList<>();
        try (var cursor = ((Result.Rows) command.prepareExecution().action().execute()).cursor()) {
            for (var batch = cursor.readBatch(); !batch.isEmpty(); batch = cursor.readBatch()) {
                rows.addAll(batch);
            }
        }
        return rows;
    }

    private void expireDuringCreation(int delayMillis) {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(40_000);
        recordAfterDelay(List.of(new CatalogChange.TakeSnapshot()));
        CompletableFuture<?> creation =
                cluster.executeStatement("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        simulator.runFor(delayMillis);
        log.expireRecords("events");
        simulator.awaitResult(creation);
        runFeed(10_000);
        simulator.runFor(3000);
        assertQueryEqualsReference("totals", new SimulatedStore(log, /* includesExpired= */ true));
    }

    private void assertQueryEqualsReference(String name, SimulatedStore store) {
        VerificationOptions options = VerificationOptions.IN_MEMORY.withQueries(List.of(name));
        assertThat(OutputVerifier.verifyRecords(store, getCatalog(), Namespace.DEFAULT, options)
                        .differences())
                .isEmpty();
    }
}
