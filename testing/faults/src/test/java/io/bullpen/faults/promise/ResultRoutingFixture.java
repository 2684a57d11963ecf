package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link ResultRoutingTest}, and of the tests of its mechanisms. */
public abstract class ResultRoutingFixture extends ClusterFixture {
    @BeforeEach
    protected void createPartitionedTable() {
        startClusterWithoutQuery("off");
        log.ensureTopic("keyed", 2);
        execute("""
                CREATE TABLE keyed (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'keyed', 'format' = 'json', 'partitioned-by' = 'name')""");
    }
}
