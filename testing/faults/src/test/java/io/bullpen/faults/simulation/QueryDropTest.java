package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryDropTest extends ClusterFixture implements ClusterInternals {
    private static final int KEY_COUNT = 200;
    private static final int WINDOW_COUNT = 300;
    private static final String TOPIC = "bullpen.results.bars";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesEveryWindowOfTheLastQueryOfADataflow(boolean besidePrimary) {
        startClusterWithoutQuery("off");
        cluster.startWorker("second", 2);
        for (int index = 0; index < WINDOW_COUNT * KEY_COUNT; index++) {
            appendEvent(index % 2, "k" + index % KEY_COUNT, 1000L * (WINDOW_COUNT - index / KEY_COUNT));
        }
        if (besidePrimary) {
            execute("CREATE QUERY totals AS " + TOTALS);
        }
        simulator.runFor(3000);
        cluster.getProcess("second").delayCommits("bullpen.output", 4000);
        execute("""
                CREATE QUERY bars WITH ('start' = 'earliest', 'partitions' = '4') AS SELECT name, window_end, COUNT(*)
                FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY 1, 2""");
        assertThat(simulator.runUntil(() -> countRecords(TOPIC) > 0, 10_000)).isTrue();

        execute("DROP QUERY bars");
        Catalog afterDrop = getCatalog();
        simulator.runFor(15_000);

        assertThat(countRecords(TOPIC) % KEY_COUNT).isZero();
        assertThat(afterDrop.queries().values()).anyMatch(entry -> entry.topic().equals(TOPIC));
        assertOutputEqualsReference(afterDrop);
        assertThat(getCatalog().dataflows()).hasSize(besidePrimary ? 1 : 0);
    }
}
