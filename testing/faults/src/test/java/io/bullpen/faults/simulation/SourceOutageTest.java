package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.faults.promise.SourceOutageFixture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The Kafka cluster of table {@code remote} does not answer, which must not affect table {@code events}. */
class SourceOutageTest extends SourceOutageFixture implements ClusterInternals {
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
