package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Quotas and refusals of the log delay output, and stop no node. */
class BrokerLimitTest extends ClusterFixture {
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
        assertThat(getCatalog().leader().nodeId()).isEqualTo("coordinator");
        assertThat(getGenerationNumber()).isEqualTo(generation);
        simulator.runFor(80_000);
        assertOutputEqualsReference();
    }

    @Test
    void failsAStatementThatAQuotaWouldMakeBlockTheOthers() {
        startCluster("1 h");
        runFeed(10_000);

        log.throttleClients(3_600_000, 60_000);

        assertThatThrownBy(() -> execute("CREATE QUERY second AS " + TOTALS)).hasStackTraceContaining("quota");
        execute("CREATE TABLE lookup (name VARCHAR PRIMARY KEY)");
    }

    @Test
    void resumesAfterAnOutageOfAuthentication() {
        startCluster("1 h");
        runFeed(5000);

        log.setAuthenticationAvailable(false);
        runFeed(5000);
        log.setAuthenticationAvailable(true);
        runFeed(20_000);

        execute("CREATE TABLE lookup (name VARCHAR PRIMARY KEY)");
        assertOutputEqualsReference();
    }

    private int getGenerationNumber() {
        return getCatalog().listDataflows("events").getFirst().generation().number();
    }
}
