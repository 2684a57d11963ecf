package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link SourceOutageTest}, and of the tests of its mechanisms. */
public abstract class SourceOutageFixture extends ClusterFixture {
    @BeforeEach
    protected void createTables() {
        startCluster("off");
        log.ensureTopic("remote", 1);
        execute("""
                CREATE TABLE remote (ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'remote', 'format' = 'json')""");
        runFeed(3000);
    }
}
