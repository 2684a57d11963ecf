package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.promise.GapEndFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Compares the results after a gap with every record that was appended, including the lost ones. */
class GapEndTest extends GapEndFixture implements ClusterInternals {
    @Test
    void keepsTheReferenceHistoryOfPublishedResults() {
        startClusterWithoutQuery("off");
        execute("CREATE TABLE revisions (name VARCHAR PRIMARY KEY, revision VARCHAR)");
        setRevision("r0");
        execute("CREATE QUERY joined AS SELECT revision FROM events JOIN revisions USING (name)");
        runFeed(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        runFeed(10_000);
        expireEvents(100);
        cluster.listNodes().forEach(cluster::restartNode);
        simulator.runFor(20_000);

        execute("ALTER TABLE events RESUME AFTER GAP");
        setRevision("r1");

        assertThat(getCatalog()
                        .references()
                        .get("revisions")
                        .changes()
                        .getLast()
                        .timeNanos())
                .isGreaterThan(TimeUnit.MILLISECONDS.toNanos(eventTimesMillis.getLast()));
    }

    private void setRevision(String revision) {
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", revision)));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("revisions", _ -> edit, SimulatedCluster.USER, _ -> {})));
    }
}
