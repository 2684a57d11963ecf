package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.faults.promise.KafkaTimestampFixture;
import io.bullpen.plan.table.SchemaHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The timestamps that a producer can give its records on a {@code CreateTime} topic. */
class KafkaTimestampTest extends KafkaTimestampFixture implements ClusterInternals {
    @Test
    void keepsRejectingTheRecordsWithoutATimestampFromBeforeAnUpgrade() {
        startClusterWithoutQuery("off");
        runFeed(-1, 1000);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(
                        new CatalogChange.AddSchemaHistory("events", SchemaHistory.EMPTY.withTimestampEnd(null)))));
        simulator.runFor(3000);
        assertThat(getCatalog().getStream("events").schemaHistory().timestampEndOffsets())
                .containsExactly(10L, 10L);
        runFeed(-1, 1000);

        execute(COPIES);
        advanceWatermark();

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(20);
        assertThat(countRecords("bullpen.results.copies")).isEqualTo(20);
    }

    @Test
    void archivesNothingOfALiveFeed() {
        log.declareRetention("events", Duration.ofDays(7).toMillis());
        startCluster("off");
        simulator.runFor(3000);

        runFeed(4000);

        assertThat(log.describeTopic("bullpen.archive."
                        + getProgress("totals").progress().dataflow().id()))
                .isEmpty();
    }
}
