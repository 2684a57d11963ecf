package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link RetentionTest}, and of the tests of its mechanisms. */
public abstract class RetentionFixture extends ClusterFixture {
    protected static final String ARCHIVE_TOPIC = "bullpen.archive.2";
    protected static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

    /** A reader of this heap stops fetching a partition at about 8,000 waiting rows. */
    protected RetentionFixture() {
        super(1 << 24);
    }

    @BeforeEach
    protected void runUntilCheckpointed() {
        startCluster("off");
        runFeed(5000);
    }

    protected void expireSourceAfter(int durationMillis) {
        simulator.runFor(durationMillis);
        log.expireRecords("events");
    }

    protected void restartNodes() {
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.listNodes().forEach(cluster::restartNode);
    }
}
