package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.Rights;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.UserEntry;
import io.bullpen.data.Position;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLifecycleTest extends ClusterFixture implements ClusterInternals {
    @Test
    void mergesACatchUpDataflowWithoutRestartingOrDelayingThePrimary() {
        startCluster("off");
        runFeed(5000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        int catchUpId = getProgress("history").entry().dataflowId();
        assertThat(getCatalog().dataflows()).hasSize(2);

        for (int round = 0; round < 20; round++) {
            int previousCount = countRecords("bullpen.results.totals");
            runFeed(500);
            assertThat(countRecords("bullpen.results.totals")).isGreaterThan(previousCount);
        }

        int primaryId = getProgress("totals").entry().dataflowId();
        assertThat(getCatalog().dataflows()).containsOnlyKeys(primaryId);
        assertThat(getCatalog().isActive(primaryId, 1)).isTrue();
        assertThat(log.listOffsets(Namespace.DEFAULT.getCheckpointTopic(catchUpId)))
                .isEmpty();
        assertThat(simulator.awaitResult(client.listTopics(Namespace.DEFAULT.getPositionTopicPrefix())))
                .containsExactly(
                        Namespace.DEFAULT.getPositionPartition(primaryId).topic());
        assertOutputEqualsReference();
    }

    @Test
    void keepsANewDataflowOpenDuringASlowCreation() {
        startClusterWithoutQuery("off");
        runFeed(2000);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        CompletableFuture<Void> creation = new CompletableFuture<>();
        cluster.findLeader()
                .orElseThrow()
                .deferNewDataflows(getProgress("totals").progress().dataflow().getGroup(), creation);
        runFeed(5000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        creation.complete(null);

        assertThat(getCatalog().dataflows()).hasSize(1);
        runFeed(3000);
        assertThat(countRecords("bullpen.results.history")).isPositive();
        assertOutputEqualsReference();
    }

    @Test
    void createsAHistoricalQueryInOneTransaction() {
        startCluster("off");
        runFeed(3000);
        // The first mark is a transaction too, so it must not coincide with the statement.
        assertThat(simulator.runUntil(
                        () -> !getCatalog().getStream("events").marks().isEmpty(), 10_000))
                .isTrue();
        long version = getCatalog().version();

        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);

        assertThat(getCatalog().version()).isEqualTo(version + 1);
    }

    /** The delay shifts the steps of the two dataflows against each other, so that either one is ahead. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90, 120, 150, 180, 210})
    void commitsNothingAboveAPendingMerge(int delayMillis) {
        startCluster("off");
        runFeed(3000);
        simulator.runFor(delayMillis);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        int primaryId = getProgress("totals").entry().dataflowId();
        for (int millis = 0; millis < 20_000; millis += 10) {
            int partition = millis / 10 % 2;
            simulator.schedule(millis, () -> appendEvent(partition, 0));
        }
        assertThat(simulator.runUntil(() -> !getCatalog().listMerges(primaryId).isEmpty(), 19_000))
                .isTrue();
        Catalog catalog = getCatalog();
        Merge merge = catalog.listMerges(primaryId).getFirst();
        cluster.getProcess("coordinator").kill();
        simulator.runFor(900);

        int sourceId = merge.sourceId();
        Generation.Recovery committed = simulator.awaitResult(PositionLog.readRecovery(
                client,
                Namespace.DEFAULT,
                sourceId,
                catalog.dataflows().get(sourceId).proposeGeneration(),
                catalog.listQueries(sourceId)));
        assertThat(committed.checkpoint().position()).isEqualTo(Position.atTime(merge.timeNanos()));
        assertThat(committed.outputs().positions())
                .containsExactly(committed.checkpoint().position());
    }

    @Test
    void sharesTheWindowStateOfAMergedQueryOnceItIsReplaced() {
        String select =
                " AS SELECT name, window_end, COUNT(*) FROM HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND,"
                        + " INTERVAL '2' SECOND) GROUP BY 1, 2";
        startCluster("off");
        execute("CREATE QUERY original" + select);
        runFeed(3000);
        execute("CREATE QUERY history WITH ('start' = 'earliest')" + select);
        runFeed(4000);
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertThat(getProgress("history").entry().query().cohort()).isNotEqualTo(StandingQuery.PRIMARY_COHORT);

        execute("CREATE OR REPLACE QUERY history WITH ('state' = 'empty')" + select);
        runFeed(5000);

        assertThat(getProgress("history").entry().query().cohort()).isEqualTo(StandingQuery.PRIMARY_COHORT);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.history")).isEqualTo(countRecords("bullpen.results.original"));
    }

    @ParameterizedTest
    @CsvSource({"max-state, 1", "max-output-rate, 2"})
    void suspendsAQueryAtTheLoweredCeilingOfItsOwner(String option, long ceiling) {
        startCluster("off");
        execute("CREATE QUERY limited WITH ('%s' = 'unlimited') AS %s".formatted(option, TOTALS));
        UserEntry owner = new UserEntry(SimulatedCluster.USER.name(), "", false, Rights.NONE);
        Ceilings ceilings = new Ceilings(new TreeMap<>(Map.of(option, ceiling)));
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(owner.withRights(Rights.NONE.withCeilings(ceilings)))));
        runFeed(10_000);

        assertThat(getState("limited")).isEqualTo("suspended");
        assertThat(explainState("limited")).contains(option, "ceiling");
        assertThatThrownBy(() -> execute("ALTER QUERY limited RESUME WITH ('%s' = 'unlimited')".formatted(option)))
                .hasMessageContaining("above the ceiling");

        simulator.awaitResult(cluster.findLeader().orElseThrow().recordChanges(_ -> List.of(owner)));
        execute("ALTER QUERY limited RESUME");
        runFeed(8000);

        assertThat(getState("limited")).isEqualTo("running");
        assertOutputEqualsReference();
    }

    @Test
    void reportsTheRowsThatAnInnerJoinDrops() {
        startCluster("off");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY)");
        simulator.awaitResult(cluster.editCatalog(editor -> editor.editRows(
                "names", _ -> RowEdit.of(true, List.of(), List.of(List.of("k0"))), SimulatedCluster.USER, _ -> {})));
        execute("CREATE QUERY joined AS SELECT e.name FROM events e JOIN names n ON e.name = n.name");
        runFeed(3000);
        assertOutputEqualsReference();

        assertThat(explainState("joined")).endsWith("the join with names has dropped 27 rows, with keys such as k1");
    }

    @Test
    void advancesIdlePartitionsWithTheOthersAndThenWithTheClock() {
        startCluster("2 s");
        for (int round = 0; round < 100; round++) {
            appendEvent(0, 0);
            simulator.runFor(100);
        }
        assertThat(countRecords("bullpen.results.totals")).isBetween(80, 99);
        assertThat(getCatalog().getStream("events").advances())
                .extracting(SourcePoint::partition)
                .containsExactly(1);

        long version = getCatalog().version();
        simulator.runFor(300_000);

        assertThat(countRecords("bullpen.results.totals")).isEqualTo(100);
        assertThat(getCatalog().getStream("events").advances()).hasSize(2);
        assertThat(getCatalog().version() - version).isLessThan(80);
        appendEvent(1, 60_000);
        appendEvent(1, 0);
        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.late.events")).isEqualTo(1);
    }

    @Test
    void neverAdvancesAPartitionWithUnreadRecords() {
        startCluster("2 s");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 20_000);
        runFeed(1000);
        simulator.runFor(15_000);

        assertThat(getCatalog().getStream("events").advances()).isEmpty();
    }

    @Test
    void startsFromRecordedMarks() {
        startCluster("off");
        for (int ageMinutes : new int[] {55, 35, 50, 15}) {
            appendEvent(0, ageMinutes * 60_000L);
            appendEvent(1, ageMinutes * 60_000L);
            simulator.runFor(15_000);
        }
        execute("CREATE QUERY recent WITH ('start' = '2027-01-07 23:30:00') AS " + TOTALS);
        assertThat(getCatalog().listStartPoints(getProgress("recent").entry()))
                .extracting(SourcePoint::offset)
                .containsExactly(1L, 1L);
        assertOutputEqualsReference();

        // The oldest retained record of partition 0 is now the late one.
        simulator.awaitResult(client.deleteRecords(new LogPartition("events", 0), 2));
        execute("CREATE QUERY retained WITH ('start' = 'earliest') AS SELECT name FROM events WHERE name = 'k0'");
        runFeed(100);
        simulator.runFor(5000);

        assertThat(countRecords("bullpen.results.retained")).isEqualTo(1);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
    }
}
