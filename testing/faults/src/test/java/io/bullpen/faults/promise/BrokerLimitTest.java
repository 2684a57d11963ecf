package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Quotas and refusals of the log delay output, and stop no node. */
class BrokerLimitTest extends BrokerLimitFixture {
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
}
