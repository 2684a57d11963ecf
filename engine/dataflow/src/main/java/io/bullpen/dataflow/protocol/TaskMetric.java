package io.bullpen.dataflow.protocol;

/** The counters and gauges of a task. The counters are declared first. */
public enum TaskMetric {
    ACCEPTED_RECORDS,
    LATE_RECORDS,
    REJECTED_RECORDS,
    /** The accepted records that another task decoded. */
    SHARED_RECORDS,
    /** The input rows of frames, windows and result encoders, once per operator. */
    COMPUTED_ROWS,
    /** The times that a shard has changed how its operators are divided among threads. */
    DIVISIONS,
    OUTPUT_ROWS,
    OUTPUT_BYTES,
    ERROR_ROWS,
    /** Bytes sent to other tasks. */
    EXCHANGE_BYTES,
    /** Messages sent to other tasks. */
    EXCHANGE_MESSAGES,
    STEPS,
    COMMITS,
    /** Time spent decoding records and running stages, in all shards together. */
    BUSY_MILLIS,
    /** Gauge: the duration of the last commit. */
    LAST_COMMIT_MILLIS,
    /** Gauge: the time between commits that the latency target allows. */
    COMMIT_INTERVAL_MILLIS,
    /** Gauge: the longest time for which writing state has occupied the task. */
    MAX_SNAPSHOT_MILLIS,
    /** Gauge: the most steps that have been in progress at once. */
    MAX_PENDING_STEPS,
    /** Gauge: the shards that the task computes. */
    SHARDS,
    /** Gauge: one for each shard, up to the threads of the worker. */
    THREADS,
    /** Gauge: accepted rows in memory that wait for a step. */
    BUFFERED_BYTES,
    /** Gauge: accepted rows that wait for a step in pages of the state store. */
    SPILLED_BYTES,
    /** Gauge: output that waits for a commit. */
    UNCOMMITTED_BYTES,
    /** Gauge: what the task has reserved in its worker's memory account. */
    RESERVED_BYTES,
    /** Gauge: the pages and directories of state and of waiting rows that are in memory. */
    RESIDENT_BYTES,
    /** Gauge: evicted state, output and state files on disk. */
    PAGED_BYTES,
    /** Gauge: operator state, in memory and on disk. */
    STATE_BYTES,
    /** Gauge: the task's share of the state that its worker can keep in memory. */
    STATE_MEMORY_BYTES,
    /** Gauge: the task's share of the state that its worker may hold. */
    STATE_LIMIT_BYTES,
    /** Gauge: how long the current fetch of the source has been unanswered. */
    FETCH_WAIT_MILLIS,
    /** Gauge: how long the current commit has been in progress. */
    COMMIT_WAIT_MILLIS;

    public boolean isGauge() {
        return compareTo(LAST_COMMIT_MILLIS) >= 0;
    }
}
