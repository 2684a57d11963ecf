package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.dataflow.step.StepProgress;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.BrokerDelay;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Derives a task's {@link TaskPerformance} from samples, which its protocol thread takes for each status. */
final class PerformanceMeter {
    private static final int WINDOW_MILLIS = 5000;
    private static final int LOAD_WINDOW_MILLIS = 20_000;

    private final Scheduler clock;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sourceMillis;

    /** The counters of a task, and the event times up to which it could release rows and has committed them. */
    record Reading(
            StepProgress steps,
            boolean outputFull,
            long readableNanos,
            long writtenNanos,
            long busyNanos,
            long recordCount,
            long pageReadCount) {}

    private record Sample(
            long timeMillis, Reading reading, @Nullable LatencyParts latency) {}

    PerformanceMeter(Scheduler clock) {
        this.clock = clock;
    }

    void addReading(Reading reading) {
        long nowMillis = clock.getElapsedMillis();
        samples.addLast(new Sample(
                nowMillis, reading, reading.writtenNanos() == Long.MIN_VALUE ? null : divideLatency(reading)));
        while (samples.getFirst().timeMillis() < nowMillis - LOAD_WINDOW_MILLIS) {
            samples.removeFirst();
        }
    }

    /** The source's part is the age of the newest record that has been read, or of the oldest one that is followed by unread ones. */
    void onPartitions(List<PartitionStatus> partitions, Catalog catalog) {
        ToLongFunction<PartitionStatus> age = partition -> Math.max(
                0,
                computeAgeMillis(partition.watermarkNanos())
                        - TimeUnit.NANOSECONDS.toMillis(
                                catalog.getStream(partition.table()).table().latenessNanos()));
        sourceMillis = Math.max(
                partitions.stream().mapToLong(age).min().orElse(0),
                partitions.stream()
                        .filter(partition -> partition.nextOffset() < partition.endOffset())
                        .mapToLong(age)
                        .max()
                        .orElse(0));
    }

    /** Requires a reading. */
    TaskPerformance computePerformance(@Nullable BrokerDelay slowestBroker) {
        Sample last = samples.getLast();
        List<Sample> recent = samples.stream()
                .filter(sample -> sample.timeMillis() >= last.timeMillis() - WINDOW_MILLIS)
                .toList();
        List<LatencyParts> latencies =
                recent.stream().map(Sample::latency).filter(Objects::nonNull).toList();
        Sample first = recent.getFirst();
        return new TaskPerformance(
                latencies.isEmpty() ? null : LatencyParts.computeMean(latencies),
                computeShare(
                        recent,
                        reading -> reading.steps().openCount() > 0
                                && !reading.steps().exchanging()),
                computeShare(recent, reading -> reading.steps().exchanging()),
                computeShare(recent, Reading::outputFull),
                computeRate(first, last, Reading::busyNanos) / 1e9,
                first.latency() == null ? 0 : computeRate(first, last, Reading::writtenNanos) / 1e9,
                computeRate(first, last, Reading::pageReadCount),
                last.reading().steps().ageMillis(),
                new TaskPerformance.Load(
                        computeRate(samples.getFirst(), last, Reading::recordCount),
                        computeRate(samples.getFirst(), last, Reading::busyNanos) / 1e9),
                slowestBroker);
    }

    private LatencyParts divideLatency(Reading reading) {
        StepProgress steps = reading.steps();
        long written = computeAgeMillis(reading.writtenNanos());
        long finished = Math.min(written, computeAgeMillis(steps.finishedNanos()));
        long announced = Math.min(finished, computeAgeMillis(steps.announcedNanos()));
        // Rows that could be released wait for the earlier steps, or for the commit of their output.
        long readable = steps.usesAllCredits() || reading.outputFull()
                ? Math.min(announced, computeAgeMillis(reading.readableNanos()))
                : announced;
        long queued = reading.outputFull() ? 0 : announced - readable;
        long running = finished - announced + queued;
        long source = Math.min(readable, sourceMillis);
        return new LatencyParts(
                source,
                readable - source,
                steps.exchanging() ? 0 : running,
                steps.exchanging() ? running : 0,
                written - readable - running);
    }

    private long computeAgeMillis(long timeNanos) {
        return Math.max(0, clock.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(timeNanos));
    }

    private static double computeShare(List<Sample> recent, Predicate<Reading> condition) {
        return (double) recent.stream().map(Sample::reading).filter(condition).count() / recent.size();
    }

    private static double computeRate(Sample first, Sample last, ToLongFunction<Reading> counter) {
        double increase = (double) counter.applyAsLong(last.reading()) - counter.applyAsLong(first.reading());
        return increase * 1e3 / Math.max(1, last.timeMillis() - first.timeMillis());
    }
}
