package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Transport;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.simulation.SimulatedProcess;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The active copy starts on "worker", and the standby on "spare". */
class StandbyTest extends ClusterFixture implements ClusterInternals {
    StandbyTest() {
        super(createGridSettings());
    }

    @BeforeEach
    void startCopies() {
        cluster.getNetwork().setLinkTimeoutMillis(1);
        startCluster("off");
        execute("ALTER TABLE events SET ('parallelism' = '2')");
        runFeed(3000);
        cluster.startWorker("spare", 2);
        runFeed(5000);
        assertThat(listCopies()).containsExactly(Set.of("worker"), Set.of("spare"));
    }

    @Test
    void takesOverFromAKilledWorkerWithoutReadingTheCheckpoint() {
        cluster.getProcess("spare").delayRequests("bullpen.checkpoints", 60_000);

        cluster.getProcess("worker").kill();

        assertThat(measureLongestGapMillis(3000)).isLessThanOrEqualTo(1000);
        assertThat(listCopies()).containsExactly(Set.of("spare"));
        assertOutputEqualsReference();
    }

    @Test
    void takesOverDuringAnOpenTransactionOfAnotherDataflow() {
        execute("""
                CREATE TABLE other (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'events', 'format' = 'json')""");
        execute("CREATE QUERY names AS SELECT name FROM other");
        runFeed(5000);
        log.openTransaction(
                "slow writer",
                Namespace.DEFAULT.getPositionPartition(
                        getProgress("names").entry().dataflowId()));

        cluster.getProcess("worker").kill();

        assertThat(measureLongestGapMillis(3000)).isLessThanOrEqualTo(1000);
        runFeed(20_000);
        assertOutputEqualsReference();
    }

