package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.simulation.SimulatedBlobStore;

/** The set-up of {@link CheckpointStorageTest}, and of the tests of its mechanisms. */
public abstract class CheckpointStorageFixture extends ClusterFixture {
    protected static final int OUTAGE_MILLIS = 20_000;

    protected final SimulatedBlobStore blobs = new SimulatedBlobStore(simulator);

    protected void startWithCheckpoints(boolean usesBlobs) {
        cluster.setBlobStore(usesBlobs ? blobs : null);
        startCluster("off");
        runFeed(8000);
    }

    protected void restartWorker() {
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 2);
        runFeed(10_000);
    }
}
