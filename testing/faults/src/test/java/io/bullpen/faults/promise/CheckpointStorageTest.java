package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.simulation.SimulatedBlobStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the files of checkpoints are, and for how long. */
class CheckpointStorageTest extends CheckpointStorageFixture {
    @Test
    void resumesARestoreWhenTheStoreReturns() {
        startWithCheckpoints(true);
        blobs.disconnect(OUTAGE_MILLIS);
        restartWorker();
        runFeed(OUTAGE_MILLIS);

        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void explainsAndSurvivesAWorkerWithTheWrongStore(boolean hasStore) {
        startWithCheckpoints(true);
        cluster.setBlobStore(hasStore ? new SimulatedBlobStore(simulator) : null);
        restartWorker();
        runFeed(15_000);
        assertThat(explainState("totals")).contains("state file", "--state-url");

        cluster.setBlobStore(blobs);
        restartWorker();
        runFeed(60_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }
}
