package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link QueryFailureTest}, and of the tests of its mechanisms. */
public abstract class QueryFailureFixture extends ClusterFixture {
    protected static final String TOPIC = "bullpen.results.sums";

    /** A step of this heap has at most 4,096 rows per reader. */
    protected QueryFailureFixture() {
        super(1 << 24);
    }

    @BeforeEach
    protected void startTwoQueries() {
        startCluster("off");
        createSums("sums");
        execute("ALTER TABLE events SET ('checkpoint-interval' = '3 s')");
        runFeed(5500);
    }

    protected void createSums(String name) {
        execute("""
                CREATE QUERY %s WITH ('partitions' = '4') AS
                SELECT name, SUM(CHAR_LENGTH(name)) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total
                FROM events""".formatted(name));
    }

    protected void assertFailsAlone(String query, String expectedCause) {
        runFeed(5000);
        assertThat(getState(query)).isEqualTo("failed");
        assertThat(explainState(query)).contains(expectedCause, "RESUME");
        assertOutputIsCurrent("totals");
    }
}
