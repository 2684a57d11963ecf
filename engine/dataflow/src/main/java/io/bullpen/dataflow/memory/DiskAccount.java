package io.bullpen.dataflow.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The space that the page files of a worker may use. Any thread may call it. */
public final class DiskAccount {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskAccount.class);

    private final Path directory;
    private final int threadCount;

    private final AtomicLong usedBytes = new AtomicLong();
    private volatile boolean failing;

    public DiskAccount(Path directory, int threadCount) {
        this.threadCount = threadCount;
        this.directory = directory;
    }

    /** Returns the bytes in use plus those that can still be written, divided by the worker's threads. */
    long measureThreadShareBytes() {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return (usedBytes.get() + (failing ? 0 : existing.toFile().getUsableSpace())) / threadCount;
    }

    Path getDirectory() {
        return directory;
    }

    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    void recordSuccess() {
        failing = false;
    }

    void recordFailure(IOException failure) {
        if (!failing) {
            LOGGER.warn("Cannot write pages to {}: {}", directory, failure.toString());
        }
        failing = true;
    }
}
