package io.bullpen.benchmark;

import java.time.Instant;
import java.util.Arrays;
import java.util.Map;

/**
 * The cumulative counters of a run at one moment.
 *
 * @param committedTime the event time below which the output of every query is committed
 */
record Sample(
        Instant time,
        Cpu cpu,
        long sentRecordCount,
        long readRecordCount,
        Instant committedTime,
        Counters counters,
        Map<TaskId, Long> computedRowsByTask) {
    /** A task of one generation. */
    record TaskId(int dataflow, int generation, int index) {}
    /** CPU seconds. {@code driver} is this whole process, and includes {@code consumer}. */
    record Cpu(double[] workers, double coordinators, double brokers, double driver, double consumer) {
        double sumEngineSeconds() {
            return Arrays.stream(workers).sum() + coordinators;
        }
    }

    /** The counters of one task, or their sums. */
    record Counters(long outputRows, long outputBytes, long exchangeBytes) {
        static final Counters ZERO = new Counters(0, 0, 0);

        Counters add(Counters other) {
            return new Counters(
                    outputRows + other.outputRows,
                    outputBytes + other.outputBytes,
                    exchangeBytes + other.exchangeBytes);
        }
    }

    long getLag() {
        return Math.max(0, sentRecordCount - readRecordCount);
    }
}
