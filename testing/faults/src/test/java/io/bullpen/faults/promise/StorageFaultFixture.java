package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link StorageFaultTest}, and of the tests of its mechanisms. */
public abstract class StorageFaultFixture extends ClusterFixture {
    protected static final List<String> WORKERS = List.of("worker", "second");

    /** Each task stores its own read positions, so there are two. */
    @Override
    protected void startWorkers() {
        WORKERS.forEach(worker -> cluster.startWorker(worker, 1));
    }

    @BeforeEach
    protected void runUntilCheckpointed() {
        startCluster("off");
        runFeed(5000);
    }

    protected void killWorkers() {
        WORKERS.forEach(worker -> cluster.getProcess(worker).kill());
    }
}
