package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.faults.promise.BrokerLimitFixture;
import io.bullpen.simulation.SimulatedProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Quotas and refusals of the log delay output, and stop no node. */
class BrokerLimitTest extends BrokerLimitFixture implements ClusterInternals {
    @Test
    void keepsItsLeaderAndGenerationUnderAQuota() {
        startCluster("1 h");
        cluster.startCoordinator("standby");
        runFeed(5000);
        int generation = getGenerationNumber();
        int rowCount = countRecords("bullpen.results.totals");

        log.throttleClients(12_000, 120_000);
        for (int index = 0; index < 3; index++) {
            execute("CREATE TABLE lookup%d (name VARCHAR PRIMARY KEY)".formatted(index));
        }
        runFeed(60_000);

        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(rowCount);
        assertThat(getLeaderId()).isEqualTo("coordinator");
        assertThat(getGenerationNumber()).isEqualTo(generation);
        simulator.runFor(80_000);
        assertOutputEqualsReference();
    }

    @Test
    void keepsLeadingWithFewRenewalsUnderARequestQuota() {
        startCluster("1 h");
        cluster.startCoordinator("standby");
        runFeed(5000);
        long leaseOffset = log.listOffsets("bullpen.lease").getFirst().end();

        cluster.getProcess("coordinator").setRequestQuotaExceeded(true);
        runFeed(60_000);

        assertThat(log.listOffsets("bullpen.lease").getFirst().end() - leaseOffset)
                .isBetween(8L, 13L);
        assertThat(getLeaderId()).isEqualTo("coordinator");
        cluster.getProcess("coordinator").pause(60_000);
        runFeed(8000);
        assertThat(simulator
                        .awaitResult(
                                CatalogLog.readCatalog(log.connect(new SimulatedProcess(simulator)), Namespace.DEFAULT))
                        .leader()
                        .nodeId())
                .isEqualTo("standby");
    }

    @Test
    void addsNoReaderOfTheSourceUnderAQuota() {
        startCluster("off");
        runFeed(2000);

        log.throttleClients(1, 60_000);
        for (int index = 0; index < 400; index++) {
            appendEvent(0, 0);
            simulator.runFor(100);
            assertThat(getCatalog().dataflows()).hasSize(1);
        }

        String archive =
                Namespace.DEFAULT.getArchiveTopic(getCatalog().dataflows().firstKey());
        assertThat(simulator.awaitResult(
                        log.connect(new SimulatedProcess(simulator)).describeTopic(archive)))
                .isEmpty();
        runFeed(30_000);
        assertOutputEqualsReference();
    }

    @Test
    void readsNoPartitionFarAheadOfTheStepsUnderAQuota() {
        startCluster("off");
        runFeed(2000);

        log.throttleClients(1, 10_000);
        for (int index = 0; index < 80; index++) {
            appendEvent(0, 0);
            simulator.runFor(100);
        }

        assertThat(countReadRecords("totals")).isLessThan(40 + 20);
        simulator.runFor(4000);
        assertThat(countReadRecords("totals")).isEqualTo(40 + 80);
    }

    @Test
    void slowsACatchUpDataflowAndNotThePrimaryUnderAQuota() {
        startCluster("off");
        IntStream.range(0, 30_000).forEach(_ -> appendEvent(0, 0));
        runFeed(3000);
        execute("CREATE QUERY history WITH ('start' = 'earliest') AS SELECT event_time FROM events");

        log.throttleClients(1, 10_000);
        runFeed(9000);

        assertOutputIsCurrent("totals");
        assertThat(countReadRecords("history")).isLessThan(countReadRecords("totals") - 100);
        runFeed(30_000);
        assertOutputIsCurrent("history");
    }

    private int getGenerationNumber() {
        return getCatalog().listDataflows("events").getFirst().generation().number();
    }

    private long countReadRecords(String query) {
        return getProgress(query).progress().listPartitions().stream()
                .mapToLong(TaskStatus.PartitionStatus::nextOffset)
                .sum();
    }
}
