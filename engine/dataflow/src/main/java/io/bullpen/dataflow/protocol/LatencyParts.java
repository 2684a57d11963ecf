package io.bullpen.dataflow.protocol;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Divides the age of the committed event time. Its mean over time equals the mean latency of evenly spread rows, and so does each part.
 *
 * @param sourceMillis from the event time until the record is read, which includes its producer and any backlog
 * @param watermarkMillis the allowed lateness, the slowest partition, and the interval between steps
 * @param computeMillis in operators, or waiting for a thread
 * @param exchangeMillis waiting for the rows of other tasks
 * @param commitMillis the interval between commits, and the commit
 */
public record LatencyParts(
        long sourceMillis, long watermarkMillis, long computeMillis, long exchangeMillis, long commitMillis) {
    public static LatencyParts computeMean(List<LatencyParts> samples) {
        ToLongFunction<ToLongFunction<LatencyParts>> mean =
                part -> Math.round(samples.stream().mapToLong(part).average().orElseThrow());
        return new LatencyParts(
                mean.applyAsLong(LatencyParts::sourceMillis),
                mean.applyAsLong(LatencyParts::watermarkMillis),
                mean.applyAsLong(LatencyParts::computeMillis),
                mean.applyAsLong(LatencyParts::exchangeMillis),
                mean.applyAsLong(LatencyParts::commitMillis));
    }

    /** Follows the slowest task of each phase, because the others see that task's delay as a part of their next phase. */
    public static LatencyParts combineTasks(List<LatencyParts> tasks) {
        long read = findMaximum(tasks, LatencyParts::sourceMillis);
        long announced = findMaximum(tasks, task -> task.sourceMillis + task.watermarkMillis);
        long finished = findMaximum(tasks, task -> task.sumMillis() - task.commitMillis);
        long computed = Math.min(finished, announced + findMaximum(tasks, LatencyParts::computeMillis));
        return new LatencyParts(
                read,
                announced - read,
                computed - announced,
                finished - computed,
                findMaximum(tasks, LatencyParts::sumMillis) - finished);
    }

    public long sumMillis() {
        return sourceMillis + watermarkMillis + computeMillis + exchangeMillis + commitMillis;
    }

    /** Counts the source's part as time for the watermark. Readers stop fetching while another partition holds that. */
    public LatencyParts withoutSource() {
        return new LatencyParts(0, sourceMillis + watermarkMillis, computeMillis, exchangeMillis, commitMillis);
    }

    private static long findMaximum(List<LatencyParts> tasks, ToLongFunction<LatencyParts> measure) {
        return tasks.stream().mapToLong(measure).max().orElseThrow();
    }
}
