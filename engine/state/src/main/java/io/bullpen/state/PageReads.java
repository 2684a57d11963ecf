package io.bullpen.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;

/** A batch of reads from evicted pages. The disk's threads and the caller share it, so that several are in flight. */
final class PageReads {
    private static final int MIN_READS_PER_TASK = 16;

    /** Waking a thread costs as much as two reads that the kernel has cached. */
    private static final int MAX_TASK_COUNT = 12;

    private final DiskAccount disk;
    private final List<Runnable> reads = new ArrayList<>();

    PageReads(StateStore store) {
        disk = store.getFile().getDisk();
    }

    void addPage(StatePage page) {
        reads.add(page::load);
    }

    void addRecord(StatePage page, int offset, long targetAddress, int byteCount) {
        reads.add(() -> page.copyBytes(offset, targetAddress, byteCount));
    }

    /** Starts the reads in the background. One that fails is repeated, and reported, when its page is needed. */
    void startReads() {
        createTasks().forEach(disk::startTransfer);
    }

    /** Performs the reads. Even if it throws, none is still in flight. */
    void finishReads() {
        List<FutureTask<?>> tasks = createTasks();
        for (int index = 0; index < tasks.size() - 1; index++) {
            disk.startTransfer(tasks.get(index));
        }
        tasks.reversed().forEach(FutureTask::run);
        RuntimeException firstFailure = null;
        for (FutureTask<?> task : tasks) {
            try {
                Transfer.awaitTask(task);
            } catch (RuntimeException failure) {
                firstFailure = firstFailure == null ? failure : firstFailure;
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    private List<FutureTask<?>> createTasks() {
        List<FutureTask<?>> tasks = new ArrayList<>();
        int readsPerTask = Math.max(MIN_READS_PER_TASK, Math.ceilDiv(reads.size(), MAX_TASK_COUNT));
        for (int start = 0; start < reads.size(); start += readsPerTask) {
            List<Runnable> part = reads.subList(start, Math.min(start + readsPerTask, reads.size()));
            tasks.add(new FutureTask<>(() -> part.forEach(Runnable::run), null));
        }
        return tasks;
    }
}
