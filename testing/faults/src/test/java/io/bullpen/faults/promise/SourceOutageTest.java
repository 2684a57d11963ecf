package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The Kafka cluster of table {@code remote} does not answer, which must not affect table {@code events}. */
class SourceOutageTest extends SourceOutageFixture {
    @Test
    void runsOtherStatementsWhileOneWaitsForItsSource() {
        log.suspendLookups("remote", 60_000);
        var _ = cluster.executeStatement("ALTER TABLE remote ADVANCE WATERMARK TO TIMESTAMP '2027-01-01'");
        CompletableFuture<?> creation = cluster.executeStatement("CREATE QUERY names AS SELECT name FROM events");

        runFeed(10_000);

        assertThat(creation).as("statement on the healthy table").isCompleted();
    }

    @Test
    void completesAnOvertakenStatementBeforeTheNextOnItsObject() {
        log.suspendLookups("remote", 20_000);
        CompletableFuture<?> creation = cluster.executeStatement("CREATE QUERY times AS SELECT ts FROM remote");
        CompletableFuture<?> duplicate = cluster.executeStatement("CREATE QUERY times AS SELECT name FROM events");

        execute("CREATE QUERY names AS SELECT name FROM events");
        assertThat(duplicate).isNotDone();
        runFeed(25_000);

        assertThat(creation).isCompleted();
        assertThat(duplicate.exceptionNow()).hasMessageContaining("already exists");
        assertOutputIsCurrent("names");
        assertOutputEqualsReference();
    }
}
