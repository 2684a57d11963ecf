package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Kafka cluster of table {@code remote} does not answer, which must not affect table {@code events}. */
class SourceOutageTest extends ClusterFixture {
    @BeforeEach
    void createTables() {
        startCluster("off");
        log.ensureTopic("remote", 1);
        execute("""
                CREATE TABLE remote (ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'remote', 'format' = 'json')""");
        runFeed(3000);
    }

    @Test
    void noticesANewPartitionOfAnotherTable() {
        log.suspendLookups("remote", 60_000);
        runFeed(3000);

        log.ensureTopic("events", 3);
        runFeed(3000);

        assertThat(getCatalog().getStream("events").partitionCount()).isEqualTo(3);
    }

    @Test
    void recordsOtherUpdatesWhileOneWaitsForItsSource() {
        log.suspendLookups("remote", 30_000);
        CompletableFuture<Catalog> first = updateWithRemoteOffsets();
        CompletableFuture<Catalog> second = updateWithRemoteOffsets();

        log.ensureTopic("events", 3);
        runFeed(5000);
        assertThat(getCatalog().getStream("events").partitionCount()).isEqualTo(3);

        simulator.runFor(5000);
        long version = getCatalog().version();
        simulator.runFor(15_000);
        assertThat(getCatalog().version()).as("version while both wait").isEqualTo(version);
        simulator.runFor(7000);
        assertThat(first).isCompleted();
        assertThat(second).isCompleted();
    }

    @Test
    void completesAnUpdateWithASlowSourceAmongFrequentOthers() {
        ClusterControl leader = cluster.findLeader().orElseThrow();
        CompletableFuture<Catalog> slow = leader.updateCatalog(new ClusterControl.Hold.Readers("remote"), (_, _) -> {
            log.suspendLookups("remote", 2500);
            return client.listOffsets("remote").thenApply(_ -> List.of());
        });

        for (int round = 0; round < 30; round++) {
            var _ = leader.recordChanges(_ -> List.of());
            runFeed(500);
        }

        assertThat(slow).isCompleted();
    }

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

    @Test
    void refusesAnOvertakenCreationWhoseTableWasDropped() {
        log.suspendLookups("remote", 10_000);
        CompletableFuture<?> creation = cluster.executeStatement("CREATE QUERY times AS SELECT ts FROM remote");

        execute("DROP TABLE remote");
        runFeed(10_000);

        assertThat(creation.exceptionNow()).isInstanceOf(QueryException.class).hasMessageContaining("remote");
        assertThat(getCatalog().dataflows()).hasSize(1);
    }

    private CompletableFuture<Catalog> updateWithRemoteOffsets() {
        return cluster.findLeader()
                .orElseThrow()
                .updateCatalog(
                        new ClusterControl.Hold.Readers("remote"),
                        (_, _) -> client.listOffsets("remote").thenApply(_ -> List.of()));
    }
}
