package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.ClockLead;
import io.bullpen.faults.promise.ClockLeadFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are ahead of their arrival by less than {@code 'max-future-skew'}, on a topic that keeps the producers' timestamps. */
class ClockLeadTest extends ClockLeadFixture implements ClusterInternals {
    @ParameterizedTest
    @ValueSource(ints = {400, 1000, 5000, 30_000, 59_900})
    void makesNoRecordLateAndKeepsOutputCurrent(int leadMillis) {
        startCluster("off");
        runFeed(3000);

        appendEarlyEvent(leadMillis);
        runFeedWithCurrentOutput("totals", 5000);

        assertThat(listLeads()).hasSize(1).noneMatch(ClockLead::isOpen);
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void needsNoTransactionWhileAProducerStaysAheadAndEndsItsLeadAfterwards() {
        startCluster("off");
        runFeed(3000);
        runMixedFeed(20_000, 5000);
        List<ClockLead> leads = listLeads();
        cluster.getProcess("coordinator").kill();
        int resultCount = countRecords("bullpen.results.totals");

        runMixedFeed(20_000, 10_000);

        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(resultCount + 180);
        cluster.restartNode("coordinator");
        runMixedFeed(20_000, 10_000);
        assertThat(listLeads()).isEqualTo(leads).anyMatch(ClockLead::isOpen);
        runFeed(3000);
        runFeedWithCurrentOutput("totals", 2000);
        assertThat(listLeads()).noneMatch(ClockLead::isOpen);
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void advancesTheWatermarkIfEveryProducerIsAhead() {
        startCluster("off");
        for (int round = 0; round < 100; round++) {
            appendEarlyEvent(5000);
            appendEvent(1, 0);
            simulator.runFor(100);
        }

        assertOutputIsCurrent("totals");
        assertThat(listLeads()).hasSizeLessThan(5);
    }

    @Test
    void recordsNoLeadBecauseAWorkerIsBehind() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").setClockErrorMillis(-20_000);

        runFeedWithCurrentOutput("totals", 5000);

        assertThat(listLeads()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 5000, 30_000})
    void makesNoRecordLateInATableWithoutQueries(int leadMillis) {
        startClusterWithoutQuery("off");
        runFeed(3000);
        appendEarlyEvent(leadMillis);
        runFeed(3000);
        appendEarlyEvent(700);
        runFeed(3000);
        runMixedFeed(leadMillis, 10_000);
        runFeed(40_000);
        assertThat(listLeads()).noneMatch(ClockLead::isOpen);

        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertThat(listLeads()).hasSizeLessThan(10);
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void makesNoRecordLateInATableWithoutQueriesWhileOnlyAWorkerRuns() {
        startClusterWithoutQuery("off");
        runFeed(3000);
        cluster.getProcess("coordinator").kill();
        appendEarlyEvent(5000);
        runFeed(10_000);
        appendEarlyEvent(1000);
        runFeed(5000);
        runMixedFeed(10_000, 5000);
        runFeed(15_000);

        cluster.restartNode("coordinator");
        while (cluster.findLeader().isEmpty()) {
            runFeed(100);
        }
        runFeed(1000);
        execute("CREATE QUERY totals WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 1000})
    void makesNoRecordLateAcrossATakeoverAndAChangeOfLeader(int delayMillis) {
        startCluster("off");
        cluster.startCoordinator("second-coordinator");
        cluster.startWorker("second-worker", 2);
        execute("ALTER TABLE events SET ('replicas' = '2', 'parallelism' = '2', 'checkpoint-interval' = '1 h')");
        runFeed(15_000);
        assertThat(getProgress("totals").progress().dataflow().listCopies()).hasSize(2);

        for (String node : cluster.listNodes()) {
            appendEarlyEvent(30_000);
            runFeed(delayMillis);
            cluster.getProcess(node).kill();
            runMixedFeed(20_000, 10_000);
            cluster.restartNode(node);
            runFeed(15_000);
        }
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS " + TOTALS);

        assertAllRecordsAreAccepted("totals");
        assertThat(readResults("history")).isEqualTo(readResults("totals"));
    }

    /** With this many partitions, the hold time doubles with every 25 leads of one. */
    @Test
    void boundsTheLeadsOfAProducerThatIsAheadAtIntervals() {
        log.ensureTopic("events", 256);
        startCluster("off");
        for (int round = 0; round < 100; round++) {
            appendEarlyEvent(10_000);
            runFeed(3000);
        }

        assertThat(listLeads()).hasSizeLessThan(70);
        assertAllRecordsAreAccepted("totals");
    }

    private void runMixedFeed(long leadMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendEarlyEvent(leadMillis);
            runFeed(100);
        }
    }

    private List<ClockLead> listLeads() {
        return getCatalog().getStream("events").listClockLeads();
    }
}
