package io.bullpen.faults.promise;

import io.bullpen.faults.fixture.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The set-up of {@link MemoryLimitTest}, and of the tests of its mechanisms. */
public abstract class MemoryLimitFixture extends ClusterFixture {
    @TempDir
    protected static Path directory;

    protected MemoryLimitFixture() {
        super(20 << 20, directory.resolve("spill"));
    }

    /** A regular file in the place of the directory fails every write. */
    @BeforeEach
    protected void blockSpillDirectory() throws IOException {
        Files.deleteIfExists(directory.resolve("spill"));
        Files.createFile(directory.resolve("spill"));
    }

    protected void appendKeys(int keyCount, int keyLength) {
        for (int key = 0; key < keyCount; key++) {
            appendEvent(key % 2, key + "x".repeat(keyLength), 0);
        }
    }
}
