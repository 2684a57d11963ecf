package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import org.junit.jupiter.api.Test;

class TableOptionsTest extends ClusterFixture implements ClusterInternals {
    @Test
    void changesTheCheckpointIntervalOfARunningDataflow() {
        startCluster("off");
        runFeed(3000);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(2000);
        long checkpointNanos = getCheckpointNanos();
        runFeed(10_000);
        assertThat(getCheckpointNanos()).isEqualTo(checkpointNanos);

        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        execute("ALTER TABLE events SET ('checkpoint-interval' = '2 s')");
        runFeed(10_000);

        assertThat(getCheckpointNanos()).isGreaterThan(checkpointNanos);
        assertOutputEqualsReference();
    }

    @Test
    void removesADroppedQueryDespiteALongCheckpointInterval() {
        startCluster("off");
        execute("CREATE QUERY dropped AS SELECT name FROM events");
        runFeed(10_000);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        execute("DROP QUERY dropped");
        runFeed(10_000);

        assertThat(getCatalog().queries().values())
                .extracting(entry -> entry.query().name())
                .containsExactly("totals");
    }

    @Test
    void addsAWorkerAtANewCheckpointDespiteALongCheckpointInterval() {
        startCluster("off");
        runFeed(5000);
        execute("ALTER TABLE events SET ('checkpoint-interval' = '1 h')");
        runFeed(10_000);
        long checkpointNanos = getCheckpointNanos();

        cluster.startWorker("added", 1);
        runFeed(3000);

        assertThat(CatalogLookup.getDataflow(getCatalog(), getProgress("totals").entry())
                        .listCopies())
                .anyMatch(copy -> copy.countShards() == 3);
        assertThat(getCheckpointNanos()).isGreaterThan(checkpointNanos + 9_000_000_000L);

        // The new tasks take over after they have kept up for 2 s as a standby.
        runFeed(1000);

        assertThat(countAssignedShards()).isEqualTo(3);
        assertOutputEqualsReference();
    }

    @Test
    void idleTimeoutReleasesAStalledTable() {
        startCluster("off");
        runFeed(3000);
        simulator.runFor(5000);
        assertThat(getCatalog().getStream("events").advances()).isEmpty();
        long stalledNanos = getCheckpointNanos();

        execute("ALTER TABLE events SET ('idle-timeout' = '1 s')");
        simulator.runFor(8000);

        assertThat(getCheckpointNanos()).isGreaterThan(stalledNanos);
    }

    private long getCheckpointNanos() {
        DataflowEntry dataflow =
                CatalogLookup.getDataflow(getCatalog(), getProgress("totals").entry());
        return cluster.findLeader()
                .orElseThrow()
                .getStatus()
                .findCheckpoint(dataflow)
                .timeNanos();
    }
}
