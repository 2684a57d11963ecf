package io.bullpen.benchmark;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Reads the committed rows of some result partitions on its own thread, and reports when they arrived. */
final class ResultConsumer implements AutoCloseable {
    /** The first row of each partition's response is decoded, and stands for this many rows at most. */
    private static final int ROWS_PER_SAMPLE = 64;

    /** A broker examines every partition for each fetch, so fetching without a pause would occupy one of its cores. */
    private static final Duration MIN_FETCH_INTERVAL = Duration.ofMillis(20);

    private static final int FETCH_BYTES = 16 << 20;

    private final LogReader reader;
    private final LatencyRecorder latency;
    private final List<Output> outputs;
    private final CompletableFuture<Void> completion;
    private volatile boolean draining;
    private volatile long cpuNanos;

    record Output(String query, @Nullable ResultTimeReader timeReader, LogPartition partition, long offset) {}

    ResultConsumer(LogReader reader, List<Output> outputs, LatencyRecorder latency) {
        this.reader = reader;
        this.latency = latency;
        this.outputs = new ArrayList<>(outputs);
        completion = CompletableFuture.runAsync(
                this::consumeResults, Thread.ofPlatform().daemon().name("result-consumer")::start);
    }

    double getCpuSeconds() {
        return cpuNanos / 1e9;
    }

    /** Reads to the end of every partition and stops. Throws the consumer's failure, if it had one. */
    void drainResults() {
        draining = true;
        completion.join();
    }

    @Override
    public void close() {
        reader.close();
    }

    private void consumeResults() {
        while (true) {
            long nextFetchNanos = System.nanoTime() + MIN_FETCH_INTERVAL.toNanos();
            boolean outputComplete = draining;
            if (fetchResults() && outputComplete) {
                return;
            }
            cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            LockSupport.parkNanos(nextFetchNanos - System.nanoTime());
        }
    }

    /** Returns true if every partition is read to its end. */
    private boolean fetchResults() {
        List<FetchedRecords> results = reader.fetch(
                        outputs.stream()
                                .map(output ->
                                        new PartitionFetch(output.partition(), null, output.offset(), FETCH_BYTES))
                                .toList(),
                        0)
                .join();
        long arrivalNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
        int servedCount = 0;
        for (int index = 0; index < results.size(); index++) {
            Output output = outputs.get(index);
            FetchedRecords fetched = results.get(index);
            if (fetched.nextOffset() > output.offset()) {
                recordArrivals(output, fetched.records(), arrivalNanos);
                outputs.set(
                        index,
                        new Output(output.query(), output.timeReader(), output.partition(), fetched.nextOffset()));
                servedCount = index + 1;
            }
        }
        // A full response omits the last partitions, so they come first next time.
        Collections.rotate(outputs, -servedCount);
        return results.stream().allMatch(fetched -> fetched.nextOffset() >= fetched.endOffset());
    }

    private void recordArrivals(Output output, RecordCursor records, long arrivalNanos) {
        ResultTimeReader timeReader = output.timeReader();
        while (timeReader != null && records.advance()) {
            long watermarkNanos = timeReader.readWatermarkNanos(Objects.requireNonNull(records.getValue()));
            int rowCount = 1;
            while (rowCount < ROWS_PER_SAMPLE && records.advance()) {
                rowCount++;
            }
            latency.recordRows(output.query(), watermarkNanos, arrivalNanos, rowCount);
        }
    }
}
