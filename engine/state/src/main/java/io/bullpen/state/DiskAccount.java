package io.bullpen.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The space that the spill files of a worker may use, and the thread of their transfers. Any thread may call it. */
public final class DiskAccount {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskAccount.class);

    private final Path directory;
    private final int threadCount;
    private final Executor transferExecutor;

    private final AtomicLong usedBytes = new AtomicLong();
    private volatile boolean failing;
    private volatile boolean working;

    /** Creates an account whose transfers run on the threads that request them. */
    public DiskAccount(Path directory, int threadCount) {
        this(directory, threadCount, Runnable::run);
    }

    public DiskAccount(Path directory, int threadCount, Executor transferExecutor) {
        this.transferExecutor = transferExecutor;
        this.threadCount = threadCount;
        this.directory = directory;
    }

    /** Returns the bytes in use plus those that can still be written, divided by the worker's threads. */
    public long measureThreadShareBytes() {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return (usedBytes.get() + (failing ? 0 : existing.toFile().getUsableSpace())) / threadCount;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns true if the last write has succeeded. */
    boolean isWorking() {
        return working;
    }

    /** Returns true if the last write has failed. */
    boolean isFailing() {
        return failing;
    }

    void startTransfer(Runnable transfer) {
        transferExecutor.execute(transfer);
    }

    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    void recordSuccess() {
        failing = false;
        working = true;
    }

    void recordFailure(IOException failure) {
        if (!failing) {
            LOGGER.warn("Cannot write pages to {}: {}", directory, failure.toString());
        }
        failing = true;
        working = false;
    }
}
