package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.faults.promise.CheckpointStorageFixture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the files of checkpoints are, and for how long. */
class CheckpointStorageTest extends CheckpointStorageFixture implements ClusterInternals {
    private static final int DATAFLOW_ID = 2;
    private static final String CHECKPOINT_TOPIC = Namespace.DEFAULT.getCheckpointTopic(DATAFLOW_ID);

    enum Outage {
        FULL,
        UNREACHABLE
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheFilesOfAStandbyUntilItHasReadThem(boolean usesBlobs) {
        startWithCheckpoints(usesBlobs);
        execute("ALTER TABLE events SET ('parallelism' = '2')");
        runFeed(3000);
        cluster.startWorker("spare", 2);
        cluster.getProcess("spare").delayRequests("bullpen.state", OUTAGE_MILLIS);
        runFeed(OUTAGE_MILLIS - 1000);
        int standbyNumber = getGeneration().number() + 1;
        List<String> pinnedFiles = listFiles(/* selectsPages= */ false);
        List<String> pinnedPageFiles = listFiles(/* selectsPages= */ true);
        assertThat(pinnedFiles).hasSizeGreaterThan(2);

        runFeed(100_000);
        assertThat(getGeneration().standbys()).extracting(Generation::number).containsExactly(standbyNumber);
        assertThat(listFiles(/* selectsPages= */ false)).doesNotContainAnyElementsOf(pinnedFiles);
        // Later checkpoints share only the page file of the keys, which never change.
        assertThat(pinnedPageFiles).hasSizeGreaterThan(1);
        assertThat(listFiles(/* selectsPages= */ true))
                .filteredOn(pinnedPageFiles::contains)
                .hasSizeLessThanOrEqualTo(1);
        cluster.getProcess("worker").kill();
        runFeed(3000);
        assertThat(getGeneration().number()).isEqualTo(standbyNumber);
        assertOutputEqualsReference();
    }

    @Test
    void restoresFromTheBlobStoreAndKeepsItBounded() {
        startWithCheckpoints(true);
        restartWorker();
        runFeed(15_000);
        int fileCount = countFiles();
        runFeed(60_000);

        assertThat(countRecords(CHECKPOINT_TOPIC)).isZero();
        assertThat(countFiles()).isBetween(1, fileCount + 2);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();

        execute("DROP QUERY totals");
        runFeed(40_000);
        assertThat(blobs.getBlobs()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void delaysOnlyCheckpointsDuringAnOutage(Outage outage) {
        startWithCheckpoints(true);
        int generationNumber = getGeneration().number();
        switch (outage) {
            case FULL -> blobs.fillUp(OUTAGE_MILLIS);
            case UNREACHABLE -> blobs.disconnect(OUTAGE_MILLIS);
        }
        runFeedWithCurrentOutput("totals", 1000);
        Checkpoint last = readCheckpoint();
        runFeedWithCurrentOutput("totals", OUTAGE_MILLIS - 2000);
        assertThat(readCheckpoint()).isEqualTo(last);

        runFeedWithCurrentOutput("totals", 8000);
        assertThat(readCheckpoint().position()).isGreaterThan(last.position());
        assertThat(getGeneration().number()).isEqualTo(generationNumber);
        restartWorker();
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @Test
    void namesAFileWithAChangedByte() {
        assertDamageIsNamed(key -> blobs.getBlobs().get(key)[9]++, "its checksum does not match");
    }

    @Test
    void namesAFileWithTheContentsOfAnother() {
        assertDamageIsNamed(
                key -> blobs.getBlobs().put(key, blobs.getBlobs().lastEntry().getValue()), "under another name");
    }

    @Test
    void movesTheCheckpointsOfARunningClusterFromKafkaToABlobStore() {
        startWithCheckpoints(false);
        cluster.setBlobStore(blobs);
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        restartWorker();
        runFeed(20_000);

        assertThat(countRecords(CHECKPOINT_TOPIC)).isZero();
        assertThat(blobs.getBlobs()).isNotEmpty();
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    private void assertDamageIsNamed(Consumer<String> damage, String expectedText) {
        startWithCheckpoints(true);
        cluster.getProcess("worker").kill();
        simulator.runFor(500);
        List<String> keys = readCheckpoint().taskStates().getFirst().getLast().listBlobKeys();
        damage.accept(Collections.min(keys));
        cluster.restartNode("worker");
        runFeed(10_000);

        assertThat(getState("totals")).isEqualTo("failed");
        assertThat(explainState("totals")).contains(Collections.min(keys), expectedText);
    }

    /** Returns either the page files or all other files. */
    private List<String> listFiles(boolean selectsPages) {
        List<String> names = new ArrayList<>(blobs.getBlobs().keySet());
        names.addAll(readRecords(CHECKPOINT_TOPIC, record -> record.getKey().decodeUtf8()));
        names.removeIf(name -> name.contains(".pages") != selectsPages);
        return names;
    }

    private int countFiles() {
        return blobs.getBlobs().size() + countRecords(CHECKPOINT_TOPIC);
    }

    private Checkpoint readCheckpoint() {
        return simulator
                .awaitResult(PositionLog.readLastCheckpoint(client, Namespace.DEFAULT, DATAFLOW_ID))
                .orElseThrow();
    }

    private Generation getGeneration() {
        return getCatalog().dataflows().get(DATAFLOW_ID).generation();
    }
}
