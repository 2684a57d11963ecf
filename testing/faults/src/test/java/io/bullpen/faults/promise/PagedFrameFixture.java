package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.simulation.SimulatedBlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The set-up of {@link PagedFrameTest}, and of the tests of its mechanisms. */
public abstract class PagedFrameFixture extends ClusterFixture {
    protected static final String SUMS = """
            SELECT name, SUM(CAST(SUBSTRING(name FROM 2) AS BIGINT)) OVER (PARTITION BY SUBSTRING(name FROM 1 FOR 1)
              ORDER BY event_time RANGE INTERVAL '%d' SECOND PRECEDING) AS total FROM events
            QUALIFY name LIKE '%%77'""";

    @TempDir
    protected static Path directory;

    protected final SimulatedBlobStore blobs = new SimulatedBlobStore(simulator);
    protected final Random random = new Random(1);

    protected PagedFrameFixture() {
        super(1 << 19, directory.resolve("spill"));
    }

    @BeforeEach
    protected void repairDisk() throws IOException {
        Files.deleteIfExists(directory.resolve("spill"));
    }

    protected void startFrames(boolean usesBlobs, int rangeSeconds) {
        cluster.setBlobStore(usesBlobs ? blobs : null);
        startClusterWithoutQuery("off");
        execute("CREATE QUERY sums AS " + SUMS.formatted(rangeSeconds));
        runFeed(1000);
    }

    /** Appends 1,500 rows per second, over four keys. */
    protected void runTrades(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int row = 0; row < 150; row++) {
                appendEvent(
                        row % 2, "abcd".charAt(random.nextInt(4)) + Long.toString(random.nextLong(1L << 48)), row % 50);
            }
            runFeed(100);
        }
    }

    /** Runs for 50 s, and returns the files of the full pages of the 10 s that precede the last 10 s. */
    protected List<String> storeOldPages() {
        execute("ALTER TABLE events SET ('checkpoint-interval' = '4 s')");
        runTrades(30_000);
        List<String> earlierKeys = listPageKeys();
        runTrades(10_000);
        List<String> keys = listPageKeys();
        runTrades(10_000);
        List<String> remaining = keys.stream()
                .filter(key -> listPageKeys().contains(key) && !earlierKeys.contains(key))
                .toList();
        assertThat(remaining).isNotEmpty();
        return remaining;
    }

    protected List<String> listPageKeys() {
        return blobs.getBlobs().keySet().stream()
                .filter(key -> key.contains(".pages"))
                .toList();
    }

    protected void assertOutputIsComplete() {
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
    }
}