    /** A cluster without a leader keeps sending to the address of its standby, which this cluster's standby has taken. */
    @Test
    void ignoresTheStepsOfAnotherCluster() {
        StandbyTest other = new StandbyTest();
        other.simulator.runFor(10_000);
        other.startCopies();
        other.cluster.getProcess("coordinator").kill();
        other.cluster.getProcess("spare").kill();
        Transport relay = cluster.getNetwork().createTransport(new SimulatedProcess(simulator), "relay");
        other.cluster
                .getNetwork()
                .createTransport(new SimulatedProcess(other.simulator), "spare")
                .start(new Transport.Listener() {
                    @Override
                    public void onMessage(ByteSlice message) {
                        relay.send("spare", List.of(message));
                    }

                    @Override
                    public void onLinkFailure(String address) {}
                });
        other.runFeed(1000);
        runFeed(1000);

        cluster.getProcess("worker").kill();
        runFeed(20_000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void fencesAZombieWhichThenBecomesTheStandby() {
        cluster.getNetwork().cutLink("worker", "coordinator", 3000);
        cluster.getProcess("worker").delayRequests("bullpen.catalog", 3000);

        assertThat(measureLongestGapMillis(10_000)).isLessThanOrEqualTo(1200);
        assertThat(listCopies()).containsExactly(Set.of("spare"), Set.of("worker"));
        assertOutputEqualsReference();
    }

    @Test
    void takesOverFromAWorkerThatOnlyKafkaDoesNotAnswer() {
        cluster.getProcess("worker").delayRequests("", 10_000);

        assertThat(measureLongestGapMillis(5000)).isLessThanOrEqualTo(1500);
        assertOutputEqualsReference();
    }

    @Test
    void takesOverBeforeTheTransportFailsASilentLink() {
        cluster.getNetwork().setLinkTimeoutMillis(600_000);
        List.of("third", "fourth").forEach(worker -> cluster.startWorker(worker, 2));
        execute("ALTER TABLE events SET ('parallelism' = '4')");
        runFeed(10_000);
        List<Set<String>> copies = listCopies();
        List<String> active = List.copyOf(copies.getFirst());

        cluster.getNetwork().cutLink(active.getFirst(), active.getLast(), 5000);

        assertThat(measureLongestGapMillis(3000)).isLessThanOrEqualTo(1600);
        assertThat(listCopies().getFirst()).isEqualTo(copies.get(1));
        assertOutputEqualsReference();
    }

    @Test
    void commitsEachLateRecordOnce() {
        appendEvent(0, 10_000);
        runFeed(2000);
        cluster.getProcess("worker").delayCommits("bullpen.output", 60_000);
        appendEvent(0, 10_000);
        runFeed(500);

        cluster.getProcess("worker").kill();
        runFeed(2000);

        assertThat(countRecords("bullpen.late.events")).isEqualTo(2);
        assertOutputEqualsReference();
    }

    @Test
    void restartsFromTheCheckpointIfTheStandbyFailsDuringItsTakeover() {
        cluster.startWorker("third", 2);
        int standbyNumber = beginTakeover();

        cluster.getProcess("spare").kill();
        runFeed(8000);

        assertThat(listCopies()).containsExactly(Set.of("third"));
        assertThat(getGeneration().number()).isGreaterThan(standbyNumber);
        assertOutputEqualsReference();
    }

    @Test
    void restartsFromTheCheckpointIfTheStandbyHasNotPassedIt() {
        cluster.getNetwork().cutLink("worker", "spare", 60_000);
        assertThat(measureLongestGapMillis(4000))
                .as("the active copy does not wait")
                .isLessThanOrEqualTo(700);

        int standbyNumber = beginTakeover();
        runFeed(5000);

        assertThat(getGeneration().number()).isEqualTo(standbyNumber + 1);
        assertOutputEqualsReference();
    }

    @Test
    void keepsAMergeInTheCatalogUntilALaggingStandbyHasLoadedItsState() {
        int standbyNumber = getGeneration().lastNumber();
        cluster.getNetwork().cutLink("worker", "spare", 30_000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(29_000);
        assertThat(getProgress("totals").progress().dataflow().merges())
                .singleElement()
                .matches(merge -> !merge.isPending());

        runFeed(5000);
        assertThat(getProgress("totals").progress().dataflow().merges()).isEmpty();
        cluster.getProcess("worker").kill();
        runFeed(2000);

        assertThat(getGeneration().number()).isEqualTo(standbyNumber);
        assertOutputEqualsReference();
    }

    @Test
    void keepsTheReplayPointsOfTheLastCheckpointAfterATakeover() {
        // The standby reads these records in one fetch, of which the last rows stay above the watermark.
        cluster.getProcess("spare").delayRequests("events", 3200);
        runFeed(3000);
        simulator.runFor(3000);
        cluster.getProcess("worker").kill();
        simulator.runFor(1000);
        Checkpoint inherited = getGeneration().recovery().checkpoint();

        List.of(0, 1).forEach(partition -> appendEvent(partition, /* ageMillis= */ 4050));
        simulator.runFor(3000);

        ReplayMark next = cluster.findLeader()
                .orElseThrow()
                .getStatus()
                .findLatestCheckpoint(getProgress("totals").progress().dataflow());
        assertThat(next.timeNanos()).isGreaterThan(inherited.position().timeNanos());
        assertThat(inherited.replayPoints()).allMatch(point -> point.offset() <= next.getOffset(point.partition()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void storesANewLeaderEpochBeforeUsingItsRecordsAfterATakeover(int slowTask) {
        Set<String> spareIds = new TreeSet<>(List.of("spare-0", "spare-1"));
        cluster.getProcess("spare").kill();
        spareIds.forEach(id -> cluster.startWorker(id, 1));
        runFeed(15_000);
        assertThat(listCopies()).containsExactly(Set.of("worker"), spareIds);
        String slowWriter = Namespace.DEFAULT.getOutputWriterId(
                getProgress("totals").entry().dataflowId(), getGeneration().lastNumber(), slowTask);
        spareIds.forEach(id -> cluster.getProcess(id).delayCommits(slowWriter, 60_000));
        cluster.getProcess("worker").delayRequests("events", 60_000);
        runFeed(100);
        log.electLeaders("events");
        runFeed(500);
        cluster.getProcess("worker").kill();
        runFeed(1500);

        spareIds.forEach(id -> cluster.getProcess(id).kill());
        cluster.startWorker("third", 2);
        runFeed(8000);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void failsAStatementAtItsDeadlineIfTheNextGenerationCannotBeActivated() {
        int dataflowId = getProgress("totals").entry().dataflowId();
        cluster.getProcess("coordinator")
                .delayRequests(
                        Namespace.DEFAULT.getPositionPartition(dataflowId).topic(), 600_000);
        cluster.getProcess("spare").kill();
        cluster.getProcess("worker").kill();
        cluster.startWorker("successor", 2);
        simulator.runFor(10_000);

        var result = cluster.executeStatement("CREATE QUERY names AS SELECT name FROM events");
        simulator.runFor(62_000);

        assertThat(result).isCompletedExceptionally();
        assertThat(result.exceptionNow()).hasMessageContaining("kept restarting for 60 s");
    }

    @Test
    void recordsStatementsThatArriveDuringATakeover() {
        int standbyNumber = beginTakeover();

        var creation = cluster.executeStatement("CREATE QUERY names AS SELECT name FROM events");
        var advance = cluster.executeStatement("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '%s' FORCE"
                .formatted(
                        LocalDateTime.ofInstant(Instant.ofEpochMilli(simulator.getEpochMillis() + 2000), ZoneOffset.UTC)
                                .toString()
                                .replace('T', ' ')));
        runFeed(5000);

        assertThat(creation).isCompleted();
        assertThat(advance).isCompleted();
        assertThat(getGeneration().number()).isEqualTo(standbyNumber);
        assertThat(readResults("names")).isNotEmpty();
        assertOutputEqualsReference();
    }

    @Test
    void showsAPlannedTakeoverAsRunningAndASlowOneAsRecovering() {
        cluster.getProcess("coordinator").setFencingDuration("bullpen.output", 4000);
        cluster.stopNode("worker");
        assertThat(simulator.runUntil(() -> !getGeneration().active(), 3000)).isTrue();

        runFeedWithCurrentOutput("totals", 500);
        runFeed(2500);
        assertThat(getState("totals")).isEqualTo("recovering");
    }

    @Test
    void restartsNoCopyForAWorkerThatItDoesNotUse() {
        Generation expected = getGeneration();

        cluster.startWorker("third", 2);
        runFeed(5000);
        cluster.getProcess("third").kill();
        runFeed(5000);

        assertThat(getGeneration()).isEqualTo(expected);
    }

    @Test
    void replacesALostStandbyWithoutTouchingTheActiveCopy() {
        int activeNumber = getGeneration().number();
        cluster.startWorker("third", 2);

        cluster.getProcess("spare").kill();
        runFeed(6000);

        assertThat(listCopies()).containsExactly(Set.of("worker"), Set.of("third"));
        assertThat(getGeneration().number()).isEqualTo(activeNumber);
    }

    @Test
    void keepsCommittingWhileASuccessorWithMoreTasksCatchesUp() {
        cluster.getProcess("spare").delayRequests("events", 5000);
        execute("ALTER TABLE events SET ('parallelism' = '3')");

        assertThat(measureLongestGapMillis(15_000)).isLessThanOrEqualTo(1000);
        assertThat(getGeneration().countShards()).isEqualTo(3);
        assertOutputEqualsReference();
    }

    @Test
    void handsOverBeforeEachWorkerOfARollingRestartExits() {
        execute("ALTER TABLE events SET ('replicas' = '1')");
        for (String worker : List.of("worker", "spare")) {
            runFeed(2000);
            assertThat(listCopies()).containsExactly(Set.of(worker));
            cluster.stopNode(worker);

            assertThat(measureLongestGapMillis(8000)).isLessThanOrEqualTo(1000);
            assertThat(cluster.getProcess(worker).isAlive()).isFalse();
            cluster.startWorker(worker, 2);
        }
        assertOutputEqualsReference();
    }

    @Test
    void restartsTheSuccessorForAColumnThatIsAddedDuringItsTakeover() {
        int standbyNumber = beginTakeover();
        cluster.getProcess("coordinator").delayRequests("bullpen.positions", 700);

        var addition = cluster.executeStatement("ALTER TABLE events ADD COLUMN upper_name AS UPPER(name)");
        runFeed(500);
        assertThat(getGeneration().active()).isFalse();
        assertThat(addition).isNotDone();
        cluster.getProcess("coordinator").delayRequests("bullpen.positions", 0);
        simulator.awaitResult(addition);

        assertThat(getGeneration().recovery().generationNumber()).isEqualTo(standbyNumber);
        assertThat(getGeneration().number()).isGreaterThan(standbyNumber);
        execute("CREATE QUERY names AS SELECT upper_name FROM events");
        runFeed(5000);
        assertThat(readResults("names")).isNotEmpty().allMatch(row -> row.contains("K"));
        assertOutputEqualsReference();
    }

    /** Kills the active copy, and returns the number of the standby when its takeover has been proposed. */
    private int beginTakeover() {
        cluster.getProcess("worker").kill();
        assertThat(simulator.runUntil(() -> !getGeneration().active(), 3000)).isTrue();
        return getGeneration().standbys().getFirst().number();
    }

    private int measureLongestGapMillis(int durationMillis) {
        int longestMillis = 0;
        int gapMillis = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            int resultCount = countRecords("bullpen.results.totals");
            runFeed(100);
            longestMillis = Math.max(longestMillis, gapMillis + 100);
            gapMillis = countRecords("bullpen.results.totals") > resultCount ? 0 : gapMillis + 100;
        }
        return longestMillis;
    }

    private Generation getGeneration() {
        return getProgress("totals").progress().dataflow().generation();
    }

    private List<Set<String>> listCopies() {
        return getGeneration().listCopies().stream()
                .map(Generation::listWorkerIds)
                .toList();
    }
}
