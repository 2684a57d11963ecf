package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.SqlEngine;
import io.bullpen.session.status.DataflowPerformance;
import io.bullpen.session.status.Problem;
import io.bullpen.session.status.QueryProgress;
import io.bullpen.session.status.StatusViews;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code SHOW QUERIES} and the console's overview say about each kind of problem. */
class StatusTest extends ClusterFixture implements ClusterInternals {
    @BeforeEach
    void startFeed() {
        startCluster("off");
        runFeed(5000);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesKafkaAndNeverAPartitionDuringAnOutage() {
        // The reported duration counts from the last answer, so the outage begins 100 ms after one.
        Coordinator coordinator = cluster.findLeader().orElseThrow();
        assertThat(simulator.runUntil(() -> coordinator.getStatus().logSilenceMillis() == 0, 2000))
                .isTrue();
        simulator.runFor(100);
        log.suspendRequests(10_000);
        for (int round = 0; round < 90; round++) {
            simulator.runFor(100);
            assertThat(listProblems()).allMatch(problem -> problem.startsWith("Kafka has not"));
        }

        assertThat(getState("totals")).isEqualTo("stalled");
        assertReports("totals", "Kafka has not answered the coordinator for 9 s");
        runFeed(6000);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesKafkaAfterTheCoordinatorHasLostItsLeadership() {
        Coordinator coordinator = cluster.findLeader().orElseThrow();
        SqlEngine engine = new SqlEngine(coordinator, client, Namespace.DEFAULT, InstantSource.system());
        cluster.getProcess("coordinator").disconnectLog(20_000);
        simulator.runFor(10_000);

        assertThatThrownBy(engine::findForwardingAddress).hasMessageContaining("Kafka has not answered");
    }

    @Test
    void namesAPauseOfTheCoordinatorInsteadOfKafka() {
        Coordinator coordinator = cluster.findLeader().orElseThrow();
        cluster.getProcess("coordinator").pause(12_000);
        simulator.runFor(11_999);

        // A request that has waited during the pause can be answered before the control thread runs again.
        assertThat(coordinator.getStatus().explainLogOutage().orElseThrow()).startsWith("the coordinator was paused");
        for (int round = 0; round < 2000; round++) {
            simulator.runFor(1);
            assertThat(coordinator.getStatus().explainLogOutage().orElse("")).doesNotContain("Kafka");
        }

        log.suspendRequests(10_000);
        simulator.runFor(4000);
        assertThat(coordinator.getStatus().explainLogOutage().orElseThrow()).startsWith("Kafka has not answered");
    }

    @Test
    void namesAnUnansweredFetchOfTheSource() {
        cluster.getProcess("worker").delayRequests("events", 20_000);
        runFeed(5000);

        assertReports("totals", "Kafka has not answered a fetch for events");
    }

    @Test
    void namesAnUnfinishedCommit() {
        cluster.getProcess("worker").delayCommits("bullpen.output", 20_000);
        runFeed(5000);

        assertThat(getState("totals")).isEqualTo("stalled");
        assertReports("totals", "Kafka has not completed a commit");
    }

    @Test
    void dividesTheLatencyAmongItsPhases() {
        runFeed(6000);
        LatencyParts healthy = getLatency();
        assertThat(healthy.sumMillis()).isBetween(300L, 1000L);
        assertThat(healthy.watermarkMillis()).isBetween(200L, 400L);
    }

    @Test
    void attributesASlowCommitToItsPhase() {
        cluster.getProcess("worker").delayCommits("bullpen.output", 1500);
        runFeed(9000);

        assertThat(getLatency().commitMillis()).isGreaterThan(getLatency().sumMillis() * 8 / 10);
        assertReports("totals", "ms for a commit of results");
    }

    @Test
    void attributesAnUnansweredFetchToTheSource() {
        cluster.getProcess("worker").delayRequests("events", 20_000);
        runFeed(7000);

        assertThat(getLatency().sourceMillis()).isGreaterThan(getLatency().sumMillis() * 8 / 10);
    }

    @Test
    void attributesASilentPartitionToTheWatermark() {
        for (int round = 0; round < 70; round++) {
            appendEvent(0, 0);
            simulator.runFor(100);
        }

        assertThat(getLatency().watermarkMillis()).isGreaterThan(getLatency().sumMillis() * 8 / 10);
    }

    private LatencyParts getLatency() {
        return new DataflowPerformance(getProgress("totals").progress())
                .computeLatency()
                .orElseThrow();
    }

    @Test
    void namesRejectedRecordsUntilTheyStop() {
        for (int round = 0; round < 50; round++) {
            log.appendRecord(
                    new LogPartition("events", round % 2), null, ByteSlice.ofUtf8("{\"name\":\"k\"}"), Map.of());
            simulator.runFor(100);
        }
        simulator.runFor(1000);

        assertReports("totals", "50 of the last 150 records of events went to its rejected topic");
        assertThat(explainState("totals")).containsPattern("event.time").doesNotContain("ADVANCE");
        runFeed(125_000);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesLateRecords() {
        for (int round = 0; round < 10; round++) {
            appendEvent(0, 60_000);
        }
        runFeed(1000);

        assertReports("totals", "records of events went to its late topic");
    }

    @Test
    void namesEvaluationErrorsOnlyForTheirQuery() {
        execute("CREATE QUERY casts AS SELECT CAST(name AS INT) AS code FROM events");
        runFeed(4000);

        assertReports("casts", "rows to evaluation errors such as invalid cast");
        assertThat(explainState("totals")).isNull();
    }

    @Test
    void namesTheFirstWindowOfADailyQuery() {
        execute("""
                CREATE QUERY daily AS SELECT COUNT(*) AS event_count
                FROM CUMULATE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' MINUTE, INTERVAL '1' DAY)
                GROUP BY window_start, window_end
                """);
        runFeed(2000);

        assertReports("daily", "emits nothing before 2027-01-09 00:01:00");
    }

    @Test
    void keepsRowCountsThroughAMergeAndRecoveries() {
        execute("""
                CREATE QUERY history WITH ('start' = 'earliest') AS
                SELECT CASE WHEN name = 'k0' THEN 0 ELSE CAST(name AS INT) END AS code FROM events
                """);
        long lastCount = 0;
        for (int round = 1; round <= 450; round++) {
            if (round == 200 || round == 300) {
                assertThat(getCatalog().dataflows()).hasSize(1);
                cluster.getProcess("worker").kill();
                cluster.restartNode("worker");
            }
            runFeed(100);
            assertThat(countRows("history")).isGreaterThanOrEqualTo(lastCount);
            lastCount = countRows("history");
        }
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(15_000);

        QueryProgress history = getProgress("history");
        assertThat(countRows("totals")).isEqualTo(countRecords("bullpen.results.totals"));
        assertThat(countRows("history"))
                .isEqualTo(countRecords("bullpen.results.history"))
                .isGreaterThan(490);
        assertThat(history.progress().countErrors(history.entry().query().id()))
                .isEqualTo(countRecords("bullpen.errors"))
                .isGreaterThan(490);
    }

    @Test
    void measuresOutputRateAndStateOfEachQuery() {
        execute("CREATE QUERY names AS SELECT name FROM events");
        runFeed(5000);
        long earlierCount = countRows("names");
        runFeed(10_000);

        assertThat(getFigures("names").rowsPerSecond())
                .isCloseTo((countRows("names") - earlierCount) / 10.0, withinPercentage(10));
        assertThat(getFigures("names").stateBytes()).isZero();
        assertThat(getFigures("totals").stateBytes()).isPositive();
    }

    @Test
    void suggestsStatementThatReleasesResultsOfSilentTable() {
        simulator.runFor(5000);
        long earlierCount = countRows("totals");

        execute(getViews().listProblems().getFirst().remedy());
        simulator.runFor(2000);

        assertThat(countRows("totals")).isGreaterThan(earlierCount);
    }

    @Test
    void suggestsStatementThatResumesSuspendedQuery() {
        execute("CREATE QUERY \"Limited-1\" WITH ('max-output-rate' = '1') AS SELECT name FROM events");
        runFeed(5000);
        assertThat(getState("Limited-1")).isEqualTo("suspended");

        execute(getViews().listProblems().getFirst().remedy());
        runFeed(20_000);

        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesFailedWorkerUntilItReturns() {
        cluster.getProcess("worker").kill();
        runFeed(3000);
        assertThat(listProblems()).anyMatch(problem -> problem.matches("worker worker at .* has failed.*"));

        cluster.restartNode("worker");
        runFeed(10_000);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesFailedWorkerAfterAChangeOfLeader() {
        cluster.startWorker("spare", 1);
        runFeed(5000);
        cluster.getProcess("spare").kill();
        runFeed(8000);
        restartLeader();
        assertThat(listProblems()).anyMatch(problem -> problem.matches("worker spare at .* has failed.* 2\\d s ago.*"));

        cluster.restartNode("spare");
        runFeed(5000);
        cluster.stopNode("spare");
        runFeed(10_000);
        restartLeader();
        assertThat(listProblems()).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "K21", message = "the problems under the new leader")
    void namesAWorkerThatFailedWithTheLeader() {
        cluster.getProcess("worker").kill();
        restartLeader();
        assertThat(listProblems())
                .as("the problems under the new leader")
                .anyMatch(problem -> problem.matches("worker worker at .* has failed.*"));
    }

    private void restartLeader() {
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);
    }

    private long countRows(String name) {
        QueryProgress query = getProgress(name);
        return query.progress().countRows(query.entry().query().id());
    }

    private QueryFigures getFigures(String name) {
        QueryProgress query = getProgress(name);
        return query.progress()
                .status()
                .figuresByQuery()
                .get(query.entry().query().id());
    }

    private StatusViews getViews() {
        return new StatusViews(
                ReadAccess.ofAdministrator(getCatalog()),
                cluster.findLeader().orElseThrow().getStatus());
    }

    @Test
    void reportsResultsThatAdvanceFarBehindTheClock() {
        assertThat(getViews().listDelays()).isEmpty();
        simulator.runFor(35_000);
        for (int round = 0; round < 40; round++) {
            appendEvent(0, 33_000);
            appendEvent(1, 33_000);
            simulator.runFor(100);
        }
        assertThat(getState("totals")).isEqualTo("running");
        assertThat(getViews().listDelays())
                .singleElement()
                .asString()
                .containsPattern("query totals is 3\\d s behind the clock");
    }

    private List<String> listProblems() {
        return getViews().listProblems().stream().map(Problem::formatText).toList();
    }

    private void assertReports(String query, String expectedText) {
        assertThat(explainState(query)).contains(expectedText);
        assertThat(listProblems()).anyMatch(problem -> problem.contains(expectedText));
    }
}
