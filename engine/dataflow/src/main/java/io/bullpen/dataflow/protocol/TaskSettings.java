package io.bullpen.dataflow.protocol;

import java.nio.file.Path;

/**
 * The limits and intervals of a task. None of them affects results.
 *
 * @param stepIntervalMillis the least time between steps when there is no backlog; it trades latency for batch size
 * @param latencyTargetMillis the commit latency within which commits are spaced; 0 commits each step at once
 * @param checkpointIntervalMillis the default of a table's {@code 'checkpoint-interval'}
 * @param maxStepRows the rows that one reader releases in a step, approximately
 * @param maxStepBytes the bytes that one task should send or receive in a step; the row budget adapts to it
 * @param maxBufferedBytes the accepted rows that a reader keeps in memory before it spills
 * @param maxMemoryBytes a thread's share of the heap that the worker's memory account has
 * @param maxPageBytes a thread's share of the worker's native memory for state
 * @param maxStateBytes a thread's share of the state that its worker holds in memory and on disk, if the disk has room.
 *     It is also the default of a query's {@code 'max-state'}.
 * @param maxFetchBytes the stored bytes that a reader requests at a time, over all of its partitions
 * @param maxSingleRowTasks the most tasks that exchange rows without relays; it must be the same on every worker
 */
public record TaskSettings(
        int stepIntervalMillis,
        int latencyTargetMillis,
        int checkpointIntervalMillis,
        int maxStepRows,
        long maxStepBytes,
        long maxBufferedBytes,
        long maxMemoryBytes,
        long maxPageBytes,
        long maxStateBytes,
        int maxFetchBytes,
        int maxSingleRowTasks,
        Path spillDirectory) {
    public static final int DEFAULT_CHECKPOINT_INTERVAL_MILLIS = 5000;

    /** The product of steps per second and the side of the grid, to which a task's message rate is proportional. */
    private static final int MAX_GRID_STEP_RATE = 42;

    private static final int MAX_FETCH_INTERVAL_MILLIS = 40;

    /** Returns the defaults for a thread with {@code heapBytes} of heap, and half as much memory for pages. */
    public static TaskSettings forHeap(long heapBytes, Path spillDirectory) {
        return forMemory(heapBytes, heapBytes / 2, heapBytes / 2, spillDirectory);
    }

    public static TaskSettings forMemory(long heapBytes, long maxMemoryBytes, long maxPageBytes, Path spillDirectory) {
        return new TaskSettings(
                100,
                1000,
                DEFAULT_CHECKPOINT_INTERVAL_MILLIS,
                Math.clamp(heapBytes >> 12, 1 << 12, 1 << 18),
                Math.clamp(heapBytes >> 5, 1L << 20, 64L << 20),
                Math.clamp(heapBytes >> 2, 1L << 20, 256L << 20),
                maxMemoryBytes,
                maxPageBytes,
                Math.max(heapBytes, maxPageBytes) * 32,
                Math.clamp(heapBytes >> 7, 1 << 18, 4 << 20),
                32,
                spillDirectory);
    }

    /** Returns the part of {@code maxMemoryBytes} that reference tables, or the operators, may keep for good. */
    public long getMaxHeapStateBytes() {
        return maxMemoryBytes / 5 * 4;
    }

    /** Returns the state that fits {@code maxPageBytes} together with its garbage. */
    public long getMaxResidentBytes() {
        return maxPageBytes / 5 * 4;
    }

    /** Returns the least time between steps. It divides a second evenly, because each whole second starts a step. */
    public int computeStepIntervalMillis(int taskCount) {
        int stepsPerSecond = (int) Math.ceil(MAX_GRID_STEP_RATE / Math.sqrt(taskCount));
        return Math.max(stepIntervalMillis, Math.ceilDiv(1000, stepsPerSecond));
    }

    /** Returns the time between fetches at the end of the log. The oldest fetch of any reader delays every result. */
    public int computeFetchIntervalMillis(int taskCount) {
        return Math.min(computeStepIntervalMillis(taskCount) / 4, MAX_FETCH_INTERVAL_MILLIS);
    }

    public TaskSettings withMaxSingleRowTasks(int taskCount) {
        return new TaskSettings(
                stepIntervalMillis,
                latencyTargetMillis,
                checkpointIntervalMillis,
                maxStepRows,
                maxStepBytes,
                maxBufferedBytes,
                maxMemoryBytes,
                maxPageBytes,
                maxStateBytes,
                maxFetchBytes,
                taskCount,
                spillDirectory);
    }

    public TaskSettings withIntervals(
            int newStepIntervalMillis, int newLatencyTargetMillis, int newCheckpointIntervalMillis) {
        return new TaskSettings(
                newStepIntervalMillis,
                newLatencyTargetMillis,
                newCheckpointIntervalMillis,
                maxStepRows,
                maxStepBytes,
                maxBufferedBytes,
                maxMemoryBytes,
                maxPageBytes,
                maxStateBytes,
                maxFetchBytes,
                maxSingleRowTasks,
                spillDirectory);
    }
}
