package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link QueryReplacementTest}, and of the tests of its mechanisms. */
public abstract class QueryReplacementFixture extends ClusterFixture {
    protected static final String HELD = "SELECT l.name, SECOND(l.event_time) AS total FROM events l ASOF JOIN events r"
            + " ON l.name = r.name AND l.event_time + INTERVAL '2' SECOND >= r.event_time";

    @BeforeEach
    protected void startCluster() {
        startClusterWithoutQuery("off");
    }

    protected void runBothDefinitions(String oldSql, String newSql) {
        execute("CREATE QUERY actual AS " + oldSql);
        execute("CREATE QUERY expected WITH ('partitioning' = '%s') AS %s"
                .formatted(newSql.contains("JOIN") ? "key" : "single", newSql));
        runFeed(6000);
    }
}
